"""Which worker is responsible for each ready task of one run."""

import functools
from array import array
from collections import defaultdict

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.placement import TaskHandle
from caravel.protocol.tasks import OutputReference
from caravel.protocol.time_slices import (
    iterate_in_slices,
)
from caravel.protocol.worker_messages import ClaimTasks
from caravel.store.runs.record import Assignment, FirstAttempt, RunRecord


class TaskOwnership:
    def __init__(self, record: RunRecord) -> None:
        self.released_ids: set[WorkerId] = set()  # A hint, which no snapshot holds.
        self._assignments = record.assignments
        self._epochs = record.epochs
        self._tasks_by_owner: defaultdict[WorkerId | None, set[int]] = defaultdict(set)
        self.directed_indices: set[int] = set()  # Unowned, but not in `_tasks_by_owner`.
        self._blocked_indices: set[int] = set()  # Likewise.
        self.unplanned_indices: set[int] = set()  # Likewise.
        self.first_attempts: dict[int, FirstAttempt] = {}  # By task index.
        for task_index, assignment in record.assignments.items():
            self._get_task_set(assignment).add(task_index)
            if assignment.first_attempt:
                self.first_attempts[task_index] = assignment.first_attempt
        self._outputs = record.outputs
        # By worker, the tasks whose output it holds or has held.
        self.held_indices = defaultdict[WorkerId, "array[int]"](functools.partial(array, "I"))
        for output in filter(None, iterate_in_slices(record.outputs)):
            if output.holder:
                self.held_indices[output.holder].append(output.task_index)
        self._participant_ids = {holder: holder for holder in self.held_indices}
        for first in self.first_attempts.values():
            self.add_participant(first.worker_id)

    def _get_task_set(self, assignment: Assignment) -> set[int]:
        if assignment.is_unplanned:
            return self.unplanned_indices
        if assignment.awaited_inputs is not None:
            return self._blocked_indices
        if assignment.delay_s is None:
            return self._tasks_by_owner[assignment.owner]
        return self.directed_indices

    def assign_task(self, task_index: int, owner: WorkerId | None) -> Assignment:
        self._epochs[task_index] += 1
        self._tasks_by_owner[owner].add(task_index)
        assignment = self._assignments[task_index] = Assignment(owner)
        return assignment

    def unassign_task(self, task_index: int) -> Assignment:
        assignment = self._assignments.pop(task_index)
        self._get_task_set(assignment).remove(task_index)
        return assignment

    def renew_assignment(self, task_index: int, owner: WorkerId | None) -> None:
        """Start a new epoch, in which no earlier execution or handle of the task counts."""
        previous = self.unassign_task(task_index)
        assignment = self.assign_task(task_index, owner)
        assignment.waiters, assignment.is_replaceable = previous.waiters, previous.is_replaceable
        assignment.was_started = previous.was_started

    def set_owner(
        self, task_index: int, owner: WorkerId | None, delay_s: float | None = None
    ) -> None:
        assignment = self._assignments[task_index]
        self._get_task_set(assignment).remove(task_index)
        assignment.owner, assignment.delay_s, assignment.awaited_inputs = owner, delay_s, None
        assignment.is_unplanned = False
        self._get_task_set(assignment).add(task_index)

    def transfer_task(self, task_index: int, owner: WorkerId) -> None:
        """Start a new epoch. An earlier execution still counts only if it is `owner`'s."""
        assignment = self._assignments[task_index]
        self._epochs[task_index] += 1
        self.set_owner(task_index, owner)
        if (first := assignment.first_attempt) and first.worker_id == owner:
            assignment.suspected_execution, assignment.is_started = (owner, first.epoch), False
            self.remove_first_attempt(task_index)
        elif assignment.suspected_execution and assignment.suspected_execution[0] != owner:
            assignment.suspected_execution, assignment.is_confirmed = None, False

    def add_second_attempt(self, task_index: int, owner: WorkerId, first: FirstAttempt) -> None:
        self.transfer_task(task_index, owner)
        assignment = self._assignments[task_index]
        assignment.first_attempt = self.first_attempts[task_index] = first
        assignment.is_started = False
        self.add_participant(first.worker_id)

    def remove_first_attempt(self, task_index: int) -> None:
        self._assignments[task_index].first_attempt = None
        del self.first_attempts[task_index]

    def block_restore(self, task_index: int, input_indices: list[int]) -> None:
        assignment = self._assignments[task_index]
        self._get_task_set(assignment).remove(task_index)
        assignment.owner = assignment.delay_s = None
        assignment.awaited_inputs = dict.fromkeys(input_indices)
        self._blocked_indices.add(task_index)

    def defer_restore(self, task_index: int) -> None:
        """Keep a new, unowned restore off offer until its lineage is planned."""
        self._tasks_by_owner[None].remove(task_index)
        self._assignments[task_index].is_unplanned = True
        self.unplanned_indices.add(task_index)

    def is_current_execution(self, worker_id: WorkerId, task_index: int, epoch: int | None) -> bool:
        """Return whether no later execution, except its second attempt, can have started."""
        if (assignment := self._assignments.get(task_index)) is None:
            return False
        if epoch == self._epochs[task_index] or epoch is None:
            return True
        if (first := assignment.first_attempt) and first.worker_id == worker_id:
            return first.epoch == epoch
        # A worker that regains a task that it is running does not start it a second time.
        suspected = assignment.suspected_execution
        return suspected is not None and suspected[0] == worker_id and suspected[1] <= epoch

    def claim_tasks(self, command: ClaimTasks) -> list[int]:
        """Compare and swap each handle's epoch, and return the tasks that the claim won."""
        won_indices = []
        for task_index, epoch in command.tasks:
            assignment = self._assignments.get(task_index)
            if assignment is None:
                continue
            if self._epochs[task_index] == epoch:
                self.transfer_task(task_index, command.worker_id)
                assignment.claim_request_id = command.request_id
                assignment.is_isolated = command.is_isolated
                assignment.is_started = command.is_starting
                assignment.was_started |= command.is_starting
                won_indices.append(task_index)
            elif (
                assignment.claim_request_id == command.request_id
                and assignment.owner == command.worker_id
            ):
                won_indices.append(task_index)
        return won_indices

    def get_handle(self, task_index: int) -> TaskHandle:
        return TaskHandle(task_index, self._epochs[task_index])

    def list_handles(self, owner: WorkerId | None) -> list[TaskHandle]:
        return self.build_handles(sorted(self._tasks_by_owner.get(owner, ())))

    def build_handles(self, task_indices: list[int]) -> list[TaskHandle]:
        return list(map(TaskHandle, task_indices, map(self._epochs.__getitem__, task_indices)))

    def count_tasks(self, worker_id: WorkerId | None) -> int:
        """Return how many the worker holds: its own, and those of its first attempts."""
        task_count = len(self._tasks_by_owner.get(worker_id, ()))
        for first in self.first_attempts.values():
            task_count += first.worker_id == worker_id
        return task_count

    def count_tasks_by_owner(self) -> dict[WorkerId | None, int]:
        return {owner: len(indices) for owner, indices in self._tasks_by_owner.items()}

    def is_owner(self, worker_id: WorkerId) -> bool:
        return bool(self._tasks_by_owner.get(worker_id))

    def list_held_outputs(self, holder: WorkerId) -> list[OutputReference]:
        """Return them in the order of their tasks."""
        outputs = map(self._outputs.__getitem__, sorted(set(self.held_indices.get(holder, ()))))
        return [output for output in outputs if output and output.holder == holder]

    def add_participant(self, worker_id: WorkerId) -> WorkerId:
        """Return the run's one instance of the string `worker_id`."""
        return self._participant_ids.setdefault(worker_id, worker_id)

    def is_participant(self, worker_id: WorkerId) -> bool:
        """Return True for every owner and holder, and possibly for former ones."""
        return worker_id in self._participant_ids or worker_id in self._tasks_by_owner
