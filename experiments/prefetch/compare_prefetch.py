"""Time two graphs on one cluster with TLS, alternately with and without each kind of prefetch.

Run from the repository root with PYTHONPATH=.:experiments/prefetch set.
"""

import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import caravel
from benchmarks.payloads import MB, prepare_cluster_directory

ROUND_COUNT = 3


@caravel.task
def create_payload(size, duration_s, *inputs):
    time.sleep(duration_s)
    return bytes(size)


@caravel.task
def sum_lengths(duration_s, *inputs):
    time.sleep(duration_s)
    return sum(map(len, inputs))


def build_queued_pairs():
    """All readers become ready at once, and most have one input on another worker."""
    tiles = [create_payload.bind(20 * MB, 0) for _ in range(96)]
    barrier = create_payload.bind(0, 0, *[sum_lengths.bind(0, tile) for tile in tiles])
    readers = [sum_lengths.bind(0.05, barrier, *tiles[index::48]) for index in range(48)]
    return readers, [40 * MB] * 48


def build_join():
    return sum_lengths.bind(0, *[create_payload.bind(5 * MB, 0.03) for _ in range(120)]), 600 * MB


def main():
    durations_s = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as switches:
        switch_path = Path(switches, "disabled")
        os.environ["PREFETCH_SWITCH_PATH"] = str(switch_path)
        prepare_cluster_directory(Path(directory), uses_tls=True)
        with (
            caravel.LocalCluster(workers=4, slots=1, directory=directory) as cluster,
            cluster.connect() as client,
        ):
            for build_graph in (build_queued_pairs, build_join):
                for is_enabled in [True] + [False, True] * ROUND_COUNT:
                    switch_path.touch()
                    if is_enabled:
                        switch_path.unlink()
                    outputs, expected = build_graph()
                    start_time = time.monotonic()
                    assert client.submit(outputs).result() == expected
                    duration_s = round(time.monotonic() - start_time, 2)
                    durations_s[build_graph.__name__, is_enabled].append(duration_s)
    for key, samples in durations_s.items():
        print(*key, statistics.median(samples[-ROUND_COUNT:]), samples[-ROUND_COUNT:])


if __name__ == "__main__":
    main()
