"""`reuse=` of another user's shared run fails if it recomputes a task that drew random numbers.

docs/random-numbers.md: such a task "keeps its numbers". One of its two readers is changed.
With --control, the owner submits the second run.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


@caravel.task
def draw_sample():
    return np.random.random(1000)


@caravel.task
def sum_sample(sample, label):
    return float(sample.sum())


def build_graph(label):
    sample = draw_sample.bind()
    return [sum_sample.bind(sample, "unchanged"), sum_sample.bind(sample, label)]


if __name__ == "__main__":
    with start_multi_user_cluster() as (cluster, directory):
        paths = [issue_user_file(cluster, directory, name) for name in ("ada", "bob")]
        with caravel.connect(paths[0]) as owner, caravel.connect(paths[1]) as other:
            (first_run := owner.submit(build_graph("old"), shared=True)).wait(60)
            run = (owner if IS_CONTROL else other).submit(build_graph("new"), reuse=first_run.id)
            try:
                got = "equal sums" if len(set(run.result(timeout=60))) == 1 else "different sums"
            except caravel.RunFailedError as error:
                got = str(error).splitlines()[0][:150]
    exit_with_verdict("equal sums", got, got == "equal sums")
