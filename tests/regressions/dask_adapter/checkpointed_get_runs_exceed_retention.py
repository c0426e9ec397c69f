"""Unnamed `get` runs with `checkpoint=True` occupy far more than 64 MiB of the store.

The client counts only a run's final outputs. With --control, no task is checkpointed.
"""

import sys
import time

import dask.array as da

import caravel

MAX_RETAINED_SIZE = 64 * 2**20
RUN_COUNT = 5


def main():
    with caravel.LocalCluster(2, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        for seed in range(RUN_COUNT):
            array = da.random.default_rng(seed).random(6_000_000, chunks=1_000_000)
            anomaly = (array - array.mean()).max()
            anomaly.compute(scheduler=client.get, checkpoint="--control" not in sys.argv)
        time.sleep(2)
        stored_size = sum(usage.stored_size for usage in client.list_usage())
    print(f"expected stored_size<={MAX_RETAINED_SIZE}, got {stored_size}")
    return int(stored_size > MAX_RETAINED_SIZE)


if __name__ == "__main__":
    sys.exit(main())
