"""Periodic samples of the cluster's health, throughput and slot use. None means unknown."""

import asyncio
import collections
import itertools
import time
from typing import Any

import msgspec

from caravel.client.pools import merge_pools
from caravel.client.router import ShardRouter
from caravel.cluster.inspection import ReplicaReport, find_leaders, find_membership, probe_replicas
from caravel.configuration.cluster_file import ClusterConfig
from caravel.dashboard.events import EventLog
from caravel.protocol.client_messages import (
    ListPools,
    ListWorkerDisconnects,
    ListWorkers,
    PoolInfo,
    RequestBody,
    WorkerDisconnect,
    WorkerInfo,
)
from caravel.protocol.errors import CaravelError

SAMPLE_INTERVAL_S = 1.0
SAMPLE_COUNT = 600
SAMPLE_TIMEOUT_S = 2.0


class Sample(msgspec.Struct):
    time: float
    tasks_per_s: float | None
    busy_slot_count: int | None


class ClusterMonitor:
    """Samples once for all open pages, so the load on the store does not grow with their number."""

    def __init__(self, config: ClusterConfig, router: ShardRouter) -> None:
        self._config = config
        self._router = router
        self._events = EventLog()
        self._replicas: list[ReplicaReport] = []
        self._samples: collections.deque[Sample] = collections.deque(maxlen=SAMPLE_COUNT)
        self._commit_counters: dict[int, tuple[float, int]] = {}  # (time, count) by shard index.
        self._report: dict[str, Any] = {}
        self._has_report = asyncio.Event()

    async def get_report(self) -> dict[str, Any]:
        await self._has_report.wait()
        return self._report

    async def sample_periodically(self) -> None:
        while True:
            self._report = await self._build_report()
            self._has_report.set()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def _build_report(self) -> dict[str, Any]:
        replicas = self._replicas = await self._probe_replicas()
        leader_names = find_leaders(replicas)
        leaders = [replica for replica in replicas if replica.name in leader_names]
        for replica in replicas:
            self._events.record_replica(time.time(), replica)
        tasks_per_s = sum(map(self._record_leader_status, leaders)) if leaders else None
        workers, pools, busy_slot_count, error_text = None, None, None, None
        try:
            workers, pool_rows = await asyncio.gather(
                self._sample_workers(), self._list_all(ListPools(), list[PoolInfo])
            )
            pools = merge_pools(pool_rows)
            busy_slot_count = sum(worker.busy_slot_count for worker in workers)
        except CaravelError as error:
            error_text = str(error)
        self._samples.append(Sample(time.time(), tasks_per_s, busy_slot_count))
        return {
            "samples": list(self._samples),
            "workers": workers,
            "pools": pools,
            "error": error_text,
            "events": self._events.collect_newest_events(),
            "replicas": [
                {
                    "name": replica.name,
                    "shard_index": replica.shard_index,
                    "address": replica.address,
                    "is_leader": replica.name in leader_names,
                    "state": replica.describe_state(),
                    "problem": replica.describe_problem(),
                    "status": replica.status and msgspec.structs.replace(replica.status, shards=[]),
                }
                for replica in replicas
            ],
        }

    async def _probe_replicas(self) -> list[ReplicaReport]:
        shards = list(self._router.shards)
        for shard_index in range(len(shards)):
            # Unlike the shard map, the membership includes a replica that is being added.
            if membership := find_membership(self._replicas, shard_index):
                shards[shard_index] = (
                    shards[shard_index] + membership.list_addresses()[len(shards[shard_index]) :]
                )
        config = msgspec.structs.replace(self._config, shards=shards)
        return await asyncio.to_thread(probe_replicas, config)

    def _record_leader_status(self, leader: ReplicaReport) -> float:
        """Return the shard's commits per second since its previous status."""
        assert leader.status is not None
        self._router.update_shard_map(leader.status)
        self._events.record_leader(time.time(), leader)
        now, count = time.monotonic(), leader.status.committed_task_count
        previous_time, previous_count = self._commit_counters.get(leader.shard_index, (0.0, count))
        self._commit_counters[leader.shard_index] = (now, count)
        return max(count - previous_count, 0) / (now - previous_time)

    async def _sample_workers(self) -> list[WorkerInfo]:
        # In this order, a worker that is in both lists has reconnected.
        disconnects = await self._list_all(ListWorkerDisconnects(), list[WorkerDisconnect])
        reports: list[WorkerInfo] = await self._list_all(ListWorkers(), list[WorkerInfo])
        # A shard on which a silent worker owns nothing keeps it long after another has lost it.
        loss_times = {
            item.id: item.disconnected_at
            for item in sorted(disconnects, key=lambda item: item.disconnected_at)
            if item.was_silent
        }
        reports = [item for item in reports if item.reported_at >= loss_times.get(item.id, 0.0)]
        # A worker rarely reports to a shard on which it owns nothing, so the newest report wins.
        workers: dict[str, WorkerInfo] = {}
        for report in sorted(reports, key=lambda worker: worker.reported_at):
            if previous := workers.get(report.id):  # Each shard counts the failures of its runs.
                report.local_failure_count += previous.local_failure_count
                report.local_failure_text = report.local_failure_text or previous.local_failure_text
                report.speed = report.speed or previous.speed
            workers[report.id] = report
        self._events.record_workers(time.time(), workers.values(), disconnects)
        return sorted(
            workers.values(), key=lambda worker: (len(worker.name), worker.name, worker.id)
        )

    async def _list_all(self, request: RequestBody, result_type: Any) -> list[Any]:
        shard_lists = await self._router.call_all_shards(
            request, result_type, SAMPLE_TIMEOUT_S, allow_partial=True
        )
        return list(itertools.chain(*shard_lists))
