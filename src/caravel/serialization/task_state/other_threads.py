"""Finds the user's other threads, which may change a value while this thread copies it."""

import threading

from caravel.serialization.task_state.thread_frames import get_thread_frames

_OWN_NAME_PREFIX = "caravel-"


def list_other_threads() -> list[threading.Thread]:
    current_thread = threading.current_thread()
    return [
        thread
        for thread in threading.enumerate()
        if thread is not current_thread and not thread.name.startswith(_OWN_NAME_PREFIX)
    ]


def has_other_threads() -> bool:
    """`threading` does not list a thread that `_thread` or a native library has started."""
    unlisted_ids = get_thread_frames().keys() - {item.ident for item in threading.enumerate()}
    return bool(list_other_threads() or unlisted_ids - {threading.get_ident()})
