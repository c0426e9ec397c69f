"""A lazy partition whose 50,000 items share one lookup table copies that table for each item.

With --control, the partition is a list.
"""

import sys

import dask.bag as db

import caravel

ITEM_COUNT = 50_000
TIMEOUT_S = 60


def pair_with_names(_partition, is_lazy):
    names = {index: str(index) for index in range(ITEM_COUNT)}
    items = ((index, names) for index in range(ITEM_COUNT))
    return items if is_lazy else list(items)


def main():
    items = db.from_sequence([0, 1]).map_partitions(pair_with_names, "--control" not in sys.argv)
    with caravel.LocalCluster(1, 1) as cluster, cluster.connect() as client:
        try:
            actual = len(items.compute(scheduler=client.get, task_timeout=TIMEOUT_S, retries=0))
        except caravel.RunFailedError as error:
            actual = str(error).splitlines()[0]
    print(f"expected {2 * ITEM_COUNT} items, got {actual}")
    return int(actual != 2 * ITEM_COUNT)


if __name__ == "__main__":
    sys.exit(main())
