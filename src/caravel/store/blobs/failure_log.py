"""Reports an error that may repeat for every blob."""

import logging
import math
import time

logger = logging.getLogger(__name__)

_MIN_INTERVAL_S = 10.0


class FailureLog:
    """Logs at most one warning per interval, with the number of failures so far."""

    def __init__(self) -> None:
        self.failure_count = 0
        self._logged_at = -math.inf

    def record_failure(self, description: str) -> None:
        self.failure_count += 1
        if (now := time.monotonic()) >= self._logged_at + _MIN_INTERVAL_S:
            self._logged_at = now
            logger.warning("%s (failure_count=%d)", description, self.failure_count)
