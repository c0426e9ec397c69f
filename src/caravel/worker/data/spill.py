"""Spill files. Their I/O runs in threads, and they do not outlive the worker's incarnation."""

import asyncio
import contextlib
import errno
import functools
import itertools
import logging
import os
import shutil
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar

from caravel.file_system import open_without_symlink, write_fully
from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import SPILL_DISK_RESERVE_SIZE
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters

logger = logging.getLogger(__name__)

DISK_THREAD_COUNT = 4

_Result = TypeVar("_Result")


def _remove_file(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.unlink(path)


class SpillDirectory:
    """Implements `SpillDisk`. It deletes what an earlier incarnation left in `directory`."""

    def __init__(self, directory: Path, counters: DataCounters) -> None:
        self.size = 0
        self._directory = directory.absolute()
        self._counters = counters
        self._file_numbers = itertools.count()
        self._threads = ThreadPoolExecutor(DISK_THREAD_COUNT, "caravel-disk")
        self._removals: set[Future[None]] = set()
        self._is_closed = False
        shutil.rmtree(directory, ignore_errors=True)

    def allocate_file(self, size: int) -> Buffer:
        self.size += size
        return Buffer(size, self._free_file, path=f"{self._directory}/{next(self._file_numbers)}")

    def write_file(
        self,
        file: Buffer,
        data: bytes | memoryview | None,
        on_done: Callable[[StorageFullError | None], None],
    ) -> None:
        def write_after_removals(removals: list[Future[None]]) -> StorageFullError | None:
            assert file.path is not None
            # They were submitted earlier, so they have started, and waiting cannot deadlock.
            wait(removals)
            try:
                self._write_file(file.path, file.size, data)
            except OSError as error:
                return self.build_error(file.size, error)
            return None

        def report_result(error: StorageFullError | None) -> None:
            self._counters.spilled_bytes += 0 if error else file.size
            on_done(error)

        write = functools.partial(write_after_removals, list(self._removals))
        self._call_in_thread(write, file, report_result)

    def read_file(
        self, file: Buffer, offset: int, size: int, on_done: Callable[[bytes | None], None]
    ) -> None:
        def read_range() -> bytes | None:
            try:
                return file.read_range(offset, size)
            except OSError as error:
                logger.warning("cannot read the spill file path=%s: %s", file.path, error)
                return None

        self._call_in_thread(read_range, file, on_done)

    def build_error(self, size: int, error: OSError) -> StorageFullError:
        return StorageFullError(
            f"an object of size={size} fits neither in the worker's memory nor in "
            f"directory={self._directory}, which holds spilled_size={self.size - size} "
            f"({error.strerror}); combine many inputs in a tree with caravel.reduce, "
            "or give workers more memory or disk"
        )

    def run_in_thread(
        self, function: Callable[[], _Result], buffer: Buffer
    ) -> asyncio.Future[_Result]:
        """Call `function`, and retain `buffer` until it returns even if the caller is cancelled."""
        if self._is_closed:
            cancelled: asyncio.Future[_Result] = asyncio.Future()
            cancelled.cancel()
            return cancelled
        buffer.retain()
        future = asyncio.get_running_loop().run_in_executor(self._threads, function)
        if future.done():  # Possible in Python 3.14; the caller would resume before a callback.
            buffer.release()
        else:
            future.add_done_callback(lambda _: buffer.release())
        return asyncio.shield(future)

    def close(self) -> None:
        self._is_closed = True
        self._threads.shutdown(cancel_futures=True)
        shutil.rmtree(self._directory, ignore_errors=True)

    def _call_in_thread(
        self, function: Callable[[], _Result], file: Buffer, on_done: Callable[[_Result], None]
    ) -> None:
        def handle_result(result: asyncio.Future[_Result]) -> None:
            if not result.cancelled():
                on_done(result.result())

        self.run_in_thread(function, file).add_done_callback(handle_result)

    def _write_file(self, path: str, size: int, data: bytes | memoryview | None) -> None:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        usage = shutil.disk_usage(self._directory)
        # A store replica may share the disk, and refuses new runs when it is nearly full.
        reserve_size = min(SPILL_DISK_RESERVE_SIZE, usage.total // 20)
        if usage.free - size < reserve_size:
            raise OSError(errno.ENOSPC, f"free_size={usage.free}, reserve_size={reserve_size}")
        with open(path, "wb", buffering=0, opener=open_without_symlink) as file:
            if data is None:
                # With its blocks reserved, a write through a mapping cannot raise SIGBUS.
                os.posix_fallocate(file.fileno(), 0, size)
            else:
                write_fully(file.fileno(), data, 0)

    def _free_file(self, buffer: Buffer) -> None:
        assert buffer.path is not None
        self.size -= buffer.size
        if not self._is_closed:
            removal = self._threads.submit(_remove_file, buffer.path)
            self._removals.add(removal)
            removal.add_done_callback(self._removals.discard)
