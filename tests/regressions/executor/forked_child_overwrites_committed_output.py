"""P2, DUR4, WRK18: successors must read only committed bytes, also if a task forks.

A task forks a child that returns from the task function instead of calling `os._exit`. The child
writes its return value into the arena extent that the worker allocated in advance for the task,
after the parent's output there has been committed. A successor on that worker reads the child's
bytes, and the run completes with a wrong result.

With --control, the child calls `os._exit`.
"""

import os
import time

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster

import caravel


@caravel.task
def load_tile(value, should_fork, previous=None):
    if should_fork and os.fork() == 0:
        time.sleep(0.5)  # Stands in for background work.
        if IS_CONTROL:
            os._exit(0)
        value = -1.0
    return np.full(100_000, value)


@caravel.task
def compute_mean(tile):
    time.sleep(2)
    return float(tile.mean())


def main():
    with start_cluster() as cluster, cluster.connect() as client:
        # The first task gives the worker an estimate of the function's output size.
        tile = load_tile.bind(7.0, True, load_tile.bind(1.0, False))
        outcome = get_run_outcome(client.submit(compute_mean.bind(tile)))
    exit_with_verdict(7.0, outcome)


if __name__ == "__main__":
    main()
