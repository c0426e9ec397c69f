# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 2
"""A model whose `.data` was replaced after `backward()` cannot be loaded.

Pruning leaves a gradient of the old shape. The control clears the gradient first.
"""

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
MODEL = torch.nn.Linear(4, 3, bias=False)
MODEL(torch.ones(4)).sum().backward()
if IS_CONTROL:
    MODEL.zero_grad()
MODEL.weight.data = MODEL.weight.data[:2].clone()


def predict_values():
    return MODEL(torch.ones(4)).tolist()


with start_value_cluster() as cluster, cluster.connect() as client:
    got = describe_outcome(
        lambda: client.submit(caravel.task(predict_values).bind()).result(TIMEOUT_S)
    )
    expected = predict_values()  # After the run, so that its effects are not sent.
exit_with_verdict(expected, got)
