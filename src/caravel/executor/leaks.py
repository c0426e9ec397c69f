"""Finds the threads, child processes and open data files that tasks have left in an executor."""

import contextlib
import fcntl
import functools
import gc
import os
import site
import sys
import threading
import weakref
from collections.abc import Iterable

from caravel.executor.package_directory import active_prefixes
from caravel.executor.process_status import has_child_processes
from caravel.protocol.executor_messages import Leaks
from caravel.serialization.context.user_code import is_called_by_user

# They start threads for their caller.
_THREAD_PACKAGES = frozenset({"asyncio", "caravel", "concurrent", "multiprocessing", "threading"})
# Libraries keep their own databases, fonts and caches open.
_LIBRARY_PATH_PREFIXES = (
    *("/etc/", "/memfd:", "/proc/", "/sys/", "/usr/lib/", "/usr/share/"),
    *(f"{prefix}/{name}/" for prefix in (sys.prefix, sys.base_prefix) for name in ("lib", "share")),
    site.getusersitepackages(),
)
# The link count of /proc/self/task is that of an empty directory, plus one per thread.
_SINGLE_THREAD_LINK_COUNT = 3

_user_threads: weakref.WeakSet[threading.Thread] = weakref.WeakSet()


def track_user_threads() -> None:
    start_thread = threading.Thread.start

    @functools.wraps(start_thread)
    def record_start(thread: threading.Thread) -> None:
        if is_called_by_user(_THREAD_PACKAGES):
            _user_threads.add(thread)
        start_thread(thread)

    threading.Thread.start = record_start  # type: ignore[method-assign,assignment]


class LeakDetector:
    """Construct it after the last fork."""

    def __init__(self, own_descriptors: Iterable[int]) -> None:
        self._descriptor_directory = os.open("/proc/self/fd", os.O_RDONLY)
        self._thread_directory = os.open("/proc/self/task", os.O_RDONLY)
        descriptors = (0, 1, 2, self._descriptor_directory, self._thread_directory)
        self._own_names = set(map(str, (*descriptors, *own_descriptors)))
        self._data_files: dict[int, str] = {}
        self._previous_files: dict[int, str] = {}

    def close(self) -> None:
        os.close(self._descriptor_directory)
        os.close(self._thread_directory)

    def list_written_descriptors(self) -> set[int]:
        """Return those of data files, and unlock the files that are only read.

        Raises `OSError` if a task has closed the executor's descriptors.
        """
        self._previous_files, self._data_files = self._data_files, self._list_data_files()
        descriptors = set()
        for descriptor in self._data_files:
            with contextlib.suppress(OSError):  # A thread has closed it.
                if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                    descriptors.add(descriptor)
                else:  # The lock that HDF5 takes for a reader would make the next writer fail.
                    fcntl.flock(descriptor, fcntl.LOCK_UN)
        return descriptors

    def find_leaks(self) -> Leaks:
        """Call this after `list_written_descriptors` and the flush. It raises the same errors."""
        if self._data_files and self._data_files != self._previous_files:
            gc.collect()
            self._data_files = self._list_data_files()
        has_threads = os.fstat(self._thread_directory).st_nlink != _SINGLE_THREAD_LINK_COUNT
        if (
            self._data_files
            or has_child_processes()
            or (has_threads and any(map(threading.Thread.is_alive, list(_user_threads))))
        ):
            return Leaks.RUN_RESOURCES
        return Leaks.LIBRARY_THREADS if has_threads else Leaks.NONE

    def _list_data_files(self) -> dict[int, str]:
        data_files: dict[int, str] = {}
        # From Linux 6.2 on, the size is the number of open descriptors. Before, it is 0.
        if os.fstat(self._descriptor_directory).st_size == len(self._own_names):
            return data_files
        for name in os.listdir(self._descriptor_directory):
            if name not in self._own_names and os.path.isfile(descriptor := int(name)):
                with contextlib.suppress(FileNotFoundError):  # A thread has closed it.
                    path = os.readlink(name, dir_fd=self._descriptor_directory)
                    if not path.startswith((*_LIBRARY_PATH_PREFIXES, *active_prefixes)):
                        data_files[descriptor] = path
        return data_files
