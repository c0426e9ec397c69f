"""Measure first runs, and the cost of a task that needs a new executor."""

import argparse
import contextlib
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import caravel
from benchmarks.harness.resources import read_machine_cpu_s


def use_nothing(duration_s: float, index: int) -> int:
    time.sleep(duration_s)
    return index


def use_numpy(duration_s: float, index: int) -> int:
    import numpy as np

    time.sleep(duration_s)
    return int(np.full(2000, index).max())


def use_rasterio(duration_s: float, index: int) -> int:
    import rasterio

    return int(rasterio.Affine.scale(use_numpy(duration_s, index)).a)


def use_xarray_and_sklearn(duration_s: float, index: int) -> int:
    import sklearn.ensemble
    import xarray as xr

    model = sklearn.ensemble.RandomForestClassifier(random_state=use_numpy(duration_s, index))
    return int(xr.DataArray([model.random_state]).max())


FUNCTIONS = [use_nothing, use_numpy, use_rasterio, use_xarray_and_sklearn]


def time_run_s(client: caravel.Client, function, duration_s: float, width: int) -> float:
    start_time = time.monotonic()
    task = caravel.task(function)
    result = client.submit([task.bind(duration_s, index) for index in range(width)]).result()
    assert result == list(range(width))
    return time.monotonic() - start_time


def measure_first_runs(worker_count: int) -> None:
    """Fill every slot once with a task of 0.4 s."""
    with caravel.LocalCluster(workers=worker_count, slots=8) as cluster:
        for label, user in [("new cluster", "ada"), ("new user", "bob"), ("new user", "eve")]:
            with cluster.connect(user) as client:
                first_s, second_s = (
                    time_run_s(client, use_xarray_and_sklearn, 0.4, 8 * worker_count)
                    for _ in range(2)
                )
            print(f"{label}: first run {first_s:.2f} s, second run {second_s:.2f} s", flush=True)


def measure_new_executors(function, run_count: int, stream_count: int) -> None:
    """Compare one-task runs of one client with those of more clients than a worker keeps."""
    with contextlib.ExitStack() as stack:
        cluster = caravel.LocalCluster(1, slots=stream_count, shards=1, memory_limit=64 * 2**20)
        stack.enter_context(cluster)
        clients = [stack.enter_context(cluster.connect()) for _ in range(4 * stream_count + 4)]
        threads = stack.enter_context(ThreadPoolExecutor(stream_count))

        def time_paced_run_s(client: caravel.Client) -> float:
            time.sleep(0.03)
            return time_run_s(client, function, 0.0, 1)

        list(map(time_paced_run_s, clients))
        texts = []
        for client_count in (1, len(clients)):
            start_cpu_s = read_machine_cpu_s()
            sequence = [clients[index % client_count] for index in range(run_count)]
            latency_ms = 1e3 * statistics.median(threads.map(time_paced_run_s, sequence))
            cpu_ms = 1e3 * (read_machine_cpu_s() - start_cpu_s) / run_count
            texts.append(f"{latency_ms:.1f} ms, CPU {cpu_ms:.1f} ms")
        print(f"{function.__name__}: same executor {texts[0]}; new executor {texts[1]}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=32, help="for the first runs")
    parser.add_argument("--runs", type=int, default=300, help="per cost measurement")
    parser.add_argument("--streams", type=int, default=4, help="concurrent runs")
    options = parser.parse_args()
    if options.workers:
        measure_first_runs(options.workers)
    for function in FUNCTIONS if options.runs else ():
        measure_new_executors(function, options.runs, options.streams)


if __name__ == "__main__":
    main()
