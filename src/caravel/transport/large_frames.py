"""Receives a connection's large frames straight into reused buffers."""

import asyncio
import ctypes
import weakref

from caravel.protocol.limits import BLOB_CHUNK_SIZE, KIB, MAX_FRAME_SIZE
from caravel.transport.connection import Connection
from caravel.transport.framing import BATCH_SIZE

_LENGTH_SIZE = 4
_SMALL_READ_SIZE = 16 * KIB
_MIN_REUSED_SIZE = BLOB_CHUNK_SIZE // 2
_REUSED_SIZE = BLOB_CHUNK_SIZE + 4 * KIB
_RETENTION_S = 1.0

_BufferOwner = ctypes.c_char * _REUSED_SIZE


class LargeFrameReader(asyncio.BufferedProtocol):
    """Saves two copies of each byte, and the page faults of a new buffer per frame."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._small_buffer = memoryview(bytearray(_SMALL_READ_SIZE))
        self._target = self._small_buffer  # Or exactly one large frame.
        self._filled_size = 0
        self._free_buffers: list[bytearray] = []
        self._expiry_timer: asyncio.TimerHandle | None = None
        connection.transport.set_protocol(self)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._target[self._filled_size :]

    def buffer_updated(self, nbytes: int) -> None:
        self._filled_size += nbytes
        if self._target is self._small_buffer:
            self._split_frames(bytes(self._small_buffer[: self._filled_size]))
        elif self._filled_size == len(self._target):
            frame, self._target, self._filled_size = self._target, self._small_buffer, 0
            self._connection.data_received(frame)  # type: ignore[arg-type]

    def eof_received(self) -> None:
        self._connection.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._connection.connection_lost(exc)

    def pause_writing(self) -> None:
        self._connection.pause_writing()

    def resume_writing(self) -> None:
        self._connection.resume_writing()

    def _split_frames(self, data: bytes) -> None:
        start = 0
        while len(data) - start >= _LENGTH_SIZE:
            frame_size = _LENGTH_SIZE + int.from_bytes(data[start : start + _LENGTH_SIZE])
            if start + frame_size <= len(data):
                start += frame_size
            elif frame_size > _LENGTH_SIZE + MAX_FRAME_SIZE + BATCH_SIZE:
                start = len(data)  # The connection refuses it.
            else:
                if frame_size > _SMALL_READ_SIZE:
                    self._target = self._allocate_frame(frame_size)
                break
        self._filled_size = len(data) - start
        self._target[: self._filled_size] = data[start:]
        if start:
            self._connection.data_received(data[:start])

    def _allocate_frame(self, size: int) -> memoryview:
        if not _MIN_REUSED_SIZE <= size <= _REUSED_SIZE:
            return memoryview(bytearray(size))
        if self._expiry_timer is None:
            loop = asyncio.get_running_loop()
            self._expiry_timer = loop.call_later(_RETENTION_S, self._release_buffers)
        buffer = self._free_buffers.pop() if self._free_buffers else bytearray(_REUSED_SIZE)
        # Decoded messages refer to the frame, so it is free once the last view of it is gone.
        owner = _BufferOwner.from_buffer(buffer)
        weakref.finalize(owner, self._free_buffers.append, buffer)
        return memoryview(owner).cast("B")[:size]

    def _release_buffers(self) -> None:
        self._free_buffers, self._expiry_timer = [], None
