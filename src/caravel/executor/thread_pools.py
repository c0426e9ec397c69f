"""Lets the thread pools that earlier tasks have used, such as Dask's, work in a task's forks.

A pool would otherwise wait for its idle threads, which a fork does not have.
"""

import functools
import queue
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from typing import Any

_started_pools: weakref.WeakSet[Any] = weakref.WeakSet()


def track_thread_pools() -> None:
    adjust_thread_count = ThreadPoolExecutor._adjust_thread_count

    @functools.wraps(adjust_thread_count)
    def record_pool(pool: ThreadPoolExecutor) -> None:
        _started_pools.add(pool)
        adjust_thread_count(pool)

    ThreadPoolExecutor._adjust_thread_count = record_pool  # type: ignore[method-assign,assignment]


def reset_thread_pools() -> None:
    """Call this in a fork. The queued calls are left to the parent."""
    for pool in _started_pools:
        pool._threads = set()
        pool._work_queue = queue.SimpleQueue()
        pool._idle_semaphore = threading.Semaphore(0)
        pool._shutdown_lock = threading.Lock()
