# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""`torch.autocast` and `torch.inference_mode` around `bind` do not reach the task. Needs torch.

A `SerializationError` counts as correct. The control uses `torch.no_grad`, which is sent.
"""

import contextlib

import torch
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

WEIGHTS = torch.full((1, 1), 1001.0)


def predict_value():
    return (WEIGHTS @ torch.ones(1, 1)).item(), torch.is_inference_mode_enabled()


with start_value_client() as client, contextlib.ExitStack() as stack:
    modes = [torch.no_grad()] if IS_CONTROL else [torch.autocast("cpu"), torch.inference_mode()]
    for mode in modes:
        stack.enter_context(mode)
    expected, got = call_directly(predict_value), run_task(client, predict_value)
exit_with_verdict(expected, expected if "SerializationError" in got else got)
