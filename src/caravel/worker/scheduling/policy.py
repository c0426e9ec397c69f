"""The placement policy: a task goes to the worker where its cost in seconds is lowest.

Everything here is a pure function of its arguments. See journal/placement-in-seconds.md.
"""

import heapq
import math
from collections.abc import Container, Iterable, Sequence

from caravel.protocol.placement import Backlog, Load, TaskProfile, Ticket
from caravel.protocol.tasks import TaskSpec

# A move takes a store round, may fork an executor, and relies on a load that is already old.
MOVE_COST_S = 0.02
# A transfer also delays other transfers, at both ends.
LINK_TIME_WEIGHT = 1.0
SPILL_BYTES_PER_S = 1e8
# A run's deadline shrinks between two reports, so a backlog up to this much later still precedes.
DEADLINE_TOLERANCE = 1.5
WAIT_TOLERANCE = 1.25
# A queued task does not move to a peer that has work for longer: a later sample decides better.
MOVE_HORIZON_S = 2.0
# Long ranges keep subtrees on one worker, but set workers far apart in the depth-first order.
MAX_BATCH_TASKS_PER_SLOT = 16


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
        "queued_s",
        "running_s",
        "spare_slot_count",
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
        self.spare_slot_count = load.free_slot_count
        self.running_s = load.running_s
        self.queued_s = 0.0
        self.transfer_s = load.transfer_s
        for backlog in load.backlogs:
            if backlog.deadline_s <= DEADLINE_TOLERANCE * deadline_s:
                self._add_work(backlog.slot_count, backlog.work_s)
            elif self.spare_slot_count > 0 and not is_owner:  # These start before a move arrives.
                count = min(backlog.slot_count, self.spare_slot_count)
                self._add_work(count, backlog.work_s * count / backlog.slot_count)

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
        if self.spare_slot_count >= task_slot_count:
            return 0.0
        # If the running tasks end at evenly spaced times, the first ends after this interval.
        slot_count = self.load.slot_count
        interval_s = 2 * self.running_s / (slot_count * (slot_count + 1))
        return task_slot_count * interval_s + self.queued_s / slot_count

    def estimate_cost_s(self, profile: TaskProfile, link_rate: float) -> float:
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
            cost_s *= WAIT_TOLERANCE
        if missing_size:
            cost_s = max(cost_s, self.transfer_s + missing_size / link_rate)
            cost_s += LINK_TIME_WEIGHT * charged_size / link_rate
        new_size = missing_size + profile.output_size
        if (excess_size := load.stored_size + new_size - load.memory_limit) > 0:
            cost_s += min(excess_size, new_size) / SPILL_BYTES_PER_S
        return cost_s

    def add_tickets(
        self, tickets: Sequence[Ticket], profile: TaskProfile, link_rate: float
    ) -> None:
        self.tickets += tickets
        slot_count = len(tickets) * self.count_task_slots(profile)
        self.backlog.slot_count += slot_count
        self.backlog.work_s += slot_count * profile.duration_s
        self._add_work(slot_count, slot_count * profile.duration_s)
        for item in profile.inputs:
            if (
                item.holder != self.load.worker_id
                and item.task_index not in self.stored_indices
                and item.task_index not in self.input_indices
            ):
                self.input_indices.add(item.task_index)
                self.transfer_s += item.size / link_rate

    def _add_work(self, slot_count: int, work_s: float) -> None:
        if self.spare_slot_count > 0 and slot_count:
            started_s = work_s * min(self.spare_slot_count / slot_count, 1.0)
            self.running_s += started_s
            work_s -= started_s
        self.queued_s += work_s
        self.spare_slot_count -= slot_count


def assign_tickets(
    tickets: Sequence[Ticket],
    profiles: Sequence[TaskProfile],
    candidates: Sequence[Candidate],
    owner: Candidate | None,
    link_rate: float,
) -> None:
    """Add each ticket to its cheapest candidate, or to none if no candidate can run its task.

    `owner` is the one of `candidates` that needs no move.
    """
    by_worker_id = {candidate.load.worker_id: candidate for candidate in candidates}
    least_loaded = _LeastLoaded([candidate for candidate in candidates if candidate is not owner])
    readers: dict[int, list[Candidate]] = {}  # By input: the candidates that were to fetch it.
    total_slot_count = sum([candidate.load.slot_count for candidate in candidates])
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
        split_cost_s = is_sibling * LINK_TIME_WEIGHT * profile.output_size / link_rate
        selected, min_cost_s = None, math.inf
        for candidate in dict.fromkeys(options):
            if candidate is not None and candidate.can_run(profile):
                cost_s = candidate.estimate_cost_s(profile, link_rate)
                if candidate is not owner:
                    cost_s += MOVE_COST_S if candidate.tickets else 2 * MOVE_COST_S
                if candidate is not previous:
                    cost_s += split_cost_s
                if cost_s < min_cost_s:
                    selected, min_cost_s = candidate, cost_s
        stop = position + 1
        if selected is not None:
            batch_count = _count_batch(selected, profile, (len(tickets) - stop) / total_slot_count)
            max_stop = min(position + batch_count, len(tickets))
            while stop < max_stop and tickets[stop].profile_index == ticket.profile_index:
                stop += 1
            for item in profile.inputs:
                if item.reader_count > 1 and item.task_index not in selected.input_indices:
                    readers.setdefault(item.task_index, []).append(selected)
            selected.add_tickets(tickets[position:stop], profile, link_rate)
        previous, previous_join_index, position = selected, tickets[stop - 1].join_index, stop


def _count_batch(candidate: Candidate, profile: TaskProfile, tasks_per_slot: float) -> int:
    """Return how many equal tasks follow one decision, with `tasks_per_slot` still to assign."""
    slot_count = candidate.load.slot_count
    batch_slot_count = max(
        candidate.spare_slot_count, slot_count * min(tasks_per_slot / 2, MAX_BATCH_TASKS_PER_SLOT)
    )
    return int(batch_slot_count / candidate.count_task_slots(profile))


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

    def _build_key(self, index: int) -> tuple[float, int, int]:
        candidate = self._candidates[index]
        wait_s = max(candidate.estimate_wait_s(), candidate.load.transfer_s)
        return wait_s, -candidate.spare_slot_count, index


def count_surplus_tasks(
    owner: Candidate, peers: Iterable[Candidate], task_count: int, task_work_s: float
) -> int:
    """Return how many of a run's `task_count` queued tasks could start sooner on `peers`."""
    slot_count = owner.load.slot_count
    if owner.spare_slot_count >= 0:
        return 0
    # A long wait is less certain, and balancing it to the last task would move tasks repeatedly.
    wait_s = (owner.estimate_wait_s() - task_work_s / slot_count) / WAIT_TOLERANCE - MOVE_COST_S
    surplus_count = 0.0
    for peer in peers:
        peer_wait_s = peer.estimate_wait_s()
        if (gain_s := wait_s - peer_wait_s) > 0 and peer_wait_s < MOVE_HORIZON_S + 2 * task_work_s:
            surplus_count += max(peer.spare_slot_count, 1)
            surplus_count += gain_s * peer.load.slot_count / max(task_work_s, 1e-6)
    return int(min(surplus_count, task_count, -owner.spare_slot_count))
