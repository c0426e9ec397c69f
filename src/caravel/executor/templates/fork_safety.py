"""Decides whether executors may be forked from a process after an import."""

import collections
import contextlib
import fcntl
import os
import stat

from caravel.executor.process_status import has_child_processes
from caravel.serialization.adapters.registry import list_active_adapters

# jemalloc(3), "background_thread": the thread is disabled in a fork. Its fork handlers take its
# locks. PyArrow, and so pandas, starts it. journal/executor-templates.md has the other libraries.
_SAFE_THREAD_NAME = "jemalloc_bg_thd"
# PROJ's fork handler invalidates its database handles, so each executor opens its own.
_SAFE_FILE_NAME = "proj.db"


class ForkSafetyCheck:
    """Construct it before the imports or the load to check.

    A fork lacks the threads and children of its parent. It shares open files, sockets and shared
    memory with it, and so with the executors of other users.
    """

    def __init__(self) -> None:
        self._descriptors = set(filter(_is_open, os.listdir("/proc/self/fd")))
        self._had_children = has_child_processes()  # A spawner's executors.
        self._initial_adapters = list_active_adapters()

    def is_fork_safe(self) -> bool:
        descriptors = filter(_is_open, set(os.listdir("/proc/self/fd")) - self._descriptors)
        if not all(map(_is_shareable, descriptors)) or has_child_processes() > self._had_children:
            return False
        with open("/proc/self/maps", "rb") as file:
            if b" rw-s " in file.read():
                return False
        if self._has_unsafe_threads():
            # OpenBLAS stops its threads in a fork handler, and starts them again on demand.
            if (pid := os.fork()) == 0:
                os._exit(0)
            os.waitpid(pid, 0)
        return not self._has_unsafe_threads()

    def _has_unsafe_threads(self) -> bool:
        counts: collections.Counter[str] = collections.Counter()
        for thread_id in os.listdir("/proc/self/task"):
            with contextlib.suppress(OSError), open(f"/proc/self/task/{thread_id}/comm") as file:
                counts[file.read().strip()] += 1
        safe_count = 1 + counts[_SAFE_THREAD_NAME]
        for adapter in list_active_adapters():
            if adapter not in self._initial_adapters:
                safe_count += adapter.count_fork_safe_threads()
        return counts.total() > safe_count


def _is_open(descriptor: str) -> bool:
    """The descriptor that lists the directory is in the list, but closed afterwards."""
    return os.path.lexists(f"/proc/self/fd/{descriptor}")


def _is_shareable(descriptor: str) -> bool:
    """Forks share a descriptor's offset, which devices and appends do not use."""
    return (
        stat.S_ISCHR(os.fstat(int(descriptor)).st_mode)
        or bool(fcntl.fcntl(int(descriptor), fcntl.F_GETFL) & os.O_APPEND)
        or os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}")) == _SAFE_FILE_NAME
    )
