"""Time runs with large outputs on a local cluster, and count the bytes that they move."""

import argparse
import contextlib
import json
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import caravel
from benchmarks.workloads import functions
from caravel.cluster.inspection import probe_metrics
from caravel.cluster.local_directory import prepare_local_cluster
from caravel.configuration.certificates import add_certificates
from caravel.configuration.cluster_file import CLUSTER_FILE_NAME, ClusterConfig, save_cluster_config

MB = 10**6

create_array = caravel.task(functions.create_array)
increment_array = caravel.task(functions.increment_array)
sum_ends = caravel.task(functions.sum_ends)
add_values = caravel.task(sum)


class Scenario(NamedTuple):
    build_graph: Callable[[], tuple[Any, int]]  # Returns the output node and its expected value.
    workers: int
    slots: int
    memory_limit: int


def build_chains(chain_count: int, hop_count: int) -> tuple[Any, int]:
    nodes = [create_array.bind(30 * MB, 0) for _ in range(chain_count)]
    for _ in range(hop_count):
        nodes = [increment_array.bind(node) for node in nodes]
    return add_values.bind([sum_ends.bind(node) for node in nodes]), 2 * chain_count * hop_count


def build_broadcast(size: int, reader_count: int) -> tuple[Any, int]:
    array = create_array.bind(size, 1)
    return add_values.bind([sum_ends.bind(array) for _ in range(reader_count)]), 2 * reader_count


def build_join() -> tuple[Any, int]:
    arrays = [create_array.bind(MB, index) for index in range(2000)]
    return sum_ends.bind(*arrays), sum(2 * index * (index + 1) for index in range(2000))


def build_reduction() -> tuple[Any, int]:
    arrays = [create_array.bind(20 * MB, index) for index in range(2000)]
    return sum_ends.bind(caravel.reduce(add_values, arrays, arity=4)), 2 * sum(range(2000))


SCENARIOS = {
    "chain": Scenario(lambda: build_chains(1, 200), 4, 2, 4000 * MB),
    "chains-1x32": Scenario(lambda: build_chains(32, 20), 1, 32, 16_000 * MB),
    "chains-32x1": Scenario(lambda: build_chains(32, 20), 32, 1, 500 * MB),
    "broadcast": Scenario(lambda: build_broadcast(60 * MB, 5000), 200, 2, 300 * MB),
    "join": Scenario(build_join, 16, 2, 4000 * MB),
    "spilled-join": Scenario(build_join, 16, 2, 100 * MB),
    "reduction": Scenario(build_reduction, 8, 4, 2000 * MB),
    "large-output": Scenario(lambda: build_broadcast(2000 * MB, 2), 2, 1, 4000 * MB),
}


def prepare_cluster_directory(directory: Path, uses_tls: bool) -> ClusterConfig:
    """Create a loopback cluster with one shard, which a `LocalCluster` can open."""
    with contextlib.ExitStack() as reservations:
        config = prepare_local_cluster(directory, 0, 1, None, None, reservations)
    if uses_tls:
        config.credentials = add_certificates(config.credentials, directory)
        save_cluster_config(config, directory / CLUSTER_FILE_NAME)
    return config


def measure_scenario(scenario: Scenario, uses_tls: bool, repeat_count: int) -> dict[str, Any]:
    """The first duration includes the page faults of an empty arena. Sizes are per run."""
    durations_s = []
    with tempfile.TemporaryDirectory() as directory:
        config = prepare_cluster_directory(Path(directory), uses_tls)
        with (
            caravel.LocalCluster(
                workers=scenario.workers,
                slots=scenario.slots,
                memory_limit=scenario.memory_limit,
                directory=directory,
            ) as cluster,
            cluster.connect() as client,
        ):
            for _ in range(repeat_count):
                output, expected = scenario.build_graph()
                start_time = time.monotonic()
                result = client.submit(output).result()
                durations_s.append(round(time.monotonic() - start_time, 3))
                if result != expected:
                    raise AssertionError(f"{result=} differs from {expected=}")
            addresses = [node.address for node in cluster.list_nodes() if node.role == "worker"]
            reports = probe_metrics(addresses, config.credentials)
    totals, maxima = Counter(), Counter()
    for report in reports.values():
        totals += Counter(report.values)
        maxima |= Counter(report.values)
    return {
        "durations_s": durations_s,
        "sent_mb": round(totals["worker_sent_bytes_total"] / repeat_count / MB),
        "max_sent_mb": round(maxima["worker_sent_bytes_total"] / repeat_count / MB),
        "spilled_mb": round(totals["worker_spilled_bytes_total"] / repeat_count / MB),
        "max_unevictable_mb": round(maxima["worker_peak_unevictable_bytes"] / MB),
        "failed_fetch_count": totals["worker_failed_fetches_total"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--repeats", type=int, default=4)
    options = parser.parse_args()
    for name in options.scenarios:
        result = measure_scenario(SCENARIOS[name], options.tls, options.repeats)
        print(json.dumps({"scenario": name, "tls": options.tls, **result}), flush=True)


if __name__ == "__main__":
    main()
