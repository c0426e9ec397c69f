"""Which of a worker's tasks may be suspended, and for how long. See journal/suspension.md."""

import math
from collections.abc import Sequence

from caravel.protocol.placement import RunRank, SuspensionOffer, SuspensionRequest, TaskProfile
from caravel.protocol.suspensions import compute_urgency_lead
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import RUNNING, SUSPENDED, LocalRun, LocalTask

# A task is long if it probably needs this much more time. A lower value lets tasks of under a
# second be suspended, which does not improve the mix: see journal/suspension.md.
MIN_REMAINING_S = 1.0
# A task may be suspended for as long as it has executed, plus this time.
INITIAL_CREDIT_S = 10.0
MAX_SUSPENSION_S = 300.0
# The credit must cover an urgent task that takes this multiple of its estimate, plus the margin.
OVERRUN_FACTOR = 2
CREDIT_MARGIN_S = 1.0


def build_rank(run: LocalRun) -> RunRank:
    return RunRank(run.user, run.priority, run.urgency_key, run.own_urgency_key)


def build_request(task: LocalTask) -> SuspensionRequest:
    duration_s = math.inf if task.spec.is_isolated else task.estimate.duration_s
    return SuspensionRequest(build_rank(task.run), duration_s, task.spec.template.memory_size)


def merge_requests(run: LocalRun, profiles: Sequence[TaskProfile]) -> SuspensionRequest:
    """Describe tasks that are placed together."""
    return SuspensionRequest(
        build_rank(run),
        max([profile.duration_s for profile in profiles]),
        max([profile.memory_size for profile in profiles]),
    )


def measure_executed_s(task: LocalTask, now: float) -> float:
    return (task.suspended_at if task.state is SUSPENDED else now) - task.started_at


def measure_suspended_s(task: LocalTask, now: float) -> float:
    return task.suspended_s + (now - task.suspended_at if task.state is SUSPENDED else 0.0)


def estimate_remaining_s(task: LocalTask, now: float) -> float:
    """A task that has outlasted its estimate probably exceeds it by as much again."""
    estimate, executed_s = task.estimate, measure_executed_s(task, now)
    late_s = executed_s - estimate.duration_s if estimate.sample_count else executed_s
    return max(estimate.duration_s + estimate.deviation_s - executed_s, late_s)


def compute_credit_s(task: LocalTask, now: float) -> float:
    """Return for how much longer `task` may be suspended."""
    if task.state is SUSPENDED:
        return task.resume_due_at - now
    return min(INITIAL_CREDIT_S + now - task.started_at - task.suspended_s, MAX_SUSPENSION_S)


def build_offer(state: WorkerState, task: LocalTask, now: float) -> SuspensionOffer:
    """An urgent task that outlasts the rest of `task` would gain too little from suspending it."""
    max_duration_s = (compute_credit_s(task, now) - CREDIT_MARGIN_S) / OVERRUN_FACTOR
    return SuspensionOffer(
        build_rank(task.run),
        0 if task.state is SUSPENDED else task.slot_count,
        min(max_duration_s, estimate_remaining_s(task, now)),
        state.unreserved_memory_size,
    )


def is_suspendable(task: LocalTask, now: float) -> bool:
    """Only the runner knows what its processes hold."""
    template = task.spec.template
    return (
        task.state is RUNNING
        and template.is_preemptible
        and not (template.resources or task.spec.is_isolated)
        and now >= task.suspendable_at
    )


def list_long_tasks(state: WorkerState, now: float) -> list[LocalTask]:
    """Return the running tasks that an urgent one might suspend."""
    max_start_time = now - MIN_REMAINING_S
    return [
        task
        for task in state.slot_holders
        if (
            task.started_at <= max_start_time
            # Without a sample, the estimate may be twice the time for which another task has run.
            or task.estimate.duration_s >= MIN_REMAINING_S * (1 + (not task.estimate.sample_count))
        )
        and estimate_remaining_s(task, now) >= MIN_REMAINING_S
        and is_suspendable(task, now)
    ]


def list_offers(state: WorkerState, now: float) -> list[SuspensionOffer]:
    tasks = *list_long_tasks(state, now), *state.suspended_tasks
    return [build_offer(state, task, now) for task in tasks]


def must_return_slots(holder: LocalTask, task: LocalTask, now: float) -> bool:
    """Return whether `holder` took the slots of the suspended `task` on a wrong estimate.

    Without that suspension it would still be queued, so it may wait for `MAX_SUSPENSION_S`.
    """
    return (
        not holder.suspended_s
        and holder.started_at >= task.suspended_at
        and now - holder.started_at > max(MIN_REMAINING_S, OVERRUN_FACTOR * holder.expected_s)
        and compute_urgency_lead(build_rank(task.run), build_rank(holder.run)) >= 0
    )
