"""Periodic samples of the cluster's health, throughput and slot use."""

import asyncio
import collections
import itertools
import time
from typing import Any

import msgspec

from caravel.client.router import ShardRouter
from caravel.cluster.inspection import ReplicaReport, find_leaders, probe_replicas
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from caravel.protocol.errors import CaravelError

SAMPLE_INTERVAL_S = 1.0
SAMPLE_COUNT = 600
SAMPLE_TIMEOUT_S = 2.0


class Sample(msgspec.Struct):
    time: float
    tasks_per_s: float
    busy_slot_count: int


class ClusterMonitor:
    """Samples once for all open pages, so the load on the store does not grow with their number."""

    def __init__(self, config: ClusterConfig, router: ShardRouter) -> None:
        self.unavailable_shard_indices: list[int] = []
        self._config = msgspec.structs.replace(config, shards=router.shards)
        self._router = router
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
        replicas = await asyncio.to_thread(probe_replicas, self._config)
        leader_names = find_leaders(replicas)
        leaders = [replica for replica in replicas if replica.name in leader_names]
        self.unavailable_shard_indices = sorted(
            {replica.shard_index for replica in replicas}
            - {leader.shard_index for leader in leaders}
        )
        tasks_per_s = sum(map(self._record_leader_status, leaders))
        try:
            workers, error_text = await self._list_workers(), None
        except CaravelError as error:
            workers, error_text = [], str(error)
        busy_slot_count = sum(worker.busy_slot_count for worker in workers)
        self._samples.append(Sample(time.time(), tasks_per_s, busy_slot_count))
        return {
            "samples": list(self._samples),
            "workers": workers,
            "error": error_text,
            "replicas": [
                {
                    "name": replica.name,
                    "shard_index": replica.shard_index,
                    "address": replica.address,
                    "is_leader": replica.name in leader_names,
                    "problem": replica.describe_problem(),
                    "status": replica.status and msgspec.structs.replace(replica.status, shards=[]),
                }
                for replica in replicas
            ],
        }

    def _record_leader_status(self, leader: ReplicaReport) -> float:
        """Return the shard's commits per second since its previous status."""
        assert leader.status is not None
        self._router.update_shard_map(leader.status)
        now, count = time.monotonic(), leader.status.committed_task_count
        previous_time, previous_count = self._commit_counters.get(leader.shard_index, (0.0, count))
        self._commit_counters[leader.shard_index] = (now, count)
        return max(count - previous_count, 0) / (now - previous_time)

    async def _list_workers(self) -> list[WorkerInfo]:
        shard_lists: list[list[WorkerInfo]] = await self._router.call_all_shards(
            ListWorkers(), list[WorkerInfo], SAMPLE_TIMEOUT_S, allow_partial=True
        )
        # A worker rarely reports to a shard on which it owns nothing, so the newest report wins.
        reports = sorted(itertools.chain(*shard_lists), key=lambda worker: worker.reported_at)
        workers = {worker.id: worker for worker in reports}
        return sorted(
            workers.values(), key=lambda worker: (len(worker.name), worker.name, worker.id)
        )
