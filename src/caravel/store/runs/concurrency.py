"""`max_concurrency`: a ready task above its function's limit has no assignment, so no worker.

A task counts from its assignment to its commit or final failure, through retries and takeovers.
From its first second attempt on, it counts twice.
Its output is a checkpoint: a restore would need a permit that the tasks waiting for it could hold.
"""

import heapq
from collections import defaultdict

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.time_slices import (
    iterate_in_slices,
)
from caravel.store.runs.ownership import TaskOwnership
from caravel.store.runs.record import RunRecord


class ConcurrencyLimiter:
    """Its state follows from the record, so a replica that loads a snapshot decides alike."""

    def __init__(self, record: RunRecord, graph: TaskGraph, ownership: TaskOwnership) -> None:
        self._graph = graph
        self._ownership = ownership
        # Both are by function. The sets have `~task_index` for a second permit, and the heaps have
        # (task_index, max_concurrency).
        self._assigned_indices = defaultdict[str, set[int]](set)
        self._waiting_tasks = defaultdict[str, list[tuple[int, int]]](list)
        failed_indices = {failure.task_index for failure in record.task_failures}
        for index, ready_index in enumerate(iterate_in_slices(record.ready_indices)):
            limit = graph.get_template(index).concurrency_limit
            if limit is None or ready_index is None or record.outputs[index] is not None:
                continue
            if index in record.assignments:
                self._assigned_indices[limit.function].add(index)
                if (faults := record.fault_counts.get(index)) and faults.second_attempt_count:
                    self.take_second_permit(index)
            elif index not in failed_indices:
                self._waiting_tasks[limit.function].append((index, limit.max_concurrency))

    def has_second_permit(self, task_index: int) -> bool:
        """Return whether the task has one, or could take one."""
        if (limit := self._graph.get_template(task_index).concurrency_limit) is None:
            return True
        indices = self._assigned_indices[limit.function]
        return ~task_index in indices or len(indices) < limit.max_concurrency

    def take_second_permit(self, task_index: int) -> None:
        if limit := self._graph.get_template(task_index).concurrency_limit:
            self._assigned_indices[limit.function].add(~task_index)

    def admit_tasks(
        self, ended_index: int | None, ready_indices: list[int], owner: WorkerId | None
    ) -> list[int]:
        """Return the tasks that `owner` gets: of the newly assigned ones, and of earlier ones."""
        functions: dict[str, None] = {}  # Unlike a set, it has the same order on every replica.
        admitted_indices = []
        if ended_index is not None and (
            limit := self._graph.get_template(ended_index).concurrency_limit
        ):
            self._assigned_indices[limit.function] -= {ended_index, ~ended_index}
            functions[limit.function] = None
        for index in ready_indices:
            if limit := self._graph.get_template(index).concurrency_limit:
                self._ownership.unassign_task(index)
                heapq.heappush(self._waiting_tasks[limit.function], (index, limit.max_concurrency))
                functions[limit.function] = None
            else:
                admitted_indices.append(index)
        for function in functions:
            heap, assigned_indices = self._waiting_tasks[function], self._assigned_indices[function]
            while heap and len(assigned_indices) < heap[0][1]:
                index, _ = heapq.heappop(heap)
                self._ownership.assign_task(index, owner)
                assigned_indices.add(index)
                admitted_indices.append(index)
        return admitted_indices
