"""Explains why an unfinished run is not moving."""

import itertools
import time
from collections import Counter
from collections.abc import Collection, Iterable

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.plan import Plan, ReturnedGraph, TaskTemplate
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import STORE_UNREACHABLE_TYPE_NAME
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import RunRecord
from caravel.store.runs.table import RunTable

MIN_STALL_AGE_S = 1.0
MAX_INSPECTED_TASK_COUNT = 256
MIN_NESTED_RUNS_PER_SLOT = 0.25


def _fits_any_capacity(template: TaskTemplate, capacities: Iterable[tuple[int, int]]) -> bool:
    return any(
        template.cpu_count <= slot_count and template.memory_size <= memory_limit
        for slot_count, memory_limit in capacities
    )


def describe_unmet_need(
    templates: Iterable[TaskTemplate], capacities: Collection[tuple[int, int]], pool: str
) -> str | None:
    """Name a function that fits none of `capacities`, which are (slot_count, memory_limit)."""
    for template in templates:
        cpus, memory = template.cpu_count, template.memory_size
        if not _fits_any_capacity(template, capacities):
            slots, memory_limit = max(capacities, key=lambda item: (min(item[0], cpus), item[1]))
            return (
                f"{template.name} needs {cpus=}{f' and {memory=}' if memory else ''}, but the "
                f"closest worker of {pool=} has {slots=} and {memory_limit=}; lower the need, or "
                "start a larger worker with `caravel worker --slots N --memory-limit SIZE`"
            )
    return None


def check_needs(plan: Plan, pool: str, registry: WorkerRegistry) -> None:
    """Refuse a run that fits no worker of its pool. A pool without workers may yet get one."""
    if reason := _find_unmet_need(plan.templates, plan, pool, registry):
        raise InvalidArgumentError(reason)


def check_returned_needs(
    graph: ReturnedGraph,
    record: RunRecord,
    registry: WorkerRegistry,
    logged_capacities: Collection[tuple[int, int]],
) -> None:
    """Mark a graph that no worker of the pool has ever fitted, unless its run has the same need.

    The verdict is final, so it also covers the workers that only earlier leaders have seen.
    """
    accepted_needs = {(item.cpu_count, item.memory_size) for item in record.plan.templates}
    templates = [
        item
        for item in graph.plan.templates
        if (item.cpu_count, item.memory_size) not in accepted_needs
        and not _fits_any_capacity(item, logged_capacities)
    ]
    graph.unmet_need = _find_unmet_need(templates, record.plan, record.header.pool, registry)


def _find_unmet_need(
    templates: Iterable[TaskTemplate], plan: Plan, pool: str, registry: WorkerRegistry
) -> str | None:
    group = registry.find_group(pool, plan)
    if registry.previous_worker_count > len(registry.sessions) or not group.sessions:
        return None
    return describe_unmet_need(templates, group.known_capacities, pool)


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


def _list_pending_needs(record: RunRecord) -> list[TaskTemplate]:
    """Return the templates with `cpus` or `memory` of the uncommitted tasks and the restores."""
    templates = record.plan.templates
    indices = {x for x, item in enumerate(templates) if item.cpu_count > 1 or item.memory_size}
    pending_indices = {
        x for x in indices if record.template_commit_counts[x] < record.template_task_counts[x]
    }
    if indices != pending_indices and (
        restore_indices := list(filter(record.outputs.__getitem__, record.assignments))
    ):
        graph = TaskGraph(record.plan, record.expansions)
        pending_indices |= indices.intersection(map(graph.get_template_index, restore_indices))
    return [templates[index] for index in sorted(pending_indices)]


def describe_stall(record: RunRecord, registry: WorkerRegistry) -> str | None:
    pool = record.header.pool
    command = "caravel worker" if pool == DEFAULT_POOL else f"caravel worker --pool {pool}"
    if not registry.sessions:
        return f"no workers are connected; start one with `{command}`"
    if not (sessions := registry.find_group(pool, record.plan).sessions):
        members = [item for item in registry.sessions.values() if item.registration.pool == pool]
        if not members:
            return f"no worker of {pool=} is connected; start one with `{command}`"
        if not any(session.is_available for session in members):
            return f"all workers are draining; start one with `{command}`"
        return f"no available worker runs Python {record.plan.python_version}, as the client did"
    if templates := _list_pending_needs(record):
        capacities = {(item.load.slot_count, item.load.memory_limit) for item in sessions}
        if reason := describe_unmet_need(templates, capacities, pool):
            return reason
    if time.time() - record.submitted_at < MIN_STALL_AGE_S:
        return None
    assignments = dict(itertools.islice(record.assignments.items(), MAX_INSPECTED_TASK_COUNT))
    owners = {assignment.owner for assignment in assignments.values()}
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
