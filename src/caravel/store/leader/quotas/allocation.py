"""Divides the slots of quotas among runs, and those of a run among its workers."""

import dataclasses
import itertools
from collections import defaultdict, deque
from collections.abc import Callable, Sequence

from caravel.protocol.identifiers import RunId
from caravel.protocol.placement import URGENCY_MARGIN
from caravel.protocol.quotas import SlotDemand, SlotRequest


@dataclasses.dataclass(slots=True)
class Allocation:
    request: SlotRequest
    limits: dict[str, int]  # By quota name.
    target_count: int = 0  # What it would hold if running tasks could be preempted.
    claimed_count: int = 0  # What it holds, and the unheld slots that bring it toward its target.


def allocate_slots(
    requests: list[SlotRequest], find_limits: Callable[[str], dict[str, int]]
) -> dict[RunId, Allocation]:
    """Serve the runs of all shards in order. Leaders with equal `requests` get equal results.

    The first run can take a whole quota, so one slot, or one wide task, never gets divided.
    """
    allocations = [Allocation(x, find_limits(x.user)) for x in _sort_requests(requests)]
    unassigned_counts = {name: x for item in allocations for name, x in item.limits.items()}
    unheld_counts = unassigned_counts.copy()
    # A slot that is granted on a full worker stays idle, so tasks that could start now go first.
    for is_startable, item in itertools.product((True, False), allocations):
        request = item.request
        count = request.startable_count if is_startable else request.requested_count
        item.target_count += _take_slots(
            unassigned_counts, item, count - item.target_count, request.unit_count
        )
    for item in allocations:
        item.claimed_count = item.request.held_count
        for name in item.limits:
            unheld_counts[name] -= item.claimed_count
    for item in allocations:
        item.claimed_count += _take_slots(
            unheld_counts, item, item.target_count - item.claimed_count, 1
        )
    return {item.request.run_id: item for item in allocations}


def _take_slots(free_counts: dict[str, int], item: Allocation, count: int, unit_count: int) -> int:
    for name in item.limits:
        count = min(count, free_counts[name])
    if count < unit_count:
        return 0
    count -= count % unit_count
    for name in item.limits:
        free_counts[name] -= count
    return count


def _sort_requests(requests: list[SlotRequest]) -> list[SlotRequest]:
    """Order them as a worker's queue does, but first the runs for which a task may be waiting.

    Slots are idle while they change runs, so only a clearly more urgent run takes them.
    """

    def get_lead(request: SlotRequest) -> float:
        return URGENCY_MARGIN if request.held_count else 0.0

    user_requests = defaultdict[str, deque[SlotRequest]](deque)
    for request in sorted(
        requests,
        key=lambda x: (not x.is_nested, -x.priority, x.own_urgency_key - get_lead(x), x.run_id),
    ):
        user_requests[request.user].append(request)
    order = sorted((not x.is_nested, x.urgency_key - get_lead(x), x.user) for x in requests)
    return [user_requests[user].popleft() for _, _, user in order]


def divide_slots(slot_count: int, demands: Sequence[SlotDemand]) -> list[int]:
    """Give the workers one task each in turn, first for the tasks that could start now.

    With unequal shares, a full worker would move its queue to peers that only look idle.
    """
    counts, task_counts = [0] * len(demands), [0] * len(demands)
    for is_startable in (True, False):
        indices = deque(range(len(demands)))
        while indices and slot_count > 0:
            demand = demands[index := indices.popleft()]
            if task_counts[index] == len(demand.slot_counts):
                continue
            count = demand.slot_counts[task_counts[index]]
            is_blocked = is_startable and counts[index] + count > demand.startable_count
            if count <= slot_count and not is_blocked:
                slot_count -= count
                counts[index] += count
                task_counts[index] += 1
                indices.append(index)
    return counts
