# case: unpacking
# case: slice
"""A task that alone has a generator gets `SharedGeneratorError`. 0.4.0 gives the direct result.

Only item 0 and item 2 of `prepare` are taken, and only item 0 holds the generator. The graph also
takes item 1, or a slice, of an unrelated output. With --control, it takes that output whole.
"""

import sys

import numpy as np
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel


@caravel.task(retries=0)
def prepare_sampling(seed):
    generator = np.random.default_rng(seed)
    return generator, {"generator": generator, "seed": seed}, 5


@caravel.task(retries=0)
def draw_sample(generator, count):
    return generator.random(count).tolist()


@caravel.task
def get_bounds():
    return 0.0, 1.0


if __name__ == "__main__":
    prepared, bounds = prepare_sampling.bind(7), get_bounds.bind()
    other_nodes = [bounds[:1], bounds[1:]] if "slice" in sys.argv else [bounds[0], bounds[1]]
    outputs = [draw_sample.bind(prepared[0], prepared[2]), bounds if IS_CONTROL else other_nodes]
    expected = np.random.default_rng(7).random(5).tolist()
    with (
        start_multi_user_cluster() as (cluster, _),
        caravel.connect(cluster.cluster_file) as client,
    ):
        try:
            got = client.submit(outputs).result(timeout=60)[0]
        except caravel.RunFailedError as error:
            got = type(error.__cause__).__name__
    exit_with_verdict(expected, got, got == expected)
