"""Bounds a run's inline outputs, so that each spec and the run's result fit in one frame."""

from caravel.protocol import limits
from caravel.protocol.edge_sets import iterate_lengths
from caravel.protocol.plan import unpack_indices
from caravel.store.runs.record import RunRecord


class InlineSizes:
    """`max_sizes` has `TaskSpec.max_inline_size` for an ordinary output and for a durable one."""

    def __init__(self, record: RunRecord) -> None:
        plan = record.plan
        offsets = unpack_indices(plan.input_offsets)
        self._max_input_count = max(iterate_lengths((offsets, offsets[1:])), default=0) or 1
        self._durable_count = len(unpack_indices(plan.output_indices)) or 1
        added_tasks = (task for expansion in record.expansions for task in expansion.tasks)
        task_counts = zip(plan.templates, record.template_task_counts, strict=True)
        self.add_tasks(
            max((len(task.input_indices) for task in added_tasks), default=0),
            sum(task_count for template, task_count in task_counts if template.is_checkpoint),
        )

    def add_tasks(self, max_input_count: int, checkpoint_count: int) -> None:
        self._max_input_count = max(self._max_input_count, max_input_count)
        self._durable_count += checkpoint_count
        input_size = limits.MAX_TOTAL_INLINE_OUTPUT_SIZE // self._max_input_count
        durable_size = limits.MAX_TOTAL_INLINE_OUTPUT_SIZE // self._durable_count
        self.max_sizes = (
            min(limits.MAX_INLINE_OUTPUT_SIZE, input_size),
            min(limits.MAX_INLINE_DURABLE_OUTPUT_SIZE, input_size, durable_size),
        )
