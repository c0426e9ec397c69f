"""What one run has used, derived from its record, so that no commit does any accounting."""

import itertools
import math
from array import array
from bisect import bisect_left
from collections.abc import Iterator, Sequence

from caravel.protocol.plan import unpack_indices
from caravel.protocol.ranges import clamp_time
from caravel.protocol.time_slices import (
    iterate_in_slices,
)
from caravel.protocol.usage_messages import RunUsage
from caravel.store.runs.record import Commit, RunRecord

_MAX_SLOT_S = 1e20
_ROUNDING_ERROR_S = 1e-3


def get_uncommitted_slot_s(record: RunRecord) -> float:
    return clamp_time(record.uncommitted_slot_s, _MAX_SLOT_S)


def _list_cpu_counts(record: RunRecord, pool: str | None = None) -> Sequence[int]:
    """Return by task index its slots in `pool`, or in any pool."""
    cpu_counts = [
        template.cpu_count if pool in (None, template.pool or record.header.pool) else 0
        for template in record.plan.templates
    ]
    template_indices = itertools.chain(
        unpack_indices(record.plan.template_indices),
        (task.template_index for expansion in record.expansions for task in expansion.tasks),
    )
    return array("I", map(cpu_counts.__getitem__, iterate_in_slices(template_indices)))


def _iterate_executions(record: RunRecord, task_count: int) -> Iterator[tuple[int, Commit]]:
    """Yield the index and the commit of each task that has committed, unless it was reused."""
    reused_indices = record.reused_indices
    for index, commit in enumerate(iterate_in_slices(itertools.islice(record.commits, task_count))):
        if commit and index not in reused_indices:
            yield index, commit


def count_held_slots(record: RunRecord, sorted_times: list[float]) -> float:
    """Return the slots of its pool that the run's finished attempts held, over `sorted_times`."""

    def count_times(start_time: float, end_time: float) -> int:
        return bisect_left(sorted_times, end_time) - bisect_left(sorted_times, start_time)

    attempts = *record.failed_attempts, *record.stopped_attempts
    cpu_counts = _list_cpu_counts(record, record.header.pool)
    slot_count: float = sum(
        cpu_counts[index] * count_times(commit.started_at, commit.started_at + commit.duration_s)
        for index, commit in _iterate_executions(record, len(cpu_counts))
    )
    slot_s = get_uncommitted_slot_s(record)
    billed_counts = _list_cpu_counts(record) if attempts else []
    for item in attempts:
        cpu_count = cpu_counts[item.task_index]
        slot_count += cpu_count * count_times(item.started_at, item.started_at + item.duration_s)
        slot_s -= billed_counts[item.task_index] * item.duration_s
    if slot_s > _ROUNDING_ERROR_S:  # Of further attempts, the record has only the total.
        usage = compute_run_usage(record)
        if (span_s := usage.ended_at - usage.started_at) > 0:
            slot_count += slot_s / span_s * count_times(usage.started_at, usage.ended_at)
    return slot_count


def compute_run_usage(record: RunRecord) -> RunUsage:
    cpu_counts = _list_cpu_counts(record)
    # A task becomes ready in the log entry of its last input's commit, or of the submission.
    entry_times: dict[int | None, float] = {
        commit.log_index: commit.committed_at
        for _, commit in _iterate_executions(record, len(cpu_counts))
    }
    task_count, slot_s, wait_s = 0, get_uncommitted_slot_s(record), 0.0
    submitted_at, started_at = record.submitted_at, math.inf
    for index, commit in _iterate_executions(record, len(cpu_counts)):
        task_count += 1
        slot_s += commit.duration_s * cpu_counts[index]
        delay_s = commit.started_at - entry_times.get(record.ready_indices[index], submitted_at)
        if (delay_s := delay_s - commit.fetch_s - commit.load_s) > 0:
            wait_s += delay_s
        if commit.started_at < started_at:
            started_at = commit.started_at
    sizes, inline_size = {}, 0  # Equal outputs share one blob.
    for output in filter(None, iterate_in_slices(record.outputs)):
        if output.is_stored:
            sizes[output.digest] = output.size
        if output.inline_data:
            inline_size += len(output.inline_data)
    start_times = [item.started_at for item in (*record.failed_attempts, *record.stopped_attempts)]
    started_at = min(start_times + [started_at] * bool(task_count), default=submitted_at)
    ended_at = record.finished_at or max(entry_times.values(), default=submitted_at)
    stored_size = sum(sizes.values()) + inline_size
    return RunUsage(task_count, slot_s, wait_s, stored_size, started_at, ended_at)
