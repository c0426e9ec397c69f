"""Gives each task to its cheapest candidate, in time proportional to the tasks and candidates.

These functions are pure, and `policy` has the costs.
"""

import heapq
import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence

from caravel.protocol.placement import TaskHandle, TaskProfile
from caravel.worker.scheduling.policy import Candidate, CostModel

# Long ranges keep subtrees on one worker, but set workers far apart in the depth-first order.
MAX_BATCH_TASKS_PER_SLOT = 16
MAX_CUT_SHIFT = 8
# With fewer tasks per slot, even queue lengths matter more than whole subtrees.
MIN_SUBTREE_TASKS_PER_SLOT = 4
# Siblings stay together if their fan-out must queue and exceeds this share of the slots.
WHOLE_GROUP_SHARE = 0.5
MAX_COMPARED_COPY_COUNT = 8


def assign_handles(
    handles: Sequence[TaskHandle],
    profiles: Sequence[TaskProfile],
    candidates: Sequence[Candidate],
    owner: Candidate | None,
    cost_model: CostModel,
    on_assignment: Callable[[Candidate, int], None] | None = None,
) -> list[TaskHandle]:
    """Add each handle to its cheapest candidate, and return those that no candidate can run.

    `owner` is the one of `candidates` that needs no move. After each decision, `on_assignment`
    gets the candidate and the count of remaining handles.
    """
    unassigned_handles = []
    by_worker_id = {candidate.load.worker_id: candidate for candidate in candidates}
    least_loaded = _LeastLoaded([candidate for candidate in candidates if candidate is not owner])
    readers: dict[int, list[Candidate]] = {}  # By input: the candidates that were to fetch it.
    total_slot_count = sum([candidate.load.slot_count for candidate in candidates])
    free_count = sum([candidate.slot_times_s.count(0.0) for candidate in candidates])
    can_extend = len(handles) > max(WHOLE_GROUP_SHARE * total_slot_count, free_count)
    previous, previous_join_index, position = None, -1, 0
    while position < len(handles):
        handle = handles[position]
        profile = profiles[handle.profile_index]
        options = [previous, owner, by_worker_id.get(profile.collector or "")]
        for item in profile.inputs:
            options.append(by_worker_id.get(item.holder or ""))
            if copies := readers.get(item.task_index):
                options.append(
                    min(copies[-MAX_COMPARED_COPY_COUNT:], key=Candidate.estimate_wait_s)
                )
        options.append(least_loaded.find_candidate(profile))
        # Apart from its sibling, the task's output must cross a link to reach their join.
        is_sibling = handle.join_index == previous_join_index != -1
        split_cost_s = (
            is_sibling * cost_model.link_weight * profile.output_size / cost_model.link_rate
        )
        selected, min_cost_s = None, math.inf
        for candidate in dict.fromkeys(options):
            if candidate is not None and candidate.can_run(profile):
                cost_s = candidate.estimate_cost_s(profile, handle.epoch, cost_model)
                if candidate is not previous:
                    cost_s += split_cost_s
                if cost_s < min_cost_s:
                    selected, min_cost_s = candidate, cost_s
        stop = position + 1
        if selected is not None:
            tasks_per_slot = (len(handles) - stop) / total_slot_count
            batch_count = _count_batch(selected, profile, tasks_per_slot, cost_model.move_s)
            max_stop = _align_cut(handles, position, position + batch_count, can_extend)
            stop = _find_profile_end(handles, stop, max_stop)
            if stop == max_stop and tasks_per_slot >= MIN_SUBTREE_TASKS_PER_SLOT:
                max_stop = _find_profile_end(handles, stop, min(stop + batch_count, len(handles)))
                stop = _find_subtree_boundary(handles, stop, max_stop)
            for item in profile.inputs:
                if item.reader_count > 1 and item.task_index not in selected.input_indices:
                    readers.setdefault(item.task_index, []).append(selected)
            selected.add_handles(handles[position:stop], profile, cost_model)
            if on_assignment:
                on_assignment(selected, len(handles) - stop)
        else:
            unassigned_handles.append(handle)
        previous, previous_join_index, position = selected, handles[stop - 1].join_index, stop
    return unassigned_handles


def defragment_handles(handles: Sequence[TaskHandle], candidates: Sequence[Candidate]) -> None:
    """Reassign the interchangeable `handles` of `candidates` as one contiguous range each.

    Interleaved ranges split a subtree at every cut, and its outputs stay in memory until both
    workers have reached it. Each candidate keeps at least half of its handle count.
    """
    recipients = [candidate for candidate in candidates if candidate.handles]
    counts = [len(candidate.handles) for candidate in recipients] + [0]
    start = min_cut = 0
    for index, candidate in enumerate(recipients):
        min_cut += counts[index]
        stop = _find_subtree_boundary(handles, min_cut, min_cut + counts[index + 1] // 2)
        candidate.handles, start = list(handles[start:stop]), stop


def _find_subtree_boundary(handles: Sequence[TaskHandle], min_cut: int, max_cut: int) -> int:
    """Return the first cut from `min_cut` to `max_cut` that follows the deepest subtree.

    Tasks are indexed depth first, so the index gap at a cut grows with the joins that end there.
    """
    return max(
        range(min_cut, min(max_cut + 1, len(handles))),
        key=lambda cut: handles[cut].task_index - handles[cut - 1].task_index,
        default=min_cut,
    )


def _find_profile_end(handles: Sequence[TaskHandle], stop: int, max_stop: int) -> int:
    while stop < max_stop and handles[stop].profile_index == handles[stop - 1].profile_index:
        stop += 1
    return stop


def _count_batch(
    candidate: Candidate, profile: TaskProfile, tasks_per_slot: float, move_s: float
) -> int:
    """Return how many equal tasks follow one decision, with `tasks_per_slot` still to assign."""
    if profile.is_fan_out:
        return 0
    slot_count = candidate.load.slot_count
    times_s = candidate.slot_times_s
    batch_slot_count = max(
        bisect_right(times_s, times_s[0] + move_s),
        slot_count * min(tasks_per_slot / 2, MAX_BATCH_TASKS_PER_SLOT),
    )
    return int(batch_slot_count / candidate.count_task_slots(profile))


def _align_cut(handles: Sequence[TaskHandle], start: int, stop: int, can_extend: bool) -> int:
    """Move the end of a batch, if a few tasks suffice, so that it does not part siblings."""
    if stop >= len(handles):
        return len(handles)
    if (join_index := handles[stop].join_index) == -1 or stop <= start:
        return stop
    step = 1 if can_extend else -1
    for cut in range(stop, max(start, stop + step * MAX_CUT_SHIFT), step):
        if (
            cut == len(handles)
            or not handles[cut].join_index == join_index == handles[cut - 1].join_index
        ):
            return cut
    return stop


class _LeastLoaded:
    """Orders candidates by their wait, which only grows as they are assigned handles."""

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
    owner: Candidate, peers: Iterable[Candidate], task_count: int, task_work_s: float, move_s: float
) -> int:
    """Return how many of a run's `task_count` queued tasks could start sooner on `peers`."""
    wait_s = min(owner.slot_times_s[0], owner.slot_times_s[-1] - task_work_s) - move_s
    surplus_count = 0
    for peer in peers:
        for time_s in peer.slot_times_s[: bisect_right(peer.slot_times_s, wait_s)]:
            surplus_count += 1 + int((wait_s - time_s) / max(2 * task_work_s, 1e-6))
    return min(surplus_count, task_count)
