"""Kill workers during an iterative run on a local cluster, and print what that costs.

Usage: python experiments/planned-recovery/kill_workers.py stencil --share 0.8 [--interval 1.5]
"""

import argparse
import os
import random
import signal
import time

import numpy as np

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo

STAGE_COUNT, WIDTH, TASK_S, ELEMENT_COUNT, MODULUS, TIMEOUT_S = 60, 24, 0.25, 1_000_000, 9973, 60


@caravel.task
def advance_tile(seed, *tiles, element_count=ELEMENT_COUNT, duration_s=TASK_S):
    time.sleep(duration_s)
    value = (seed + sum(int(tile[0]) for tile in tiles)) % MODULUS
    return np.full(element_count, value, "int32")


@caravel.task
def sum_tiles(*tiles):
    return sum(int(tile[0]) for tile in tiles)


@caravel.task
def iterate_tile(tile, stage):
    if stage == STAGE_COUNT:
        return int(tile[0])
    return iterate_tile.bind(advance_tile.bind(stage, tile), stage + 1)


def build_stencil(bind, width=WIDTH):
    tiles = [bind(index) for index in range(width)]
    for stage in range(1, STAGE_COUNT):
        tiles = [bind(stage, tiles[i - 1], tiles[i], tiles[(i + 1) % width]) for i in range(width)]
    return tiles


def build_k_means(bind):
    partitions, centers = [bind(index) for index in range(WIDTH)], bind(0, element_count=2000)
    for _ in range(1, STAGE_COUNT):
        sums = [bind(1, partition, centers, element_count=2000) for partition in partitions]
        centers = bind(1, *sums, element_count=2000, duration_s=0)
    return [centers]


def build_chain(bind):
    tile = bind(0)
    for stage in range(1, STAGE_COUNT):
        tile = bind(stage, tile)
    return [tile]


def compute_value(seed, *values, **options):
    return (seed + sum(values)) % MODULUS


def list_owner_addresses(cluster):
    config = load_cluster_config(cluster.cluster_file)
    workers = call_shard(config, 0, ListWorkers(), list[WorkerInfo])
    return {worker.id.partition("/")[0] for worker in workers if worker.busy_slot_count}


def kill_busy_workers(cluster, run, generator):
    """Replace a third of the workers that committed in the last half second."""
    tasks = [task for task in run.list_tasks() if task.committed_at]
    last_time = max((task.committed_at for task in tasks), default=0)
    addresses = {x.worker.partition("/")[0] for x in tasks if x.committed_at > last_time - 0.5}
    # A recomputation has no commit time, so workers with a busy slot count too.
    addresses |= list_owner_addresses(cluster)
    nodes = [node for node in cluster.list_nodes() if node.is_alive and node.address in addresses]
    for node in (victims := generator.sample(nodes, -(-len(nodes) // 3))):
        os.kill(node.pid, signal.SIGKILL)
    for _ in victims:
        cluster.add_worker()
    return bool(victims)


def wait_for_run(run, timeout_s):
    try:
        return bool(run.wait(timeout_s))
    except caravel.RunTimeoutError:
        return False


def main():
    builders = {"stencil": build_stencil, "k_means": build_k_means, "chain": build_chain}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=[*builders, "returned"])
    parser.add_argument("--share", type=float, default=0.9, help="of the run, at the first kill")
    parser.add_argument("--interval", type=float, help="seconds between further kills")
    parser.add_argument("--workers", type=int, default=12)
    options = parser.parse_args()
    expected = sum(builders.get(options.shape, build_chain)(compute_value))
    if options.shape == "returned":
        node = iterate_tile.bind(advance_tile.bind(0), 1)
    else:
        node = sum_tiles.bind(*builders[options.shape](advance_tile.bind))
    with (
        caravel.LocalCluster(workers=options.workers, slots=4, memory_limit=2**30) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(node)
        wait_for_run(run, options.share * STAGE_COUNT * TASK_S)
        start_time, kill_count = time.monotonic(), 1
        kill_busy_workers(cluster, run, random.Random())
        while not (is_finished := wait_for_run(run, options.interval or 1)):
            if time.monotonic() > start_time + TIMEOUT_S:
                break
            if options.interval:
                kill_count += kill_busy_workers(cluster, run, random.Random())
        duration_s = time.monotonic() - start_time
        assert not is_finished or run.result() == expected
        restore_count = sum(task.restore_count for task in run.list_tasks())
        print(options.shape, f"{options.share} {is_finished=} {duration_s=:.1f}", end=" ")
        print(f"{kill_count=} {restore_count=}")


if __name__ == "__main__":
    main()
