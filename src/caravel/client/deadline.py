"""One time limit shared by the steps of an operation."""

import math
import sys
import time

from caravel.protocol.errors import InvalidArgumentError

# Stands for no limit where a callee needs a finite number.
_MAX_TIMEOUT_S = 365 * 86400.0


class Deadline:
    def __init__(self, timeout_s: float | None) -> None:
        if timeout_s is None:
            timeout_s = math.inf
        if type(timeout_s) is int:  # `float` raises for a larger one.
            timeout_s = max(min(timeout_s, sys.float_info.max), -sys.float_info.max)
        if not isinstance(timeout_s, int | float) or math.isnan(timeout_s):
            raise InvalidArgumentError(f"timeout={timeout_s!r} must be a number of seconds or None")
        self.timeout_s = float(timeout_s)
        self._expires_at = time.monotonic() + self.timeout_s

    @property
    def remaining_s(self) -> float:
        return min(max(self._expires_at - time.monotonic(), 0.0), _MAX_TIMEOUT_S)

    @property
    def is_expired(self) -> bool:
        return self.remaining_s == 0
