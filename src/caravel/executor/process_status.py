"""Inspects the processes of this machine."""

import os
from typing import NamedTuple

CLOCK_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class ProcessStatus(NamedTuple):
    is_stopped: bool  # By a signal or a debugger.
    cpu_s: float


def read_process_status(pid: int) -> ProcessStatus:
    """A process that has exited is not stopped. The fields are described in proc_pid_stat(5)."""
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            fields = file.read(4096).rpartition(b")")[2].split(None, 13)
    except OSError:
        return ProcessStatus(False, 0.0)
    return ProcessStatus(fields[0] in b"Tt", (int(fields[11]) + int(fields[12])) * CLOCK_TICK_S)


def has_child_processes() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True
