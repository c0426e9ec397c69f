"""Measures how closely a user's running tasks follow `max_slots`, over several shards.

python benchmarks/quota_accuracy.py --task-s 0.01 0.1 3 --fault none worker leader change
"""

import argparse
import os
import signal
import tempfile
import time
from pathlib import Path

import caravel

SETTLING_S = 2.0
SAMPLE_INTERVAL_S = 0.002


@caravel.task
def hold_slot(directory, duration_s, index, previous=None):
    """Log the start before the end, so that an attempt that is killed counts too."""
    with Path(directory, str(os.getpid())).open("a") as log:
        log.write(f"{time.time()} ")
        log.flush()
        time.sleep(duration_s * (0.5 + index * 0.618 % 1))
        log.write(f"{time.time()}\n")
    return index


def read_intervals(directory, fault_time, end_time):
    """An attempt without an end was killed with its worker, or by the cancellation."""
    intervals = []
    for path in directory.iterdir():
        for line in path.read_text().splitlines():
            times = list(map(float, line.split()))
            if len(times) == 1:
                times.append(fault_time if times[0] < fault_time else end_time)
            intervals.append(times)
    return intervals


def sample_slot_counts(intervals, start_time, end_time):
    events = sorted([(start, 1) for start, _ in intervals] + [(end, -1) for _, end in intervals])
    counts, count, sample_time = [], 0, start_time
    for event_time, change in [*events, (end_time, 0)]:
        while sample_time < min(event_time, end_time):
            counts.append(count)
            sample_time += SAMPLE_INTERVAL_S
        count += change
    return counts


def build_chains(directory, task_s, task_count, chain_length):
    nodes = []
    for first_index in range(0, task_count, chain_length):
        node = None
        for index in range(first_index, first_index + chain_length):
            node = hold_slot.bind(str(directory), task_s, index, node)
        nodes.append(node)
    return nodes


def select_killed_nodes(cluster, fault):
    if fault == "worker":
        return [node for node in cluster.list_nodes() if node.role == "worker"][:2]
    return [node for node in cluster.list_nodes() if node.is_leader] if fault == "leader" else []


def measure_case(cluster, client, options, task_s, fault):
    max_slots, duration_s = options.max_slots, options.duration_s
    client.set_quota("admin", None if options.no_quota else max_slots)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        task_count = int(2 * max_slots * (duration_s + 2 * task_s + 5) / task_s / options.runs)
        graph = build_chains(directory, task_s, task_count, options.chain_length)
        runs = [client.submit(graph) for _ in range(options.runs)]
        start_time = fault_time = time.time()
        time.sleep(SETTLING_S)
        killed_nodes = select_killed_nodes(cluster, fault)
        for node in killed_nodes:
            os.kill(node.pid, signal.SIGKILL)
        if fault == "change":
            client.set_quota("admin", max_slots := max(max_slots // 2, 1))
        if fault != "none":
            fault_time = time.time()
        end_time = fault_time + SETTLING_S + duration_s
        time.sleep(end_time - time.time())
        for run in runs:
            run.cancel()
        for node in killed_nodes:
            cluster.restart_node(node.name)
        time.sleep(SETTLING_S)
        intervals = read_intervals(directory, fault_time, end_time)
    peak_count = max(sample_slot_counts(intervals, start_time - 1, end_time))
    counts = sample_slot_counts(intervals, fault_time + SETTLING_S, end_time)
    print(
        f"{task_s=} {fault=} {max_slots=}: mean={sum(counts) / len(counts) / max_slots:.1%} "
        f"max={max(counts)} after {SETTLING_S} s, and {peak_count} at any time",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--max-slots", type=int, default=20)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--chain-length", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=5.0)
    parser.add_argument("--task-s", type=float, nargs="+", default=[0.1])
    parser.add_argument(
        "--no-quota", action="store_true", help="For comparison: give it a cluster of that size."
    )
    faults = ["none", "worker", "leader", "change"]
    parser.add_argument("--fault", nargs="+", choices=faults, default=["none"])
    options = parser.parse_args()
    for fault in options.fault:
        with (
            caravel.LocalCluster(
                workers=options.workers, slots=8, shards=options.shards, replicas=3
            ) as cluster,
            cluster.connect() as client,
        ):
            with tempfile.TemporaryDirectory() as name:  # Starts the executors.
                client.submit(build_chains(name, 0.5, 16 * options.workers, 1)).result()
            for task_s in options.task_s:
                measure_case(cluster, client, options, task_s, fault)


if __name__ == "__main__":
    main()
