"""The executor calls the user's replacement of `time.time`, and so advances the task's fake clock.

`--control` replaces `time.time_ns`, which the executor does not call.
"""

import time
from unittest import mock

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel

TICKS = iter(range(100, 10**6, 60))


def read_fake_clock():
    return next(TICKS)


@caravel.task
def read_clock():
    return time.time_ns() if IS_CONTROL else time.time()


if __name__ == "__main__":
    with mock.patch("time.time_ns" if IS_CONTROL else "time.time", read_fake_clock):
        node = read_clock.bind()
        expected = read_clock()
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(node).result(60)
    exit_with_verdict(expected, result)
