"""Linux process attributes that tie a process to its parent or its descendants. See prctl(2)."""

import ctypes
import signal

from caravel.executor.prctl import call_prctl

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15


def set_parent_death_signal(signal_number: signal.Signals) -> None:
    """Receive `signal_number` whenever the thread that is this process's parent exits."""
    call_prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number))


def set_process_name(name: str) -> None:
    """Set the name that `top` and `ps -o comm` show. The kernel keeps 15 bytes."""
    call_prctl(_PR_SET_NAME, name.encode())
