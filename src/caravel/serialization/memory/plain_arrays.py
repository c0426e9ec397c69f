"""Writes the pickle of a numeric array without a pickler. See journal/density.md.

The bytes are those of `ValuePickler`, whose code has 60 pages that a new executor would copy.
"""

import pickle

from caravel.serialization.memory.array_memory import Array, is_writable_map
from caravel.serialization.memory.arrays import build_array
from caravel.serialization.pickling.columns import MIN_OUT_OF_BAND_SIZE
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

_UNPADDED_TYPE_CODES = "?bBhHiIlLqQefdFD"
_HEADER = pickle.PROTO + PICKLE_PROTOCOL.to_bytes() + pickle.FRAME
_PERSISTENT_ID = pickle.MEMOIZE + pickle.BINPERSID


def _encode_text(text: str) -> bytes:
    return pickle.SHORT_BINUNICODE + len(text).to_bytes() + text.encode() + _PERSISTENT_ID


_FUNCTION = _encode_text(build_array.__module__) + _encode_text(build_array.__name__)
_CALL_START = _FUNCTION + pickle.STACK_GLOBAL + pickle.MEMOIZE + pickle.MARK
_CALL_END = pickle.TUPLE + _PERSISTENT_ID + pickle.REDUCE + pickle.MEMOIZE + pickle.STOP
_OUT_OF_BAND_BUFFER = pickle.NEXT_BUFFER + pickle.BINPERSID
_C_ORDER = _encode_text("C")


def pickle_plain_array(array: Array) -> tuple[list[bytes], list[memoryview]] | None:
    """Return a pickler's `chunks` and `buffers`, or None if `array` needs a pickler."""
    dtype = array.dtype
    is_numeric = dtype.char in _UNPADDED_TYPE_CODES and dtype.isbuiltin == 1
    if not (is_numeric and array.ndim and array.flags.c_contiguous) or is_writable_map(array):
        return None
    if array.nbytes < MIN_OUT_OF_BAND_SIZE:
        size = array.nbytes.to_bytes(8, "little")
        content, buffers = pickle.BYTEARRAY8 + size + array.tobytes() + pickle.MEMOIZE, []
    else:
        content, buffers = _OUT_OF_BAND_BUFFER, [array.data.cast("B")]
    # Protocol 2 has the same opcodes for integers, between PROTO and STOP and without a frame.
    shape = [pickle.dumps(length, 2)[2:-1] for length in array.shape]
    frame = b"".join([_CALL_START, content, _encode_text(dtype.str), _C_ORDER, *shape, _CALL_END])
    return [_HEADER + len(frame).to_bytes(8, "little") + frame], buffers
