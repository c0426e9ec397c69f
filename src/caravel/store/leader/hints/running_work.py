"""How long the long tasks of one run have executed, by their workers' heartbeats."""

import time
from dataclasses import dataclass

from caravel.protocol.identifiers import WorkerId

REPORT_LIFETIME_S = 3.0  # A worker with such a task reports more often.


@dataclass(slots=True)
class _Report:
    received_at: float
    task_count: int = 0
    cpu_count: int = 0
    task_s: float = 0.0
    slot_s: float = 0.0


class RunningWork:
    def __init__(self) -> None:
        self._reports: dict[WorkerId, _Report] = {}

    def add_task(self, worker_id: WorkerId, elapsed_s: float, cpu_count: int) -> None:
        report = self._reports.setdefault(worker_id, _Report(time.monotonic()))
        report.task_count += 1
        report.cpu_count += cpu_count
        report.task_s += elapsed_s
        report.slot_s += cpu_count * elapsed_s

    def remove_worker(self, worker_id: WorkerId) -> None:
        """Call this before each heartbeat's tasks are added, and at each commit of the worker."""
        if self._reports:
            self._reports.pop(worker_id, None)

    def measure_totals_s(self) -> tuple[float, float]:
        """Return the sum of the tasks' elapsed times, and that of their slot times."""
        now, task_s, slot_s = time.monotonic(), 0.0, 0.0
        for report in self._reports.values():
            if (age_s := now - report.received_at) < REPORT_LIFETIME_S:
                task_s += report.task_s + report.task_count * age_s
                slot_s += report.slot_s + report.cpu_count * age_s
        return task_s, slot_s
