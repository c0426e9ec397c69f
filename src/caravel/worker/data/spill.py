"""Spill files. Their I/O runs in threads, and they do not outlive the worker's incarnation."""

import asyncio
import contextlib
import errno
import itertools
import os
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from caravel.file_system import open_without_symlink, write_fully
from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import SPILL_DISK_RESERVE_SIZE
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters

DISK_THREAD_COUNT = 4

_Result = TypeVar("_Result")


def _remove_file(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.unlink(path)


class SpillDirectory:
    """Owns `directory`, and deletes what an earlier incarnation left in it."""

    def __init__(self, directory: Path, counters: DataCounters) -> None:
        self.size = 0
        self._directory = directory.absolute()
        self._counters = counters
        self._file_numbers = itertools.count()
        self._threads = ThreadPoolExecutor(DISK_THREAD_COUNT, "caravel-disk")
        self._removals: set[asyncio.Future[None]] = set()
        self._is_closed = False
        shutil.rmtree(directory, ignore_errors=True)

    async def create_file(self, size: int, data: bytes | memoryview | None = None) -> Buffer:
        """Return a file that holds `data`, or has `size` reserved bytes if `data` is None."""
        path = f"{self._directory}/{next(self._file_numbers)}"
        buffer = Buffer(size, self._free_file, path=path)
        self.size += size
        try:
            await self.run_in_thread(lambda: self._write_file(path, size, data), buffer)
            buffer.retain()
        except OSError as error:
            raise StorageFullError(
                f"an object of size={size} fits neither in the worker's memory nor in "
                f"directory={self._directory}, which holds spilled_size={self.size - size} "
                f"({error.strerror}); combine many inputs in a tree with caravel.reduce, "
                "or give workers more memory or disk"
            ) from error
        finally:
            buffer.release()
        self._counters.spilled_bytes += size
        return buffer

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
        future.add_done_callback(lambda _: buffer.release())
        return asyncio.shield(future)

    async def wait_for_removals(self) -> None:
        if self._removals:
            await asyncio.wait(self._removals)

    def close(self) -> None:
        self._is_closed = True
        self._threads.shutdown(cancel_futures=True)
        shutil.rmtree(self._directory, ignore_errors=True)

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
            loop = asyncio.get_running_loop()
            removal = loop.run_in_executor(self._threads, _remove_file, buffer.path)
            self._removals.add(removal)
            removal.add_done_callback(self._removals.discard)
