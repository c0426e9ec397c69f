"""Queue order. A deadline is an attribute of a task; the store places nothing by it."""

from caravel.protocol.limits import LARGE_OUTPUT_SIZE
from caravel.protocol.plan import Plan, unpack_indices

NOMINAL_TASK_DURATION_S = 0.425
# A stage ends with its slowest task.
NOMINAL_STAGE_DURATION_S = 0.6
# The same wait slows a shallow run more than a deep one.
DEPTH_SLACK_FRACTION = 0.4
# A run of short tasks gets this far ahead of the nominal pace at most, so it is not starved.
MAX_LEAD_S = 4.0
PRIORITY_STEP_S = 1e6
# Slack in proportion to the remaining work keeps a long run from becoming overdue.
RUN_SIZE_WEIGHT = 7.0
# Shortest remaining work first: a burst delays a few large runs, not all that it overlaps.
BURST_WEIGHT_PER_LEVEL = 12.0
MAX_WEIGHTED_LEVEL_COUNT = 16
MAX_BURST_SLACK_S = 60.0
# A shard sees only its part of a user's backlog. The weight grows with that part, so that a large
# backlog is never overdue and so never precedes the new runs of other users.
MIN_BACKLOG_WEIGHT = 2.0
BACKLOG_WEIGHT_PER_S = 3.0
MAX_BACKLOG_WEIGHT = 32.0
# Each earlier run adds at most this many times a new run's tasks to its backlog, so that a small
# run does not wait for the end of one large run of its user.
MAX_BACKLOG_RUN_SIZE_RATIO = 4


def compute_levels(plan: Plan) -> list[int]:
    """Return the last stage at which each task can start if the run is to end within its slack."""
    offsets = unpack_indices(plan.successor_offsets)
    successors = list(unpack_indices(plan.successor_indices))
    heights = [0] * plan.task_count
    stop = len(successors)
    for task_index in reversed(range(plan.task_count)):
        start = offsets[task_index]
        if stop - start == 1:
            heights[task_index] = heights[successors[start]] + 1
        elif stop > start:
            heights[task_index] = max(map(heights.__getitem__, successors[start:stop])) + 1
        stop = start
    last_level = round((max(heights, default=0) + 1) * (1 + DEPTH_SLACK_FRACTION)) - 1
    return [last_level - height for height in heights]


def compute_task_cost_s(slot_count: int) -> float:
    """Return the time of the whole cluster that a nominal task uses."""
    return NOMINAL_TASK_DURATION_S / max(slot_count, 1)


def compute_base_deadline(now: float, priority: int, user_backlog_s: float) -> float:
    weight = min(MIN_BACKLOG_WEIGHT + BACKLOG_WEIGHT_PER_S * user_backlog_s, MAX_BACKLOG_WEIGHT)
    return now + weight * user_backlog_s - priority * PRIORITY_STEP_S


def compute_size_slack_s(remaining_work_s: float, level_count: int) -> float:
    """Return the part of a run's deadlines that shrinks as its tasks commit."""
    burst_slack_s = BURST_WEIGHT_PER_LEVEL * level_count * remaining_work_s
    return RUN_SIZE_WEIGHT * remaining_work_s + min(burst_slack_s, MAX_BURST_SLACK_S)


def compute_task_deadline(
    base_deadline: float, level: int, input_size: int, run_age_s: float
) -> float:
    if input_size >= LARGE_OUTPUT_SIZE:
        # Depth first: tasks that consume large data precede tasks that load more.
        return base_deadline - level * 1e-6
    return base_deadline + min(level * NOMINAL_STAGE_DURATION_S, run_age_s + MAX_LEAD_S)
