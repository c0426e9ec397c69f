# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""Two tensors on one storage become separate copies, without an error. Needs torch.

The control creates the views in the task that writes to them.
"""

import torch
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client
from torch import nn

import caravel

IMAGE = torch.zeros(3, 4)
RED_BAND = IMAGE[0]


def fill_red_band():
    (IMAGE[0] if IS_CONTROL else RED_BAND).add_(1)
    return IMAGE.sum().item()


def build_model():
    model = nn.Linear(1, 1)
    nn.init.ones_(model.bias)
    return model, model.state_dict()


def halve_bias(pair):
    model, state = pair
    (model.state_dict() if IS_CONTROL else state)["bias"].mul_(0.5)
    return model.bias.item()


expected = [call_directly(fill_red_band), call_directly(lambda: halve_bias(build_model()))]
with start_value_client() as client:
    pair_node = caravel.task(build_model).bind()
    got = [run_task(client, fill_red_band), run_task(client, halve_bias, pair_node)]
exit_with_verdict(expected, got)
