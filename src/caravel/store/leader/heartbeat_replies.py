"""Answers a worker's heartbeat, outside the log, in time proportional to the runs that it lists."""

from collections.abc import Iterable

from caravel.protocol.limits import LOAD_SAMPLE_SIZE, MAX_HANDED_OVER_OUTPUT_COUNT
from caravel.protocol.placement import Load
from caravel.protocol.worker_messages import (
    HandOver,
    OutputsConsumed,
    Ownership,
    RunOwnership,
    SaveOutputs,
)
from caravel.store.leader.hints.shard_hints import ShardHints
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.recovery import (
    list_needed_outputs,
    list_released_outputs,
)
from caravel.store.runs.run import ActiveRun
from caravel.store.state import ShardState


def _has_small_output(run: ActiveRun, task_indices: list[int]) -> bool:
    outputs = run.record.outputs
    held_outputs = [outputs[index] for index in task_indices if 0 <= index < len(outputs)]
    return any(item.size <= run.max_unannounced_size for item in filter(None, held_outputs))


def list_output_corrections(
    state: ShardState, session: WorkerSession
) -> list[OutputsConsumed | HandOver | SaveOutputs]:
    """Tell the worker which outputs it may free, and after a release ask which it still has."""
    worker_id, heartbeat, runs = session.registration.worker_id, session.heartbeat, state.table.runs
    messages: list[OutputsConsumed | HandOver | SaveOutputs] = []
    for run_id, indices in heartbeat.held_outputs.items():
        if (run := runs.get(run_id)) is None:
            continue
        if run.max_unannounced_size and _has_small_output(run, indices):
            run.max_unannounced_size = 0  # The worker has begun to budget small outputs.
        if indices := list_released_outputs(run, worker_id, indices):
            messages.append(OutputsConsumed(run_id, indices))
    if heartbeat.is_complete and not heartbeat.is_draining:
        for run_id, run in runs.items():
            if worker_id in run.record.released_holders and (
                outputs := list_needed_outputs(run, worker_id)
            ):
                messages.append(HandOver(run_id, worker_id, outputs))
    for run in runs.values() if heartbeat.is_complete else ():  # A reconnect can lose a request.
        if request := run.taints.build_requests(run.record.unsaved_indices).get(worker_id):
            messages.append(request)
    return messages


def build_ownership(
    state: ShardState, shard_hints: ShardHints, registry: WorkerRegistry, session: WorkerSession
) -> Ownership:
    """Send the outbox first: results must precede the reply that shows their effects."""
    worker_id, heartbeat = session.registration.worker_id, session.heartbeat
    ownership, run_ids = Ownership([], [], {}, []), dict.fromkeys(heartbeat.run_ids)
    if heartbeat.is_complete:  # A delegation may have been logged while the worker was away.
        for run_id, run in state.table.runs.items():
            if run.ownership.is_owner(worker_id):
                run_ids[run_id] = None
    for run_id in run_ids:
        if hints := shard_hints.get_run_hints(run_id):
            hints.running_work.remove_worker(worker_id)
    for run_id, template_index, elapsed_s in heartbeat.running_times:
        if hints := shard_hints.get_run_hints(run_id):
            hints.record_running_time(worker_id, template_index, elapsed_s)
    remaining_count = MAX_HANDED_OVER_OUTPUT_COUNT if heartbeat.is_draining else 0
    for run_id in run_ids:
        if (hints := shard_hints.get_run_hints(run_id, needs_tasks=False)) is None:
            session.run_ids.discard(run_id)
            # A deposed leader does not know the newer runs, and must not report them as finished.
            if state.is_finished(run_id):
                ownership.finished_run_ids.append(run_id)
            continue
        session.run_ids.add(run_id)
        task_count = hints.run.ownership.count_tasks(worker_id)
        report = RunOwnership(hints.get_summary(), task_count, session.delegated_counts[run_id])
        if heartbeat.is_complete or run_id in heartbeat.audited_run_ids:
            report.handles = hints.run.ownership.list_handles(worker_id)
        assignments = hints.run.record.assignments
        report.is_owner_by_index = {
            index: index in assignments and assignments[index].owner == worker_id
            for index in heartbeat.checked_tasks.get(run_id, ())
        }
        if run_id in heartbeat.deferred_run_ids and shard_hints.get_run_hints(run_id):
            report.memory_need = hints.build_memory_need(len(session.group.sessions))
        if remaining_count > 0 and (outputs := list_needed_outputs(hints.run, worker_id)):
            ownership.needed_outputs[run_id] = outputs[:remaining_count]
            remaining_count -= len(outputs)
        ownership.runs.append(report)
    if heartbeat.deferred_run_ids or ownership.needed_outputs:
        ownership.loads = session.list_peer_loads(session.group.sample_sessions(LOAD_SAMPLE_SIZE))
    if not ownership.loads and (runs := list(map(state.table.runs.get, ownership.needed_outputs))):
        ownership.loads = _list_other_pool_loads(registry, session, filter(None, runs))
    return ownership


def _list_other_pool_loads(
    registry: WorkerRegistry, session: WorkerSession, runs: Iterable[ActiveRun]
) -> list[Load]:
    """The last worker of a pool hands its outputs to the other pools of its runs."""
    for run in runs:
        for pool in dict.fromkeys(item.pool or run.record.header.pool for item in run.templates):
            peers = registry.find_group(pool, run.record.plan).sample_sessions(LOAD_SAMPLE_SIZE)
            if loads := session.list_peer_loads(peers):
                return loads
    return []
