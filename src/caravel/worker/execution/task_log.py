"""Collects what an executor and its child processes write to standard output and error."""

import asyncio
import io
import os
from collections.abc import Callable

from caravel.protocol.limits import KIB, MAX_TASK_LOG_SIZE

# It has the capacity of a pipe. Most reads find no data, and so allocate nothing.
_read_buffer = memoryview(bytearray(64 * KIB))
_HALF_SIZE = MAX_TASK_LOG_SIZE // 2


class TaskLog:
    """The read end of an executor's log pipe. Keeps the start and the end of a long log."""

    def __init__(self, descriptor: int) -> None:
        os.set_blocking(descriptor, False)
        self.before_read: Callable[[], None] | None = None
        self._pipe = io.FileIO(descriptor)
        self._data = bytearray()
        self._omitted_size = 0
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(descriptor, self._read_pipe)

    def take_text(self) -> str:
        """Return the text written since the previous call."""
        self._read_pipe()
        if not self._data:
            return ""
        text = self.get_text()
        self._data, self._omitted_size = bytearray(), 0
        return text

    def get_text(self) -> str:
        """Return the text that has arrived since the last `take_text`."""
        data = self._data.copy()
        if self._omitted_size:
            data[_HALF_SIZE:_HALF_SIZE] = b"\n[%d bytes omitted]\n" % self._omitted_size
        return data.decode(errors="replace")

    def close(self) -> None:
        self._loop.remove_reader(self._pipe.fileno())
        self._pipe.close()

    def _read_pipe(self) -> None:
        if self.before_read is not None:
            self.before_read()
        size: int | None = self._pipe.readinto(_read_buffer)
        if size is None:
            return
        if not size:
            self._loop.remove_reader(self._pipe.fileno())
        self._data += _read_buffer[:size]
        if len(self._data) > MAX_TASK_LOG_SIZE:
            self._omitted_size += len(self._data) - MAX_TASK_LOG_SIZE
            del self._data[_HALF_SIZE:-_HALF_SIZE]
