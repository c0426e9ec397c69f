"""The placement policy: a task goes to the worker where its cost in seconds is lowest.

Everything here is a pure function of its arguments. See journal/placement-in-seconds.md.
"""

import heapq
import math
from bisect import bisect_right
from collections.abc import Container, Iterable, Sequence
from typing import NamedTuple

from caravel.protocol.placement import Backlog, Load, TaskProfile, Ticket
from caravel.protocol.tasks import TaskSpec
from caravel.worker.scheduling.slot_times import add_tasks, estimate_slot_times

# A move takes a store round, may fork an executor, and relies on a load that is already old.
MOVE_COST_S = 0.01
# A transfer also delays other transfers, and costs CPU time at both ends. Against that, one task's
# wait matters less the more tasks per slot of the pool its run has left.
MAX_LINK_WEIGHT = 8.0
LINK_WEIGHT_PER_WAVE = 3.0
# A run with several tasks per slot queues anyway. Up to this share of that time, a wait on the
# owner counts only `SLACK_WAIT_WEIGHT`.
SLACK_SHARE = 0.7
SLACK_WAIT_WEIGHT = 0.1
SPILL_BYTES_PER_S = 1e8
# Another worker's wait is less certain than the owner's, so it counts this much more.
WAIT_TOLERANCE = 1.25
MAX_CUT_SHIFT = 8
# A fan-out of more tasks than this share of the slots queues anyway, so siblings stay together.
WHOLE_GROUP_SHARE = 0.5
# A queued task does not move to a peer that has work for longer: a later sample decides better.
MOVE_HORIZON_S = 2.0
# Long ranges keep subtrees on one worker, but set workers far apart in the depth-first order.
MAX_BATCH_TASKS_PER_SLOT = 16


class Prices(NamedTuple):
    link_rate: float  # Bytes per second.
    link_weight: float
    slack_s: float


def compute_prices(link_rate: float, wave_count: float, mean_duration_s: float) -> Prices:
    """`wave_count` and `mean_duration_s` are those of `RunSummary`."""
    link_weight = min(1 + LINK_WEIGHT_PER_WAVE * wave_count, MAX_LINK_WEIGHT)
    return Prices(link_rate, link_weight, SLACK_SHARE * max(wave_count - 1, 0) * mean_duration_s)


def count_slots(cpu_count: int, memory_size: int, slot_count: int, memory_limit: int) -> int:
    """Return the share of a worker that a task takes, in slots."""
    return max(cpu_count, memory_size * slot_count // memory_limit) if memory_size else cpu_count


def is_expedited(spec: TaskSpec) -> bool:
    """A restore is already late, and a merge frees memory, so they go first in their run."""
    if len(spec.inputs) < 2 or spec.expected_digest is not None:
        return spec.expected_digest is not None
    sizes = [output.size for output in spec.inputs if output.reader_count == 1]
    return len(sizes) > 1 and sum(sizes) > spec.estimate.output_size


class Candidate:
    """A worker as a run with `deadline_s` sees it, and the tickets that it has been assigned."""

    __slots__ = (
        "backlog",
        "input_indices",
        "is_owner",
        "load",
        "slot_times_s",
        "stored_indices",
        "tickets",
        "transfer_s",
    )

    def __init__(
        self,
        load: Load,
        deadline_s: float,
        stored_indices: Container[int] = (),
        is_owner: bool = False,
    ) -> None:
        self.load = load
        self.is_owner = is_owner
        self.stored_indices = stored_indices  # Outputs of the run of which it has a copy.
        self.tickets: list[Ticket] = []
        self.input_indices: set[int] = set()  # Those that it must fetch for `tickets`.
        self.backlog = Backlog(deadline_s, 0, 0.0)  # Of `tickets`.
        self.slot_times_s = estimate_slot_times(load, deadline_s, is_owner)
        self.transfer_s = max(load.transfer_s - load.age_s, 0.0)

    def can_hold(self, profile: TaskProfile) -> bool:
        load = self.load
        return profile.cpu_count <= load.slot_count and profile.memory_size <= load.memory_limit

    def can_run(self, profile: TaskProfile) -> bool:
        return self.can_hold(profile) and self.load.worker_id not in profile.excluded_worker_ids

    def count_task_slots(self, profile: TaskProfile) -> int:
        load = self.load
        return count_slots(
            profile.cpu_count, profile.memory_size, load.slot_count, load.memory_limit
        )

    def estimate_wait_s(self, task_slot_count: int = 1) -> float:
        return self.slot_times_s[task_slot_count - 1]

    def estimate_cost_s(self, profile: TaskProfile, prices: Prices) -> float:
        """Return the time until the task starts, plus the link and disk time that it uses."""
        missing_size, charged_size = 0, 0.0
        load = self.load
        if load.worker_id != profile.collector:
            for item in profile.inputs:
                if (
                    item.holder != load.worker_id
                    and item.task_index not in self.stored_indices
                    and item.task_index not in self.input_indices
                ):
                    missing_size += item.size
                    # One copy serves the readers that follow this task here.
                    charged_size += item.size / min(item.reader_count, load.slot_count)
        cost_s = self.estimate_wait_s(self.count_task_slots(profile))
        if not self.is_owner:
            cost_s += (WAIT_TOLERANCE - 1) * min(cost_s, profile.duration_s)
        cost_s = max(cost_s - self.is_owner * prices.slack_s, SLACK_WAIT_WEIGHT * cost_s)
        if missing_size:
            cost_s = max(cost_s, self.transfer_s + missing_size / prices.link_rate)
            cost_s += prices.link_weight * charged_size / prices.link_rate
        new_size = missing_size + profile.output_size
        if (excess_size := load.stored_size + new_size - load.memory_limit) > 0:
            cost_s += min(excess_size, new_size) / SPILL_BYTES_PER_S
        return cost_s

    def add_tickets(self, tickets: Sequence[Ticket], profile: TaskProfile, prices: Prices) -> None:
        self.tickets += tickets
        slot_count = len(tickets) * self.count_task_slots(profile)
        self.backlog.slot_count += slot_count
        self.backlog.work_s += slot_count * profile.duration_s
        add_tasks(self.slot_times_s, slot_count, slot_count * profile.duration_s)
        for item in profile.inputs:
            if (
                item.holder != self.load.worker_id
                and item.task_index not in self.stored_indices
                and item.task_index not in self.input_indices
            ):
                self.input_indices.add(item.task_index)
                self.transfer_s += item.size / prices.link_rate


def assign_tickets(
    tickets: Sequence[Ticket],
    profiles: Sequence[TaskProfile],
    candidates: Sequence[Candidate],
    owner: Candidate | None,
    prices: Prices,
) -> None:
    """Add each ticket to its cheapest candidate, or to none if no candidate can run its task.

    `owner` is the one of `candidates` that needs no move.
    """
    by_worker_id = {candidate.load.worker_id: candidate for candidate in candidates}
    least_loaded = _LeastLoaded([candidate for candidate in candidates if candidate is not owner])
    readers: dict[int, list[Candidate]] = {}  # By input: the candidates that were to fetch it.
    total_slot_count = sum([candidate.load.slot_count for candidate in candidates])
    can_extend = len(tickets) > WHOLE_GROUP_SHARE * total_slot_count
    previous, previous_join_index, position = None, -1, 0
    while position < len(tickets):
        ticket = tickets[position]
        profile = profiles[ticket.profile_index]
        options = [previous, owner, by_worker_id.get(profile.collector or "")]
        for item in profile.inputs:
            options.append(by_worker_id.get(item.holder or ""))
            if copies := readers.get(item.task_index):
                options.append(min(copies[-8:], key=Candidate.estimate_wait_s))
        options.append(least_loaded.find_candidate(profile))
        # Apart from its sibling, the task's output must cross a link to reach their join.
        is_sibling = ticket.join_index == previous_join_index != -1
        split_cost_s = is_sibling * prices.link_weight * profile.output_size / prices.link_rate
        selected, min_cost_s = None, math.inf
        for candidate in dict.fromkeys(options):
            if candidate is not None and candidate.can_run(profile):
                cost_s = candidate.estimate_cost_s(profile, prices)
                if candidate is not owner:
                    # The epoch counts earlier moves, whose estimates were too hopeful.
                    cost_s += MOVE_COST_S * (min(ticket.epoch, 5) ** 2 + (not candidate.tickets))
                if candidate is not previous:
                    cost_s += split_cost_s
                if cost_s < min_cost_s:
                    selected, min_cost_s = candidate, cost_s
        stop = position + 1
        if selected is not None:
            batch_count = _count_batch(selected, profile, (len(tickets) - stop) / total_slot_count)
            max_stop = _align_cut(tickets, position, position + batch_count, can_extend)
            while stop < max_stop and tickets[stop].profile_index == ticket.profile_index:
                stop += 1
            for item in profile.inputs:
                if item.reader_count > 1 and item.task_index not in selected.input_indices:
                    readers.setdefault(item.task_index, []).append(selected)
            selected.add_tickets(tickets[position:stop], profile, prices)
        previous, previous_join_index, position = selected, tickets[stop - 1].join_index, stop


def _count_batch(candidate: Candidate, profile: TaskProfile, tasks_per_slot: float) -> int:
    """Return how many equal tasks follow one decision, with `tasks_per_slot` still to assign."""
    slot_count = candidate.load.slot_count
    times_s = candidate.slot_times_s
    batch_slot_count = max(
        bisect_right(times_s, times_s[0] + MOVE_COST_S),
        slot_count * min(tasks_per_slot / 2, MAX_BATCH_TASKS_PER_SLOT),
    )
    return int(batch_slot_count / candidate.count_task_slots(profile))


def _align_cut(tickets: Sequence[Ticket], start: int, stop: int, can_extend: bool) -> int:
    """Move the end of a batch, if a few tasks suffice, so that it does not part siblings."""
    if stop >= len(tickets):
        return len(tickets)
    if (join_index := tickets[stop].join_index) == -1 or stop <= start:
        return stop
    step = 1 if can_extend else -1
    for cut in range(stop, max(start, stop + step * MAX_CUT_SHIFT), step):
        if (
            cut == len(tickets)
            or not tickets[cut].join_index == join_index == tickets[cut - 1].join_index
        ):
            return cut
    return stop


class _LeastLoaded:
    """Orders candidates by their wait, which only grows as they are assigned tickets."""

    def __init__(self, candidates: Sequence[Candidate]) -> None:
        self._candidates = candidates
        self._heap = list(map(self._build_key, range(len(candidates))))
        heapq.heapify(self._heap)

    def find_candidate(self, profile: TaskProfile) -> Candidate | None:
        heap = self._heap
        while heap:
            *_, index = heap[0]
            if (key := self._build_key(index)) != heap[0]:
                heapq.heapreplace(heap, key)
            elif self._candidates[index].can_run(profile):
                return self._candidates[index]
            else:
                break
        capable = [candidate for candidate in self._candidates if candidate.can_run(profile)]
        return min(capable, key=Candidate.estimate_wait_s, default=None)

    def _build_key(self, index: int) -> tuple[float, float, int]:
        candidate = self._candidates[index]
        wait_s = max(candidate.estimate_wait_s(), candidate.load.transfer_s - candidate.load.age_s)
        return wait_s, sum(candidate.slot_times_s), index


def count_surplus_tasks(
    owner: Candidate, peers: Iterable[Candidate], task_count: int, task_work_s: float
) -> int:
    """Return how many of a run's `task_count` queued tasks could start sooner on `peers`."""
    wait_s = (
        min(owner.slot_times_s[0], owner.slot_times_s[-1] - task_work_s) - MOVE_COST_S
    ) / WAIT_TOLERANCE
    surplus_count = 0
    for peer in peers:
        if peer.slot_times_s[0] < min(wait_s, MOVE_HORIZON_S + 2 * task_work_s):
            for time_s in peer.slot_times_s[: bisect_right(peer.slot_times_s, wait_s)]:
                surplus_count += 1 + int((wait_s - time_s) / max(2 * task_work_s, 1e-6))
    return min(surplus_count, task_count)
