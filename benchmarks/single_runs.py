"""Time single runs on an idle cluster of any engine, from submit to the checked result."""

import argparse
import contextlib
import statistics
import time

from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.harness.load import connect_client
from benchmarks.workloads.functions import compute_payload, create_array, increment_array, sum_ends
from benchmarks.workloads.workflow import Graph, generate_keys

MEGABYTE = 10**6


def build_chain() -> Graph:
    keys = generate_keys(1000)
    return {key: (compute_payload, 8, i, *keys[max(i - 1, 0) : i]) for i, key in enumerate(keys)}


def build_array_chain() -> Graph:
    keys = generate_keys(201)
    graph: Graph = {keys[0]: (create_array, 30 * MEGABYTE, 1)}
    graph |= {key: (increment_array, keys[index]) for index, key in enumerate(keys[1:-1])}
    return graph | {keys[-1]: (sum_ends, keys[-2])}


def build_fan_out() -> Graph:
    root, *leaves, join = generate_keys(5002)
    graph: Graph = {root: (compute_payload, 8, 0)}
    graph |= {key: (compute_payload, 8, index, root) for index, key in enumerate(leaves)}
    return graph | {join: (compute_payload, 8, 0, *leaves)}


def build_array_fan_in() -> Graph:
    *sources, join = generate_keys(2001)
    graph: Graph = {key: (create_array, MEGABYTE, index) for index, key in enumerate(sources)}
    return graph | {join: (sum_ends, *sources)}


def evaluate_sequentially(graph: Graph) -> object:
    last_readers = {item: key for key, task in graph.items() for item in task if item in graph}
    values = {}
    for key, (function, *arguments) in graph.items():
        inputs = [values.get(item, item) for item in arguments]
        values[key] = function(*inputs)
        for item in arguments:
            if last_readers.get(item) == key:
                del values[item]
    return values[next(reversed(graph))]


BUILDERS = {
    "chain": build_chain,
    "array-chain": build_array_chain,
    "fan-out": build_fan_out,
    "array-fan-in": build_array_fan_in,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=16, slots=2)
    parser.add_argument("--graphs", nargs="+", choices=BUILDERS, default=BUILDERS)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        contextlib.closing(load_engine(options.engine).start_cluster(options)) as cluster,
        contextlib.closing(connect_client(options, cluster.address)) as client,
    ):
        for name in options.graphs:
            graph = BUILDERS[name]()
            start_time = time.monotonic()
            expected = evaluate_sequentially(graph)
            sequential_s = time.monotonic() - start_time
            times_s = []
            for _ in range(options.repeats + 1):
                graph = BUILDERS[name]()
                start_time = time.monotonic()
                output = client.compute_last_key(graph)
                times_s.append(time.monotonic() - start_time)
                if output != expected:
                    raise AssertionError(f"{name}: {output=} differs from {expected=}")
            first_s, *times_s = times_s
            print(
                f"{name}: {statistics.median(times_s):.3f} s ({min(times_s):.3f} to "
                f"{max(times_s):.3f}), first {first_s:.3f} s, sequential {sequential_s:.3f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
