"""A leader's choice of the next scheduled time to run or to skip. It does no I/O."""

import heapq
import math
from collections.abc import Iterable

from caravel.protocol.schedules import compute_next_time
from caravel.store.pipelines.commands import AdvanceSchedule
from caravel.store.pipelines.table import Pipeline, PipelineTable

# A shorter delay, as by an election, is no outage: every time runs, even if later ones are due.
OUTAGE_DURATION_S = 30
MAX_SKIPPED_TIME_COUNT = 64  # In one command, which bounds its time on the event loop.


def compute_majority_time(
    clock_times: Iterable[float], replica_count: int, client_time: float | None = None
) -> float | None:
    """Return the latest time that a majority of the clocks have reached, or None if unknown.

    With the times of all replicas, that is their median. Otherwise it can be far too low, so a
    registration passes `client_time`, which decides between the known clocks.
    """
    if len(times := list(clock_times)) <= replica_count // 2:
        return None
    if client_time is not None and math.isfinite(client_time):
        times += [client_time] * (replica_count - len(times))
    return sorted(times, reverse=True)[replica_count // 2]


def build_schedule_step(pipeline: Pipeline, now: float) -> AdvanceSchedule:
    """Return a step that skips all due times but the latest, or else one for the due run."""
    definition, due_at = pipeline.definition, pipeline.next_run_at
    assert due_at is not None and definition.schedule is not None
    schedule = definition.schedule, definition.time_zone
    next_time = compute_next_time(*schedule, max(due_at, pipeline.handled_until))
    step = AdvanceSchedule(definition.name, definition.registration_id, due_at, next_time)
    if due_at <= pipeline.handled_until:  # The table refuses its run, and advances past it.
        return step
    # The rest of a skip that took several steps belongs to the same outage.
    is_skipping = pipeline.missed_times[-1:] == (pipeline.handled_until,)
    if not (is_skipping or now - due_at > OUTAGE_DURATION_S):
        return step
    time = due_at
    while next_time and next_time <= now and len(step.missed_times) < MAX_SKIPPED_TIME_COUNT:
        step.missed_times += (time,)
        step.next_run_at = next_time
        time, next_time = next_time, compute_next_time(*schedule, next_time)
    return step


class ScheduleQueue:
    """Has one entry for each schedule that is not taken. An idle check reads only the first."""

    def __init__(self, table: PipelineTable) -> None:
        self._table = table
        self._times = {
            name: float(item.next_run_at)
            for name, item in table.pipelines.items()
            if item.next_run_at is not None
        }
        self._taken_names: set[str] = set()
        self._rebuild_heap()

    def __len__(self) -> int:
        return len(self._times) + len(self._taken_names)

    def update_pipeline(self, name: str, not_before: float = 0.0) -> None:
        """Call this after a registration or a deletion."""
        if name in self._taken_names:
            return
        pipeline = self._table.pipelines.get(name)
        if pipeline is None or pipeline.next_run_at is None:
            self._times.pop(name, None)
        else:
            self._times[name] = time = max(pipeline.next_run_at, not_before)
            heapq.heappush(self._heap, (time, name))
        if len(self._heap) > 2 * len(self._times):
            self._rebuild_heap()

    def take_due_pipeline(self, now: float) -> Pipeline | None:
        """The caller passes its name to `release_pipeline` once its step has an outcome."""
        while self._heap and self._heap[0][0] <= now:
            time, name = heapq.heappop(self._heap)
            if self._times.get(name) != time:
                continue
            if (pipeline := self._table.find_due_pipeline(name, now)) is None:
                self.update_pipeline(name)
                continue
            del self._times[name]
            self._taken_names.add(name)
            return pipeline
        return None

    def release_pipeline(self, name: str, not_before: float = 0.0) -> None:
        self._taken_names.remove(name)
        self.update_pipeline(name, not_before)

    def _rebuild_heap(self) -> None:
        self._heap = [(time, name) for name, time in self._times.items()]
        heapq.heapify(self._heap)
