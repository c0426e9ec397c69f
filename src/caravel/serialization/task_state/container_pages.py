"""Compares many small lists and dicts a page of memory at a time. See journal/equal-inputs.md."""

import ctypes
import functools
import mmap
import operator
import sys
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import compress, count, tee
from typing import Any

_HAS_DICT_VERSION_TAG = sys.version_info < (3, 14)  # PEP 509: each change of a dict advances it.
_POINTER_SIZE = ctypes.sizeof(ctypes.c_void_p)
_HEADER_OFFSET = object.__basicsize__
_LIST_TABLE_OFFSET = _HEADER_OFFSET + _POINTER_SIZE  # `ob_size`, then `ob_item`.
_DICT_TABLE_OFFSET = _HEADER_OFFSET + _POINTER_SIZE + 8  # `ma_used`, a tag, then `ma_keys`.
_DICT_VALUES_OFFSET = _DICT_TABLE_OFFSET + _POINTER_SIZE
_get_word = ctypes.c_size_t.from_address

Range = tuple[int, int]
"""A start address and a stop address."""


@functools.cache
def _get_array_type(size_bit_count: int) -> Any:
    return ctypes.c_char * (1 << size_bit_count)


def view_memory(start: int, stop: int) -> memoryview:
    array = _get_array_type((stop - start).bit_length()).from_address(start)
    return memoryview(array)[: stop - start]


def has_own_table(value: object) -> bool:
    """The dict of an instance may share its keys, and its values change without its header."""
    if type(value) is dict:
        return not _get_word(id(value) + _DICT_VALUES_OFFSET).value
    return type(value) is list


def get_header_range(container: Any) -> Range:
    return id(container) + _HEADER_OFFSET, id(container) + type(container).__basicsize__


def find_table_range(container: Any) -> Range | None:
    """Return CPython's table of item pointers, or None if the header shows every change."""
    if type(container) is list:
        offset, size = _LIST_TABLE_OFFSET, len(container) * _POINTER_SIZE
    elif _HAS_DICT_VERSION_TAG:
        return None
    else:
        offset, size = _DICT_TABLE_OFFSET, container.__sizeof__() - dict.__basicsize__
    start = _get_word(id(container) + offset).value
    return (start, start + size) if size else None


class _Spans:
    """Each span covers the ranges that start in one page, and the other objects between them."""

    def __init__(self, ranges: Iterable[Range]) -> None:
        pages = defaultdict[int, list[Range]](list)
        for item in ranges:
            pages[item[0] // mmap.PAGESIZE].append(item)
        self._ranges = [sorted(items) for _, items in sorted(pages.items())]
        self._views = [view_memory(items[0][0], items[-1][1]) for items in self._ranges]
        self._copies = list(map(bytes, self._views))

    def iterate_matches(self) -> Iterator[bool]:
        return map(bytes.startswith, self._copies, self._views)

    def iterate_changes(self) -> Iterator[tuple[int, bytes]]:
        """Yield the index and the content of each changed span, without running bytecode."""
        flags, same_flags = tee(map(operator.not_, self.iterate_matches()))
        contents = map(bytes, compress(self._views, same_flags))
        return zip(compress(count(), flags), contents, strict=False)

    def accept_changes(self, changes: Iterable[tuple[int, bytes]]) -> bool:
        """Return whether only the bytes between the ranges have changed."""
        for index, content in changes:
            copy, base = self._copies[index], self._ranges[index][0][0]
            for start, stop in self._ranges[index]:
                if not content.startswith(copy[start - base : stop - base], start - base):
                    return False
            self._copies[index] = content
        return True

    def has_gaps(self, index: int) -> bool:
        return len(self._ranges[index]) > 1

    def split_span(self, index: int) -> None:
        ranges, copy, base = self._ranges[index], self._copies[index], self._ranges[index][0][0]
        self._ranges[index : index + 1] = [[item] for item in ranges]
        self._views[index : index + 1] = [view_memory(*item) for item in ranges]
        self._copies[index : index + 1] = [
            copy[start - base : stop - base] for start, stop in ranges
        ]


class ContainerPages:
    """The caller keeps the containers and their items alive, so that no address is reused."""

    def __init__(self, containers: list[Any]) -> None:
        self._headers = _Spans(map(get_header_range, containers))
        self._tables = _Spans(filter(None, map(find_table_range, containers)))
        self._lock = threading.Lock()

    def is_current(self) -> bool:
        headers, tables = self._headers, self._tables
        with self._lock:
            is_repeated = False
            while True:
                # One call holds the GIL throughout, and reads no table whose header has changed.
                counter = count()
                matches = map(
                    operator.itemgetter(1), zip(counter, headers.iterate_matches(), strict=False)
                )
                selectors = map(all, [matches])
                if results := list(map(list, compress([tables.iterate_changes()], selectors))):
                    return tables.accept_changes(results[0])
                if not headers.has_gaps(first_index := next(counter) - 1):
                    return False
                changes = dict(headers.iterate_changes())
                if not headers.accept_changes(changes.items()):
                    return False
                # These hold objects that another thread changes, or that exist only in that call.
                for index in sorted({first_index, *changes}, reverse=True) if is_repeated else ():
                    headers.split_span(index)
                is_repeated = True
