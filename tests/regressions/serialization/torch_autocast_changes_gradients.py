# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 2
"""Under `autocast`, a task computes other gradients than the direct call.

The control passes `cache_enabled=False`.
"""

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90

torch.manual_seed(0)
MODEL = torch.nn.Linear(4, 4)
MODE = torch.autocast("cpu", cache_enabled=not IS_CONTROL)


def compute_gradient():
    sum(MODEL(torch.ones(4)).sum() for _ in range(300)).backward()
    return MODEL.bias.grad.tolist()


with start_value_cluster() as cluster, cluster.connect() as client, MODE:
    got = describe_outcome(
        lambda: client.submit(caravel.task(compute_gradient).bind()).result(TIMEOUT_S)
    )
    expected = compute_gradient()  # After the run, so that its effects are not sent.
exit_with_verdict(expected, got)
