"""A download into a spill file, which keeps the event loop from waiting for the disk."""

import asyncio
import functools

from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import MIB
from caravel.system.file_system import open_without_symlink, write_fully
from caravel.worker.data.download import Download
from caravel.worker.data.memory_manager import MemoryManager
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.spill import SpillDirectory

MAX_UNWRITTEN_SIZE = 2 * MIB


def _write_chunks(path: str, offset: int, chunks: list[memoryview]) -> int:
    """Write `chunks` at `offset`, and return the offset of their end."""
    with open(path, "r+b", buffering=0, opener=open_without_symlink) as file:
        for chunk in chunks:
            write_fully(file.fileno(), chunk, offset)
            offset += len(chunk)
    return offset


class FileDownload(Download):
    """Has at most one write in flight."""

    accepts_tail = False

    def __init__(
        self, key: ObjectKey, size: int, memory: MemoryManager, spill: SpillDirectory
    ) -> None:
        super().__init__(key, memory.create_file(size, None, self._handle_file))
        self.writable_size = 0
        self._spill = spill
        self._chunks: list[memoryview] = []
        self._is_writing = False

    def get_target(self, size: int) -> memoryview:
        return memoryview(bytearray(size))

    def record_data(self, data: memoryview) -> None:
        self._hasher.update(data)
        self._chunks.append(data)
        if not self._is_writing:
            self._start_write()

    def _handle_file(self, error: StorageFullError | None) -> None:
        self.error = error
        self.writable_size = min(self.readable_size + MAX_UNWRITTEN_SIZE, self.buffer.size)
        self.on_change()

    def _start_write(self) -> None:
        assert self.buffer.path is not None
        chunks, self._chunks, self._is_writing = self._chunks, [], True
        write = functools.partial(_write_chunks, self.buffer.path, self.readable_size, chunks)
        result = self._spill.run_in_thread(write, self.buffer, sum(map(len, chunks)))
        result.add_done_callback(self._handle_write)

    def _handle_write(self, result: asyncio.Future[int]) -> None:
        if result.cancelled():  # The worker is shutting down.
            return
        try:
            self.readable_size, self._is_writing = result.result(), False
        except OSError as error:
            self._handle_file(self._spill.build_error(self.buffer.size, error))
            return
        if self._chunks and not self.is_closed:
            self._start_write()
        self.notify_relays()
        self._handle_file(None)
