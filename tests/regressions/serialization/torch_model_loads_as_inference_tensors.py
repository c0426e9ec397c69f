# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 2
"""Under `inference_mode`, a task's ordinary tensors load as inference tensors.

The control binds under `torch.no_grad`.
"""

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
MODEL = torch.nn.Linear(4, 3)
create_mode = torch.no_grad if IS_CONTROL else torch.inference_mode


def compute_saliency():
    with torch.inference_mode(False), torch.enable_grad():
        pixels = torch.ones(4, requires_grad=True)
        MODEL(pixels).sum().backward()
        return pixels.grad.tolist()


with start_value_cluster() as cluster, cluster.connect() as client, create_mode():
    got = describe_outcome(
        lambda: client.submit(caravel.task(compute_saliency).bind()).result(TIMEOUT_S)
    )
    expected = compute_saliency()  # After the run, so that its effects are not sent.
exit_with_verdict(expected, got)
