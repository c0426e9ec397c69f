"""Unnamed `get` runs with `checkpoint=True` occupy far more than 64 MiB of the store.

The client counts only a run's final outputs. With --control, no task is checkpointed.
"""

import sys
import time

import dask.array as da
from _support import poll_until

import caravel

MAX_RETAINED_SIZE = 64 * 2**20
RUN_COUNT = 5


def measure_stored_size(client):
    return sum(usage.stored_size for usage in client.list_usage())


def main():
    with caravel.LocalCluster(2, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        for seed in range(RUN_COUNT):
            array = da.random.default_rng(seed).random(6_000_000, chunks=1_000_000)
            anomaly = (array - array.mean()).max()
            anomaly.compute(scheduler=client.get, checkpoint="--control" not in sys.argv)
        time.sleep(2)  # The usage must include the last run.
        poll_until(lambda: measure_stored_size(client) <= MAX_RETAINED_SIZE)
        stored_size = measure_stored_size(client)
    print(f"expected stored_size<={MAX_RETAINED_SIZE}, got {stored_size}")
    return int(stored_size > MAX_RETAINED_SIZE)


if __name__ == "__main__":
    sys.exit(main())
