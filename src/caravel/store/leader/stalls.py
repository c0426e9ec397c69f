"""Explains why an unfinished run is not moving."""

import itertools
import time
from collections import Counter
from collections.abc import Iterable

from caravel.protocol.plan import TaskTemplate
from caravel.protocol.resources import (
    DEFAULT_POOL,
    UNKNOWN_POOL_TEXT,
    Need,
    format_resources,
    has_resources,
)
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import STORE_UNREACHABLE_TYPE_NAME
from caravel.store.leader.need_checks import describe_unmet_size
from caravel.store.leader.package_selection import describe_package_wait
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import RunRecord
from caravel.store.runs.table import RunTable

MIN_STALL_AGE_S = 1.0
MAX_INSPECTED_TASK_COUNT = 256
MIN_NESTED_RUNS_PER_SLOT = 0.25


def find_deadlocked_pools(table: RunTable, registry: WorkerRegistry) -> set[str]:
    """Return the pools in which, by all evidence, every slot waits for a run that needs a slot."""
    records = [table.runs[run_id].record for run_id in table.nested_run_ids]
    max_time = time.time() - MIN_STALL_AGE_S
    run_counts = Counter(
        item.header.pool
        for item in records
        if item.submitted_at < max_time and not _has_recent_commit(item, max_time)
    )
    pools = set()
    for pool, run_count in run_counts.items():
        sessions = [item for item in registry.sessions.values() if item.registration.pool == pool]
        slot_count = sum(session.registration.slot_count for session in sessions)
        is_full = sum(session.heartbeat.busy_slot_count for session in sessions) >= slot_count > 0
        # A task may occupy several slots, and the other shards have their share of the runs.
        if is_full and run_count >= MIN_NESTED_RUNS_PER_SLOT * slot_count:
            pools.add(pool)
    return pools


def describe_upload_wait(record: RunRecord) -> str | None:
    """Call this while a majority refuses the run's uploads. Its small outputs still commit."""
    if _has_recent_commit(record, time.time() - MIN_STALL_AGE_S):
        return None
    return "the store's disks refuse outputs for lack of space; free it with `caravel delete`"


def _has_recent_commit(record: RunRecord, min_time: float) -> bool:
    return any(commit.committed_at >= min_time for commit in filter(None, record.commits))


def _list_pending_needs(record: RunRecord, graph: TaskGraph | None) -> dict[Need, TaskTemplate]:
    """Return a template for each need of the uncommitted tasks and the restores."""
    templates, pool = record.plan.templates, record.header.pool
    needs = [template.build_need(pool) for template in templates]
    indices = set(range(len(templates)))
    if len(set(needs)) > 1:
        indices = {
            x for x in indices if record.template_commit_counts[x] < record.template_task_counts[x]
        }
        if restore_indices := list(filter(record.outputs.__getitem__, record.assignments)):
            graph = graph or TaskGraph(record.plan, record.expansions)
            indices.update(map(graph.get_template_index, restore_indices))
    return {needs[index]: templates[index] for index in sorted(indices, reverse=True)}


def _describe_missing_workers(
    template: TaskTemplate, record: RunRecord, registry: WorkerRegistry, logged_pools: Iterable[str]
) -> str:
    pool = template.pool or record.header.pool
    command = "caravel worker" if pool == DEFAULT_POOL else f"caravel worker --pool {pool}"
    command += "".join(f" --resource {name}={count}" for name, count in template.resources)
    if pool != DEFAULT_POOL and pool not in (names := {*logged_pools, *registry.groups}):
        return (
            f"no worker of {pool=} is connected, {UNKNOWN_POOL_TEXT} {sorted(names)}; correct "
            f"the name, or start one with `{command}`"
        )
    if not registry.sessions:
        return f"no workers are connected; start one with `{command}`"
    if sessions := registry.find_group(pool, record.plan).sessions:
        registrations = [session.registration for session in sessions]
        capacities = {(x.slot_count, x.memory_limit, x.resources) for x in registrations}
        if not any(has_resources(item[2], template.resources) for item in capacities):
            return (
                f"{template.name} needs {format_resources(template.resources)}, which no "
                f"connected worker of {pool=} has; start one with `{command}`"
            )
        return describe_unmet_size(template, capacities, pool)
    members = [item for item in registry.sessions.values() if item.registration.pool == pool]
    if not members:
        return f"no worker of {pool=} is connected; start one with `{command}`"
    if not any(session.is_available for session in members):
        return f"all workers are draining; start one with `{command}`"
    return f"no available worker runs Python {record.plan.python_version}, as the client did"


def describe_stall(
    record: RunRecord,
    registry: WorkerRegistry,
    logged_pools: Iterable[str] = (),
    graph: TaskGraph | None = None,
) -> str | None:
    reasons = [
        _describe_missing_workers(template, record, registry, logged_pools)
        for need, template in _list_pending_needs(record, graph).items()
        if not registry.find_capable_group(need, record.plan).sessions
    ]
    if reasons:
        return max(reasons, key=lambda reason: UNKNOWN_POOL_TEXT in reason)
    if time.time() - record.submitted_at < MIN_STALL_AGE_S:
        return None
    assignments = dict(itertools.islice(record.assignments.items(), MAX_INSPECTED_TASK_COUNT))
    owners = {assignment.owner for assignment in assignments.values()}
    if reason := describe_package_wait(record, owners, registry):
        return reason
    if assignments and all(assignment.delay_s for assignment in assignments.values()):
        return "its ready tasks wait for their retry delay"
    if owners == {None} and record.declines:
        return "the connected workers have declined its ready tasks"
    if owners == {None}:
        return "its ready tasks were offered, and no worker has claimed them yet"
    if registry.sessions.keys().isdisjoint(owners):
        return "the workers that own its tasks are disconnected; the tasks are being reassigned"
    for task_index, assignment in assignments.items():
        faults, worker_id = record.fault_counts.get(task_index), assignment.owner or ""
        error_text = faults.worker_errors.get(worker_id, "") if faults else ""
        if error_text.startswith(STORE_UNREACHABLE_TYPE_NAME):
            return f"{worker_id=} repeats a task whose upload reached no majority of the replicas"
    if any(record.outputs[task_index] is not None for task_index in assignments):
        return "outputs that were lost with a worker are being recomputed"
    return None
