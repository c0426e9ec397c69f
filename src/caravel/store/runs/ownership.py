"""Which worker is responsible for each ready task of one run."""

from collections import defaultdict

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.placement import Ticket
from caravel.protocol.worker_messages import ClaimTasks
from caravel.store.runs.record import Assignment, RunRecord


class TaskOwnership:
    def __init__(self, record: RunRecord) -> None:
        self.released_ids: set[WorkerId] = set()  # A hint, which no snapshot holds.
        self._assignments = record.assignments
        self._epochs = record.epochs
        self._tasks_by_owner: defaultdict[WorkerId | None, set[int]] = defaultdict(set)
        for task_index, assignment in record.assignments.items():
            self._tasks_by_owner[assignment.owner].add(task_index)
        for output in filter(None, record.outputs):
            self.add_participant(output.holder)

    def assign_task(self, task_index: int, owner: WorkerId | None) -> Assignment:
        self._epochs[task_index] += 1
        self._tasks_by_owner[owner].add(task_index)
        assignment = self._assignments[task_index] = Assignment(owner, 0.0)
        return assignment

    def unassign_task(self, task_index: int) -> Assignment:
        assignment = self._assignments.pop(task_index)
        self._tasks_by_owner[assignment.owner].remove(task_index)
        return assignment

    def set_owner(self, task_index: int, owner: WorkerId | None) -> None:
        assignment = self._assignments[task_index]
        self._tasks_by_owner[assignment.owner].remove(task_index)
        self._tasks_by_owner[owner].add(task_index)
        assignment.owner = owner

    def claim_tasks(self, command: ClaimTasks) -> list[int]:
        """Compare and swap each ticket's epoch, and return the tasks that the claim won."""
        won_indices = []
        for task_index, epoch in command.tasks:
            assignment = self._assignments.get(task_index)
            if assignment is None:
                continue
            if self._epochs[task_index] == epoch:
                self._epochs[task_index] = epoch + 1
                self.set_owner(task_index, command.worker_id)
                assignment.claim_request_id = command.request_id
                assignment.is_isolated = command.is_isolated
                won_indices.append(task_index)
            elif (
                assignment.claim_request_id == command.request_id
                and assignment.owner == command.worker_id
            ):
                won_indices.append(task_index)
        return won_indices

    def get_ticket(self, task_index: int) -> Ticket:
        return Ticket(task_index, self._epochs[task_index])

    def list_tickets(self, owner: WorkerId | None) -> list[Ticket]:
        task_indices = self._tasks_by_owner.get(owner)
        return [self.get_ticket(index) for index in sorted(task_indices)] if task_indices else []

    def count_tasks(self, worker_id: WorkerId) -> int:
        return len(self._tasks_by_owner.get(worker_id, ()))

    def is_owner(self, worker_id: WorkerId) -> bool:
        return bool(self._tasks_by_owner.get(worker_id))

    def add_participant(self, worker_id: WorkerId | None) -> None:
        if worker_id not in self._tasks_by_owner:
            self._tasks_by_owner[worker_id] = set()

    def is_participant(self, worker_id: WorkerId) -> bool:
        """Return True for every owner and holder, and possibly for former ones."""
        return worker_id in self._tasks_by_owner
