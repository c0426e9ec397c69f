"""Linux process attributes that tie a process to its parent or its descendants. See prctl(2)."""

import ctypes
import os
import signal

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_libc = ctypes.CDLL(None, use_errno=True)


def set_parent_death_signal(signal_number: signal.Signals) -> None:
    """Receive `signal_number` whenever the thread that is this process's parent exits."""
    _call_prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number))


def become_subreaper() -> None:
    """Become the parent of every descendant that loses its own."""
    _call_prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def set_process_name(name: str) -> None:
    """Set the name that `top` and `ps -o comm` show. The kernel keeps 15 bytes."""
    _call_prctl(_PR_SET_NAME, name.encode())


def _call_prctl(option: int, argument: ctypes.c_ulong | bytes) -> None:
    unused = ctypes.c_ulong(0)
    if _libc.prctl(option, argument, unused, unused, unused) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
