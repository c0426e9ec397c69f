# shared-cluster: 2
"""A `functools.wraps` patch of `numpy.mean` fails its tasks. 0.4.0 dropped the patch.

So a tracing wrapper, which gave the right result, now fails the run.
With `--control`, the patch is on `statistics.mean`.
"""

import functools
import statistics

import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


def trace_calls(function):
    @functools.wraps(function)
    def call_function(*arguments, **options):
        print("calling", function.__name__)
        return function(*arguments, **options)

    return call_function


if IS_CONTROL:
    statistics.mean = trace_calls(statistics.mean)
else:
    np.mean = trace_calls(np.mean)


@caravel.task
def compute_means():
    return [float(np.mean([1, 2])), statistics.mean([1, 2])]


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(compute_means.bind()).result(TIMEOUT_S))
    exit_with_verdict([1.5, 1.5], got)
