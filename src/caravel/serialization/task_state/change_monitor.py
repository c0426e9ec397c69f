"""Compares an object graph at each `bind`, and tells the user if that takes long."""

import logging
import time

from caravel.protocol.code_limits import COMPARISON_WARNING_TIME_S
from caravel.serialization.task_state.snapshot import Comparison


class ChangeMonitor:
    """No comparison is skipped, since a change may be undone before the next one."""

    def __init__(self, snapshot: Comparison) -> None:
        self.snapshot = snapshot
        self._total_time_s = 0.0

    def is_current(self) -> bool:
        start_time = time.perf_counter()
        is_current = self.snapshot.is_current()
        self._total_time_s += time.perf_counter() - start_time
        return is_current

    def warn_if_slow(self) -> None:
        total_time_s, self._total_time_s = self._total_time_s, 0.0
        if total_time_s > COMPARISON_WARNING_TIME_S:
            logging.getLogger(__name__).warning(
                "bind() took %.0f s to check a large value for changes; return it from a task, "
                "and pass that task's node to the others",
                total_time_s,
            )
