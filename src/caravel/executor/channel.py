"""The executor's blocking connection to its worker."""

import mmap
import select
import socket

import msgspec

from caravel.protocol.executor_messages import (
    FRAME_HEADER_SIZE,
    ExecutorReply,
    ExecutorRequest,
    encode_frame,
)
from caravel.protocol.limits import KIB, MAX_HEAP_OBJECT_SIZE

_BUFFER_SIZE = MAX_HEAP_OBJECT_SIZE + 4 * KIB
_decode_frame = msgspec.msgpack.Decoder(tuple[ExecutorRequest]).decode


class WorkerChannel:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._poller = select.poll()
        self._poller.register(connection, select.POLLIN)
        self._buffer = memoryview(mmap.mmap(-1, _BUFFER_SIZE, mmap.MAP_PRIVATE))
        self._start = self._stop = 0  # Of the unread bytes in the buffer.

    def wait_for_request(self, timeout_s: float) -> bool:
        return bool(self._start < self._stop or self._poller.poll(timeout_s * 1000))

    def receive_request(self) -> ExecutorRequest:
        if self._start == self._stop:
            # A blocked `recv` would also wake, for nothing, when the worker reads the last reply.
            self._poller.poll()
            self._start, self._stop = 0, self._connection.recv_into(self._buffer)
        size = int.from_bytes(self.read_bytes(FRAME_HEADER_SIZE))
        return _decode_frame(self.read_bytes(size))[0]

    def read_bytes(self, size: int) -> memoryview:
        """Return a read-only view of the next `size` bytes. It is valid until the next read."""
        buffer, start, stop = self._buffer, self._start, self._stop
        if stop - start < size:
            if size > _BUFFER_SIZE:
                buffer = memoryview(bytearray(size))
            buffer[: stop - start] = self._buffer[start:stop]
            start, stop = 0, stop - start
            while stop < size:
                if not (received_size := self._connection.recv_into(buffer[stop:])):
                    raise ConnectionResetError("the worker closed the executor's connection")
                stop += received_size
            self._stop = stop
        self._start = start + size
        return buffer[start : start + size].toreadonly()

    def send_reply(self, *replies: ExecutorReply) -> None:
        self._connection.sendall(encode_frame(*replies))
