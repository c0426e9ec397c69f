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
from concurrent.futures import Future, wait
from pathlib import Path
from typing import TypeVar

from caravel.protocol.errors import StorageFullError
from caravel.protocol.limits import SPILL_DISK_RESERVE_SIZE
from caravel.system.file_system import open_without_symlink, write_fully
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.disk_threads import DiskThreads

logger = logging.getLogger(__name__)

PROBE_INTERVAL_S = 5.0

_Result = TypeVar("_Result")


class DiskHungError(StorageFullError):
    """Unlike a full disk, this does not last."""


def _remove_file(path: str) -> None:
    with contextlib.suppress(OSError):  # The next start of the worker removes what remains.
        os.unlink(path)


def _add_result_callback(
    future: asyncio.Future[_Result], callback: Callable[[asyncio.Future[_Result]], None]
) -> None:
    """A cancellation means that the worker is shutting down."""
    future.add_done_callback(lambda _: None if future.cancelled() else callback(future))


class SpillDirectory:
    """Implements `SpillDisk`. It deletes what an earlier incarnation left in `directory`."""

    def __init__(self, directory: Path, counters: DataCounters) -> None:
        self.size = 0
        self._directory = directory.absolute()
        self._counters = counters
        self._file_numbers = itertools.count()
        self.threads = DiskThreads()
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
        def write_after_removals(removals: list[Future[None]]) -> None:
            assert file.path is not None
            # They were submitted earlier, so they have started, and waiting cannot deadlock.
            wait(removals)
            self._write_file(file.path, file.size, data)

        def report_result(result: asyncio.Future[None]) -> None:
            try:
                result.result()
            except OSError as error:
                on_done(self.build_error(file.size, error))
            else:
                self._counters.spilled_bytes += file.size
                on_done(None)

        write = functools.partial(write_after_removals, list(self._removals))
        _add_result_callback(self.run_in_thread(write, file), report_result)

    def read_file(
        self, file: Buffer, offset: int, size: int, on_done: Callable[[bytes | None], None]
    ) -> None:
        def report_result(result: asyncio.Future[bytes]) -> None:
            try:
                data = result.result()
            except OSError as error:
                logger.warning("cannot read the spill file path=%s: %s", file.path, error)
                data = None
            on_done(data)

        read = functools.partial(file.read_range, offset, size)
        _add_result_callback(self.run_in_thread(read, file, size), report_result)

    async def wait_for_hang(self) -> TimeoutError:
        """Probe the disk until it hangs. A blocked executor cannot report that itself."""
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            file = self.allocate_file(1)
            assert file.path is not None
            try:
                write = functools.partial(self._write_file, file.path, file.size, b"\0")
                await self.run_in_thread(write, file)
            except TimeoutError as error:
                return error
            except OSError:  # A full disk still answers.
                pass
            finally:
                file.release()

    def build_error(self, size: int, error: OSError) -> StorageFullError:
        if isinstance(error, TimeoutError):
            return DiskHungError(f"cannot write to directory={self._directory}: {error.strerror}")
        return StorageFullError(
            f"an object of size={size} fits neither in the worker's memory nor in "
            f"directory={self._directory}, which holds spilled_size={self.size - size} "
            f"({error.strerror}); combine many inputs in a tree with caravel.reduce, "
            "or give workers more memory or disk"
        )

    def run_in_thread(
        self, function: Callable[[], _Result], buffer: Buffer, size: int | None = None
    ) -> asyncio.Future[_Result]:
        """Call `function`, and retain `buffer` until it returns even if the caller is cancelled.

        It reads or writes `size` bytes, by default all of `buffer`, or fails with `TimeoutError`.
        """
        if self._is_closed:
            cancelled: asyncio.Future[_Result] = asyncio.Future()
            cancelled.cancel()
            return cancelled
        buffer.retain()
        return self.threads.run_operation(function, size or buffer.size, buffer.release)

    def close(self) -> None:
        self._is_closed = True
        self.threads.close()
        if not self.threads.is_hung:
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
            remove = functools.partial(_remove_file, buffer.path)
            removal = self.threads.submit_removal(remove, buffer.size)
            self._removals.add(removal)
            removal.add_done_callback(self._removals.discard)
