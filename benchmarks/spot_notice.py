"""Send SIGTERM to a tenth of the workers while they hold outputs, and kill them after the notice.

benchmarks/isolated python -m benchmarks.spot_notice --link-mbit 120
"""

import argparse
import contextlib
import os
import random
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

import caravel
from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_clusters import NOTICE_S, CappedCluster
from caravel.cluster.polling import poll_until

SEED_SIZE = 16


@caravel.task
def load_tile(log_file: str, seed: bytes, size: int) -> bytes:
    with open(log_file, "a") as file:
        file.write(f"{os.stat('/proc/self/ns/net').st_ino}\n")
    time.sleep(0.1)
    return seed * (size // SEED_SIZE)


@caravel.task(pool="gate")
def wait_for_file(path: str) -> None:
    while not os.path.exists(path):
        time.sleep(0.05)


@caravel.task
def read_seed(tile: bytes, gate: None) -> bytes:
    return tile[-SEED_SIZE:]


def read_sent_mb(worker_index: int, options: argparse.Namespace) -> float:
    name = f"worker{options.store_hosts + worker_index}"
    return psutil.net_io_counters(pernic=True)[name].bytes_recv / 1e6


def measure_notice(cluster: CappedCluster, options: argparse.Namespace, directory: Path) -> None:
    log_file, gate_file = directory / "executions", directory / "gate"
    log_file.touch()
    worker_count = options.workers - 1
    tile_count = int(worker_count * options.held_mb / options.tile_mb / options.runs)
    all_seeds = [[os.urandom(SEED_SIZE) for _ in range(tile_count)] for _ in range(options.runs)]
    with caravel.connect(cluster.address) as client:
        runs = []
        for seeds in all_seeds:
            gate = wait_for_file.bind(str(gate_file))
            tiles = [load_tile.bind(str(log_file), x, int(options.tile_mb * 1e6)) for x in seeds]
            runs.append(client.submit([read_seed.bind(tile, gate) for tile in tiles]))
        total_count = tile_count * options.runs
        poll_until(lambda: len(log_file.read_text().split()) >= total_count, 60, 0.2)
        time.sleep(1)
        tile_counts = Counter(map(int, log_file.read_text().split()))
        indices = random.sample(range(1, options.workers), max(round(worker_count / 10), 1))
        namespaces = [Path(f"/run/netns/worker{options.store_hosts + x}") for x in indices]
        held_mb = [tile_counts[path.stat().st_ino] * options.tile_mb for path in namespaces]
        start_mb = [read_sent_mb(index, options) for index in indices]
        durations_s = cluster.drain_workers(indices, options.notice_s)
        sent_mb = [
            round(read_sent_mb(x, options) - y) for x, y in zip(indices, start_mb, strict=True)
        ]
        gate_file.touch()
        if [run.result() for run in runs] != all_seeds:
            raise AssertionError("a run has a wrong result")
    repeated_count = len(log_file.read_text().split()) - total_count
    print(f"{held_mb=} {sent_mb=} {durations_s=} {repeated_count=}", flush=True)
    cluster.replace_workers({index: [] for index in indices})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=21, slots=2)
    parser.add_argument("--held-mb", type=float, default=200, help="needed outputs per worker")
    parser.add_argument("--tile-mb", type=float, default=3)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--notice-s", type=float, default=NOTICE_S)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.closing(CappedCluster(options)) as cluster:
        cluster.replace_workers({0: ["--pool=gate"]})
        for _ in range(options.repeats):
            with tempfile.TemporaryDirectory() as directory:
                measure_notice(cluster, options, Path(directory))


if __name__ == "__main__":
    main()
