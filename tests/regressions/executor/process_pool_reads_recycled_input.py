"""VAL10, P2: an argument must be a private copy, also in the processes that a task forks.

Tasks keep a `multiprocessing.Pool` for the run with `functools.cache`, and pass it their weights
as `initargs`. The pool's process maps the weights from the worker's arena. Between two tasks the
worker spills the weights and reuses their extent, so the pool computes with another output's bytes.

With --control, the pool gets a copy of the weights.
"""

import functools
import multiprocessing

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster

import caravel

MIB = 2**20
pool_weights = None


def set_pool_weights(weights):
    global pool_weights
    pool_weights = np.frombuffer(weights, np.uint8)


def compute_mean_weight():
    return float(pool_weights.mean())


@functools.cache
def get_pool(weights):
    initial_weights = bytearray(weights) if IS_CONTROL else weights
    return multiprocessing.get_context("fork").Pool(1, set_pool_weights, (initial_weights,))


@caravel.task
def load_weights():
    return bytes([1]) * (4 * MIB)


@caravel.task
def predict(weights, previous):
    return get_pool(weights).apply(compute_mean_weight)


@caravel.task
def load_tile(previous):
    return np.full(4 * MIB, 200, np.uint8)


@caravel.task
def count_tiles(tiles):
    return len(tiles)


def main():
    weights = load_weights.bind()
    first_prediction = predict.bind(weights, None)
    tile_count = count_tiles.bind([load_tile.bind(first_prediction) for _ in range(24)])
    predictions = [first_prediction, predict.bind(weights, tile_count)]
    with start_cluster(memory_limit=64 * MIB) as cluster, cluster.connect() as client:
        outcome = get_run_outcome(client.submit(predictions))
    exit_with_verdict([1.0, 1.0], outcome)


if __name__ == "__main__":
    main()
