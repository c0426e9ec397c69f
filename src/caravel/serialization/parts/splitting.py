"""Serializes each item of an output separately. Which parts it has depends on the value alone."""

import contextlib
import sys
from collections.abc import Collection, Iterable
from typing import Any

import msgspec

from caravel.protocol.limits import KIB, MIB
from caravel.protocol.output_forms import ItemReaders
from caravel.protocol.output_parts import (
    DICT_KIND,
    LIST_KIND,
    OBJECT_KIND,
    TUPLE_KIND,
    UNKNOWN_KEY_ID,
    PartSummary,
    build_parts,
)
from caravel.protocol.structs import Record
from caravel.serialization import values
from caravel.serialization.adapters.registry import has_trait
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.parts.keys import compute_key_id
from caravel.serialization.pickling.mutability import is_mutable
from caravel.serialization.randomness.generators import is_generator_type
from caravel.serialization.task_outputs.output_pickler import OutputPickler
from caravel.serialization.user_classes.classes import get_package_name
from caravel.serialization.values import Segments

_KINDS: dict[type, bytes] = {list: LIST_KIND, tuple: TUPLE_KIND, dict: DICT_KIND}
# An output with more items than these limits is split only if tasks take a quarter of them.
_MIN_ITEM_LIMIT, _MIN_OBJECT_ITEM_LIMIT, _MAX_ITEMS_PER_TAKEN_ITEM = 4096, 64, 4
_MIN_SPLIT_OBJECT_SIZE = 16 * KIB
_ENTRY_SIZE = 32
_MIN_SPLIT_SIZE = 2 * KIB  # A smaller output moves whole as fast, and may then fit in its commit.
# Each part has a copy of what its item shares with others. From this size on, that is limited.
_MIN_CHECKED_SIZE = 16 * MIB
_MAX_GROWTH_FACTOR = 4


class _PartContent(Record):
    data: bytes  # A pickle, or else the first bytes of a serialized value.
    buffer_count: int
    is_pickle: bool


class _SplitContent(Record):
    """All of an output in parts but its buffers. A remainder has it in place of a pickle."""

    kind: bytes
    key_ids: list[int]
    parts: list[_PartContent]


class SplitValue:
    """Has the attributes of one `OutputPickler`, for the items together."""

    def __init__(self, kind: bytes, key_ids: Iterable[int], is_detached: bool) -> None:
        self.buffers: list[memoryview] = []
        self.buffer_arrays: dict[int, Any] = {}
        self.tensor_indices: list[int] = []
        self.masked_arrays: list[tuple[Any, Any]] = []
        self.object_types: set[type] = set()
        self.picklers: list[OutputPickler] = []
        self.arrays: list[Any] = []  # The items that need no pickler.
        self.memory_size = 0  # Of the distinct arrays whose memory those use.
        self._owner_ids: set[int] = set()
        self._content = _SplitContent(kind, list(key_ids), [])
        self._is_detached = is_detached
        self._array_type = getattr(sys.modules.get("numpy"), "ndarray", None)
        if self._array_type is not None:
            self._serialize_array = values.import_array_parts().serialize_array

    @property
    def chunks(self) -> list[bytes]:
        return [msgspec.msgpack.encode(self._content)]

    def add_item(self, item: Any, format_version: int) -> int:
        """Return the size of its part."""
        if type(item) is self._array_type:
            if (segments := self._serialize_array(item)) is not None:
                self.arrays.append(item)
                owner = item.base if type(item.base) is type(item) else item
                if id(owner) not in self._owner_ids:
                    self._owner_ids.add(id(owner))
                    self.memory_size += owner.nbytes
                if len(segments) > 1:
                    self.buffer_arrays[len(self.buffers)] = item
        else:
            segments = values.serialize_plain_value(item, None)
        if segments is None:
            return self._add_pickle(values.pickle_output(item, format_version))
        self._content.parts.append(_PartContent(segments[0], len(segments) - 1, False))
        if len(segments) == 1:
            return len(segments[0])
        self.buffers += map(memoryview, segments[1:])
        return sum(map(len, segments))

    def _add_pickle(self, pickler: OutputPickler) -> int:
        offset, data = len(self.buffers), b"".join(pickler.chunks)
        self._content.parts.append(_PartContent(data, len(pickler.buffers), True))
        self.picklers.append(pickler)
        self.buffers += pickler.buffers
        self.buffer_arrays |= {offset + index: x for index, x in pickler.buffer_arrays.items()}
        self.tensor_indices += [offset + index for index in pickler.tensor_indices]
        self.masked_arrays += pickler.masked_arrays
        self.object_types |= pickler.object_types
        return len(data) + sum(map(len, pickler.buffers))

    def build_segments(self) -> tuple[Segments, PartSummary]:
        return _build_segments(self._content, self.buffers, self._is_detached)

    def join_content(self, data: bytes, buffers: list[memoryview]) -> tuple[Segments, PartSummary]:
        """Build the output whose `chunks` were `data`."""
        content = msgspec.msgpack.decode(data, type=_SplitContent)
        return _build_segments(content, buffers, self._is_detached)


def _build_segments(
    content: _SplitContent, buffers: list[memoryview], is_detached: bool
) -> tuple[Segments, PartSummary]:
    parts: list[Segments] = []
    offset = 0
    for part in content.parts:
        if not (part.buffer_count or part.is_pickle):
            parts.append([part.data])
            continue
        own_buffers = buffers[offset : offset + part.buffer_count]
        offset += part.buffer_count
        if part.is_pickle:
            parts.append(values.build_segments([part.data], own_buffers))
        else:
            parts.append([part.data, *own_buffers])
    return build_parts(content.kind, content.key_ids, parts, is_detached)


def split_items(value: Any, format_version: int, readers: ItemReaders) -> SplitValue | None:
    """Return None if `value` stays whole."""
    max_count = _MAX_ITEMS_PER_TAKEN_ITEM * readers.item_count
    if (kind := _KINDS.get(type(value))) is None:
        keys = _list_object_keys(value) if readers.are_all_readers else ()
        if 1 < len(keys) <= max(max_count, _MIN_OBJECT_ITEM_LIMIT):
            with contextlib.suppress(Exception):  # Only a reader of that item should fail.
                return _split_object(value, keys, format_version)
        return None
    if not 1 < len(value) <= max(max_count, _MIN_ITEM_LIMIT):
        return None
    if kind == DICT_KIND:
        keys, items = zip(*value.copy().items(), strict=True)
        split = SplitValue(kind, [*_list_key_ids(keys), UNKNOWN_KEY_ID], readers.are_all_readers)
        items = (*items, list(keys))
    else:
        items = tuple(value)
        split = SplitValue(kind, range(len(items)), readers.are_all_readers)
    size = _add_items(split, value, items, format_version)
    if not size or size + _ENTRY_SIZE * len(items) < _MIN_SPLIT_SIZE:
        return None
    return None if not readers.are_all_readers and _has_shared_objects(value, split) else split


def _list_key_ids(keys: Iterable[object]) -> list[int]:
    return [UNKNOWN_KEY_ID if key_id is None else key_id for key_id in map(compute_key_id, keys)]


def _list_object_keys(value: Any) -> Collection[Any]:
    """Return none unless indexing `value` is known to be cheap and to have no effect."""
    cls = type(value)
    owner = next((base for base in cls.__mro__ if "__getitem__" in vars(base)), object)
    is_library_method = get_module_kind(owner.__module__) is ModuleKind.INSTALLED
    if owner not in _KINDS and not (
        is_library_method and (has_trait(cls, "indexed") or get_package_name(owner) == "numpy")
    ):
        return ()
    if hasattr(cls, "keys") and not isinstance(value, list | tuple):
        return value.keys()  # type: ignore[no-any-return]
    return range(len(value)) if owner in _KINDS or getattr(value, "ndim", 0) > 1 else ()


def _split_object(value: Any, keys: Collection[Any], format_version: int) -> SplitValue | None:
    """Its items cannot rebuild it, so its first part is all of it, for any other key."""
    split = SplitValue(OBJECT_KIND, [UNKNOWN_KEY_ID, *_list_key_ids(keys)], is_detached=True)
    if split.add_item(value, format_version) < _MIN_SPLIT_OBJECT_SIZE:
        return None
    return split if _add_items(split, value, map(value.__getitem__, keys), format_version) else None


def _add_items(split: SplitValue, value: object, items: Iterable[Any], format_version: int) -> int:
    """Return their size, or 0 if `value` must stay whole."""
    size = max_size = 0
    for item in items:
        size += split.add_item(item, format_version)
        if size > _MIN_CHECKED_SIZE and size > _MAX_GROWTH_FACTOR * split.memory_size:
            max_size = max_size or _MAX_GROWTH_FACTOR * _measure_value(value, format_version)
            if size > max_size:
                return 0
    # Only a load of the whole output finds the generators that several of its items hold.
    return 0 if any(map(is_generator_type, split.object_types)) else size


def _measure_value(value: object, format_version: int) -> int:
    pickler = values.pickle_output(value, format_version)
    return sum(map(len, pickler.chunks)) + sum(map(len, pickler.buffers))


def _has_shared_objects(value: object, split: SplitValue) -> bool:
    """Return whether a load of the parts would give two objects where `value` has one."""
    seen_ids, arrays = {id(value), *map(id, split.arrays)}, split.arrays.copy()
    if len(seen_ids) <= len(split.arrays):
        return True
    buffer_objects: dict[int, object] = {}
    for pickler in split.picklers:
        memo = pickler.memo.copy()
        object_ids = {key for key, (_, item) in memo.items() if is_mutable(item)}
        object_ids |= pickler.list_container_ids()
        # Each part would define its own copy of a class that the task has created.
        definitions: list[Any] = pickler.definitions
        object_ids |= {id(item) for item in definitions if "<locals>" in item.__qualname__}
        if not seen_ids.isdisjoint(object_ids):
            return True
        seen_ids |= object_ids
        arrays += pickler.arrays
        buffer_objects |= pickler.buffer_objects
    if sum(bool(pickler.tensor_indices) for pickler in split.picklers) > 1:
        return True  # They may be views of one storage.
    if not arrays:
        return False
    from caravel.serialization.memory.array_memory import AliasTable

    frame_objects = [item for pickler in split.picklers for item in pickler.frame_objects]
    return bool(AliasTable(arrays, frame_objects, buffers=buffer_objects))
