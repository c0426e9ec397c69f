"""Frames, without I/O: a 4-byte big-endian length, then a MessagePack array of messages.

One frame carries all messages of one event loop iteration, so the receiver decodes them in one
call.
"""

import functools
import struct
import threading
from typing import Any

import msgspec

from caravel.protocol.limits import MAX_FRAME_SIZE

# A sender ends a frame once it has this size, so a frame exceeds its last message by less.
BATCH_SIZE = 256 * 1024

_LENGTH = struct.Struct("!I")
_LENGTH_SIZE = _LENGTH.size
_HEADER = struct.Struct("!IBI")
_MSGPACK_ARRAY32 = 0xDD
_MAX_COPIED_FRAME_SIZE = 4096
_unpack_length = _LENGTH.unpack_from
_encode_into = msgspec.msgpack.Encoder().encode_into
_decoder_lock = threading.Lock()


class FrameError(ValueError):
    """A message cannot be encoded, or a frame cannot be decoded."""


@functools.lru_cache(maxsize=256)
def get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[list[Any]]:
    # While msgspec analyzes a struct, another thread would use the incomplete result, and crash.
    with _decoder_lock:
        return msgspec.msgpack.Decoder(list[message_type])


class FrameEncoder:
    """Accumulates messages into one frame."""

    __slots__ = ("_buffer", "max_size", "message_count")

    def __init__(self) -> None:
        self._buffer = bytearray(_HEADER.size)
        self.message_count = 0
        self.max_size = MAX_FRAME_SIZE

    def add_message(self, message: Any) -> int:
        """Append `message` and return the frame size. A `FrameError` leaves the frame unchanged."""
        buffer = self._buffer
        offset = len(buffer)
        try:
            _encode_into(message, buffer, offset)
        except (TypeError, ValueError, OverflowError, RecursionError, msgspec.EncodeError) as error:
            del buffer[offset:]
            raise FrameError(f"cannot encode {type(message).__name__}: {error}") from error
        frame_size = len(buffer)
        if frame_size - offset > self.max_size:
            del buffer[offset:]
            raise FrameError(
                f"{type(message).__name__} with message_size={frame_size - offset} exceeds "
                f"max_frame_size={self.max_size}"
            )
        self.message_count += 1
        return frame_size

    def take_frame(self) -> bytearray:
        frame, self._buffer = self._buffer, bytearray(_HEADER.size)
        body_size = len(frame) - _LENGTH_SIZE
        _HEADER.pack_into(frame, 0, body_size, _MSGPACK_ARRAY32, self.message_count)
        self.message_count = 0
        return frame


class FrameDecoder:
    """Turns a byte stream, split at any offsets, into messages of `message_type`."""

    __slots__ = ("_decode", "_missing_size", "_partial_size", "_parts", "max_size")

    def __init__(self, message_type: Any) -> None:
        self._decode = get_decoder(message_type).decode
        # Of an incomplete frame. One join copies less than a buffer that grows with each read.
        self._parts: list[bytes] = []
        self._partial_size = self._missing_size = 0
        self.max_size = MAX_FRAME_SIZE

    def get_partial_frame_size(self) -> int:
        return self._partial_size

    def decode_messages(self, data: bytes) -> list[Any]:
        """Return the messages that `data` completes. The stream is unusable after `FrameError`."""
        try:
            # Most reads are one frame. For a short one, a copy is cheaper than a memoryview.
            if (
                len(data) > _LENGTH_SIZE
                and not self._parts
                and _unpack_length(data)[0] == len(data) - _LENGTH_SIZE
            ):
                frame = data if len(data) <= _MAX_COPIED_FRAME_SIZE else memoryview(data)
                return self._decode(frame[_LENGTH_SIZE:])
            return self._decode_frames(data)
        except FrameError:
            raise
        except (msgspec.DecodeError, ValueError, TypeError, RecursionError) as error:
            raise FrameError(f"cannot decode a frame: {error}") from error

    def _decode_frames(self, data: bytes) -> list[Any]:
        if len(data) < self._missing_size:
            self._add_part(data, self._missing_size - len(data))
            return []
        stream = b"".join([*self._parts, data]) if self._parts else data
        self._parts, self._partial_size, self._missing_size = [], 0, 0
        messages: list[Any] = []
        offset, end, size = 0, 0, len(stream)
        while size - offset >= _LENGTH_SIZE:
            (body_size,) = _unpack_length(stream, offset)
            if body_size > self.max_size + BATCH_SIZE:
                raise FrameError(f"frame_size={body_size} exceeds max_frame_size={self.max_size}")
            end = offset + _LENGTH_SIZE + body_size
            if end > size:
                break
            messages += self._decode(memoryview(stream)[offset + _LENGTH_SIZE : end])
            offset = end
        if offset < size:
            self._add_part(stream[offset:], max(end - size, 0))
        return messages

    def _add_part(self, data: bytes, missing_size: int) -> None:
        part = bytes(data)
        # Without this, a peer that sends single bytes would cost an object for each.
        if self._parts and len(self._parts[-1]) < _MAX_COPIED_FRAME_SIZE:
            part = self._parts.pop() + part
        self._parts.append(part)
        self._partial_size += len(data)
        self._missing_size = missing_size
