"""An iterator whose items are valid only until the next one gives wrong results between tasks.

`itertools.groupby` arrives with empty groups, and a generator that refills one buffer arrives as
copies of its last item. No error is raised. With --control, the producers copy each item.
"""

import itertools
import sys

import dask
import dask.bag as db
import numpy as np

import caravel

IS_CONTROL = "--control" in sys.argv


def group_readings(readings):
    groups = itertools.groupby(readings, key=lambda reading: reading[0])
    return ((key, list(group)) for key, group in groups) if IS_CONTROL else groups


def count_group(item):
    return item[0], len(list(item[1]))


def read_windows(window_count):
    window = np.empty(4)
    for index in range(window_count):
        window[:] = index  # As `dataset.read(out=window)` does.
        yield window.copy() if IS_CONTROL else window


def sum_windows(windows, scale):
    return [float(window.sum()) * scale for window in windows]


def compute_results(scheduler):
    readings = [(field, index) for field in "abcd" for index in range(3)]
    groups = db.from_sequence(readings, npartitions=2).map_partitions(group_readings)
    sums = dask.delayed(sum_windows)(dask.delayed(read_windows)(3), dask.delayed(float)(1))
    return {
        "group_sizes": groups.repartition(1).map(count_group).compute(scheduler=scheduler),
        "window_sums": sums.compute(scheduler=scheduler),
    }


def main():
    expected = compute_results("sync")
    with caravel.LocalCluster(2, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        actual = compute_results(client.get)
    print(f"expected {expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
