"""Lists the frames of all threads without the deadlock of CPython's issue 106883."""

import gc
import os
import sys
import threading
from types import FrameType

_lock = threading.RLock()
if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=_lock._at_fork_reinit)  # type: ignore[attr-defined]


def get_thread_frames() -> dict[int, FrameType]:
    """Return `sys._current_frames()`.

    Python 3.11 can start a collection there while it holds the lock of the thread list. A finalizer
    then releases the GIL, and the next thread that needs that lock blocks while it holds the GIL.
    """
    with _lock:
        thresholds = gc.get_threshold()
        gc.set_threshold(0)  # Another thread's compilation may call `gc.enable`.
        try:
            return sys._current_frames()
        finally:
            gc.set_threshold(*thresholds)
