"""Waiting for a condition that has no notification."""

import time
from collections.abc import Callable


def poll_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.01) -> bool:
    """Return whether `condition()` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)
    return True
