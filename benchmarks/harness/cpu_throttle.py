"""Emulates a slow CPU by stopping a process tree for a share of the time."""

import contextlib
import os
import signal
import subprocess
import time

import psutil

# Just under two slices of `task_time`, so that a task progresses by about this much per period.
RUNNING_PERIOD_S = 0.019


class ProcessTree:
    """Reads the parent only of new processes, since a scan of all takes longer than a period."""

    def __init__(self, root_id: int) -> None:
        self._is_member = {root_id: True}

    def list_process_ids(self) -> list[int]:
        self._is_member = {pid: self._contains(pid) for pid in psutil.pids()}
        return [pid for pid, is_member in self._is_member.items() if is_member]

    def _contains(self, process_id: int) -> bool:
        if process_id in self._is_member:
            return self._is_member[process_id]
        try:
            parent_id = psutil.Process(process_id).ppid()
        except psutil.NoSuchProcess:
            return False
        return parent_id > 0 and self._contains(parent_id)


def signal_processes(process_ids: list[int], signal_number: int) -> float:
    """Signal those processes that still exist, and return the time of the first signal."""
    signaled_at = time.time()
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)
    return signaled_at


def throttle_process_tree(root: subprocess.Popen, slowdown: float) -> None:
    """Let `root` and its descendants run for 1 / `slowdown` of the time, until `root` exits."""
    tree = ProcessTree(root.pid)
    while root.poll() is None:
        process_ids = tree.list_process_ids()
        signal_processes(process_ids, signal.SIGSTOP)
        time.sleep((slowdown - 1) * RUNNING_PERIOD_S)
        signal_processes(process_ids, signal.SIGCONT)
        time.sleep(RUNNING_PERIOD_S)
