# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""A parameter loses `.grad` and its hooks, so an optimizer step does nothing. Needs torch.

The control makes both calls in one task, and registers the hook there.
"""

import torch
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client
from torch import nn

import caravel

WEIGHT = nn.Parameter(torch.ones(1))
if not IS_CONTROL:
    WEIGHT.register_hook(lambda gradient: gradient.clamp(max=1))


def compute_gradients():
    model = nn.Linear(1, 1)
    nn.init.zeros_(model.bias)
    model(torch.ones(1)).sum().backward()
    return model


def apply_gradients(model):
    torch.optim.SGD(model.parameters(), lr=0.5).step()
    return model.bias.item()


def train_model():
    return apply_gradients(compute_gradients())


def compute_clipped_gradient():
    if IS_CONTROL:
        WEIGHT.register_hook(lambda gradient: gradient.clamp(max=1))
    (WEIGHT * 5).sum().backward()
    return WEIGHT.grad.item()


expected = [call_directly(train_model), call_directly(compute_clipped_gradient)]
with start_value_client() as client:
    arguments = () if IS_CONTROL else (caravel.task(compute_gradients).bind(),)
    got = [
        run_task(client, train_model if IS_CONTROL else apply_gradients, *arguments),
        run_task(client, compute_clipped_gradient),
    ]
exit_with_verdict(expected, got)
