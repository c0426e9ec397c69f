# marks: slow
"""After one worker crash, a shard with three healthy replicas serves nobody (DUR1, WRK1, LIM1).

The worker held 150,000 outputs of 600 bytes. The leader offers each recomputation again every 0.5 s
until it is claimed, and one pass over them takes longer than that, so its event loop does little else.
With --control the worker held 5,000 outputs.
"""

import tempfile
import time
from pathlib import Path

from _nodes import list_logged_errors
from _support import IS_CONTROL, MIB, exit_with_verdict, wait_until

import caravel

TASK_COUNT = 5_000 if IS_CONTROL else 150_000
OUTPUT_SIZE = 600
REQUEST_TIMEOUT_S = 90  # With the bug, the leader answers nobody for minutes.
REQUEST_COUNT = 4


@caravel.task
def compute_statistics(index):
    return index.to_bytes(4, "big") * (OUTPUT_SIZE // 4)


@caravel.task
def merge_statistics(parts, directory):
    Path(directory, "join_started").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.05)
    return sum(map(len, parts))


def is_submission_served(cluster):
    """Return whether another user's run of one task is saved within `REQUEST_TIMEOUT_S`."""
    with cluster.connect("second") as client:
        try:
            client.submit(caravel.task(abs).bind(-1), timeout=REQUEST_TIMEOUT_S)
        except caravel.ClusterUnavailableError as error:
            print(error)
            return False
    return True


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(workers=1, slots=4, shards=1, memory_limit=512 * MIB) as cluster,
        cluster.connect("first") as client,
    ):
        client.submit(merge_statistics.bind(compute_statistics.map(range(TASK_COUNT)), directory))
        wait_until(Path(directory, "join_started").exists, 1200)
        cluster.restart_node("worker-0")  # SIGKILL, then a new process.
        Path(directory, "gate").touch()
        time.sleep(5)
        served_count = sum(is_submission_served(cluster) for _ in range(REQUEST_COUNT))
        print("dead nodes:", [node.name for node in cluster.list_nodes() if not node.is_alive])
        print("errors in the node logs:", list_logged_errors(cluster))
    exit_with_verdict(f"{REQUEST_COUNT} submissions saved", f"{served_count} submissions saved")


if __name__ == "__main__":
    main()
