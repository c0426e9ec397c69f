"""Measures this worker's load and reports it to the shards."""

import itertools
import math
from collections.abc import Callable

from caravel.protocol.limits import MAX_REPORTED_BACKLOG_COUNT
from caravel.protocol.placement import URGENCY_MARGIN, Backlog, Load, MoveRequest
from caravel.protocol.slot_times import MOVE_LATENCY_S
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.reservations import list_reservation_ends
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.subsets import SubsetMembership
from caravel.worker.scheduling.suspension_policy import estimate_remaining_s, list_offers
from caravel.worker.scheduling.tasks import REPORTING, RESERVING

MIN_REPORT_INTERVAL_S = 0.01
MOVE_CHECK_INTERVAL_S = 0.05
# A correction may go to each of its subsets, so it waits this long per subset for a commit.
CORRECTION_DELAY_PER_SHARD_S = 0.02
MIN_ANNOUNCED_BACKLOG_S = 0.5

_Lanes = list[tuple[float, float]]


def _measure_slot_times(state: WorkerState, now: float) -> tuple[list[float], _Lanes]:
    """Return `Load.slot_times_s` and `Load.lanes`."""
    times_s: list[float] = []
    lanes: _Lanes = []
    has_lanes = False
    holder_count = len(state.slot_holders)
    for position, task in enumerate(state.slot_holders):
        estimate = task.estimate
        elapsed_s = 0.0 if task.state is RESERVING else now - task.started_at
        if estimate.sample_count:
            # Of several tasks, some end early and some late, so each gets a part of the range.
            earliest_s = max(estimate.duration_s - 2 * estimate.deviation_s - elapsed_s, 0.0)
            latest_s = abs(estimate.duration_s + 2 * estimate.deviation_s - elapsed_s)
            time_s = earliest_s + (latest_s - earliest_s) * (position + 1) / (holder_count + 1)
            # The first samples are the shortest tasks, so a late task is not about to end.
            time_s = max(time_s, elapsed_s - estimate.duration_s)
        else:
            estimate.duration_s = max(estimate.duration_s, 2 * elapsed_s)
            time_s = estimate.duration_s - elapsed_s
        later_s = task.spec.group.later_s
        has_lanes = has_lanes or later_s > MOVE_LATENCY_S
        times_s += [time_s] * task.slot_count
        lanes += [(task.run.urgency_key, later_s)] * task.slot_count
    free_count = state.slot_count - len(times_s)
    if not has_lanes:
        return sorted(times_s + [0.0] * free_count)[-state.slot_count :], []
    order = sorted(range(len(times_s)), key=times_s.__getitem__)[-state.slot_count :]
    return (
        [0.0] * free_count + [times_s[index] for index in order],
        [(0.0, 0.0)] * free_count + [lanes[index] for index in order],
    )


def measure_load(state: WorkerState, now: float) -> Load:
    speed = state.speed
    times_s, lanes = _measure_slot_times(state, now)
    backlogs = _list_successor_backlogs(state)
    for task in state.suspended_tasks:
        work_s = task.cpu_count * estimate_remaining_s(task, now)
        backlogs.append(Backlog(task.run.urgency_key, task.cpu_count, work_s))
    return Load(
        state.worker_id,
        state.slot_count,
        state.memory_limit,
        times_s,
        backlogs + _list_backlogs(state) if state.queue.first_runs else backlogs,
        max(state.link_idle_at - now, 0.0),
        state.outputs.stored_size + state.collections.reserved_size,
        _list_reservations(state, now) if state.finished_tasks else [],
        is_slow=bool(speed.slow_resources),
        cpu_factor=speed.cpu_factor,
        start_delay_s=state.start_delay_s,
        receive_rate=speed.receive_rate,
        send_rate=speed.send_rate,
        lanes=lanes,
        expected_size=state.collections.uncommitted_size,
        resource_backlogs=state.resources.measure_backlogs(now)
        if state.resources.available
        else None,
        suspension_offers=list_offers(state, now),
    )


def _list_reservations(state: WorkerState, now: float) -> list[float]:
    if (task := state.queue.get_first_task()) is None:
        return []
    return [end_time - now for end_time in list_reservation_ends(state, task, (), now)]


def _list_successor_backlogs(state: WorkerState) -> list[Backlog]:
    """A report shares the write of a commit, whose slot is rarely free for long."""
    return [
        Backlog(task.run.urgency_key, 1, task.spec.group.later_s or task.estimate.duration_s)
        for task in state.finished_tasks
        if task.state is REPORTING and task.spec.successor_probability == 1
    ]


def _list_backlogs(state: WorkerState) -> list[Backlog]:
    backlogs, unlisted_count = [], state.queue.task_count
    for run in itertools.islice(state.queue.iterate_runs(), MAX_REPORTED_BACKLOG_COUNT):
        backlogs.append(
            Backlog(run.urgency_key, run.queued_slot_count, run.estimate_queued_work_s())
        )
        unlisted_count -= len(run.queued_tasks)
    last = backlogs[-1]
    last.work_s *= 1 + unlisted_count / last.slot_count
    last.slot_count += unlisted_count
    return backlogs


class LoadReporter:
    """A report shares the write of a command or a heartbeat, unless the last one is far off."""

    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        get_link_rate: Callable[[], float],
        build_move_request: Callable[[Load, int], MoveRequest | None],
    ) -> None:
        self.subsets = SubsetMembership(state.worker_id)
        self._build_move_request = build_move_request
        # By shard index: the urgency key and the expiry time of the last request or check.
        self._move_requests: dict[int, tuple[float, float]] = {}
        self._state = state
        self._host = host
        self._get_link_rate = get_link_rate
        self._announced_backlog = 0.0, 0  # `link_idle_at` and `Load.expected_size`.
        self._report_times: dict[int, float] = {}  # By shard index, as is `_reported_counts`.
        self._reported_counts: dict[int, int] = {}
        self._steady_count: int | None = None  # The spare slots, if unchanged since the last tick.
        self._has_timer = self._has_move_timer = False
        self._announced_offer_key = -math.inf

    def send_load(self, shard_index: int) -> None:
        self._send_report(shard_index, self._build_report(shard_index))

    def add_shard(self, shard_index: int) -> None:
        """Until a new leader has counted the workers, this one is in its subset."""
        self._reported_counts.pop(shard_index, None)
        self.update_subsets(shard_index, 0)
        self._reported_counts[shard_index] = self._count_spare_slots()
        self._report_times[shard_index] = 0.0

    def update_subsets(self, shard_index: int, worker_count: int) -> None:
        for index in self.subsets.set_worker_count(shard_index, worker_count):
            if index in self._reported_counts:
                self.send_load(index)

    def announce_link_backlog(self) -> None:
        """Report a long collection, or other shards' joins would choose the same fast link."""
        state, now = self._state, self._host.get_time()
        idle_at, size = self._announced_backlog
        growth_s = (state.collections.uncommitted_size - size) / self._get_link_rate()
        if growth_s + max(state.link_idle_at, now) - max(idle_at, now) > MIN_ANNOUNCED_BACKLOG_S:
            self._announced_backlog = state.link_idle_at, state.collections.uncommitted_size
            for shard_index in self._reported_counts:
                if shard_index in self.subsets.shard_indices or state.runs_by_shard[shard_index]:
                    self.send_load(shard_index)
        elif not state.collections.uncommitted_size:
            self._announced_backlog = (state.link_idle_at if size else idle_at), 0

    def announce_offers(self) -> None:
        """Tell every shard once most slots can be had by suspension, and as their key grows.

        A worker with long tasks has no other reason to report to the shards of other runs.
        """
        state = self._state
        offers = list_offers(state, self._host.get_time())
        if 2 * sum([offer.slot_count or 1 for offer in offers]) < state.slot_count:
            self._announced_offer_key = -math.inf
            return
        key = min([offer.rank.urgency_key for offer in offers])
        if key > self._announced_offer_key + URGENCY_MARGIN:
            self._announced_offer_key = key
            for shard_index in self._reported_counts:
                self.send_load(shard_index)

    def request_move(self, shard_index: int, urgency_key: float) -> None:
        """Ask for peers if tasks wait, unless a pending request is as urgent as `urgency_key`."""
        if self._state.queue.task_count > self._state.free_slot_count:
            now = self._host.get_time()
            pending_key, expiry_time = self._move_requests.get(shard_index, (0.0, 0.0))
            if expiry_time < now or urgency_key + URGENCY_MARGIN < pending_key:
                self._move_requests[shard_index] = urgency_key, now + MIN_REPORT_INTERVAL_S
                load = self._build_report(shard_index)
                if load.move_request:
                    self._send_report(shard_index, load)

    def schedule_move_requests(self) -> None:
        """A worker whose tasks outlast their estimates has no event that would make it ask."""
        state = self._state
        if not self._has_move_timer and state.queue.task_count > state.free_slot_count:
            self._has_move_timer = True
            # A move costs several start delays, so more checks would only load a starved machine.
            delay_s = max(MOVE_CHECK_INTERVAL_S, state.start_delay_s)
            self._host.call_later(delay_s, self._request_moves)

    def _request_moves(self) -> None:
        self._has_move_timer = False
        for run in self._state.queue.first_runs[:MAX_REPORTED_BACKLOG_COUNT]:
            self.request_move(run.shard_index, run.urgency_key)
        self.schedule_move_requests()

    def _build_report(self, shard_index: int) -> Load:
        load = measure_load(self._state, self._host.get_time())
        if self._state.queue.task_count > self._state.free_slot_count:
            load.move_request = self._build_move_request(load, shard_index)
        return load

    def _send_report(self, shard_index: int, load: Load) -> None:
        now = self._report_times[shard_index] = self._host.get_time()
        self._reported_counts[shard_index] = self._count_spare_slots()
        load.is_in_subset = shard_index in self.subsets.shard_indices
        if request := load.move_request:
            self._move_requests[shard_index] = request.urgency_key, now + request.max_wait_s
        else:
            self._move_requests.pop(shard_index, None)
        self._host.send_to_store(shard_index, load)

    def refresh_report(self, shard_index: int, now: float) -> None:
        if now - self._report_times.get(shard_index, 0.0) >= MIN_REPORT_INTERVAL_S:
            self.send_load(shard_index)

    def record_delegation(self, shard_index: int, task_count: int) -> None:
        """The leader has added the delegation to the last report, also if its claim lost."""
        self._reported_counts[shard_index] -= max(task_count, 1)

    def schedule_corrections(self) -> None:
        if self._steady_count is not None and self._steady_count != self._count_spare_slots():
            self._steady_count = None
        if not self._has_timer and self._list_outdated_shards():
            self._has_timer = True
            delay_s = CORRECTION_DELAY_PER_SHARD_S * len(self.subsets.shard_indices)
            self._host.call_later(delay_s, self._correct_reports)

    def _count_spare_slots(self) -> int:
        state = self._state
        return state.free_slot_count - state.queue.task_count - state.resources.task_count

    def _list_outdated_shards(self, is_steady: bool = False) -> list[int]:
        spare_count, slot_count = self._count_spare_slots(), self._state.slot_count
        counts, is_idle = self._reported_counts, spare_count == slot_count
        # An idle worker sends nothing further, so its last report must be exact.
        tolerance = 0 if is_idle else max(slot_count / 2, -spare_count)
        return [
            shard_index
            for shard_index in (counts if is_idle or is_steady else self.subsets.shard_indices)
            if abs(spare_count - counts[shard_index]) > tolerance
        ]

    def _correct_reports(self) -> None:
        self._has_timer = False
        for shard_index in self._list_outdated_shards():
            self.send_load(shard_index)

    def correct_steady_reports(self) -> None:
        """Call it each tick. Every shard learns of slots that have been spare since the last."""
        if (spare_count := self._steady_count) is not None and spare_count > 0:
            for shard_index in self._list_outdated_shards(is_steady=True):
                if self._reported_counts[shard_index] < spare_count:
                    self.send_load(shard_index)
        self._steady_count = self._count_spare_slots()
