"""A download into a spill file, which keeps the event loop from waiting for the disk."""

import asyncio
import functools
import logging
from collections.abc import Callable

from caravel.file_system import open_without_symlink, write_fully
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MIB
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.spill import SpillDirectory
from caravel.worker.data.wire import FetchRequest

logger = logging.getLogger(__name__)

_WRITE_SIZE = 1 * MIB


def _write_chunks(path: str, offset: int, chunks: list[bytes]) -> int:
    """Write `chunks` at `offset`, and return the offset of their end."""
    with open(path, "r+b", buffering=0, opener=open_without_symlink) as file:
        for chunk in chunks:
            write_fully(file.fileno(), chunk, offset)
            offset += len(chunk)
    return offset


class FileDownload(Download):
    """Has at most one write in flight. Its outcome takes effect after the last write."""

    __slots__ = ("_chunks", "_deferred_outcome", "_has_write_failed", "_is_writing", "_spill")

    def __init__(
        self,
        source: WorkerId,
        request: FetchRequest,
        buffer: Buffer,
        spill: SpillDirectory,
        on_end: Callable[[Download], None],
    ) -> None:
        super().__init__(source, request, buffer.size, buffer, on_end)
        self._spill = spill
        self._chunks: list[bytes] = []
        self._is_writing = False
        self._has_write_failed = False
        self._deferred_outcome: Outcome | None = None

    def append_data(self, data: bytes | memoryview) -> None:
        self.hasher.update(data)
        self.received_size += len(data)
        if not self._has_write_failed:
            self._chunks.append(bytes(data))
            self._advance_writing()

    def is_backlogged(self) -> bool:
        return self._is_writing and self.received_size - self.written_size >= 2 * _WRITE_SIZE

    def set_outcome(self, outcome: Outcome) -> None:
        self._deferred_outcome = outcome
        self._advance_writing()

    def _advance_writing(self) -> None:
        if self._is_writing:
            return
        outcome = self._deferred_outcome
        if self._chunks and (outcome or self.received_size - self.written_size >= _WRITE_SIZE):
            assert self.buffer is not None and self.buffer.path is not None
            chunks, self._chunks = self._chunks, []
            write = functools.partial(_write_chunks, self.buffer.path, self.written_size, chunks)
            self._is_writing = True
            self._spill.run_in_thread(write, self.buffer).add_done_callback(self._handle_write)
        elif outcome is not None:
            super().set_outcome(Outcome.INTERRUPTED if self._has_write_failed else outcome)

    def _handle_write(self, result: asyncio.Future[int]) -> None:
        if result.cancelled():  # The worker is shutting down.
            return
        self._is_writing = False
        try:
            self.written_size = result.result()
        except OSError as error:
            logger.warning("cannot write a fetched object to its spill file: %s", error)
            self._has_write_failed = True
            self._chunks.clear()
        self._notify_progress()
        self._advance_writing()
