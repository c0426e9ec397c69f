"""Reads a lazy partition that leaves its task. It does not import Dask.

An iterator may reuse an item's memory for the next item, as `itertools.groupby` and a reader with
one buffer do. So each item's state is recorded before the next is requested, and an item that has
changed by the end is replaced with a copy in that state.
"""

import array
import collections
import copy
import enum
import itertools
from collections.abc import Iterator
from typing import Any

from caravel.serialization.canonical import NUMBER_TYPES
from caravel.serialization.classes import get_package_name
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind

_LAZY_ITERATOR_MODULES = ("builtins", "itertools", "cytoolz.itertoolz", "_csv")
_INFINITE_ITERATOR_TYPES = (itertools.count, itertools.cycle, itertools.repeat)
_SCALAR_TYPES = NUMBER_TYPES | {str, bytes}
_COLLECTION_TYPES = (list, set, collections.deque)
_MAX_DEPTH = 32


def _is_lazy(value: object) -> bool:
    return (
        type(value).__module__ in _LAZY_ITERATOR_MODULES
        and isinstance(value, Iterator)
        and not isinstance(value, _INFINITE_ITERATOR_TYPES)
    )


def materialize_iterators(value: Any) -> Any:
    """A lazy partition, such as a generator, becomes an iterator that can be pickled."""
    cls = type(value)
    if cls is tuple or (cls is list and value and isinstance(value[0], Iterator)):
        items = list(map(materialize_iterators, value))
        return value if all(a is b for a, b in zip(items, value, strict=True)) else cls(items)
    if not _is_lazy(value):
        return value
    history = _History()
    version = history.record_state(value, 0)
    history.find_changes()
    return history.build_value(version)


class _Version:
    """One state of a mutable object, or of a tuple that holds one."""

    __slots__ = ("is_current", "parts", "result", "source")

    def __init__(self, source: Any, parts: Any) -> None:
        self.source = source
        self.parts = parts  # A list of constants and versions, or the copy of a buffer.
        self.is_current = False
        self.result: Any = None


class _History:
    def __init__(self) -> None:
        self._versions: dict[int, _Version] = {}  # The latest, by the `id` of its source.
        self._active_ids: set[int] = set()

    def record_state(self, value: Any, depth: int, reads_iterators: bool = True) -> Any:
        """Return a version, or `value` if it is a constant."""
        if type(value) in _SCALAR_TYPES or id(value) in self._active_ids or depth > _MAX_DEPTH:
            return value
        latest = self._versions.get(id(value))
        if _is_buffer(value):
            if latest is not None and _has_equal_bytes(latest.parts, value):
                return latest
            parts = _copy_buffer(value)
        else:
            is_lazy = _is_lazy(value)
            if is_lazy and (latest is not None or not reads_iterators):
                return latest or value
            if (children := value if is_lazy else _list_children(value)) is None:
                return value
            # An iterator in the attributes of an object may be endless.
            reads_iterators &= is_lazy or isinstance(value, (tuple, dict, *_COLLECTION_TYPES))
            self._active_ids.add(id(value))
            parts = [self.record_state(item, depth + 1, reads_iterators) for item in children]
            self._active_ids.remove(id(value))
            if isinstance(value, tuple) and _Version not in map(type, parts):
                return value
            if latest is not None and list(map(id, parts)) == list(map(id, latest.parts)):
                return latest
        version = self._versions[id(value)] = _Version(value, parts)
        return version

    def find_changes(self) -> None:
        for version in list(self._versions.values()):
            self.record_state(version.source, 0, reads_iterators=False)
        for version in self._versions.values():
            version.is_current = True

    def build_value(self, version: Any) -> Any:
        if type(version) is not _Version:
            return version
        if version.result is None:
            version.result = self._build_version(version)
        return version.result

    def _build_version(self, version: _Version) -> Any:
        source, parts = version.source, version.parts
        if type(parts) is not list:
            return source if version.is_current else parts
        items = list(map(self.build_value, parts))
        if _is_lazy(source):
            return iter(items)
        if version.is_current and list(map(id, items)) == list(map(id, _list_children(source))):
            return source
        if isinstance(source, tuple):
            return tuple.__new__(type(source), items)
        result = copy.copy(source)
        contents = result if isinstance(result, (dict, *_COLLECTION_TYPES)) else vars(result)
        contents.clear()
        if isinstance(contents, dict):
            for key, item in zip(items[::2], items[1::2], strict=True):
                contents[key] = item
        else:
            (contents.update if isinstance(contents, set) else contents.extend)(items)
        return result


def _list_children(value: Any) -> Any:
    """Return None for an object whose changes are not recorded."""
    cls = type(value)
    if cls is tuple or (isinstance(value, tuple) and hasattr(cls, "_make")):
        return value
    if cls in _COLLECTION_TYPES:
        return value
    if not isinstance(value, dict):
        is_record = (
            cls.__name__ == "SimpleNamespace" or get_module_kind(cls.__module__) in USER_KINDS
        )
        is_constant = isinstance(value, (type, enum.Enum, tuple, *_COLLECTION_TYPES))
        if is_constant or not is_record or not hasattr(value, "__dict__"):
            return None
        value = vars(value)
    return itertools.chain.from_iterable(value.items())


def _is_buffer(value: object) -> bool:
    if isinstance(value, bytearray | memoryview | array.array):
        return True
    return get_package_name(type(value)) == "numpy" and all(
        hasattr(type(value), name) for name in ("__setitem__", "dtype")
    )


def _copy_buffer(value: Any) -> Any:
    if isinstance(value, memoryview):
        return memoryview(bytearray(value)).cast(value.format, value.shape) if value else value  # type: ignore[call-overload]
    return value.copy(order="K") if hasattr(value, "dtype") else copy.copy(value)


def _has_equal_bytes(first: Any, second: Any) -> bool:
    def describe_buffer(value: Any) -> object:
        data = bytes(value) if isinstance(value, bytearray) else value.tobytes()
        return getattr(value, "shape", None), data

    return describe_buffer(first) == describe_buffer(second)
