"""Detects that other workers are raising the machine's peak of shared memory."""

import math

# A load that repeats its peak more often than this sets no new one.
_PEAK_LIFETIME_S = 300.0


class SharedMemoryPeak:
    def __init__(self) -> None:
        self._peak_size = 0
        self._expiry_time = 0.0
        self._other_size = math.inf

    def record_sample(self, now: float, machine_size: int, own_size: int) -> bool:
        """Return whether `machine_size` is a new peak, and its part beyond `own_size` has grown."""
        previous_size, self._other_size = self._other_size, machine_size - own_size
        is_new_peak = machine_size > self._peak_size
        if is_new_peak or now >= self._expiry_time:
            self._peak_size, self._expiry_time = machine_size, now + _PEAK_LIFETIME_S
        return is_new_peak and self._other_size > previous_size
