"""Tracks the tasks that depend on an allowed failure, and has their other inputs saved.

A retry repeats the tainted tasks. It repeats nothing else if their untainted inputs are durable.
"""

from collections import defaultdict
from collections.abc import Iterable

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import SaveOutputs
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunRecord


class TaintTracker:
    """Saving is best effort. A retry restores an output that was not saved from its lineage."""

    def __init__(self, record: RunRecord, graph: TaskGraph, context: ApplyContext) -> None:
        self._record = record
        self._graph = graph
        self._context = context

    def taint_readers(self, ready_indices: Iterable[int]) -> None:
        tainted_indices = self._record.tainted_indices
        for task_index in ready_indices:
            if any(index in tainted_indices for index in self._graph.get_inputs(task_index)):
                self.taint_task(task_index)

    def taint_task(self, task_index: int) -> None:
        """The task is ready and uncommitted, so the holders still keep its inputs."""
        record = self._record
        record.tainted_indices[task_index] = None
        input_indices = [
            index
            for index in self._graph.get_inputs(task_index)
            if (output := record.outputs[index])
            and not output.is_durable
            and output.holder in self._context.live_worker_ids
            and index not in record.tainted_indices
            and index not in record.unsaved_indices
        ]
        record.unsaved_indices.update(dict.fromkeys(input_indices))
        self.request_saves(input_indices)

    def request_saves(self, task_indices: Iterable[int]) -> None:
        self._context.outbox += self.build_requests(task_indices).items()

    def build_requests(self, task_indices: Iterable[int]) -> dict[WorkerId, SaveOutputs]:
        record, outputs = self._record, defaultdict[WorkerId, list[OutputReference]](list)
        for index in task_indices:
            if (output := record.outputs[index]) and output.holder:
                outputs[output.holder].append(output)
        run_id, total_count = record.header.run_id, len(record.unsaved_indices)
        return {key: SaveOutputs(run_id, items, total_count) for key, items in outputs.items()}

    def cancel_saves(self, outputs: Iterable[OutputReference]) -> None:
        for output in outputs:
            self._record.unsaved_indices.pop(output.task_index, None)
