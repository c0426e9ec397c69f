"""Takes one large run through each step of its life, beside a stream of one-task runs.

For each step it prints the duration, the slowest answer of the leader and of a follower to a status
request, the small runs' latencies, and the memory of the leader and of the client.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import GetReplicaStatus, ReplicaStatus, TransferLeadership
from caravel.protocol.limits import MAX_TASK_COUNT
from caravel.store_client.probe import probe_replica

PROBE_INTERVAL_S = 0.05
SMALL_RUN_INTERVAL_S = 0.05
TIMEOUT_S = 1800
SHAPES = "chains", "flat", "fan-out"


@caravel.task
def add_values(*values: int) -> int:
    return sum(values) + 1


@caravel.task(retries=0)
def require_file(value: int, path: str) -> int:
    Path(path).stat()
    return value


def build_total(shape: str, task_count: int) -> tuple[caravel.Node, int]:
    """Return a sum over almost `task_count` tasks, and its value."""
    depth = 4 if shape == "chains" else 1
    width = (task_count - 100) * 7 // (7 * depth + 1)
    nodes = range(width)
    shared = [[add_values.bind()] * width] if shape == "fan-out" else []
    for _ in range(depth):
        nodes = add_values.map(nodes, *shared)
    return caravel.reduce(sum, nodes), sum(range(width)) + width * (depth + len(shared))


def sample_latencies(cluster_file: str, pipe: Connection) -> None:
    """Answer each message on `pipe` with the samples since the last one."""
    config, samples = load_cluster_config(cluster_file), {}

    async def sample_replica(address: str) -> None:
        while True:
            start_time = time.monotonic()
            status = await probe_replica(address, config.credentials, TIMEOUT_S, False)
            role = "leader" if status.is_leader else "follower"
            samples.setdefault(role, []).append(time.monotonic() - start_time)
            samples.setdefault("terms", set()).add(status.term)
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def submit_small_runs() -> None:
        async with caravel.connect_async(cluster_file) as client:
            while True:
                start_time = time.monotonic()
                assert await (await client.submit(add_values.bind(1))).result() == 2
                samples.setdefault("small", []).append(time.monotonic() - start_time)
                await asyncio.sleep(SMALL_RUN_INTERVAL_S)

    async def answer_requests() -> None:
        with contextlib.suppress(EOFError):
            while await asyncio.to_thread(pipe.recv):
                pipe.send(samples)
                samples.clear()

    async def run_samplers() -> None:
        coroutines = *map(sample_replica, config.shards[0]), submit_small_runs(), answer_requests()
        tasks = list(map(asyncio.create_task, coroutines))
        done_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        done_tasks.pop().result()

    asyncio.run(run_samplers())


class StepReporter:
    def __init__(self, cluster: caravel.LocalCluster) -> None:
        self._cluster = cluster
        context = multiprocessing.get_context("spawn")
        self._pipe, child_pipe = context.Pipe()
        arguments = cluster.cluster_file, child_pipe
        context.Process(target=sample_latencies, args=arguments, daemon=True).start()
        time.sleep(5)  # Its first run starts an executor.

    def _take_samples(self) -> dict:
        self._pipe.send(True)
        return self._pipe.recv()

    @contextlib.contextmanager
    def report_step(self, name: str) -> Iterator[None]:
        replicas = [psutil.Process(x.pid) for x in self._cluster.list_nodes() if x.role == "store"]
        self._take_samples()
        start_time, cpu_times_s = time.time(), [sum(x.cpu_times()[:2]) for x in replicas]
        yield
        duration_s = time.time() - start_time
        time.sleep(1)
        samples = self._take_samples()
        cpu_s = max(sum(x.cpu_times()[:2]) - s for x, s in zip(replicas, cpu_times_s, strict=True))
        small_s = samples.get("small", [0])
        print(
            f"{start_time % 1000:5.1f} {name:12} {duration_s:6.1f} s; slowest answers",
            *(f"{role} {max(samples.get(role, [0])):.3f}" for role in ("leader", "follower")),
            f"; small runs p50 {statistics.median(small_s):.3f} max {max(small_s):.3f};",
            f"elections {len(samples.get('terms', [0])) - 1}; replica CPU {cpu_s:.1f} s;",
            f"MB: replica {max(x.memory_info().rss for x in replicas) / 1e6:.0f}",
            f"client {psutil.Process().memory_info().rss / 1e6:.0f}",
            flush=True,
        )


def measure_steps(cluster: caravel.LocalCluster, options: argparse.Namespace, path: Path) -> None:
    config, client = load_cluster_config(cluster.cluster_file), cluster.connect()
    report_step = StepReporter(cluster).report_step

    def wait_for_commits(fraction: float) -> None:
        while (info := run.get_info()).committed_count < fraction * info.task_count:
            assert info.failure is None, info.failure
            time.sleep(0.2)

    with report_step("build"):
        total, expected_value = build_total(options.shape, options.tasks)
    with report_step("submit"):
        run = client.submit(require_file.bind(total, str(path)), timeout=TIMEOUT_S)
        del total
    with report_step("run"):
        wait_for_commits(0.7)
    if options.faults:
        with report_step("election"):
            status = call_shard(config, 0, GetReplicaStatus(), ReplicaStatus)
            call_shard(config, 0, TransferLeadership((status.replica_index + 1) % 3))
            wait_for_commits(0.85)
        with report_step("lost worker"):
            os.kill(next(x.pid for x in cluster.list_nodes() if x.role == "worker"), signal.SIGKILL)
            wait_for_commits(0.95)
    with report_step("end"):
        assert run.wait(TIMEOUT_S) == "failed"
        time.sleep(options.tasks * 4e-6)  # The replicas archive it.
    with report_step("list_tasks"):
        assert len(run.list_tasks()) == run.get_info().task_count
    with report_step("retry"):
        path.touch()
        retry = run.retry(TIMEOUT_S)
        assert retry.result(timeout=TIMEOUT_S) == expected_value
        time.sleep(options.tasks * 4e-6)
    with report_step("delete"):
        run.delete()
        retry.delete()
        time.sleep(3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=MAX_TASK_COUNT)
    parser.add_argument("--shape", choices=SHAPES, default="chains")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--no-faults", dest="faults", action="store_false")
    options = parser.parse_args()
    with (
        caravel.LocalCluster(workers=options.workers, slots=2, shards=1) as cluster,
        tempfile.TemporaryDirectory() as directory,
    ):
        measure_steps(cluster, options, Path(directory, "retry"))


if __name__ == "__main__":
    main()
