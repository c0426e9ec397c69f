"""What one run has used, derived from its record, so that no commit does any accounting."""

import itertools
import math
from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence

from caravel.protocol.plan import TaskTemplate, unpack_indices
from caravel.protocol.ranges import clamp_time
from caravel.protocol.time_slices import (
    iterate_in_slices,
)
from caravel.protocol.usage_messages import CountHeldSlots, RunUsage
from caravel.store.runs.needs import is_mixed
from caravel.store.runs.record import Commit, RunRecord

_MAX_SLOT_S = 1e20
_ROUNDING_ERROR_S = 1e-3


def get_uncommitted_slot_s(record: RunRecord) -> float:
    return clamp_time(record.uncommitted_slot_s, _MAX_SLOT_S)


def count_task_units(template: TaskTemplate, run_pool: str, query: CountHeldSlots) -> int:
    """Return how many of the slots or resource units of `query` one task holds."""
    if (template.pool or run_pool) != query.pool:
        return 0
    return dict(_list_units(template)).get(query.resource_name, 0)


def _list_units(template: TaskTemplate) -> list[tuple[str, int]]:
    return [("", template.cpu_count), *template.resources]


def _list_unit_times(record: RunRecord) -> list[tuple[str, str, float]]:
    """Return `RunUsage.unit_times_s`."""
    template_times_s = [0.0] * len(record.plan.templates)
    template_indices = _expand_to_tasks(record, range(len(template_times_s)))
    for index, commit in _iterate_executions(record, len(template_indices)):
        template_times_s[template_indices[index]] += commit.duration_s
    for item in (*record.failed_attempts, *record.stopped_attempts):
        template_times_s[template_indices[item.task_index]] += item.duration_s
    times_s = defaultdict[tuple[str, str], float](float)
    for template, time_s in zip(record.plan.templates, template_times_s, strict=False):
        for name, count in _list_units(template):
            times_s[template.pool or record.header.pool, name] += count * time_s
    return [(*unit, time_s) for unit, time_s in times_s.items() if time_s]


def _list_cpu_counts(record: RunRecord) -> Sequence[int]:
    return _expand_to_tasks(record, [template.cpu_count for template in record.plan.templates])


def _expand_to_tasks(record: RunRecord, template_values: Sequence[int]) -> Sequence[int]:
    """Return by task index the value of its template."""
    template_indices = itertools.chain(
        unpack_indices(record.plan.template_indices),
        (task.template_index for expansion in record.expansions for task in expansion.tasks),
    )
    return array("I", map(template_values.__getitem__, iterate_in_slices(template_indices)))


def _iterate_executions(record: RunRecord, task_count: int) -> Iterator[tuple[int, Commit]]:
    """Yield the index and the commit of each task that has committed, unless it was reused."""
    reused_indices = record.reused_indices
    for index, commit in enumerate(iterate_in_slices(itertools.islice(record.commits, task_count))):
        if commit and index not in reused_indices:
            yield index, commit


def count_held_slots(record: RunRecord, query: CountHeldSlots) -> float:
    """Return the units that the run's finished attempts held, added over the sorted times."""

    def count_times(start_time: float, end_time: float) -> int:
        return bisect_left(query.times, end_time) - bisect_left(query.times, start_time)

    attempts = *record.failed_attempts, *record.stopped_attempts
    pool, templates = record.header.pool, record.plan.templates
    unit_counts = _expand_to_tasks(record, [count_task_units(x, pool, query) for x in templates])
    slot_count: float = sum(
        unit_counts[index] * count_times(commit.started_at, commit.started_at + commit.duration_s)
        for index, commit in _iterate_executions(record, len(unit_counts))
    )
    slot_s = get_uncommitted_slot_s(record)
    billed_counts = _list_cpu_counts(record) if attempts else []
    for item in attempts:
        unit_count = unit_counts[item.task_index]
        slot_count += unit_count * count_times(item.started_at, item.started_at + item.duration_s)
        slot_s -= billed_counts[item.task_index] * item.duration_s
    # Of further attempts, the record has only the total.
    if slot_s > _ROUNDING_ERROR_S and (query.pool, query.resource_name) == (pool, ""):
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
    unit_times_s = _list_unit_times(record) if is_mixed(record.plan.templates) else []
    return RunUsage(task_count, slot_s, wait_s, stored_size, started_at, ended_at, unit_times_s)
