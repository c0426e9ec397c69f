"""What one run has used, derived from its record, so that no commit does any accounting."""

from caravel.protocol.plan import unpack_indices
from caravel.protocol.ranges import clamp_time
from caravel.protocol.usage_messages import RunUsage
from caravel.store.runs.record import RunRecord

_MAX_SLOT_S = 1e20


def compute_run_usage(record: RunRecord) -> RunUsage:
    cpu_counts = [template.cpu_count for template in record.plan.templates]
    template_indices = [
        *unpack_indices(record.plan.template_indices),
        *(task.template_index for expansion in record.expansions for task in expansion.tasks),
    ]
    commits = record.commits.copy()
    for task_index in record.reused_indices:
        commits[task_index] = None
    # A task becomes ready in the log entry of its last input's commit, or of the submission.
    entry_times: dict[int | None, float]
    entry_times = {commit.log_index: commit.committed_at for commit in commits if commit}
    task_count, slot_s, wait_s = 0, clamp_time(record.uncommitted_slot_s, _MAX_SLOT_S), 0.0
    submitted_at = record.submitted_at
    for commit, ready_index, template_index in zip(
        commits, record.ready_indices, template_indices, strict=True
    ):
        if commit:
            task_count += 1
            slot_s += commit.duration_s * cpu_counts[template_index]
            delay_s = commit.started_at - entry_times.get(ready_index, submitted_at)
            if delay_s > commit.fetch_s:
                wait_s += delay_s - commit.fetch_s
    # Equal outputs share one blob.
    sizes = {item.digest: item.size for item in record.outputs if item and item.is_stored}
    inline_size = sum([len(item.inline_data or b"") for item in record.outputs if item])
    started_at = min([commit.started_at for commit in commits if commit], default=submitted_at)
    ended_at = record.finished_at or max(entry_times.values(), default=submitted_at)
    stored_size = sum(sizes.values()) + inline_size
    return RunUsage(task_count, slot_s, wait_s, stored_size, started_at, ended_at)
