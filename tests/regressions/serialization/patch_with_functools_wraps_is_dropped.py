# shared-cluster: 2
"""A patch of an installed function that uses `functools.wraps` does not reach tasks (VAL22, VAL1).

The task silently calls the original. With --control the patch has no `functools.wraps`.
"""

import functools
import statistics

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90

original_mean = statistics.mean


def compute_valid_mean(values):
    return original_mean([value for value in values if value != -9999])


if not IS_CONTROL:
    compute_valid_mean = functools.wraps(original_mean)(compute_valid_mean)
statistics.mean = compute_valid_mean


@caravel.task
def compute_mean_height(heights):
    return statistics.mean(heights)


if __name__ == "__main__":
    heights = [10, 20, -9999]
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit(compute_mean_height.bind(heights)).result(TIMEOUT_S)
    exit_with_verdict(compute_mean_height(heights), got)
