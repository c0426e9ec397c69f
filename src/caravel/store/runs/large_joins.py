"""Announces the committed inputs of a large join, so that they move before the last one commits.

This state is a hint that only the leader has. No result depends on it. See journal/prefetch.md.
"""

from dataclasses import dataclass, field

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import LARGE_JOIN_SIZE
from caravel.protocol.tasks import OutputReference, sum_sizes_by_holder
from caravel.protocol.worker_messages import JoinInputsCommitted
from caravel.store.runs.context import ApplyContext

WIDE_JOIN_BATCH_COUNT = 32


@dataclass(slots=True)
class _CommittedInputs:
    outputs: list[OutputReference] = field(default_factory=list)  # Those not announced yet.
    size: int = 0


class LargeJoins:
    def __init__(self, run_id: RunId, context: ApplyContext) -> None:
        # By task index: the holder of most input bytes at the first announcement.
        self.recipients: dict[int, WorkerId] = {}
        self._inputs: dict[int, _CommittedInputs] = {}
        self._run_id = run_id
        self._context = context

    def add_input(self, task_index: int, output: OutputReference, is_wide: bool) -> None:
        """Record a committed input of a task that waits for others."""
        inputs = self._inputs.setdefault(task_index, _CommittedInputs())
        inputs.outputs.append(output)
        inputs.size += output.size_per_reader
        has_full_batch = is_wide and len(inputs.outputs) >= WIDE_JOIN_BATCH_COUNT
        if inputs.size < LARGE_JOIN_SIZE and not has_full_batch:
            return
        outputs, inputs.outputs = inputs.outputs, []
        if task_index not in self.recipients:
            [(holder, _)] = sum_sizes_by_holder(outputs).most_common(1)
            assert holder is not None
            self.recipients[task_index] = holder
        message = JoinInputsCommitted(self._run_id, outputs)
        self._context.outbox.append((self.recipients[task_index], message))

    def add_last_input(self, task_index: int, output: OutputReference) -> None:
        inputs = self._inputs.pop(task_index, None)
        if inputs is not None and output.size_per_reader > inputs.size:
            self.recipients.pop(task_index, None)  # It no longer has most of the input.

    def remove_worker(self, worker_id: WorkerId) -> None:
        for task_index in [key for key, value in self.recipients.items() if value == worker_id]:
            del self.recipients[task_index]
        for inputs in self._inputs.values():
            inputs.outputs = [output for output in inputs.outputs if output.holder != worker_id]
