# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""A task's `backward()` leaves `.grad` in a global model, for later tasks and runs. Needs torch.

The control resets the gradients in the task.
"""

import torch
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client
from torch import nn

import caravel

MODEL = nn.Linear(2, 1)
DEEP_MODEL = nn.Sequential(*[nn.Linear(8, 8) for _ in range(20)])


def compute_global_gradient():
    if IS_CONTROL:
        MODEL.zero_grad()
    MODEL(torch.ones(2)).sum().backward()
    return MODEL.bias.grad.item()


def compute_argument_gradient(index, model):
    if IS_CONTROL:
        model.zero_grad()
    model(torch.ones(8)).sum().backward()
    return model[-1].bias.grad[0].item()


expected = {
    "three runs": [call_directly(compute_global_gradient)] * 3,
    "argument": [call_directly(compute_argument_gradient, 0, DEEP_MODEL)] * 10,
}
with start_value_client() as client:
    got = {"three runs": [run_task(client, compute_global_gradient) for _ in range(3)]}
    nodes = caravel.task(compute_argument_gradient).map(range(10), model=DEEP_MODEL)
    got["argument"] = client.submit(nodes).result()
exit_with_verdict(expected, got)
