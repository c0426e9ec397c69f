"""Sets attributes of this process. See prctl(2)."""

import ctypes
import os

_PR_SET_CHILD_SUBREAPER = 36
_prctl = ctypes.CDLL(None, use_errno=True).prctl


def become_subreaper() -> None:
    """Become the parent of every descendant that loses its own."""
    call_prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def call_prctl(option: int, argument: ctypes.c_ulong | bytes) -> None:
    unused = ctypes.c_ulong(0)
    if _prctl(option, argument, unused, unused, unused) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
