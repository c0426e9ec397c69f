"""A `bytes` object whose content is a private mapping. See journal/fresh-pages.md.

CPython stores the content of a `bytes` directly after its header (`PyBytesObject` in
Include/cpython/bytesobject.h), so a header in front of mapped content completes the object.
"""

import ctypes
import struct
import sys

_HEADER_SIZE = bytes.__basicsize__ - 1  # The basic size includes the terminating NUL.
_LENGTH_OFFSET = object.__basicsize__


def _copy_header() -> bytes:
    """Return the header of a `bytes` that has one reference and no cached hash."""
    template = bytes(2)
    return ctypes.string_at(id(template), _HEADER_SIZE)


# Nothing releases this reference, so CPython never frees the object or resizes it in place.
_HEADER = _copy_header()


class MappedBytes:
    """`value` is `view[content_offset:-1]`. This object must outlive every reference to it.

    `view` is writable and ends in a NUL. Its content starts at a multiple of 16, after padding
    that the header overwrites.
    """

    def __init__(self, view: memoryview, content_offset: int) -> None:
        header = view[content_offset - _HEADER_SIZE : content_offset]
        header[:] = _HEADER
        struct.pack_into("n", header, _LENGTH_OFFSET, len(view) - content_offset - 1)
        self._header = ctypes.c_char.from_buffer(header)  # Keeps the mapping alive.
        self._initial_reference_count = sys.getrefcount(self.value)

    @property
    def value(self) -> bytes:
        value: bytes = ctypes.cast(ctypes.addressof(self._header), ctypes.py_object).value
        return value

    def is_referenced(self) -> bool:
        return sys.getrefcount(self.value) != self._initial_reference_count
