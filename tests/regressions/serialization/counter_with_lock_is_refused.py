# shared-cluster: 2
"""A `Counter` or `defaultdict` subclass whose `__init__` creates a lock can no longer be sent.

With `--control`, the attribute is a picklable context manager.
"""

import collections
import contextlib
import threading

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class SafeCounter(collections.Counter):
    def __init__(self, *arguments):
        self.lock = contextlib.nullcontext() if IS_CONTROL else threading.Lock()
        super().__init__(*arguments)


@caravel.task
def count_labels():
    return SafeCounter("aab")


@caravel.task
def read_counts(counter):
    with counter.lock:
        return dict(counter)


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = [
            describe_outcome(lambda: client.submit(read_counts.bind(value)).result(TIMEOUT_S))
            for value in (count_labels.bind(), SafeCounter("aab"))
        ]
    exit_with_verdict([{"a": 2, "b": 1}] * 2, got)
