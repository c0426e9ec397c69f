import asyncio
import threading
from unittest.mock import Mock

import pytest

from caravel.worker.data import disk_threads
from caravel.worker.data.disk_threads import DISK_THREAD_COUNT, DiskThreads
from tests.support import wait_until_async


@pytest.mark.parametrize("hung_count", [1, 2 * DISK_THREAD_COUNT])
def test_operations_fail_while_one_is_overdue_and_work_once_it_returns(monkeypatch, hung_count):
    monkeypatch.setattr(disk_threads, "CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(disk_threads, "DISK_TIMEOUT_S", 0.05)
    thaw, on_end = threading.Event(), Mock()

    async def hang_disk():
        threads = DiskThreads()
        outcomes = [threads.run_operation(thaw.wait, 0, on_end) for _ in range(hung_count)]
        errors = await asyncio.gather(*outcomes, return_exceptions=True)
        assert set(map(type, errors)) == {TimeoutError} and on_end.call_count < hung_count
        with pytest.raises(TimeoutError):
            await threads.run_operation(int, 0, on_end)
        thaw.set()
        await wait_until_async(lambda: not threads.is_hung)
        assert await threads.run_operation(int, 1 << 40, on_end) == 0
        await wait_until_async(lambda: on_end.call_count == hung_count + 2)
        threads.close()

    try:
        asyncio.run(hang_disk())
    finally:
        thaw.set()


def run_with_hung_disk(monkeypatch, check_threads):
    monkeypatch.setattr(disk_threads, "CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(disk_threads, "DISK_TIMEOUT_S", 0.05)
    thaw = threading.Event()
    try:
        asyncio.run(asyncio.wait_for(check_threads(DiskThreads(), thaw), 60))
    finally:
        thaw.set()


def test_hung_removals_fail_queued_operations_and_all_run_afterwards(monkeypatch):
    async def check_threads(threads, thaw):
        removals = [threads.submit_removal(thaw.wait, 0) for _ in range(2 * DISK_THREAD_COUNT)]
        with pytest.raises(TimeoutError, match="the disk"):
            await threads.run_operation(int, 0, Mock())
        thaw.set()
        await wait_until_async(lambda: not threads.is_hung)
        assert all(removal.result() for removal in removals)

    run_with_hung_disk(monkeypatch, check_threads)


def test_operations_wait_for_a_hung_disk_until_they_can_fail(monkeypatch):
    async def check_threads(threads, thaw):
        threads.can_fail = lambda: False
        outcome = threads.run_operation(thaw.wait, 0, Mock())
        await wait_until_async(lambda: threads.is_hung)
        assert await threads.run_operation(int, 1 << 40, Mock()) == 0
        assert not outcome.done()
        threads.can_fail = lambda: True
        with pytest.raises(TimeoutError, match="the disk"):
            await outcome
        thaw.set()

    run_with_hung_disk(monkeypatch, check_threads)
