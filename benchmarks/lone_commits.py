"""Measure one shard's cost per commit at its share of the peak, where each commit arrives alone.

Simulated workers, each with its own encrypted connection, commit chains of tasks of 50 to 800 ms.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import random
import resource
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil
import uvloop

import caravel
from benchmarks.payloads import prepare_cluster_directory
from benchmarks.shard_throughput import SimulatedWorker, build_chain_plan, submit_runs
from caravel.cluster.inspection import probe_metrics
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol import worker_messages as messages
from caravel.protocol.identifiers import RunId, compute_digest
from caravel.protocol.placement import Load, list_task_epochs
from caravel.protocol.tasks import TaskOutput, TaskSpec
from caravel.store_client.connection import ShardConnection

CHAIN_COUNT, CHAIN_LENGTH = 40, 10
MIN_DURATION_S, MAX_DURATION_S = 0.05, 0.8
SLOT_COUNT = 8
WARM_UP_S = 8.0
_DATA = bytes(32)


class PacedWorker(SimulatedWorker):
    def __init__(self, config: ClusterConfig, peers: list["PacedWorker"]) -> None:
        super().__init__(config)
        self.latencies: list[tuple[float, float]] = []  # When each commit ended, and its duration.
        self._peers = peers
        self._loop = asyncio.get_running_loop()
        self._send_times: dict[int, float] = {}
        self._run_ids: set[RunId] = set()

    def send_heartbeats(self, interval_s: float) -> None:
        self._send_load()
        self.link.send(messages.Heartbeat(list(self._run_ids), SLOT_COUNT, 0, 0))
        self._loop.call_later(interval_s, self.send_heartbeats, interval_s)

    def handle_message(self, message: messages.StoreToWorker) -> None:
        if isinstance(message, messages.Offer):
            for task in list_task_epochs(message.handles):
                peer = random.choice(self._peers)
                peer.send_command(messages.ClaimTasks, message.summary.run_id, [task])
        elif isinstance(message, messages.Ownership):
            self._run_ids.difference_update(message.finished_run_ids)
        elif isinstance(message, messages.CommandResult):
            if sent_at := self._send_times.pop(message.request_id, None):
                self.latencies.append((now := time.monotonic(), now - sent_at))
            for spec in message.specs:
                self._run_ids.add(spec.run_id)
                duration_s = random.uniform(MIN_DURATION_S, MAX_DURATION_S)
                self._loop.call_later(duration_s, self._commit_task, spec, duration_s)

    def _send_load(self) -> None:
        self.link.send(Load(self.worker_id, SLOT_COUNT, 1 << 32, [0.2] * SLOT_COUNT), False)

    def _commit_task(self, spec: TaskSpec, duration_s: float) -> None:
        size, data = (len(_DATA), _DATA) if spec.is_durable else (1_000_000, None)
        output = TaskOutput(compute_digest(_DATA), size, data, time.time(), duration_s)
        sent_at = time.monotonic()
        self._send_load()
        request_id = self.send_command(
            messages.CommitTask, spec.run_id, spec.task_index, spec.epoch, output, False, 1
        )
        self._send_times[request_id] = sent_at


def generate_load(
    config: ClusterConfig, options: argparse.Namespace, deadline: float
) -> list[tuple[float, float]]:
    plan = build_chain_plan(CHAIN_COUNT, CHAIN_LENGTH)
    # The slowest chain of a run takes about a third longer than the mean.
    run_rate = CHAIN_COUNT / ((MIN_DURATION_S + MAX_DURATION_S) / 2 * 4 / 3)
    stream_count = max(round(options.rate / run_rate / options.processes), 1)
    workers: list[PacedWorker] = []

    async def run_stream(shard: ShardConnection) -> None:
        await asyncio.sleep(random.uniform(2, WARM_UP_S - 2))
        await submit_runs(shard, plan, deadline)

    async def run_streams() -> None:
        with contextlib.ExitStack() as resources:
            for _ in range(options.workers // options.processes):
                workers.append(worker := PacedWorker(config, workers))
                resources.callback(worker.link.close)
                interval_s = options.heartbeat_interval
                asyncio.get_running_loop().call_later(
                    random.uniform(0, interval_s), worker.send_heartbeats, interval_s
                )
            shard = ShardConnection(config.shards[0], config.credentials)
            resources.callback(shard.close)
            await asyncio.gather(*(run_stream(shard) for _ in range(stream_count)))

    uvloop.run(run_streams())
    return list(itertools.chain.from_iterable(worker.latencies for worker in workers))


def read_counters(cluster: caravel.LocalCluster, config: ClusterConfig) -> dict[str, float]:
    *followers, leader = sorted(cluster.list_nodes(), key=lambda node: node.is_leader)
    values = probe_metrics([leader.address], config.credentials)[leader.address].values
    process = psutil.Process(leader.pid)
    return {
        "time": time.monotonic(),
        "commits": values["store_leader_commits_total"],
        "rounds": values["store_leader_rounds_total"],
        "reads": values["store_worker_reads_total"],
        "writes": values["store_worker_writes_total"],
        "leader_wakeups": process.num_ctx_switches().voluntary,
        "leader_user_us": 1e6 * process.cpu_times().user,
        "leader_system_us": 1e6 * process.cpu_times().system,
        "followers_us": 1e6 * sum(sum(psutil.Process(n.pid).cpu_times()[:2]) for n in followers),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--rate", type=float, default=1250, help="commits per second, roughly")
    parser.add_argument("--heartbeat-interval", type=float, default=1.8, help="seconds")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--duration", type=float, default=10.0, help="seconds")
    parser.add_argument("--no-tls", action="store_true")
    options = parser.parse_args()
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        config = prepare_cluster_directory(directory, not options.no_tls)
        cluster = resources.enter_context(caravel.LocalCluster(workers=0, directory=directory))
        context = multiprocessing.get_context("spawn")
        pool = resources.enter_context(ProcessPoolExecutor(options.processes, context))
        deadline = time.monotonic() + WARM_UP_S + 2 + options.duration
        futures = [
            pool.submit(generate_load, config, options, deadline) for _ in range(options.processes)
        ]
        time.sleep(WARM_UP_S + 2)
        before = read_counters(cluster, config)
        time.sleep(options.duration)
        after = read_counters(cluster, config)
        latencies_s = [
            latency_s
            for future in futures
            for ended_at, latency_s in future.result()
            if before["time"] < ended_at < after["time"]
        ]
    changes = {name: after[name] - before[name] for name in before}
    elapsed_s, commit_count = changes.pop("time"), changes.pop("commits")
    leader_us = changes["leader_user_us"] + changes["leader_system_us"]
    percentiles_s = statistics.quantiles(latencies_s, n=100)
    report = {
        "commits_per_s": round(commit_count / elapsed_s),
        "commit_ms": {f"p{rank}": round(1000 * percentiles_s[rank - 1], 1) for rank in (50, 99)},
        "per_commit": {name: round(value / commit_count, 2) for name, value in changes.items()},
        "leader_cpu_us": round(leader_us / commit_count, 1),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
