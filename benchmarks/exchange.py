"""Time an all-to-all exchange through `node[key]`, with its bytes and the CPU time of each role."""

import argparse
import contextlib
import random
import time
from typing import Any

import numpy as np

import caravel
from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.harness.resources import CpuMeter

COUNTER_NAMES = "received_bytes", "spilled_bytes"


@caravel.task
def split_scene(index: int, count: int, length: int, kind: str) -> Any:
    rows = np.repeat(np.arange(count, dtype="int32") + index, length).reshape(count, length)
    if kind == "rows":  # An array has no parts.
        return rows
    if kind == "records":
        return {f"field-{i}": {"scene": index, "pixels": row.copy()} for i, row in enumerate(rows)}
    return list(rows)


@caravel.task
def merge_pieces(pieces: list[Any]) -> int:
    return int(np.concatenate([x["pixels"] if type(x) is dict else x for x in pieces]).sum())


def measure_exchange(cluster: Any, client: caravel.Client, options: argparse.Namespace) -> None:
    producer_count, reader_count = options.producers, options.readers or options.producers
    length = options.total_mb * 250_000 // (producer_count * reader_count)
    counters, meter = cluster.read_counters(), CpuMeter(cluster.list_process_roles())
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    scenes = split_scene.map(
        range(producer_count), count=reader_count, length=length, kind=options.kind
    )
    keys = [f"field-{i}" if options.kind == "records" else i for i in range(reader_count)]
    outputs = [merge_pieces.bind([scene[key] for scene in scenes]) for key in keys]
    built_s = time.monotonic()
    run = client.submit(outputs)
    submitted_s = time.monotonic()
    if options.kill_after is not None:
        time.sleep(options.kill_after)
        cluster.inject_fault("kill-worker", random.Random(0))
    result = run.result()
    finished_s, client_cpu_s = time.monotonic(), time.process_time() - start_cpu_s
    meter.stop(cluster.list_process_roles())
    assert result == [length * sum(range(i, i + producer_count)) for i in range(reader_count)]
    tasks, totals = run.list_tasks(), cluster.read_counters()
    times = [task.committed_at for task in tasks if task.name == "split_scene"]
    split_s = max(filter(None, times)) - min(task.ready_at or 0 for task in tasks)
    sizes = {name: totals.get(name, 0) - counters.get(name, 0) for name in COUNTER_NAMES}
    cpu_times_s = {"client": client_cpu_s, **meter.totals_s}
    print(
        f"total {finished_s - start_s:.2f} s: build {built_s - start_s:.2f}, submit "
        f"{submitted_s - built_s:.2f}, run {finished_s - submitted_s:.2f}, of it splits "
        f"{split_s:.2f}; {len(tasks)} tasks, {sum(x.restore_count for x in tasks)} restores;",
        *(f"{name} {size / 1e6:.0f} MB;" for name, size in sizes.items()),
        "CPU s:",
        *(f"{role} {cpu_s:.1f}" for role, cpu_s in cpu_times_s.items()),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=8, slots=2)
    parser.add_argument("--producers", type=int, default=500)
    parser.add_argument("--readers", type=int, help="by default as many as producers")
    parser.add_argument("--total-mb", type=int, default=1000)
    parser.add_argument("--kind", choices=["arrays", "records", "rows"], default="arrays")
    parser.add_argument("--kill-after", type=float, help="seconds after each submission")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        contextlib.closing(load_engine("caravel").start_cluster(options)) as cluster,
        caravel.connect(cluster.address) as client,
    ):
        for _ in range(options.repeats):
            measure_exchange(cluster, client, options)


if __name__ == "__main__":
    main()
