"""Gives each group and task to its cheapest candidate, in time proportional to their numbers.

These functions are pure, and `policy` has the costs.
"""

import heapq
import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

from msgspec.structs import replace

from caravel.protocol.placement import TaskHandle, TaskProfile
from caravel.worker.scheduling.policy import Candidate, CostModel

# Long ranges keep subtrees on one worker, but set workers far apart in the depth-first order.
MAX_BATCH_TASKS_PER_SLOT = 16
# With fewer tasks per slot, even queue lengths matter more than whole subtrees.
MIN_SUBTREE_TASKS_PER_SLOT = 4
MAX_COMPARED_COPY_COUNT = 8

_get_group_index = attrgetter("group_index")


def assign_handles(
    handles: Sequence[TaskHandle],
    profiles: Sequence[TaskProfile],
    candidates: Sequence[Candidate],
    owner: Candidate | None,
    cost_model: CostModel,
    on_assignment: Callable[[Candidate, int], None] | None = None,
) -> list[TaskHandle]:
    """Add each handle to its cheapest candidate, and return those that no candidate can run.

    A group without a usable home gets the one that is cheapest for all its tasks. Those that would
    wait there are then placed one by one. `owner` is the one of `candidates` that needs no move.
    After each decision, `on_assignment` gets the candidate and the count of remaining handles.
    """
    handles = sorted(handles, key=_get_group_index)
    options = _Options(candidates, owner, cost_model.link_rate)
    total_slot_count = sum([candidate.load.slot_count for candidate in candidates])
    unassigned_handles, position = [], 0
    group_end, new_home = 0, None
    while position < len(handles):
        handle = handles[position]
        profile = priced_profile = profiles[handle.profile_index]
        if position >= group_end:
            group_end, new_home = _find_group_end(handles, position), None
        home, task_count = options.find_home(profile) or new_home, 1
        if home is None:
            priced_profile = _merge_profiles(handles[position:group_end], profiles)
            task_count = max(group_end - position, profile.group.first_task_count)
        selected, min_cost_s = None, math.inf
        for candidate in options.list_candidates(priced_profile, task_count, home):
            cost_s = candidate.estimate_cost_s(
                priced_profile, task_count, home, handle.epoch, cost_model
            )
            if cost_s < min_cost_s:
                selected, min_cost_s = candidate, cost_s
        if selected is None:
            unassigned_handles.append(handle)
            position += 1
            continue
        tasks_per_slot = (len(handles) - position) / total_slot_count
        stop = _find_batch_end(handles, position, selected, profile, tasks_per_slot, cost_model)
        if home and not new_home:  # Each later group has its own home to compare.
            stop = min(stop, group_end)
        options.record_choice(selected, profile)
        selected.add_handles(handles[position:stop], profile, cost_model)
        if home is None:
            new_home = selected
            selected.group_indices += dict.fromkeys(map(_get_group_index, handles[position:stop]))
            if unready_count := task_count - (group_end - position):
                selected.add_lanes(unready_count, profile)
        position = stop
        if on_assignment:
            on_assignment(selected, len(handles) - stop)
    return unassigned_handles


def defragment_handles(handles: Sequence[TaskHandle], candidates: Sequence[Candidate]) -> None:
    """Reassign the interchangeable `handles` of `candidates` as one contiguous range each.

    Interleaved ranges split a subtree at every cut, and its outputs stay in memory until both
    workers have reached it. Each candidate keeps at least half of its count, and its other handles.
    """
    indices = {handle.task_index for handle in handles}
    counts = {x: sum([handle.task_index in indices for handle in x.handles]) for x in candidates}
    recipients = [candidate for candidate in candidates if counts[candidate]]
    next_counts = [counts[candidate] for candidate in recipients[1:]] + [0]
    regrouped_indices = set(map(_get_group_index, handles))
    start = min_cut = 0
    for candidate, next_count in zip(recipients, next_counts, strict=False):
        min_cut += counts[candidate]
        stop = _find_subtree_boundary(handles, min_cut, min_cut + next_count // 2)
        new_handles, start = list(handles[start:stop]), stop
        candidate.handles = [x for x in candidate.handles if x.task_index not in indices]
        candidate.handles += new_handles
        candidate.group_indices = [x for x in candidate.group_indices if x not in regrouped_indices]
        candidate.group_indices += dict.fromkeys(map(_get_group_index, new_handles))


def _find_group_end(handles: Sequence[TaskHandle], position: int) -> int:
    return bisect_right(handles, handles[position].group_index, position, key=_get_group_index)


def _merge_profiles(handles: Sequence[TaskHandle], profiles: Sequence[TaskProfile]) -> TaskProfile:
    """Return the first handle's profile, with the inputs of all."""
    indices = {handle.profile_index: None for handle in handles}
    profile = profiles[handles[0].profile_index]
    if len(indices) == 1:
        return profile
    inputs = {item.task_index: item for index in indices for item in profiles[index].inputs}
    return replace(profile, inputs=list(inputs.values()))


def _find_batch_end(
    handles: Sequence[TaskHandle],
    start: int,
    candidate: Candidate,
    profile: TaskProfile,
    tasks_per_slot: float,
    cost_model: CostModel,
) -> int:
    """Return the end of the equal tasks that follow one decision. It cuts no later group."""
    if profile.is_fan_out:
        return start + 1
    times_s, task_slot_count = candidate.slot_times_s, candidate.count_task_slots(profile)
    free_count = _count_free_slots(times_s, cost_model) // task_slot_count
    if saved_size := profile.group.saved_size:  # Uploads share one link.
        free_count = min(free_count, int(cost_model.move_s * cost_model.link_rate / saved_size))
    # Its share of the remaining tasks. Within that, a cut would only part a group.
    share_count = int(len(times_s) * tasks_per_slot / task_slot_count)
    batch_count = min(share_count // 2, len(times_s) * MAX_BATCH_TASKS_PER_SLOT // task_slot_count)
    stop = min(start + max(free_count, batch_count, 1), len(handles))
    if tasks_per_slot >= MIN_SUBTREE_TASKS_PER_SLOT:
        stop = _find_subtree_boundary(handles, stop, stop + batch_count)
    if (group_end := _find_group_end(handles, stop - 1)) <= start + share_count:
        stop = group_end
    for position in range(start + 1, stop):
        if handles[position].profile_index != handles[start].profile_index:
            stop = position
            break
    if stop < len(handles) and handles[stop].group_index != handles[start].group_index:
        while handles[stop].group_index == handles[stop - 1].group_index:
            stop -= 1
    return stop


def _count_free_slots(slot_times_s: list[float], cost_model: CostModel) -> int:
    """Return how many slots are free within a move's time of the first."""
    return bisect_right(slot_times_s, slot_times_s[0] + cost_model.move_s)


def _find_subtree_boundary(handles: Sequence[TaskHandle], min_cut: int, max_cut: int) -> int:
    """Return the first cut from `min_cut` to `max_cut` that follows the deepest subtree.

    Tasks are indexed depth first, so the index gap at a cut grows with the joins that end there.
    """
    return max(
        range(min_cut, min(max_cut + 1, len(handles))),
        key=lambda cut: handles[cut].task_index - handles[cut - 1].task_index,
        default=min_cut,
    )


class _Options:
    """Finds the few candidates that are worth pricing for one decision."""

    def __init__(
        self, candidates: Sequence[Candidate], owner: Candidate | None, link_rate: float
    ) -> None:
        self._link_rate = link_rate
        self._owner = owner
        self._previous: Candidate | None = None
        self._peers = [candidate for candidate in candidates if candidate is not owner]
        self._by_worker_id = {candidate.load.worker_id: candidate for candidate in candidates}
        self._readers: dict[int, list[Candidate]] = {}  # By input: those that were to fetch it.
        self._least_loaded: dict[bool, _LeastLoaded] = {}  # For a group, and for one task.

    def find_home(self, profile: TaskProfile) -> Candidate | None:
        """A worker that is lost, draining, slow or unable to run the task is no home."""
        home = self._by_worker_id.get(profile.group.home or "")
        return home if home and home.can_run(profile) and not home.load.is_slow else None

    def list_candidates(
        self, profile: TaskProfile, task_count: int, home: Candidate | None
    ) -> list[Candidate]:
        options = [home, self._previous, self._owner]
        for item in profile.inputs:
            options.append(self._by_worker_id.get(item.holder or ""))
            if readers := self._readers.get(item.task_index):
                readers = readers[-MAX_COMPARED_COPY_COUNT:]
                options.append(min(readers, key=Candidate.estimate_wait_s))
        if (is_group := task_count > 1) not in self._least_loaded:
            self._least_loaded[is_group] = _LeastLoaded(self._peers, is_group, self._link_rate)
        options.append(self._least_loaded[is_group].find_candidate(profile))
        return [item for item in dict.fromkeys(options) if item and item.can_run(profile)]

    def record_choice(self, candidate: Candidate, profile: TaskProfile) -> None:
        self._previous = candidate
        for item in profile.inputs:
            if item.reader_count > 1 and item.task_index not in candidate.input_indices:
                self._readers.setdefault(item.task_index, []).append(candidate)


class _LeastLoaded:
    """Orders candidates by their wait, which only grows as they are assigned handles."""

    def __init__(
        self, candidates: Sequence[Candidate], counts_all_slots: bool, link_rate: float
    ) -> None:
        self._link_rate = link_rate
        self._candidates = candidates
        self._counts_all_slots = counts_all_slots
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

    def _build_key(self, index: int) -> tuple[bool, float, float, int]:
        candidate = self._candidates[index]
        load, times_s = candidate.load, candidate.slot_times_s
        mean_s = sum(times_s) / len(times_s)
        rate = candidate.get_link_rate(self._link_rate)
        wait_s = mean_s if self._counts_all_slots else times_s[0]
        return load.is_slow, max(wait_s, candidate.estimate_backlog_s(rate)), mean_s, index


def count_surplus_tasks(
    owner: Candidate, peers: Iterable[Candidate], task_count: int, task_work_s: float, move_s: float
) -> int:
    """Return how many of a run's `task_count` queued tasks could start sooner on `peers`."""
    wait_s = min(owner.slot_times_s[0], owner.slot_times_s[-1] - task_work_s) - move_s
    wait_s += owner.load.estimate_slowness_cost_s(task_work_s)
    surplus_count = 0
    for peer in peers:
        for time_s in peer.slot_times_s[: bisect_right(peer.slot_times_s, wait_s)]:
            surplus_count += 1 + int((wait_s - time_s) / max(2 * task_work_s, 1e-6))
    return min(surplus_count, task_count)
