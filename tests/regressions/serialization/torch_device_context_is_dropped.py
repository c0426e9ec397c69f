# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 2
"""`with torch.device(...)` around `bind` does not reach the task.

The control selects the default device.
"""

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
DEVICE = torch.device("cpu" if IS_CONTROL else "meta")


def get_weight_device():
    return str(torch.nn.Linear(2, 2).weight.device)


with start_value_cluster() as cluster, cluster.connect() as client, DEVICE:
    got = describe_outcome(
        lambda: client.submit(caravel.task(get_weight_device).bind()).result(TIMEOUT_S)
    )
    expected = get_weight_device()  # After the run, so that its effects are not sent.
exit_with_verdict(expected, got)
