"""A key takes two different arguments as equal if the function's state also holds them.

In the case `constant`, `Landsat.DEFAULT` and `Sentinel.DEFAULT` count as one argument. In `view`,
two rows with other values do. The control passes copies.
"""
# case: constant
# case: view

import copy
import sys

import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Landsat:
    def __init__(self, resolution):
        self.resolution = resolution


class Sentinel:
    def __init__(self, resolution):
        self.resolution = resolution


Landsat.DEFAULT, Sentinel.DEFAULT = Landsat(30), Sentinel(10)


@caravel.task
def get_resolution(sensor):
    return sensor.resolution


@caravel.task
def compute_mean(row):
    return float(row.sum() / SCENE.shape[1])


def build_node(index):
    global SCENE
    prepare = copy.copy if IS_CONTROL else lambda value: value
    if "view" in sys.argv:
        SCENE = np.full((2, 4), [30.0, 10.0][index])
        return compute_mean.bind(prepare(SCENE[0]))
    return get_resolution.bind(prepare([Landsat.DEFAULT, Sentinel.DEFAULT][index]))


with start_value_cluster() as cluster, cluster.connect() as client:
    assert client.submit(build_node(0), idempotency_key="daily").result(TIMEOUT_S) == 30
    got = describe_outcome(
        lambda: client.submit(build_node(1), idempotency_key="daily").result(TIMEOUT_S)
    )
exit_with_verdict("IdempotencyKeyError", str(got).partition(":")[0])
