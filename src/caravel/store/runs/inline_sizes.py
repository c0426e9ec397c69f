"""Bounds a run's inline outputs, so that each spec and the run's result fit in one frame."""

import operator

from caravel.protocol import limits
from caravel.protocol.plan import unpack_indices
from caravel.store.runs.record import RunRecord


def compute_inline_sizes(record: RunRecord) -> tuple[int, int]:
    """Return `TaskSpec.max_inline_size` for an ordinary output and for a durable one."""
    plan = record.plan
    offsets = unpack_indices(plan.input_offsets)
    max_input_count = max(map(operator.sub, offsets[1:], offsets), default=0) or 1
    durable_count = len(unpack_indices(plan.output_indices)) + sum(
        task_count
        for template, task_count in zip(plan.templates, record.template_task_counts, strict=True)
        if template.is_checkpoint
    )
    total_size = limits.MAX_TOTAL_INLINE_OUTPUT_SIZE
    input_size, durable_size = total_size // max_input_count, total_size // (durable_count or 1)
    return (
        min(limits.MAX_INLINE_OUTPUT_SIZE, input_size),
        min(limits.MAX_INLINE_DURABLE_OUTPUT_SIZE, input_size, durable_size),
    )
