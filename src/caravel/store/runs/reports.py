"""Read-only views of a run record, finished or not."""

import itertools

from msgspec.structs import replace

from caravel.protocol.client_messages import FunctionProgress, RunInfo, RunResult, TaskInfo, TaskLog
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import MAX_REPORTED_FUNCTION_COUNT
from caravel.protocol.plan import unpack_indices
from caravel.protocol.run_data_messages import list_stored_imports
from caravel.protocol.run_metadata import add_python_version
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.task_warnings import find_warning_lines
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)
from caravel.store.runs.record import FaultCounts, RunRecord
from caravel.store.runs.usage import compute_run_usage


def build_run_info(
    record: RunRecord, max_function_count: int = MAX_REPORTED_FUNCTION_COUNT
) -> RunInfo:
    functions: dict[str, FunctionProgress] = {}
    for template_index, template in enumerate(record.plan.templates):
        has_own_entry = template.name in functions or len(functions) < max_function_count
        name = template.name if has_own_entry else "(others)"
        progress = functions.setdefault(name, FunctionProgress(name, 0, 0))
        progress.task_count += record.template_task_counts[template_index]
        progress.committed_count += record.template_commit_counts[template_index]
    header = record.header
    return RunInfo(
        id=header.run_id,
        name=header.name,
        user=header.user,
        priority=header.priority,
        status=record.status,
        task_count=len(record.outputs),
        committed_count=sum(record.template_commit_counts),
        submitted_at=record.submitted_at,
        finished_at=record.finished_at,
        failure=record.failure,
        functions=list(functions.values()),
        is_shared=header.is_shared,
        pool=header.pool,
        failed_count=len(record.task_failures),
        reused_count=len(record.reused_indices),
        retry_of=header.retry_of,
        pipeline=header.pipeline,
        reuse_of=header.reuse_of,
        rerun_reasons=header.rerun_reasons,
        pool_slot_count=header.pool_slot_count,
        stored_sizes=record.stored_sizes.copy(),
    )


def build_run_result(
    record: RunRecord, max_function_count: int = MAX_REPORTED_FUNCTION_COUNT
) -> RunResult:
    info = build_run_info(record, max_function_count)
    if not record.status.is_final:
        return RunResult(info, [], b"")
    output_indices = unpack_indices(record.plan.output_indices)
    outputs = [record.outputs[index] for index in iterate_in_slices(output_indices)]
    if record.expansions:
        graph = TaskGraph(record.plan, record.expansions)
        outputs = [
            replace(output, task_index=index)
            for index in output_indices
            if (output := record.outputs[graph.get_result_index(index)])
        ]
    lines = find_warning_lines(log.text for log in record.logs)
    metadata, usage = _get_metadata(record), compute_run_usage(record)
    return RunResult(info, list(filter(None, outputs)), metadata, warning_lines=lines, usage=usage)


def _get_metadata(record: RunRecord) -> bytes:
    return add_python_version(record.plan.metadata, record.plan.python_version)


def build_partial_result(record: RunRecord, graph: TaskGraph, start: int) -> RunResult:
    """Return the outputs of an unfinished run, without the first `start` that committed."""
    outputs = [
        replace(output, task_index=graph.get_origin_index(index))
        for index in record.committed_output_indices[start:]
        if (output := record.outputs[index])
    ]
    metadata = _get_metadata(record) if outputs and not start else b""
    return RunResult(build_run_info(record), outputs, metadata)


def list_blob_ids(record: RunRecord) -> list[BlobId]:
    """Return the durable blobs that the run references. Those of its plan come first."""
    run_id, table = record.header.run_id, record.reuse.table if record.reuse else {}
    return [
        *record.plan.stored_blob_ids,
        *[
            blob_id
            for item in iterate_in_slices(record.outputs)
            if item and item.is_stored
            for blob_id in item.list_blob_ids(run_id)
        ],
        *list_stored_imports(itertools.chain.from_iterable(table.values())),
    ]


def list_logs(record: RunRecord) -> list[TaskLog]:
    """Include the log of the run's failure, also if it exceeded the record's log limit."""
    failure = record.failure
    if failure is None or failure.task_index is None or not failure.failure.log_text:
        return record.logs
    log = TaskLog(failure.task_index, failure.task_name or "", failure.failure.log_text)
    return record.logs if log in record.logs else [*record.logs, log]


def _find_source_run(record: RunRecord, graph: TaskGraph, index: int) -> RunId | None:
    if index not in record.reused_indices or (output := record.outputs[index]) is None:
        return None
    is_reference = graph.get_template(index).name == "get_output"  # It can name any run.
    run_id = None if is_reference else record.header.retry_of or record.header.reuse_of
    return run_id or output.source_run_id


def _get_stopped_start_times(record: RunRecord) -> dict[int, float]:
    """Return by task index when the attempt started that the run's end has stopped."""
    if record.uncommitted_slot_s and not (record.stopped_attempts or record.failed_attempts):
        # An earlier release has ended the run, and any of its ready tasks may have been running.
        return dict.fromkeys(record.assignments if record.finished_at else (), record.submitted_at)
    return {item.task_index: item.started_at for item in record.stopped_attempts}


def list_tasks(
    record: RunRecord, start: int, stop: int, graph: TaskGraph | None = None
) -> list[TaskInfo]:
    graph = graph or TaskGraph(record.plan, record.expansions)
    no_faults, stopped_times = FaultCounts(), _get_stopped_start_times(record)
    tasks = []
    for index in range(max(start, 0), min(stop, len(record.outputs))):
        pause_if_due()
        inputs, parent_index = list(graph.get_inputs(index)), graph.get_parent_index(index)
        # The first tasks of a returned graph wait only for the task that returned it.
        if (
            parent_index is not None
            and (parent_commit := record.commits[parent_index])
            and record.ready_indices[index] == parent_commit.log_index
        ):
            inputs.append(parent_index)
        commit, output = record.commits[index], record.outputs[index]
        commit_index = commit.log_index if commit else None
        if commit_index == record.ready_indices[index] and index in record.reused_indices:
            commit = None  # The run imported the output, and knows no execution.
        assignment, template = record.assignments.get(index), graph.get_template(index)
        limit = template.concurrency_limit
        faults = record.fault_counts.get(index, no_faults)
        has_succeeded = commit is not None and faults.allowed_failure is None
        ready_at, result_index = None, graph.get_result_index(index)
        if record.ready_indices[index] is not None:
            input_commits = filter(None, map(record.commits.__getitem__, inputs))
            commit_times = (input_commit.committed_at for input_commit in input_commits)
            ready_at = max(commit_times, default=record.submitted_at)
            if index not in record.reused_indices:  # A retry has the original's commit times.
                ready_at = max(ready_at, record.submitted_at)
        tasks.append(
            TaskInfo(
                index=index,
                name=template.name,
                inputs=inputs,
                worker=commit.worker_id if commit else assignment.owner if assignment else None,
                attempts=faults.failure_count + faults.crash_count + has_succeeded,
                ready_at=ready_at,
                started_at=commit.started_at if commit else None,
                finished_at=commit.started_at + commit.duration_s + commit.suspended_s
                if commit
                else None,
                suspended_s=commit.suspended_s if commit else 0.0,
                committed_at=commit.committed_at if commit else None,
                fetch_s=commit.fetch_s if commit else None,
                load_s=commit.load_s if commit else None,
                executor_wait_s=commit.executor_wait_s if commit else None,
                digest=output.digest.hex() if output else None,
                size=output.size if output else None,
                ready_index=record.ready_indices[index],
                commit_index=commit_index,
                loss_count=faults.loss_count,
                restore_count=faults.restore_count,
                parent_index=parent_index,
                result_index=None if result_index == index else result_index,
                is_reused=index in record.reused_indices,
                reused_from=_find_source_run(record, graph, index),
                cpus=template.cpu_count,
                pool=template.pool,
                resources=template.resources,
                has_allowed_failure=faults.allowed_failure is not None,
                is_stored=output is not None and output.is_stored,
                last_error=faults.last_error,
                speculative=template.is_speculative,
                second_attempt_count=faults.second_attempt_count,
                stalled_s=faults.stalled_s,
                stopped_attempt_at=stopped_times.get(index),
                first_attempt_at=faults.first_attempt_at,
                max_concurrency=limit.max_concurrency if limit else None,
            )
        )
    return tasks
