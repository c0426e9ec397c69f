"""Tasks of different runs draw the same numbers from one generator, without an error.

Each bootstrap replicate is submitted as a run of its own, with the same unseeded generator.
With --control, the replicates are tasks of one run, which raises `SharedGeneratorError`.

Requires NumPy.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_user_session

import caravel

REPLICATE_COUNT = 8


@caravel.task(retries=0)
def compute_bootstrap_mean(values, generator):
    return float(generator.choice(values, len(values)).mean())


def describe_outcome(runs):
    try:
        means = [mean for run in runs for mean in run.result(timeout=120)]
    except caravel.RunFailedError as error:
        is_refused = isinstance(error.__cause__, caravel.SharedGeneratorError)
        return "distinct or refused" if is_refused else str(error)
    if (distinct_count := len(set(means))) == REPLICATE_COUNT:
        return "distinct or refused"
    return f"{distinct_count=} of {REPLICATE_COUNT}"


if __name__ == "__main__":
    generator = np.random.default_rng()
    values = generator.random(1000)
    with start_user_session() as (_, client, _):
        nodes = [compute_bootstrap_mean.bind(values, generator) for _ in range(REPLICATE_COUNT)]
        batches = [nodes] if IS_CONTROL else [[node] for node in nodes]
        got = describe_outcome([client.submit(batch) for batch in batches])
    exit_with_verdict("distinct or refused", got)
