# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 2
"""A tensor whose gradient hook cannot be pickled is refused, although no task runs it.

The control removes the hook.
"""

import os

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


def predict_values(model):
    with torch.no_grad():
        return model(torch.ones(4)).tolist()


def log_gradients(model, log_file):
    return model.weight.register_hook(lambda gradient: print(gradient.norm(), file=log_file))


with (
    open(os.devnull, "w") as log_file,
    start_value_cluster() as cluster,
    cluster.connect() as client,
):
    model = torch.nn.Linear(4, 3)
    handle = log_gradients(model, log_file)
    if IS_CONTROL:
        handle.remove()
    task = caravel.task(predict_values)
    got = describe_outcome(lambda: client.submit(task.bind(model)).result(TIMEOUT_S))
exit_with_verdict(predict_values(model), got)
