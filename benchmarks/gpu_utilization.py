"""Measure how busy a GPU stays while CPU tasks feed it, and whether its memory changes users.

Usage: PYTHONPATH=examples python -m benchmarks.gpu_utilization DIRECTORY

Without `nvidia-smi` it runs on the CPU, and reports only the share of time in functions.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

import segment_tiles as example

import caravel

SAMPLE_INTERVAL_MS = 100
HELD_MEMORY_SHARE = 0.8


@contextlib.contextmanager
def sample_utilization():
    """Yield a list that gets the time and the driver's utilization, in percent."""
    samples = []
    if not shutil.which("nvidia-smi"):
        yield samples
        return
    command = ["nvidia-smi", "--query-gpu=utilization.gpu", "--format=csv,noheader,nounits"]
    command += ["--id=0", f"--loop-ms={SAMPLE_INTERVAL_MS}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        lines = ((time.time(), int(line)) for line in process.stdout)
        threading.Thread(target=lambda: [samples.append(x) for x in lines], daemon=True).start()
        try:
            yield samples
        finally:
            process.terminate()


def measure_run(client, paths, batch_size, samples):
    start_time = time.time()
    run = client.submit(example.build_accuracies(paths, batch_size))
    accuracy, run_s = statistics.mean(run.result()), time.time() - start_time
    tasks = [task for task in run.list_tasks() if task.name == "segment_tiles"]
    start, stop = min(x.started_at for x in tasks), max(x.finished_at for x in tasks)
    durations_s = [task.finished_at - task.started_at for task in tasks]
    values = [value for at, value in samples if start <= at <= stop]
    print(
        f"{batch_size=} tile_count={len(paths)} {accuracy=:.4f} {run_s=:.2f} "
        f"first_start_s={start - start_time:.2f} span_s={stop - start:.2f} "
        f"task_ms={1000 * statistics.median(durations_s):.1f} "
        f"gap_ms={1000 * (stop - start - sum(durations_s)) / len(tasks):.2f} "
        f"function_share={sum(durations_s) / (stop - start):.1%} "
        f"utilization={statistics.mean(values or [float('nan')]):.1f}%",
        flush=True,
    )


@caravel.task(**example.GPU_OPTIONS)
def measure_loop(paths, repeat_count):
    """Return the seconds per tile of the same function, in a loop over tiles that are in memory."""
    tiles = list(map(example.load_tile, paths))
    start_time = time.monotonic()
    for _ in range(repeat_count):
        example.segment_tiles(tiles)
    return (time.monotonic() - start_time) / repeat_count / len(tiles)


@caravel.task(**example.GPU_OPTIONS, retries=0)
def hold_memory():
    """PyTorch's allocator keeps a freed block, so the executor holds it until it exits."""
    import torch

    if not torch.cuda.is_available():
        return os.getpid(), None
    free_size, total_size = torch.cuda.mem_get_info()
    torch.empty(int(HELD_MEMORY_SHARE * total_size), dtype=torch.uint8, device="cuda")
    return os.getpid(), f"{free_size / 2**30:.1f} of {total_size / 2**30:.1f} GiB free at its start"


@caravel.task(pool="gpu")
def count_visible_devices():
    import torch

    return torch.cuda.device_count()


def measure_user_changes(cluster):
    with cluster.connect(user="ana") as first, cluster.connect(user="ben") as second:
        for client, user in [(first, "ana"), (first, "ana"), (second, "ben"), (first, "ana")] * 2:
            start_time = time.monotonic()
            pid, text = client.submit(hold_memory.bind()).result()
            print(f"{user=} {pid=} run_s={time.monotonic() - start_time:.2f} {text}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--tile-count", type=int, default=1024)
    parser.add_argument("--tile-size", type=int, default=1024)
    parser.add_argument("--width", type=int, default=128)
    parser.add_argument("--slots", type=int, default=6, help="of each of two CPU workers")
    options = parser.parse_args()
    with caravel.LocalCluster(workers=2, slots=options.slots) as cluster:
        cluster.add_worker(slots=1, **example.GPU_OPTIONS)
        with cluster.connect() as client, sample_utilization() as samples:
            sizes = min(options.tile_count, 128), options.tile_size, options.width
            files = example.prepare_files(client, options.directory, *sizes)
            paths = [files[index % len(files)] for index in range(options.tile_count)]
            for batch_size in (8, 1, 8, 1, 8, 1):
                measure_run(client, paths, batch_size, samples)
            start_time = time.time()
            tile_s = client.submit(measure_loop.bind(paths[:8], len(paths) // 16)).result()
            values = [value for at, value in samples if at > start_time + 1] or [float("nan")]
            print(f"loop: tile_ms={1000 * tile_s:.2f} utilization={statistics.median(values)}%")
            print("devices without `gpu`:", client.submit(count_visible_devices.bind()).result())
            print("torch in the client:", "torch" in sys.modules, flush=True)
        measure_user_changes(cluster)


if __name__ == "__main__":
    main()
