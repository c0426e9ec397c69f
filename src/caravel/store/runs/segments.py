"""The containers of a large run's encoding: frames, and compressed segments of a column."""

import functools
import zlib
from collections.abc import Iterable
from typing import Any

import msgspec

from caravel.protocol.time_slices import call_beside_loop, pause_if_due
from caravel.store.runs.columns import TaskColumn

_LENGTH_SIZE = 8
_SEGMENTS_PER_THREAD_SWITCH = 16


def join_frames(frames: Iterable[bytes], prefix: bytes = b"") -> bytes:
    """`bytes.join` releases the GIL for a large result."""
    parts = [part for x in frames for part in (len(x).to_bytes(_LENGTH_SIZE, "little"), x)]
    return call_beside_loop(functools.partial(b"".join, [prefix, *parts]))


def split_frames(data: bytes | memoryview) -> list[memoryview]:
    view, frames, stop = memoryview(data), [], 0
    while stop < len(view):
        start = stop + _LENGTH_SIZE
        stop = start + int.from_bytes(view[stop:start], "little")
        frames.append(view[start:stop])
    return frames


def encode_segments(segments: Iterable[list[Any]]) -> bytes:
    frames: list[bytes] = []
    encoded_segments: list[bytes] = []

    def compress_segments() -> list[bytes]:
        return [zlib.compress(data, 1) for data in encoded_segments]

    for items in segments:
        encoded_segments.append(msgspec.msgpack.encode(items))
        pause_if_due()
        if len(encoded_segments) == _SEGMENTS_PER_THREAD_SWITCH:
            frames += call_beside_loop(compress_segments)
            encoded_segments.clear()
    return join_frames(frames + call_beside_loop(compress_segments))


def decode_segments(data: memoryview, decoder: msgspec.msgpack.Decoder[Any]) -> TaskColumn[Any]:
    column: TaskColumn[Any] = TaskColumn()
    for frame in split_frames(data):
        column += decoder.decode(zlib.decompress(frame))
        pause_if_due()
    return column
