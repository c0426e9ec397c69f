# shared-cluster: 2
"""An output with a global instance (or a function) and one of its lists loses their sharing.

The reader takes its own instance (or globals), and a copy of the list.
With `--control`, the task returns new objects instead of globals.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Model:
    def __init__(self):
        self.weights = [1, 2]

    def predict(self):
        return sum(self.weights)


MODEL = Model()
OFFSETS = [1, 2]


@caravel.task
def load_model():
    model = Model() if IS_CONTROL else MODEL
    return model, model.weights


@caravel.task
def tune_model(pair):
    model, weights = pair
    baseline = MODEL.predict()
    weights.append(10)
    return model.predict() - baseline


@caravel.task
def build_function():
    if IS_CONTROL:
        offsets = list(OFFSETS)
        return (lambda: sum(offsets)), offsets
    return (lambda: sum(OFFSETS)), OFFSETS


@caravel.task
def tune_function(pair):
    function, offsets = pair
    baseline = sum(OFFSETS)
    offsets.append(10)
    return function() - baseline


if __name__ == "__main__":
    nodes = [tune_model.bind(load_model.bind()), tune_function.bind(build_function.bind())]
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(nodes).result(TIMEOUT_S))
        model, weights = client.submit(load_model.bind()).result(TIMEOUT_S)
    exit_with_verdict(([10, 10], True), (got, model.weights is weights))
