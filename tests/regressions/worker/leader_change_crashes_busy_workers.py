# marks: slow
"""A leader change makes a worker exit with code 70 (CLI11, STO1).

The worker has more than 64 unfinished runs of one shard, and one task that waits for the
recomputation of a lost input. The leader is then restarted with SIGTERM, as in a rolling restart.
With --control the worker has 30 runs.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from _nodes import get_leader, list_logged_errors, list_workers
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, wait_until

import caravel

QUEUED_RUN_COUNT = 30 if IS_CONTROL else 100
MAX_LEADER_CHANGE_COUNT = 30


def wait_for_gate(directory):
    while not Path(directory, "gate").exists():
        time.sleep(0.05)


@caravel.task
def load_tile(directory):
    """Return at once the first time. The recomputation lasts until the gate opens."""
    if Path(directory, "reader_started").exists():
        Path(directory, "recomputation_started").touch()
        wait_for_gate(directory)
    return bytes(100_000)


@caravel.task
def measure_tile(tile, directory):
    Path(directory, "reader_started").touch()
    wait_for_gate(directory)
    return len(tile)


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(workers=1, slots=1, shards=1, memory_limit=256 * MIB) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(measure_tile.bind(load_tile.bind(directory), directory))
        wait_until(Path(directory, "reader_started").exists)
        cluster.restart_node("worker-0")  # SIGKILL, which loses the output of load_tile.
        wait_until(Path(directory, "recomputation_started").exists)
        runs = [client.submit(caravel.task(abs).bind(-i)) for i in range(QUEUED_RUN_COUNT)]
        time.sleep(2)

        got = "no worker exits"
        for change_count in range(1, MAX_LEADER_CHANGE_COUNT + 1):
            leader = get_leader(cluster)
            os.kill(leader.pid, signal.SIGTERM)
            wait_until(
                lambda: not any(n.is_alive for n in cluster.list_nodes() if n.pid == leader.pid)
            )
            cluster.restart_node(leader.name)
            time.sleep(2 + 0.13 * change_count % 0.7)  # Varies the phase of the heartbeat timer.
            if not list_workers(cluster)[0].is_alive:
                got = f"the worker exits at leader change {change_count}: {list_logged_errors(cluster)}"
                break
        else:
            Path(directory, "gate").touch()
            assert run.result(timeout=HANG_TIMEOUT_S) == 100_000
            assert [item.result(timeout=HANG_TIMEOUT_S) for item in runs] == list(
                range(QUEUED_RUN_COUNT)
            )
    exit_with_verdict("no worker exits", got)


if __name__ == "__main__":
    main()
