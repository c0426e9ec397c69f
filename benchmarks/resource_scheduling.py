"""Measure the scheduling of tasks with `resources`. Their GPUs are only names, and they sleep.

Usage: python -m benchmarks.resource_scheduling
"""

import collections
import random
import time
import timeit
from unittest.mock import Mock

import caravel
from caravel.protocol.resources import Need
from caravel.protocol.worker_messages import Register
from caravel.store.leader.sessions import WorkerRegistry

GPU_OPTIONS = {"pool": "gpu", "resources": {"gpu": 1}}
GPU_COUNTS = 1, 1, 2, 4  # By worker.


def measure_lookup(worker_count, capable_count=8):
    registry, connection, resources = WorkerRegistry(), Mock(), (("gpu", 1),)
    for index in range(worker_count):
        registration = Register(str(index), "worker", 8, "3.11", 2**30)
        registration.resources = resources if index < capable_count else ()
        group = registry.add_session(connection, registration).group
    need = Need("default", resources)
    first_s = timeit.timeit(lambda: group.find_subgroup(need), number=1)
    times_s = timeit.repeat(lambda: group.find_subgroup(need).sample_sessions(9), number=1000)
    print(f"{worker_count=}: first {1e6 * first_s:.0f} µs, then {1e3 * min(times_s):.1f} µs")


@caravel.task
def load_tile(size):
    return bytes(size)


@caravel.task(**GPU_OPTIONS)
def segment_tile(tile, duration_s):
    time.sleep(duration_s)
    return len(tile)


def measure_run(client, task_count, mean_s, size):
    durations_s = [random.uniform(0, 2 * mean_s) for _ in range(task_count)]
    tiles = segment_tile.map(load_tile.map([size] * task_count), durations_s)
    start_time = time.monotonic()
    run = client.submit(caravel.reduce(sum, tiles, arity=8))
    assert run.result() == task_count * size
    run_s, bound_s = time.monotonic() - start_time, sum(durations_s) / sum(GPU_COUNTS)
    counts = collections.Counter(x.worker for x in run.list_tasks() if x.name == "segment_tile")
    print(
        f"{task_count=} {mean_s=} {size=}: {run_s=:.2f} {bound_s=:.2f} "
        f"busy={bound_s / run_s:.0%} tasks per worker={sorted(counts.values())}"
    )


def main():
    for worker_count in (40, 4000):
        measure_lookup(worker_count)
    with caravel.LocalCluster(workers=2, slots=2) as cluster, cluster.connect() as client:
        for count in GPU_COUNTS:
            cluster.add_worker(pool="gpu", slots=4, resources={"gpu": count})
        for case in [(8, 0.05, 1000), (400, 0.1, 10**6), (2000, 0.02, 1000), (5000, 0, 10)] * 3:
            measure_run(client, *case)


if __name__ == "__main__":
    main()
