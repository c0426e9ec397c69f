"""Detects a task whose forks wait for threads that an earlier task started, and that they lack."""

import contextlib
import itertools
import re
from pathlib import Path

import psutil

_MIN_BLOCKED_CHECK_COUNT = 10
# Parts of the kernel's function names in /proc/PID/wchan. A sleep or a socket has another one.
_WAIT_NAMES = "futex", "pipe_read", "pipe_wait", "do_wait"
_FUTEX_PRIVATE_FLAG = 128
# Libraries whose thread pools do not survive a fork. With these, any kind of wait counts.
_NATIVE_POOL_PATTERN = re.compile(r"polars|/lib[gi]?omp")


class ForkDeadlockDetector:
    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._progress: object = None
        self._check_count = 0

    def reset(self) -> None:
        self._progress, self._check_count = None, 0

    def check_process(self) -> bool:
        """Return whether the executor and its forks have only waited for each other, repeatedly."""
        progress = None
        with contextlib.suppress(OSError, psutil.Error):
            progress = self._read_progress()
        is_blocked = progress is not None and progress == self._progress
        self._progress, self._check_count = progress, self._check_count + 1 if is_blocked else 0
        return self._check_count >= _MIN_BLOCKED_CHECK_COUNT

    def _read_progress(self) -> object:
        """Return None unless all of them are waiting."""
        directory = Path(f"/proc/{self._pid}")
        if not _is_waiting(directory):
            return None
        # The kernel lists a child under the thread that forked it.
        paths = directory.glob("task/*/children")
        children = [psutil.Process(int(x)) for path in paths for x in path.read_text().split()]
        executor = psutil.Process(self._pid)
        if not children or any(child.cmdline() != executor.cmdline() for child in children):
            return None
        if any(child.children() for child in children):
            return None  # It may be waiting for a program.
        threads = [list(Path(f"/proc/{child.pid}/task").iterdir()) for child in children]
        if not all(map(_is_waiting, itertools.chain(*threads))):
            return None
        if not (
            _NATIVE_POOL_PATTERN.search((directory / "maps").read_text())
            or any(all(map(_needs_own_thread, paths)) for paths in threads)
        ):
            return None
        return [(item.pid, item.num_ctx_switches()) for item in (executor, *children)]


def _is_waiting(thread_directory: Path) -> bool:
    name = (thread_directory / "wchan").read_text()
    return any(part in name for part in _WAIT_NAMES)


def _needs_own_thread(thread_directory: Path) -> bool:
    """Return whether only a thread of the same process can end the wait, as it has no timeout."""
    # See proc_pid_syscall(5). The arguments of futex(2) are an address, `op`, `val` and `timeout`.
    fields = (thread_directory / "syscall").read_text().split()
    if len(fields) < 5 or "futex" not in (thread_directory / "wchan").read_text():
        return False
    return bool(int(fields[2], 16) & _FUTEX_PRIVATE_FLAG) and not int(fields[4], 16)
