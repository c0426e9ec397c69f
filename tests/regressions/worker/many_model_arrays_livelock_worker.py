# marks: slow
"""A map over a global model with 2,000 arrays never starts, and blocks other runs (P1, LIM1).

Each task's spec lists the ID of every array, and the leader puts up to 1,024 specs in one message.
That message exceeds the frame limit, so the leader closes the worker's connection, and repeats
that with each new connection. With --control the map has 900 tasks instead of 1,100.
"""

import time

import numpy as np
from _nodes import list_logged_errors
from _support import IS_CONTROL, MIB, exit_with_verdict, get_run_progress

import caravel

TREE_COUNT = 2000
TASK_COUNT = 900 if IS_CONTROL else 1100


class Tree:
    def __init__(self, index):
        self.thresholds = np.full(33_000, float(index))  # 264 kB.


FOREST = [Tree(index) for index in range(TREE_COUNT)]


@caravel.task
def classify_tile(index):
    return int(FOREST[index].thresholds[0])


def main():
    with (
        caravel.LocalCluster(workers=1, slots=4, shards=1, memory_limit=2048 * MIB) as cluster,
        cluster.connect("first") as client,
        cluster.connect("second") as other_client,
    ):
        run = client.submit(
            caravel.task(sum).bind(classify_tile.map(range(TASK_COUNT))), timeout=300
        )
        time.sleep(3)
        other_run = other_client.submit(caravel.task(abs).bind(-1))
        got = get_run_progress(run, timeout_s=300)
        other_outcome = get_run_progress(other_run)
        print("errors in the node logs:", list_logged_errors(cluster)[:2])
    exit_with_verdict((sum(range(TASK_COUNT)), 1), (got, other_outcome))


if __name__ == "__main__":
    main()
