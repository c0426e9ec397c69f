# requires: CARAVEL_TORCH_TESTS
# marks: slow
# case: global
# case: argument
# shared-cluster: 1
"""A model with a `LazyLinear` or `LazyConv2d` that has not been called yet cannot be sent.

The control calls the model once before `bind`.
"""

import sys

import torch
from _support import (
    IS_CONTROL,
    call_directly,
    describe_outcome,
    exit_with_verdict,
    start_value_client,
)

import caravel

MODEL = torch.nn.Sequential(torch.nn.LazyConv2d(4, 3), torch.nn.Flatten(), torch.nn.LazyLinear(2))


def predict_with_argument(model, band_count):
    return tuple(model(torch.ones(1, band_count, 8, 8)).shape)


def predict_with_global(band_count):
    return predict_with_argument(MODEL, band_count)


def run_tasks(client):
    nodes = [caravel.task(function).bind(*arguments) for _ in range(3)]
    return client.submit(nodes).result()


if IS_CONTROL:
    predict_with_global(3)
is_argument = "argument" in sys.argv
function, *arguments = (
    (predict_with_argument, MODEL, 3) if is_argument else (predict_with_global, 3)
)
expected = [call_directly(function, *arguments)] * 3
with start_value_client() as client:
    got = describe_outcome(run_tasks, client)
exit_with_verdict(expected, got)
