"""The workers of each pool, and the tasks that this shard's runs have for it."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable

from caravel.protocol.client_messages import PoolInfo, PoolReport, PoolWorker, ReportPool
from caravel.store.leader.pool_demand import compute_required_workers
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.needs import is_mixed
from caravel.store.state import ShardState

AUTOSCALER_LEASE_DURATION_S = 5.0


def list_pools(
    state: ShardState, registry: WorkerRegistry, count_peer_claims: Callable[[str], int]
) -> list[PoolInfo]:
    """A pool stays listed after its last worker has left."""
    task_counts = Counter(dict.fromkeys(state.pool_capacities, 0))
    owned_counts = Counter[str | None]()  # By worker.
    for run in state.table.runs.values():
        assignments, run_pool = run.record.assignments, run.record.header.pool
        owned_counts.update(run.ownership.count_tasks_by_owner())
        if is_mixed(run.templates):
            task_counts.update(dict.fromkeys([item.pool or run_pool for item in run.templates], 0))
            for index, count in Counter(map(run.get_template_index, assignments)).items():
                task_counts[run.templates[index].pool or run_pool] += count
        else:
            task_counts[run_pool] += len(assignments)
    pools = defaultdict[str, PoolInfo](lambda: PoolInfo(""))
    for worker_id, session in registry.sessions.items():
        registration = session.registration
        pool = pools[registration.pool]
        pool.running_count += min(session.heartbeat.running_task_count, owned_counts[worker_id])
        if session.is_available:
            pool.worker_count += 1
            pool.slot_count += registration.slot_count
            for name, count in registration.resources:
                pool.resources[name] = pool.resources.get(name, 0) + count
    required_counts = compute_required_workers(state, registry, count_peer_claims)
    for name in {*pools, *task_counts}:
        pool = pools[name]
        pool.required_worker_count = required_counts.get(name, 0.0)
        pool.name, pool.running_count = name, min(pool.running_count, task_counts[name])
        pool.ready_count = task_counts[name] - pool.running_count
    return [pools[name] for name in sorted(pools)]


class AutoscalerReports:
    """The leases are outside the log: two active autoscalers only start surplus workers."""

    def __init__(self, state: ShardState, registry: WorkerRegistry) -> None:
        self.count_peer_claims: Callable[[str], int] = lambda name: 0  # By the name of a quota.
        self._state = state
        self._registry = registry
        self._start_time = time.monotonic()
        self._leases: dict[str, tuple[str, float]] = {}  # (autoscaler_id, expiry_time) by pool.

    def list_pools(self) -> list[PoolInfo]:
        return list_pools(self._state, self._registry, self.count_peer_claims)

    def build_report(self, request: ReportPool) -> PoolReport:
        now, pool = time.monotonic(), request.pool
        self._leases = {name: lease for name, lease in self._leases.items() if lease[1] > now}
        has_lease = pool not in self._leases or self._leases[pool][0] == request.autoscaler_id
        if has_lease:
            self._leases[pool] = request.autoscaler_id, now + AUTOSCALER_LEASE_DURATION_S
        owner_ids = {
            owner_id
            for run in self._state.table.runs.values()
            for owner_id, task_count in run.ownership.count_tasks_by_owner().items()
            if task_count
        }
        workers = [
            PoolWorker(key, key not in owner_ids, not item.is_available, item.registration.lifetime)
            for key, item in self._registry.sessions.items()
            if item.registration.pool == pool
        ]
        rows = (row for row in self.list_pools() if row.name == pool)
        return PoolReport(next(rows, PoolInfo(pool)), workers, has_lease, now - self._start_time)


def build_pool_metrics(pools: list[PoolInfo]) -> list[tuple[dict[str, str], dict[str, float]]]:
    """Return `NodeMetrics.labelled_values`."""
    metrics: list[tuple[dict[str, str], dict[str, float]]] = []
    for pool in pools:
        values: dict[str, float] = {
            "pool_workers": pool.worker_count,
            "pool_slots": pool.slot_count,
            "pool_running_tasks": pool.running_count,
            "pool_ready_tasks": pool.ready_count,
            "pool_required_workers": pool.required_worker_count,
        }
        metrics.append(({"pool": pool.name}, values))
        for name, count in pool.resources.items():
            metrics.append(({"pool": pool.name, "resource": name}, {"pool_resources": count}))
    return metrics
