"""How many workers each pool's tasks could use now.

A task that `max_concurrency` holds has no assignment, so it is not counted. Neither is one that
waits for a retry delay or a restore, that workers have declined, or that fits no worker.
Of a user's or a team's tasks, only as many count as their quota leaves to this shard.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable

from caravel.protocol.resources import Need
from caravel.store.leader.need_checks import Capacity
from caravel.store.leader.sessions import WorkerGroup, WorkerRegistry
from caravel.store.runs.run import ActiveRun
from caravel.store.state import ShardState

SAMPLED_WORKER_COUNT = 32  # For the mean size of a pool's workers.


def compute_required_workers(
    state: ShardState, registry: WorkerRegistry, count_peer_claims: Callable[[str], int]
) -> dict[str, float]:
    """Return by pool the workers that would run all of this shard's runnable tasks at once."""
    task_counts = Counter[tuple[Need, WorkerGroup | None]]()
    quotas, free_counts = state.quotas, dict[str, int]()
    for run in state.table.runs.values():
        limits = quotas.find_slot_limits(user := run.record.header.user)
        for need, task_count in count_runnable_tasks(run).items():
            if quotas.find_excluding_quota(user, need.pool):
                continue
            for name, max_slots in limits.items():
                free_count = free_counts.setdefault(name, max_slots - count_peer_claims(name))
                task_count = min(task_count, max(math.ceil(free_count / need.cpu_count), 0))
            for name in limits:
                free_counts[name] -= task_count * need.cpu_count
            has_workers = any(item.sessions for item in registry.groups.get(need.pool, {}).values())
            group = registry.find_capable_group(need, run.record.plan) if has_workers else None
            task_counts[need, group] += task_count
    worker_counts = defaultdict[str, float](float)
    for (need, group), task_count in task_counts.items():
        capacities = _list_capacities(need.pool, group, state)
        if sizes := [size for item in capacities if (size := count_fitting_tasks(need, item))]:
            worker_counts[need.pool] += task_count / statistics.fmean(sizes)
    return worker_counts


def count_runnable_tasks(run: ActiveRun) -> Counter[Need]:
    needs = [template.build_need(run.record.header.pool) for template in run.templates]
    if len(set(needs)) == 1:
        return Counter({needs[0]: sum(run.ownership.count_tasks_by_owner().values())})
    template_counts = Counter(
        run.get_template_index(task_index)
        for task_index, item in run.record.assignments.items()
        if item.delay_s is None and item.awaited_inputs is None and not item.is_unplanned
    )
    task_counts = Counter[Need]()
    for template_index, task_count in template_counts.items():
        task_counts[needs[template_index]] += task_count
    return task_counts


def count_fitting_tasks(need: Need, capacity: Capacity) -> int:
    """Return how many tasks with `need` a worker of `capacity` runs at once."""
    slot_count, memory_limit, resources = capacity
    limits = [slot_count // need.cpu_count]
    limits += [dict(resources).get(name, 0) // count for name, count in need.resources]
    if need.memory_size:
        limits.append(memory_limit // need.memory_size)
    return min(limits)


def _list_capacities(pool: str, group: WorkerGroup | None, state: ShardState) -> list[Capacity]:
    """Without a `group`, the pool has no worker, and the log has the size of an earlier one."""
    if group is None:
        resources = state.pool_resources.get(pool, ())
        return [(*size, resources) for size in state.pool_capacities.get(pool, [])[-1:]]
    registrations = (session.registration for session in group.sessions[:SAMPLED_WORKER_COUNT])
    return [(item.slot_count, item.memory_limit, item.resources) for item in registrations]
