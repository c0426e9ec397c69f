"""What one run has used, derived from its record, so that no commit does any accounting."""

from bisect import bisect_left

from caravel.protocol.plan import unpack_indices
from caravel.protocol.ranges import clamp_time
from caravel.protocol.usage_messages import RunUsage
from caravel.store.runs.record import Commit, RunRecord

_MAX_SLOT_S = 1e20
_ROUNDING_ERROR_S = 1e-3


def get_uncommitted_slot_s(record: RunRecord) -> float:
    return clamp_time(record.uncommitted_slot_s, _MAX_SLOT_S)


def _list_executions(
    record: RunRecord, pool: str | None = None
) -> tuple[list[Commit | None], list[int]]:
    """Return by task index its commit, unless it was reused, and its slots in `pool` or in any."""
    cpu_counts = [
        template.cpu_count if pool in (None, template.pool or record.header.pool) else 0
        for template in record.plan.templates
    ]
    template_indices = [
        *unpack_indices(record.plan.template_indices),
        *(task.template_index for expansion in record.expansions for task in expansion.tasks),
    ]
    commits = record.commits.copy()
    for task_index in record.reused_indices:
        commits[task_index] = None
    return commits, list(map(cpu_counts.__getitem__, template_indices))


def count_held_slots(record: RunRecord, sorted_times: list[float]) -> float:
    """Return the slots of its pool that the run's finished attempts held, over `sorted_times`."""

    def count_times(start_time: float, end_time: float) -> int:
        return bisect_left(sorted_times, end_time) - bisect_left(sorted_times, start_time)

    commits, cpu_counts = _list_executions(record, record.header.pool)
    slot_count: float = sum(
        cpu_count * count_times(commit.started_at, commit.started_at + commit.duration_s)
        for commit, cpu_count in zip(commits, cpu_counts, strict=True)
        if commit
    )
    slot_s = get_uncommitted_slot_s(record)
    attempts = *record.failed_attempts, *record.stopped_attempts
    billed_counts = _list_executions(record)[1] if attempts else []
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
    commits, cpu_counts = _list_executions(record)
    # A task becomes ready in the log entry of its last input's commit, or of the submission.
    entry_times: dict[int | None, float]
    entry_times = {commit.log_index: commit.committed_at for commit in commits if commit}
    task_count, slot_s, wait_s = 0, get_uncommitted_slot_s(record), 0.0
    submitted_at = record.submitted_at
    for commit, ready_index, cpu_count in zip(
        commits, record.ready_indices, cpu_counts, strict=True
    ):
        if commit:
            task_count += 1
            slot_s += commit.duration_s * cpu_count
            delay_s = commit.started_at - entry_times.get(ready_index, submitted_at)
            wait_s += max(delay_s - commit.fetch_s - commit.load_s, 0.0)
    # Equal outputs share one blob.
    sizes = {item.digest: item.size for item in record.outputs if item and item.is_stored}
    inline_size = sum([len(item.inline_data or b"") for item in record.outputs if item])
    start_times = [commit.started_at for commit in commits if commit]
    start_times += [item.started_at for item in (*record.failed_attempts, *record.stopped_attempts)]
    started_at = min(start_times, default=submitted_at)
    ended_at = record.finished_at or max(entry_times.values(), default=submitted_at)
    stored_size = sum(sizes.values()) + inline_size
    return RunUsage(task_count, slot_s, wait_s, stored_size, started_at, ended_at)
