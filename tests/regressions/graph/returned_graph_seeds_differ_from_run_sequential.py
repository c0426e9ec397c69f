# shared-cluster: 2
"""A seeded returned graph draws other numbers on a cluster than in `run_sequential` (RND2).

It passes on an input of 800 KB. With --control that input has 16 bytes.
"""

import random

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def draw_number(*inputs):
    return round(random.random(), 4)


@caravel.task
def build_chain(scene):
    node = scene
    for _ in range(8):
        node = draw_number.bind(node)
    return [draw_number.bind(), node]


if __name__ == "__main__":
    node = build_chain.bind(caravel.task(np.zeros).bind(2 if IS_CONTROL else 100_000))
    random.seed(0)
    expected = caravel.run_sequential(node)
    with start_value_cluster() as cluster, cluster.connect() as client:
        random.seed(0)
        got = client.submit(node).result(TIMEOUT_S)
    exit_with_verdict(expected, got)
