"""Time the saving of tiled maps, and of the small runs and commits beside them.

benchmarks/isolated python -m benchmarks.saving --link-mbit 1440
"""

import argparse
import contextlib
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

import caravel
from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_engine import start_cluster
from benchmarks.harness.statistics import summarize_samples

SEED_SIZE = 16
SMALL_RUN_INTERVAL_S = 0.4
EMPTY_RUN_INTERVAL_S = 0.01


@caravel.task
def repeat_bytes(seed: bytes, repeat_count: int, duration_s: float) -> bytes:
    time.sleep(duration_s)
    return seed * repeat_count


class RunTimer:
    """Times runs whose tasks only sleep and allocate their outputs."""

    def __init__(self, client: caravel.Client) -> None:
        self.map_saving_times_s: list[float] = []  # From a map's last function to its last commit.
        self._client = client
        self._unchecked_runs: list[tuple[caravel.Run, list[bytes], int]] = []

    def time_run(self, output_mb: float, output_count: int = 1, duration_s: float = 0.0) -> float:
        seeds = [os.urandom(SEED_SIZE) for _ in range(output_count)]
        repeat_count = int(output_mb * 1e6) // SEED_SIZE
        start_time = time.monotonic()
        run = self._client.submit(
            [repeat_bytes.bind(seed, repeat_count, duration_s) for seed in seeds]
        )
        run.wait()
        self._unchecked_runs.append((run, seeds, repeat_count))
        return time.monotonic() - start_time

    def time_runs(self, output_mb: float, interval_s: float, stop: threading.Event) -> list[float]:
        times_s = []
        while not stop.wait(interval_s):
            times_s.append(self.time_run(output_mb))
        return times_s

    def check_results(self) -> float:
        """Read, check and delete the runs so far, and return the longest read's duration."""
        read_times_s = []
        while self._unchecked_runs:
            run, seeds, repeat_count = self._unchecked_runs.pop()
            start_time = time.monotonic()
            outputs = run.result()
            read_times_s.append(time.monotonic() - start_time)
            for seed, output in zip(seeds, outputs, strict=True):
                if output != seed * repeat_count:
                    raise AssertionError(f"run_id={run.id} has a wrong result")
            if len(tasks := run.list_tasks()) > 1:
                finished_at = max(task.finished_at for task in tasks)
                self.map_saving_times_s.append(max(x.committed_at for x in tasks) - finished_at)
            run.delete()
        return max(read_times_s)


def read_store_traffic() -> int:
    """Return the bytes that the store hosts of a cluster with `--link-mbit` have received."""
    links = psutil.net_io_counters(pernic=True).items()
    return sum(counters.bytes_sent for name, counters in links if name.startswith("server"))


def measure_saving(timer: RunTimer, options: argparse.Namespace) -> dict[str, list[float]]:
    samples = {
        "large_run_alone_s": [timer.time_run(options.large_mb)],
        "large_read_s": [timer.check_results()],
        "small_run_alone_s": [timer.time_run(options.small_mb)],
        "empty_run_alone_s": [timer.time_run(0) for _ in range(10)],
    }
    stop, start_size = threading.Event(), read_store_traffic()
    with ThreadPoolExecutor(options.maps + 2) as pool:
        small_runs = pool.submit(timer.time_runs, options.small_mb, SMALL_RUN_INTERVAL_S, stop)
        empty_runs = pool.submit(timer.time_runs, 0, EMPTY_RUN_INTERVAL_S, stop)
        maps = [
            pool.submit(timer.time_run, options.tile_mb, options.tiles, options.tile_s)
            for _ in range(options.maps)
        ]
        try:
            samples["map_s"] = [future.result() for future in maps]
            samples["store_received_mb"] = [(read_store_traffic() - start_size) / 1e6]
        finally:
            stop.set()
    samples |= {"small_run_s": small_runs.result(), "empty_run_s": empty_runs.result()}
    samples["map_read_s"] = [timer.check_results()]
    return samples | {"map_saving_s": timer.map_saving_times_s[-options.maps :]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=32, slots=2)
    parser.add_argument("--maps", type=int, default=1, help="submitted at once")
    parser.add_argument("--tiles", type=int, default=400, help="per map")
    parser.add_argument("--tile-mb", type=float, default=2.5)
    parser.add_argument("--tile-s", type=float, default=0.0, help="the duration of its function")
    parser.add_argument("--small-mb", type=float, default=13, help="the mix's median run output")
    parser.add_argument("--large-mb", type=float, default=60)
    parser.add_argument("--repeats", type=int, default=3, help="after one warm-up")
    options = parser.parse_args()
    with (
        contextlib.closing(start_cluster(options)) as cluster,
        caravel.connect(cluster.address) as client,
    ):
        timer = RunTimer(client)
        _, *rounds = (measure_saving(timer, options) for _ in range(options.repeats + 1))
        suspicion_count = cluster.read_counters().get("workers_suspected", 0)
    for name in rounds[0]:
        summary = summarize_samples(value for samples in rounds for value in samples[name])
        print(f"{name}: {json.dumps(summary)}")
    print(f"workers_suspected: {suspicion_count}")


if __name__ == "__main__":
    main()
