"""Time runs of short tasks that read a few large inputs of very uneven popularity."""

import argparse
import contextlib
import json
import random
import time

from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.workloads import functions

INPUT_COUNT = 8
INPUT_SIZE = 50_000_000
TASK_DURATION_S = 0.05
TASKS_PER_SLOT = 8


def read_arrays(duration_s, *arrays):
    time.sleep(duration_s)
    return functions.sum_ends(*arrays)


def build_graph(options, seed):
    """Return the graph and its result. Each task reads two Zipf-distributed inputs."""
    generator, indices, expected = random.Random(seed), range(INPUT_COUNT), 0
    size = round(options.scale * INPUT_SIZE)
    graph = {f"input-{index}": (functions.create_array, size, index) for index in indices}
    keys = [f"task-{index}" for index in range(TASKS_PER_SLOT * options.workers * options.slots)]
    for key in keys:
        first, second = generator.choices(indices, [1 / (1 + index) for index in indices], k=2)
        graph[key] = (read_arrays, TASK_DURATION_S, f"input-{first}", f"input-{second}")
        expected += 2 * first + 4 * second
    return graph | {"total": (sum, keys)}, expected


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=32, slots=8)
    parser.add_argument("--scale", type=float, default=1, help="of the 50 MB inputs")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    engine, durations_s = load_engine(options.engine), []
    with (
        contextlib.closing(engine.start_cluster(options)) as cluster,
        contextlib.closing(engine.Client(options, cluster.address)) as client,
    ):
        for seed in range(options.repeats):
            graph, expected = build_graph(options, seed)
            start_time = time.monotonic()
            if (result := client.compute_last_key(graph)) != expected:
                raise AssertionError(f"{result=} differs from {expected=}")
            durations_s.append(round(time.monotonic() - start_time, 2))
        received_size = cluster.read_counters().get("received_bytes", 0) / options.repeats
    copy_count = received_size / (options.scale * INPUT_SIZE * options.workers)
    report = {"durations_s": durations_s, "work_per_slot_s": TASKS_PER_SLOT * TASK_DURATION_S}
    print(json.dumps(report | {"copies_per_worker": round(copy_count, 1)}))


if __name__ == "__main__":
    main()
