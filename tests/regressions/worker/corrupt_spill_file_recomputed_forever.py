"""WRK19, P1: after a corrupt copy, an input must come from another copy or be recomputed.

One byte of a spilled output is damaged. Its reader is on a worker with too few slots for the
producer, so the recomputation runs on the holder. The holder finds an object with the same digest
in its store, keeps that corrupt one and drops the new bytes. The reader's fetch fails again, and
the function is recomputed without end.

With --control, the file is not damaged.
"""

import tempfile
import time
from pathlib import Path

import numpy as np
from _nodes import list_live_workers
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster, wait_until

import caravel

MIB = 2**20


@caravel.task(cpus=2)
def load_scene():
    return np.ones(40 * MIB, np.uint8)


@caravel.task(cpus=2)  # On the holder, so that the reader's worker prefetches nothing.
def wait_for_gate(gate_path):
    while not gate_path.exists():
        time.sleep(0.02)


@caravel.task(memory=100 * MIB)
def count_pixels(scene, gate):
    return int(scene.sum())


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(slots=4, memory_limit=32 * MIB) as cluster,
        cluster.connect() as client,
    ):
        (holder,) = list_live_workers(cluster)
        cluster.add_worker(slots=1, memory_limit=256 * MIB)
        gate_path = Path(directory, "gate")
        run = client.submit(count_pixels.bind(load_scene.bind(), wait_for_gate.bind(gate_path)))
        wait_until(lambda: run.get_info().committed_count == 1)
        (spill_path,) = (holder.directory / "spill").iterdir()
        if not IS_CONTROL:
            with open(spill_path, "r+b") as file:
                file.seek(MIB)
                file.write(b"\2")
        gate_path.touch()
        outcome = get_run_outcome(run)
        print("restore_count:", max(task.restore_count for task in run.list_tasks()))
    exit_with_verdict(40 * MIB, outcome)


if __name__ == "__main__":
    main()
