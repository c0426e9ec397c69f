"""Arrays whose memory others see too: overlapping views, and writable maps of files.

Imported only by processes that have loaded NumPy. Stored pickles call its public builders by name.
"""

import operator
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from caravel.protocol.limits import MIB
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.memory.array_overlaps import Array as Array
from caravel.serialization.memory.array_overlaps import (
    GroupLayout,
    compact_layout,
    describe_layout,
    split_by_overlap,
)
from caravel.serialization.memory.array_overlaps import get_bounds as get_bounds
from caravel.serialization.memory.array_overlaps import may_overlap as may_overlap
from caravel.serialization.memory.buffer_views import (
    describe_buffer,
    find_buffer_owner,
    reduce_buffer_view,
    reduce_buffers,
)
from caravel.serialization.memory.frames import list_inner_arrays, list_unprotected_blocks
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.buffers import (
    MapContent,
    group_by_owner,
)
from caravel.serialization.task_state.buffers import is_writable_map as is_writable_map

Override = tuple[Array, tuple[Any, ...]]
"""An array, and the reduction to use for it."""

# Views that fill less of their range than this are not worth a copy of the whole range.
_MIN_FILLED_FRACTION = 0.125
_MAX_SPARSE_RANGE_SIZE = 1 * MIB  # A range up to this size is copied for any views.


def build_map_copy(buffer: Any, dtype: Any, order: Any, *shape: int) -> Array:
    shared_state.has_read_only_arrays = True
    return np.ndarray(shape, dtype, MapContent(buffer), 0, None, order)


def build_read_only_view(array: Any) -> Any:
    shared_state.has_read_only_arrays = True
    view = array.view()
    view.flags.writeable = False
    return view


def build_view(
    base: Array, offset: int, dtype: Any, shape: Any, strides: Any, is_writable: bool
) -> Array:
    """Return a view of the memory of the contiguous `base`."""
    view: Array = np.ndarray(shape, dtype, base.ravel("K").view(np.uint8), offset, strides)
    if not is_writable:
        view.flags.writeable = False
    return view


def describe_view(view: Array, base: Array) -> tuple[Any, ...] | None:
    """Return the other arguments of `build_view`, or None if `base` cannot be its first one."""
    if not (can_be_base(base) and view.nbytes) or view.dtype.hasobject:
        return None
    (start, stop), (base_start, base_stop) = get_bounds(view), get_bounds(base)
    return describe_position(view, base_start) if base_start <= start <= stop <= base_stop else None


def can_be_base(array: Array) -> bool:
    is_plain = array.dtype.names is None and array.dtype.kind not in "OT"  # A copy has every byte.
    return bool(is_plain and array.flags.forc and array.flags.writeable)


def describe_position(view: Array, base_address: int) -> tuple[Any, ...]:
    offset = view.ctypes.data - base_address
    return offset, view.dtype, view.shape, view.strides, view.flags.writeable


class AliasTable:
    """The reductions with which the overlapping ones of `arrays` still overlap after a load.

    It identifies an array by its layout, since a reducer may create a new view at each call.
    """

    def __init__(
        self,
        arrays: Iterable[Array],
        frame_objects: Collection[object] = (),
        overrides: Collection[Override] = (),
        wrap_array: Callable[[Array], object] = operator.methodcaller("view"),
        buffers: Mapping[int, object] | None = None,
    ) -> None:
        """`wrap_array` returns another object that loads as a copy of an array.

        `buffers` has by `id` the pickle's objects that may share memory with an array.
        """
        self._wrap_array = wrap_array
        self._overridden_layouts = {get_layout(array) for array, _ in overrides}
        self._reductions: dict[object, tuple[Any, ...]] = {}
        self._arrays = list_plain_arrays(arrays)  # Keeps their addresses in use.
        self._independent_ids: set[int] = set()
        arrays = self._link_buffers(buffers) if buffers else self._arrays
        if groups := list(find_overlapping_groups(arrays)):
            self._independent_ids = set(map(id, list_inner_arrays(frame_objects)))
            self._independent_ids -= set(map(id, list_unprotected_blocks(frame_objects)))
        self._add_groups(groups, find_overlapping_groups)
        self._reductions |= {get_layout(array): reduction for array, reduction in overrides}

    def _add_groups(
        self, groups: list[list[Array]], find_groups: Callable[[list[Array]], Iterable[list[Array]]]
    ) -> None:
        for group in groups:
            members = [item for item in group if id(item) not in self._independent_ids]
            wrapped_arrays = [item for item in group if id(item) in self._independent_ids]
            if members and len(wrapped_arrays) == 1:  # No write makes pandas copy this one.
                self._independent_ids.remove(id(wrapped_arrays[0]))
                members = group
            for subgroup in find_groups(members):
                self._add_group(subgroup)

    def _link_buffers(self, buffers: Mapping[int, Any]) -> list[Array]:
        """Return the arrays that are no views of `buffers`."""
        arrays = []
        for array in self._arrays:
            if (owner := find_buffer_owner(array)) is not None and id(owner) in buffers:
                self._reductions[get_layout(array)] = reduce_buffer_view(array, owner)
            else:
                arrays.append(array)
        if keys := list(filter(None, map(describe_buffer, buffers.values()))):
            bases = (x for x in arrays if type(x) is np.ndarray and can_be_base(x))
            self._reductions |= reduce_buffers(keys, bases)
        return arrays

    def __bool__(self) -> bool:
        return bool(self._reductions)

    def find_reduction(self, array: Any) -> tuple[Any, ...] | None:
        if not isinstance(array, np.ndarray):
            return self._reductions.get(describe_buffer(array))
        if id(array) in self._independent_ids:
            return None
        return self._reductions.get(get_layout(array))

    def has_aliases(self, part: object, arrays: Iterable[Any]) -> bool:
        """Return whether `part` cannot be stored by itself. A base can, unless it is an item."""
        return any(
            self.find_reduction(item) if item is part else get_layout(item) in self._reductions
            for item in list_plain_arrays(arrays)
        )

    def _add_read_only_array(self, array: Array) -> None:
        self._independent_ids.add(id(substitute := self._wrap_array(array)))
        self._reductions[get_layout(array)] = build_read_only_view, (substitute,)

    def _add_group(self, group: list[Array]) -> None:
        layout = describe_layout(group)
        if _is_sparse(group, layout):
            layout = compact_layout(group)
        if (_is_sparse(group, layout) and layout.size > _MAX_SPARSE_RANGE_SIZE) or any(
            type(item) is not np.ndarray
            or item.dtype.hasobject
            or get_layout(item) in self._overridden_layouts
            for item in group
        ):
            for item in group:
                self._add_read_only_array(item)
            return
        bases = (item for item in group if item.nbytes == layout.size and can_be_base(item))
        existing_base = next(bases, None) if layout == describe_layout(group) else None
        # A new base has zeros in its gaps, where the original may have unrelated data.
        base = np.zeros(layout.size, np.uint8) if existing_base is None else existing_base
        self._independent_ids.add(id(base))
        for item, offset, strides in zip(group, layout.offsets, layout.strides, strict=True):
            if existing_base is None:
                np.ndarray(item.shape, item.dtype, base, offset, strides)[...] = item
            arguments = base, offset, item.dtype, item.shape, strides, item.flags.writeable
            self._reductions[get_layout(item)] = build_view, arguments


def _is_sparse(group: list[Array], layout: GroupLayout) -> bool:
    return sum(item.nbytes for item in group) < layout.size * _MIN_FILLED_FRACTION


def list_plain_arrays(arrays: Iterable[Any]) -> list[Any]:
    """Replace each masked array with its data and its mask, which its reduction has."""
    masked_type = getattr(sys.modules.get("numpy.ma"), "MaskedArray", None)
    plain_arrays = []
    for array in arrays:
        if type(array) is not masked_type:
            plain_arrays.append(array)
        else:
            plain_arrays += [array.data, array.mask] if array.mask.ndim else [array.data]
    return plain_arrays


def find_overlapping_groups(arrays: Iterable[Any]) -> Iterator[list[Any]]:
    """Yield the groups in which a write through one array may change another."""
    for group in find_overlapping_ranges(arrays):
        for component in split_by_overlap(group):
            if len(component) > 1 and any(item.flags.writeable for item in component):
                yield component


def find_overlapping_ranges(arrays: Iterable[Any]) -> Iterator[list[Any]]:
    """Like `find_overlapping_groups`, but by the bounds of the arrays alone."""
    for views in group_by_owner(arrays).values():
        if len(views) < 2:
            continue
        entries = [
            (*get_bounds(item), index, item)
            for index, item in enumerate(views)
            if item.nbytes and not is_writable_map(item)
        ]
        groups: list[list[Any]] = []
        group_stop = 0
        for start, stop, _, array in sorted(entries):
            if start >= group_stop:
                groups.append([])
            groups[-1].append(array)
            group_stop = max(group_stop, stop)
        for group in groups:
            if len(group) > 1 and any(item.flags.writeable for item in group):
                yield group


def get_layout(array: Array) -> object:
    address, is_read_only = array.__array_interface__["data"]
    return type(array), address, is_read_only, array.dtype, array.shape, array.strides


keep_stored_names(__name__)
