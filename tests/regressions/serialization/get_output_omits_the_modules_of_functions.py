# shared-cluster: 2
"""A task cannot load a `get_output` value that refers to a local module's function (REU6).

With --control the value is read with `result` and passed as a literal.
"""

import functools

import _support
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def build_model():
    # Any function of a local module will do. This one returns the result of its argument.
    return functools.partial(_support.describe_outcome, int)


@caravel.task
def apply_model(model):
    return model()


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        run = client.submit(build_model.bind())
        model = run.result(TIMEOUT_S)
        node = apply_model.bind(model if IS_CONTROL else run.get_output())
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict(apply_model(model), got)
