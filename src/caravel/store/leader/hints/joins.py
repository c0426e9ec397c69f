"""Tells workers about the committed inputs of joins, so that those move before the last commits."""

import math
import time
from collections import deque

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.protocol.worker_messages import JoinInputsCommitted, StoreToWorker, WideJoinOpened
from caravel.store.runs.run import ActiveRun

# With more inputs, a join takes longer to collect than its last input takes to run.
MAX_NARROW_JOIN_INPUT_COUNT = 16
# The readers of an output with more do not fit on one worker.
MAX_SIBLING_READER_COUNT = 16
MAX_WIDE_JOINS_PER_INPUT = 4
REOPEN_INTERVAL_S = 0.1  # A wide join without a collector is announced again after this time.

Outbox = list[tuple[WorkerId, StoreToWorker]]


class JoinNotices:
    def __init__(self, run: ActiveRun) -> None:
        self.collectors: dict[int, WorkerId] = {}  # By wide join: the first worker that asked.
        self._run = run
        self._reopen_times: dict[int, float] = {}  # By announced wide join.

    def annotate_spec(self, spec: TaskSpec) -> None:
        """Set the fields of `spec` that describe the joins before and after the task."""
        run = self._run
        if self.collectors:
            spec.collector = self.collectors.get(spec.task_index)
        successors = run.graph.get_successors(spec.task_index)
        if len(successors) > MAX_SIBLING_READER_COUNT:
            spec.successor_probability = 1.0
            return
        for successor in successors:
            pending_count = run.record.pending_input_counts[successor]
            spec.successor_share += 1 / max(pending_count, 1)
            if pending_count == 1:
                spec.successor_probability = 1.0
                if 1 < run.graph.count_inputs(successor) <= MAX_NARROW_JOIN_INPUT_COUNT:
                    spec.sibling_outputs += self._list_held_inputs(successor)
            elif pending_count and not spec.successor_probability:
                spec.successor_probability = 1 / pending_count

    def announce_output(
        self,
        output: OutputReference,
        holder: WorkerId,
        idle_collectors: deque[WorkerId],
        outbox: Outbox,
    ) -> None:
        run = self._run
        successors = run.get_successors(output.task_index)
        for successor in successors if len(successors) <= MAX_SIBLING_READER_COUNT else ():
            if not (pending_count := run.record.pending_input_counts[successor]):
                continue
            if run.graph.count_inputs(successor) <= MAX_NARROW_JOIN_INPUT_COUNT:
                if pending_count == 1:
                    self._notify_last_input(successor, outbox)
            elif collector := self.collectors.get(successor):
                if collector != holder:
                    outbox.append((collector, JoinInputsCommitted(run.run_id, [output])))
            elif len(successors) <= MAX_WIDE_JOINS_PER_INPUT and (
                (now := time.monotonic()) >= self._reopen_times.get(successor, -math.inf)
            ):
                recipient = self._take_idle_collector(successor, idle_collectors) or holder
                self._reopen_times[successor] = now + REOPEN_INTERVAL_S
                outbox.append((recipient, WideJoinOpened(run.run_id, successor)))

    def _take_idle_collector(
        self, join_index: int, idle_collectors: deque[WorkerId]
    ) -> WorkerId | None:
        """Return the latest one that owns an input. Its arena has the pages of its last join."""
        if join_index in self._reopen_times or not idle_collectors:
            return None
        assignments = map(self._run.record.assignments.get, self._run.get_inputs(join_index))
        owners = {assignment.owner for assignment in assignments if assignment}
        collector = next(filter(owners.__contains__, reversed(idle_collectors)), None)
        if collector is not None:
            idle_collectors.remove(collector)
        return collector

    def add_collector(self, task_index: int, worker_id: WorkerId) -> Outbox:
        if task_index not in self._reopen_times or task_index in self.collectors:
            return []
        self.collectors[task_index] = worker_id
        return [
            (worker_id, JoinInputsCommitted(self._run.run_id, self._list_held_inputs(task_index)))
        ]

    def remove_collector(self, worker_id: WorkerId) -> None:
        for task_index, collector in list(self.collectors.items()):
            if collector == worker_id:
                del self.collectors[task_index]
                del self._reopen_times[task_index]

    def _notify_last_input(self, join_index: int, outbox: Outbox) -> None:
        record = self._run.record
        for index in self._run.get_inputs(join_index):
            assignment = record.assignments.get(index)
            if (
                assignment
                and assignment.owner
                and record.outputs[index] is None
                and record.pending_reader_counts[index] <= MAX_SIBLING_READER_COUNT
            ):
                outputs = self._list_held_inputs(join_index)
                if any(output.holder != assignment.owner for output in outputs):
                    message = JoinInputsCommitted(self._run.run_id, outputs, index)
                    outbox.append((assignment.owner, message))

    def _list_held_inputs(self, task_index: int) -> list[OutputReference]:
        outputs = map(self._run.record.outputs.__getitem__, self._run.get_inputs(task_index))
        return [output for output in outputs if output and output.holder]
