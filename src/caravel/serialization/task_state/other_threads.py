"""Finds the user's other threads, which may change a value while this thread copies it."""

import threading

_OWN_NAME_PREFIX = "caravel-"


def list_other_threads() -> list[threading.Thread]:
    current_thread = threading.current_thread()
    return [
        thread
        for thread in threading.enumerate()
        if thread is not current_thread and not thread.name.startswith(_OWN_NAME_PREFIX)
    ]
