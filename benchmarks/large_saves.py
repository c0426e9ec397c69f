"""Time the saving of single large results, on a store that other runs keep busy.

benchmarks/isolated python -m benchmarks.large_saves --link-mbit 2640 --store-hosts 9 --shards 9
"""

import argparse
import contextlib
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

import caravel
from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_engine import start_cluster
from benchmarks.harness.statistics import summarize_samples
from benchmarks.saving import read_store_traffic

# The tile count, the size of a tile in MB, and the share of the background runs.
BACKGROUND_RESULTS = (1, 13, 0.6), (1, 45, 0.25), (32, 5, 0.15)
MAX_BACKGROUND_RUN_COUNT = 32
WARM_UP_COUNT = 4


@caravel.task
def build_tile(seed: int, size_mb: float) -> np.ndarray:
    return np.arange(seed, seed + int(size_mb * 1e6) // 8)


def save_result(client: caravel.Client, size_mb: float, tile_count: int = 1) -> caravel.Run:
    seeds = [int.from_bytes(os.urandom(6)) for _ in range(tile_count)]
    run = client.submit([build_tile.bind(seed, size_mb) for seed in seeds])
    if run.wait() != "completed":
        raise AssertionError(f"run_id={run.id} has not completed")
    return run


def get_saving_time_s(run: caravel.Run) -> float:
    """Return the time from the end of the run's last function to its last commit."""
    tasks = run.list_tasks()
    return max(task.committed_at for task in tasks) - max(task.finished_at for task in tasks)


def submit_background(
    client: caravel.Client, rate_mb: float, stop: threading.Event, samples: dict[str, list[float]]
) -> None:
    def time_run(tile_count: int, size_mb: float) -> None:
        run = save_result(client, size_mb, tile_count)
        name = f"background_{tile_count}x{size_mb}_mb_s"
        samples.setdefault(name, []).append(get_saving_time_s(run))
        time.sleep(1)  # A deletion would spare the store the last copy.
        run.delete()

    generator, futures = random.Random(1), []
    mean_mb = sum(count * size_mb * share for count, size_mb, share in BACKGROUND_RESULTS)
    shares = [share for _, _, share in BACKGROUND_RESULTS]
    with ThreadPoolExecutor(MAX_BACKGROUND_RUN_COUNT) as pool:
        while rate_mb and not stop.wait(generator.expovariate(rate_mb / mean_mb)):
            [(tile_count, size_mb, _)] = generator.choices(BACKGROUND_RESULTS, shares)
            futures.append(pool.submit(time_run, tile_count, size_mb))
    for future in futures:
        future.result()


def measure_store_cpu_s(process_ids: list[int]) -> float:
    replicas = list(map(psutil.Process, process_ids))
    processes = replicas + [child for replica in replicas for child in replica.children()]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def time_large_result(client: caravel.Client, options: argparse.Namespace) -> tuple[float, float]:
    run = save_result(client, options.large_mb, options.tiles)
    time.sleep(options.read_delay_s)
    start_time = time.monotonic()
    tiles = run.result()
    read_s = time.monotonic() - start_time
    if any(not np.array_equal(x, build_tile(x[0], options.large_mb)) for x in tiles):
        raise AssertionError(f"run_id={run.id} has a wrong result")
    saving_s = get_saving_time_s(run)
    run.delete()
    return saving_s, read_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=12, slots=2)
    parser.add_argument("--large-mb", type=float, default=60, help="per tile")
    parser.add_argument("--tiles", type=int, default=1)
    parser.add_argument("--background-mb", type=float, default=200, help="of results per second")
    parser.add_argument("--read-delay-s", type=float, default=0.0)
    parser.add_argument("--repeats", type=int, default=24)
    options = parser.parse_args()
    samples: dict[str, list[float]] = {}
    stop = threading.Event()
    with (
        contextlib.closing(start_cluster(options)) as cluster,
        caravel.connect(cluster.address) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        save_result(client, 5, options.workers * options.slots * 4).delete()
        for _ in range(WARM_UP_COUNT):
            time_large_result(client, options)
        store_ids = [key for key, role in cluster.list_process_roles().items() if role != "worker"]
        start_cpu_s, start_size = measure_store_cpu_s(store_ids), read_store_traffic()
        background = pool.submit(submit_background, client, options.background_mb, stop, samples)
        try:
            times_s = [time_large_result(client, options) for _ in range(options.repeats)]
        finally:
            stop.set()
        background.result()
        cpu_s, size = (
            measure_store_cpu_s(store_ids) - start_cpu_s,
            read_store_traffic() - start_size,
        )
    samples["saving_s"], samples["read_s"] = map(list, zip(*times_s, strict=True))
    for name, values in sorted(samples.items()):
        print(f"{name}: {json.dumps(summarize_samples(values))}")
    print(f"store_cpu_s: {cpu_s:.1f}, store_received_gb: {size / 1e9:.2f}")


if __name__ == "__main__":
    main()
