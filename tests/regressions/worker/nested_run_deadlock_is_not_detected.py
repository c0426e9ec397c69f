"""A task that waits for its own submission hangs forever if it has `cpus` or `memory` (P1).

dynamic-graphs.md: "If such tasks have every slot, they release them after a few seconds."
Default: one task with `cpus=8` has all 8 slots.
--memory: both functions reserve most of the worker's memory, so 7 slots stay free.
--spare-slot: two tasks with `cpus=2` take 4 of 5 slots, and the inner task needs 2.
--control: 8 tasks without options have all 8 slots.
"""

import subprocess
import sys
import tempfile

from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster

import caravel

MEMORY_LIMIT = 512 << 20

if IS_CONTROL:
    SLOT_COUNT, TASK_COUNT, OUTER_OPTIONS, INNER_OPTIONS = 8, 8, {}, {}
elif "--memory" in sys.argv:
    SLOT_COUNT, TASK_COUNT = 8, 1
    OUTER_OPTIONS = INNER_OPTIONS = {"memory": MEMORY_LIMIT * 3 // 4}
elif "--spare-slot" in sys.argv:
    SLOT_COUNT, TASK_COUNT, OUTER_OPTIONS, INNER_OPTIONS = 5, 2, {"cpus": 2}, {"cpus": 2}
else:
    SLOT_COUNT, TASK_COUNT, OUTER_OPTIONS, INNER_OPTIONS = 8, 1, {"cpus": 8}, {}


@caravel.task(**INNER_OPTIONS)
def measure_tile(index):
    return index


@caravel.task(**OUTER_OPTIONS)
def process_region(cluster_file, index):
    with caravel.connect(cluster_file) as client:
        return client.submit(measure_tile.bind(index)).result()


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(slots=SLOT_COUNT) as cluster,
        cluster.connect() as client,
    ):
        user_file = f"{directory}/ada.toml"
        command = [sys.executable, "-m", "caravel", "user", "issue", "ada", f"--output={user_file}"]
        subprocess.run([*command, f"--cluster={cluster.cluster_file}"], check=True)
        run = client.submit([process_region.bind(user_file, i) for i in range(TASK_COUNT)])
        outcome = get_run_outcome(run)
        print({info.stall_reason for info in client.list_runs()})
    exit_with_verdict(list(range(TASK_COUNT)), outcome)
