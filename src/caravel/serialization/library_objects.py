"""Byte-stable reductions of objects whose own pickles hold addresses or unused memory.

Pickles refer to `load_storage` and `set_attributes` by name, so they are part of the stored format.
"""

import functools
import importlib
import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.pickling.optional_attributes import is_picklable
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.user_classes.classes import get_package_name

# The 8-byte fields of SciPy's `ckdtreenode` are split_dim, children, split, start_idx, end_idx,
# the pointers less and greater, and the indices from which a load recomputes those pointers.
_TREE_NODE_FIELD_COUNT = 9
_PICKLING_METHOD_NAMES = "__reduce__", "__reduce_ex__", "__setstate__"
_FRAME_FIELD_NAMES = "_attrs", "_geometry_column_name", "_sindex", "_crs"


def load_storage(data: Any, dtype: Any, device: str) -> Any:
    """Copy `data`, because a storage that borrows its memory cannot be resized."""
    torch = importlib.import_module("torch")
    storage = torch.UntypedStorage(len(data))
    memoryview(_view_storage(storage)).cast("B")[:] = data
    if device != "cpu":
        storage = torch.UntypedStorage(len(data), device=device).copy_(storage)
    # `torch.load` also types an untyped storage, and the loaders of tensors rely on it.
    return torch.TypedStorage(wrap_storage=storage, dtype=dtype or torch.uint8, _internal=True)


def _view_storage(storage: Any) -> Any:
    """Return no `memoryview`: collecting an exported one can crash (CPython gh-77894)."""
    import ctypes

    if not storage.nbytes():
        return bytearray()
    array: Any = (ctypes.c_ubyte * storage.nbytes()).from_address(storage.data_ptr())
    array.owner = storage
    return array


def _reduce_kd_tree(tree: Any) -> Any:
    constructor, arguments, state, *_ = tree.__reduce_ex__(PICKLE_PROTOCOL)
    if type(state) is not tuple or len(state[0]) != tree.size * _TREE_NODE_FIELD_COUNT * 8:
        return NotImplemented
    node_bytes = state[0].copy()
    nodes = node_bytes.view("i8").reshape(tree.size, _TREE_NODE_FIELD_COUNT)
    nodes[:, 5:7] = 0
    return constructor, arguments, (node_bytes, *state[1:])


def _reduce_arrow_array(array: Any) -> Any:
    """Arrow pickles whole buffers, with their uninitialized capacity."""
    pyarrow = sys.modules["pyarrow"]
    try:
        if array.get_total_buffer_size() <= array.nbytes:
            return NotImplemented
        return pyarrow.concat_arrays([array]).__reduce__()
    except pyarrow.ArrowException:  # Some types support neither operation.
        return NotImplemented


def _reduce_plot_transform(transform: Any) -> Any:
    """Matplotlib keys the parents of a transform by their addresses, which a load never uses."""
    constructor, arguments, state, *_ = transform.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, state | {"_parents": dict(enumerate(state["_parents"].values()))}


def _reduce_array_subclass(array: Any) -> Any:
    """NumPy's own pickle omits the attributes of an instance, such as a `nodata` value."""
    attributes = getattr(array, "__dict__", None) or None
    if attributes is None and array.flags.forc:  # Otherwise that pickle omits the order of axes.
        return NotImplemented
    array_class = sys.modules["numpy"].ndarray
    arguments = array_class.view(array, array_class), type(array)
    return array_class.view, arguments, attributes, None, None, set_attributes


def _reduce_data_frame(frame: Any) -> Any:
    """The pickle of pandas omits an attribute that the user has added, such as `frame.sensor`."""
    attributes = {
        name: value
        for name, value in vars(frame).items()
        if name not in frame._internal_names_set
        and name not in _FRAME_FIELD_NAMES
        and not hasattr(type(frame), name)
        and (not name.startswith("_") or is_picklable(value))  # Such as a subclass's lock.
    }
    if not attributes:
        return NotImplemented
    constructor, arguments, state, *_ = frame.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, attributes | state


def set_attributes(value: object, attributes: dict[str, Any]) -> None:
    vars(value).update(attributes)


_REDUCERS: dict[tuple[str, str], Callable[[Any], Any]] = {
    ("scipy.spatial._ckdtree", "cKDTree"): _reduce_kd_tree,
    ("pandas.core.generic", "NDFrame"): _reduce_data_frame,
    ("geopandas.base", "GeoPandasBase"): _reduce_data_frame,
    ("pyarrow.lib", "Array"): _reduce_arrow_array,
    ("matplotlib.transforms", "TransformNode"): _reduce_plot_transform,
}


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def find_stable_reducer(cls: type) -> Callable[[Any], Any] | None:
    """A subclass from another package may pickle differently, so it gets none."""
    package_name = get_package_name(cls)
    array_class = getattr(sys.modules.get("numpy"), "ndarray", None)
    if array_class in cls.__mro__ and package_name != "numpy":
        has_own_pickling = any(
            getattr(cls, name) is not getattr(array_class, name) for name in _PICKLING_METHOD_NAMES
        )
        return None if has_own_pickling else _reduce_array_subclass
    for base in cls.__mro__:
        reducer = _REDUCERS.get((base.__module__, base.__name__))
        if reducer is not None and get_package_name(base) == package_name:
            return reducer
        if reducer is _reduce_data_frame and get_module_kind(cls.__module__) in USER_KINDS:
            names = "__getstate__", *_PICKLING_METHOD_NAMES
            if all(getattr(cls, name, None) is getattr(base, name, None) for name in names):
                return reducer
    return None
