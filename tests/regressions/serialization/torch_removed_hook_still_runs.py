# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 2
"""A tensor's hook still runs after the task has removed it.

The control removes the hook in the client.
"""

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
WEIGHTS = torch.ones(2, requires_grad=True)
FREEZE_HANDLE = WEIGHTS.register_hook(lambda gradient: gradient * 0)
if IS_CONTROL:
    FREEZE_HANDLE.remove()


def compute_gradient():
    FREEZE_HANDLE.remove()
    (WEIGHTS * 3).sum().backward()
    return WEIGHTS.grad.tolist()


with start_value_cluster() as cluster, cluster.connect() as client:
    got = describe_outcome(
        lambda: client.submit(caravel.task(compute_gradient).bind()).result(TIMEOUT_S)
    )
    expected = compute_gradient()  # After the run, so that its effects are not sent.
exit_with_verdict(expected, got)
