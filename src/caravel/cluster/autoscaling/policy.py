"""The scaling policy, a pure function of the observations. See journal/autoscaling.md.

The pool grows by the smallest deficit of the last `scale_up_delay_s`, and shrinks to the highest
demand of the last `scale_down_delay_s`. So a load that recurs within that time drains no worker.
"""

import dataclasses
import math
from collections.abc import Mapping, Sequence

from caravel.protocol.client_messages import PoolReport, PoolWorker
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import WorkerId

MIN_RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 60.0
# Samples further apart than this say nothing about the time between them.
MAX_SAMPLE_GAP_S = 10.0
# An idle worker notices a silent leader only at its next heartbeat.
RECONNECTION_TIMEOUT_S = 15.0
# A worker that returns within this time is not taken for the result of a start command.
WORKER_MEMORY_DURATION_S = 600.0
ROUNDING_ERROR = 1e-6


@dataclasses.dataclass(frozen=True)
class ScalingSettings:
    min_worker_count: int
    max_worker_count: int
    scale_up_delay_s: float
    scale_down_delay_s: float
    start_timeout_s: float

    def __post_init__(self) -> None:
        if self.min_worker_count > self.max_worker_count:
            raise InvalidArgumentError(
                f"min_workers={self.min_worker_count} exceeds max_workers={self.max_worker_count}"
            )
        for name in ("scale_up_delay", "scale_down_delay", "start_timeout"):
            if not math.isfinite(value := getattr(self, f"{name}_s")):
                raise InvalidArgumentError(f"{name}={value} must be a finite number of seconds")


@dataclasses.dataclass(frozen=True)
class Observation:
    time: float
    reports: Sequence[PoolReport]  # Of the shards that answered, by ascending index. Not empty.
    is_complete: bool = True  # Every shard answered.
    failed_command_count: int = 0  # Since the previous observation.


@dataclasses.dataclass(frozen=True)
class _Sample:
    time: float
    deficit_count: int  # The workers to add, if this sample alone decided.
    retained_count: int  # The workers to keep, likewise.


@dataclasses.dataclass(frozen=True)
class ScalingState:
    samples: tuple[_Sample, ...] = ()
    # Each worker with the time of its last report.
    workers: Mapping[WorkerId, tuple[float, PoolWorker]] = dataclasses.field(default_factory=dict)
    start_times: tuple[float, ...] = ()  # Of the commands whose workers have not connected yet.
    retry_delay_s: float = 0.0  # Positive from a failed start until a new worker connects.
    retry_time: float = -math.inf


@dataclasses.dataclass(frozen=True)
class ScalingDecision:
    worker_count: int
    target_count: int
    start_count: int = 0
    drained_ids: tuple[WorkerId, ...] = ()
    expired_start_count: int = 0  # Commands that produced no worker within `start_timeout_s`.


def plan_scaling(
    settings: ScalingSettings, state: ScalingState, observation: Observation
) -> tuple[ScalingState, ScalingDecision]:
    now = observation.time
    workers = _merge_workers(observation.reports)
    live_workers = [worker for worker in workers.values() if not worker.is_draining]
    worker_count = len(live_workers) + _count_reconnecting_workers(state, observation, workers)
    target_count = _compute_target_count(settings, observation.reports)
    state, expired_count = _update_starts(settings, state, observation, workers)
    state = _add_sample(settings, state, observation, worker_count, target_count)
    decision = ScalingDecision(worker_count, target_count, expired_start_count=expired_count)
    if not observation.reports[0].has_lease:
        return state, decision

    min_time = now - settings.scale_up_delay_s
    deficit_count = min(item.deficit_count for item in state.samples if item.time >= min_time)
    if target_count and not worker_count:
        deficit_count = max(deficit_count, 1)
    if state.retry_delay_s:  # One command at a time tests whether the failure has ended.
        deficit_count = min(deficit_count, int(now >= state.retry_time))
    start_count = max(deficit_count - len(state.start_times), 0)

    min_time = now - settings.scale_down_delay_s
    retained_count = max(item.retained_count for item in state.samples if item.time >= min_time)
    surplus_count = max(len(live_workers) - min(retained_count, settings.max_worker_count), 0)
    idle_workers = [item for item in live_workers if item.is_idle and observation.is_complete]
    # The newest have the fewest warm executors, and two autoscalers then choose the same ones.
    idle_workers.sort(key=lambda item: (item.lifetime.started_at, item.id), reverse=True)
    drained_ids = tuple(worker.id for worker in idle_workers[:surplus_count])
    return (
        dataclasses.replace(state, start_times=state.start_times + (now,) * start_count),
        dataclasses.replace(decision, start_count=start_count, drained_ids=drained_ids),
    )


def _merge_workers(reports: Sequence[PoolReport]) -> dict[WorkerId, PoolWorker]:
    workers: dict[WorkerId, PoolWorker] = {}
    for worker in (worker for report in reports for worker in report.workers):
        other = workers.get(worker.id, worker)
        is_idle, is_draining = (
            worker.is_idle & other.is_idle,
            worker.is_draining | other.is_draining,
        )
        workers[worker.id] = PoolWorker(worker.id, is_idle, is_draining, worker.lifetime)
    return workers


def _count_reconnecting_workers(
    state: ScalingState, observation: Observation, workers: Mapping[WorkerId, PoolWorker]
) -> int:
    """Return how many workers the previous leaders had, if no leader has had time to see them."""
    leader_age_s = max(report.leader_age_s for report in observation.reports)
    if leader_age_s > RECONNECTION_TIMEOUT_S:
        return 0
    election_time = observation.time - leader_age_s
    earlier_times = [item.time for item in state.samples if item.time < election_time]
    return sum(
        report_time in earlier_times[-1:] and key not in workers and not worker.is_draining
        for key, (report_time, worker) in state.workers.items()
    )


def _compute_target_count(settings: ScalingSettings, reports: Sequence[PoolReport]) -> int:
    """Any task keeps one worker. It shows the size of the pool's workers, and holds outputs."""
    pools = [report.info for report in reports]
    required_count = math.ceil(sum(pool.required_worker_count for pool in pools) - ROUNDING_ERROR)
    has_tasks = any(pool.ready_count or pool.running_count for pool in pools)
    target_count = max(required_count, int(has_tasks), settings.min_worker_count)
    return min(target_count, settings.max_worker_count)


def _update_starts(
    settings: ScalingSettings,
    state: ScalingState,
    observation: Observation,
    workers: Mapping[WorkerId, PoolWorker],
) -> tuple[ScalingState, int]:
    """Match new workers and failed commands to the starts. Also return the expired starts' count.

    A worker does not tell which command started it, so each new one ends the oldest start.
    """
    now = observation.time
    new_count = sum(
        key not in state.workers and not worker.lifetime.restart_count
        for key, worker in workers.items()
    )
    start_times = state.start_times[new_count:]
    # Without a pending start, the command that failed was a worker that had connected.
    failed_count = min(observation.failed_command_count, len(start_times))
    start_times = start_times[: len(start_times) - failed_count]
    expired_count = sum(now - start_time > settings.start_timeout_s for start_time in start_times)
    retry_delay_s, retry_time = state.retry_delay_s, state.retry_time
    if new_count:
        retry_delay_s, retry_time = 0.0, -math.inf
    elif (failed_count or expired_count) and now >= retry_time:
        retry_delay_s = min(max(2 * retry_delay_s, MIN_RETRY_DELAY_S), MAX_RETRY_DELAY_S)
        retry_time = now + retry_delay_s
    known_workers = {
        key: item for key, item in state.workers.items() if now - item[0] < WORKER_MEMORY_DURATION_S
    }
    known_workers |= {key: (now, worker) for key, worker in workers.items()}
    start_times = start_times[expired_count:]
    state = ScalingState(state.samples, known_workers, start_times, retry_delay_s, retry_time)
    return state, expired_count


def _add_sample(
    settings: ScalingSettings,
    state: ScalingState,
    observation: Observation,
    worker_count: int,
    target_count: int,
) -> ScalingState:
    """After a gap, or without some shard's tasks, the sample keeps the pool's size."""
    now = observation.time
    has_gap = not state.samples or now - state.samples[-1].time > MAX_SAMPLE_GAP_S
    is_certain = observation.is_complete and not has_gap
    sample = _Sample(
        now,
        deficit_count=0 if has_gap else target_count - worker_count,
        retained_count=target_count if is_certain else max(target_count, worker_count),
    )
    max_age_s = max(
        settings.scale_up_delay_s,
        settings.scale_down_delay_s,
        RECONNECTION_TIMEOUT_S + MAX_SAMPLE_GAP_S,
    )
    samples = (*(item for item in state.samples if now - item.time <= max_age_s), sample)
    return dataclasses.replace(state, samples=samples)
