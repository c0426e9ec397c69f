"""Measure the commit rate of one shard, with simulated workers that commit without executing."""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import psutil
import uvloop

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol import client_messages as requests
from caravel.protocol import worker_messages as messages
from caravel.protocol.identifiers import compute_digest, generate_run_id, generate_worker_id
from caravel.protocol.placement import list_task_epochs
from caravel.protocol.plan import Plan
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.versions import PYTHON_VERSION
from caravel.store_client.connection import ShardConnection
from caravel.store_client.leader_link import LeaderLink
from caravel.transport.handshake import get_shard_channel

OUTPUT = TaskOutput(compute_digest(bytes(32)), 32, bytes(32), time.time(), 0.001)
CHAIN_COUNT, CHAIN_LENGTH = 8, 80
WARM_UP_S = 3.0


class SimulatedWorker:
    def __init__(self, config: ClusterConfig) -> None:
        self.worker_id = generate_worker_id("127.0.0.1:0")
        self._request_ids = itertools.count()
        registration = messages.Register(self.worker_id, "simulated", CHAIN_COUNT, PYTHON_VERSION)
        self.link = LeaderLink(
            config.shards[0],
            config.credentials,
            get_shard_channel(messages.WORKER_CHANNEL, 0),
            messages.StoreToWorker,
            lambda: self.link.send(registration),
            self.handle_message,
        )
        self.link.start()

    def handle_message(self, message: messages.StoreToWorker) -> None:
        if isinstance(message, messages.Offer):
            self.send_command(
                messages.ClaimTasks, message.summary.run_id, list_task_epochs(message.handles)
            )
        elif isinstance(message, messages.CommandResult):
            for spec in message.specs:
                self.send_command(
                    messages.CommitTask, spec.run_id, spec.task_index, spec.epoch, OUTPUT, False, 1
                )

    def send_command(self, command_type: type, *fields: object) -> int:
        self.link.send(command_type(self.worker_id, request_id := next(self._request_ids), *fields))
        return request_id


def build_chain_plan(chain_count: int, chain_length: int) -> Plan:
    graph = {
        f"{chain}-{step}": (abs, f"{chain}-{step - 1}" if step else chain)
        for chain, step in itertools.product(range(chain_count), range(chain_length))
    }
    keys = [f"{chain}-{chain_length - 1}" for chain in range(chain_count)]
    return compile_keyed_graph(graph, keys).plan


async def submit_runs(shard: ShardConnection, plan: Plan, deadline: float) -> None:
    while time.monotonic() < deadline:
        run_id = generate_run_id(0)
        submission = requests.SubmitRun(run_id, plan, [], None, 0, None, PYTHON_VERSION)
        await shard.call(submission, str, 60)
        result = await shard.call(requests.WatchRun(run_id, 50, False), requests.RunResult, 60)
        if result.info.committed_count != plan.task_count:
            raise AssertionError(f"{run_id=} did not complete")


def generate_load(config: ClusterConfig, options: argparse.Namespace) -> None:
    plan = build_chain_plan(CHAIN_COUNT, CHAIN_LENGTH)
    deadline = time.monotonic() + WARM_UP_S + options.repeats * options.duration

    async def run_streams() -> None:
        with contextlib.ExitStack() as resources:
            for _ in range(options.workers // options.processes):
                resources.callback(SimulatedWorker(config).link.close)
            shard = ShardConnection(config.shards[0], config.credentials)
            resources.callback(shard.close)
            await asyncio.sleep(1)  # The workers of the other processes register meanwhile.
            stream_count = options.runs // options.processes
            await asyncio.gather(*(submit_runs(shard, plan, deadline) for _ in range(stream_count)))

    uvloop.run(run_streams())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--runs", type=int, default=96, help="concurrent runs")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--duration", type=float, default=4.0, help="seconds per repeat")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        caravel.LocalCluster(workers=0, shards=1) as cluster,
        ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as pool,
    ):
        config = load_cluster_config(cluster.cluster_file)
        futures = [pool.submit(generate_load, config, options) for _ in range(options.processes)]
        time.sleep(WARM_UP_S)
        follower, *_, leader = sorted(cluster.list_nodes(), key=lambda node: node.is_leader)

        def read_counters() -> list[float]:
            status = call_shard(config, 0, requests.GetReplicaStatus(), requests.ReplicaStatus)
            cpu_s = [sum(psutil.Process(node.pid).cpu_times()[:2]) for node in (leader, follower)]
            return [time.monotonic(), status.committed_task_count, status.applied_index, *cpu_s]

        for _ in range(options.repeats):
            before = read_counters()
            time.sleep(options.duration)
            elapsed_s, commit_count, entry_count, leader_cpu_s, follower_cpu_s = (
                stop - start for start, stop in zip(before, read_counters(), strict=True)
            )
            report = {
                "commits_per_s": round(commit_count / elapsed_s),
                "commits_per_entry": round(commit_count / entry_count, 1),
                "leader_cpu_us": round(1e6 * leader_cpu_s / commit_count, 1),
                "follower_cpu_us": round(1e6 * follower_cpu_s / commit_count, 1),
                "leader_rss_mb": psutil.Process(leader.pid).memory_info().rss // 10**6,
                "leader_pid": leader.pid,
            }
            print(json.dumps(report), flush=True)
        for future in futures:
            future.result()


if __name__ == "__main__":
    main()
