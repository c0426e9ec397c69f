"""Separates the data that pandas shares under copy-on-write. Its pickles omit who shares it."""

import copy
import gc
import sys
from typing import Any

from caravel.serialization.adapters.interface import FrameAccess
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.task_state.buffers import is_array

_MANAGER_CLASS_NAMES = "BlockManager", "SingleBlockManager"


class _ArrayTable:
    """The arrays of blocks or of indexes, by the `BlockValuesRefs` that tracks their sharing."""

    def __init__(self) -> None:
        # Each entry holds its objects, so that their `id` is not reused.
        self._entries: dict[int, tuple[object, dict[int, object]]] = {}
        self._extension_ids: set[int] = set()  # Of the references that have an extension array.

    def add_array(self, references: object, array: object) -> None:
        self._entries.setdefault(id(references), (references, {}))[1][id(array)] = array
        if not is_array(array):
            self._extension_ids.add(id(references))

    def may_share_array(self, references: object, array: object) -> bool:
        """Distinct NumPy arrays load as copies, but distinct extension arrays may wrap one."""
        if (entry := self._entries.get(id(references))) is None:
            return False
        return id(array) in entry[1] or not is_array(array) or id(references) in self._extension_ids


class BlockSeparator:
    """Gives each block and index of one pickle its own array."""

    def __init__(self) -> None:
        self._block_arrays, self._index_arrays = _ArrayTable(), _ArrayTable()

    def reduce_object(self, value: Any) -> Any:
        """Return a reduction of a pandas object, or `NotImplemented` if its own is right."""
        if type(value).__name__ in _MANAGER_CLASS_NAMES and uses_copy_on_write():
            blocks = tuple(map(self._separate_block, value.blocks))
            if list(map(id, blocks)) != list(map(id, value.blocks)):
                return value.from_blocks(blocks, value.axes).__reduce_ex__(PICKLE_PROTOCOL)
        elif isinstance(value, sys.modules["pandas"].Index) and uses_copy_on_write():
            if (references := getattr(value, "_references", None)) is None:
                return NotImplemented
            if self._block_arrays.may_share_array(references, value._data):
                return value.copy(deep=True).__reduce_ex__(PICKLE_PROTOCOL)
            self._index_arrays.add_array(references, value._data)
        return NotImplemented

    def _separate_block(self, block: Any) -> Any:
        values, tables = block.values, (self._block_arrays, self._index_arrays)
        if any(table.may_share_array(block.refs, values) for table in tables):
            # Unlike its method, `copy.copy` keeps the memory order of a NumPy array.
            own_values = copy.copy(values) if is_array(values) else values.copy()
            return block.make_block_same_class(own_values)
        self._block_arrays.add_array(block.refs, values)
        return block


def uses_copy_on_write() -> bool:
    pandas = sys.modules["pandas"]
    is_optional = int(pandas.__version__.partition(".")[0]) < 3
    return not is_optional or pandas.get_option("mode.copy_on_write") is True


def list_block_values(frame: Any) -> list[Any]:
    return [block.values for block in frame._mgr.blocks]


def list_blocks(frame: Any) -> list[tuple[int, Any]]:
    arrays = (getattr(values, "_ndarray", values) for values in list_block_values(frame))
    return [(index, item) for index, item in enumerate(arrays) if is_array(item)]


def replace_block(frame: Any, index: int, array: Any, is_shared: bool) -> None:
    block = frame._mgr.blocks[index]
    block.values = array
    if is_shared:  # It stands for the client's other frame.
        block.refs.add_reference(block)


def _list_tracked_blocks(objects: list[Any]) -> list[Any]:
    frames = [item for item in objects if "_mgr" in getattr(item, "__dict__", ())]
    if not (frames and uses_copy_on_write()):
        return []
    return [block for frame in frames for block in frame._mgr.blocks]


def list_lazy_copies(objects: list[Any]) -> list[Any]:
    return [
        getattr(block.values, "_ndarray", block.values)
        for block in _list_tracked_blocks(objects)
        if block.refs.has_reference()
    ]


def list_unprotected_blocks(objects: list[Any]) -> list[Any]:
    return [
        block.values
        for block in _list_tracked_blocks(objects)
        if type(block.values) is sys.modules["numpy"].ndarray
        and not (block.values.dtype.hasobject or block.refs.has_reference())
    ]


def list_inner_arrays(objects: list[Any]) -> list[Any]:
    arrays, visited_ids, pending = [], set(), list(objects)
    for value in pending:
        if is_array(value):
            arrays.append(value)
        elif id(value) not in visited_ids and (
            type(value) in (dict, list, tuple) or str(type(value).__module__).startswith("pandas")
        ):
            visited_ids.add(id(value))
            pending += gc.get_referents(value)
    return arrays


FRAME_ACCESS = FrameAccess(
    create_separator=lambda: BlockSeparator().reduce_object,
    list_block_values=list_block_values,
    list_blocks=list_blocks,
    is_block_shared=lambda frame, index: frame._mgr.blocks[index].refs.has_reference(),
    replace_block=replace_block,
    list_inner_arrays=list_inner_arrays,
    list_lazy_copies=list_lazy_copies,
    list_unprotected_blocks=list_unprotected_blocks,
)
