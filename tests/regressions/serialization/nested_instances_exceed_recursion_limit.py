# shared-cluster: 2
"""A chain of 290 frozen dataclass instances can no longer be an output.

With `--control`, the class is not frozen.
"""

import dataclasses

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@dataclasses.dataclass(frozen=not IS_CONTROL)
class Step:
    previous: object


@caravel.task
def build_history():
    step = None
    for _ in range(290):
        step = Step(step)
    return step


@caravel.task
def count_steps(step):
    count = 0
    while step:
        step, count = step.previous, count + 1
    return count


if __name__ == "__main__":
    node = count_steps.bind(build_history.bind())
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict(290, got)
