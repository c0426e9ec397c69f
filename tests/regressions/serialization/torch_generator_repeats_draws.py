# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""Six tasks draw the same number from a global `torch.Generator`, with no error. Needs torch.

A NumPy generator in that position raises `SharedGeneratorError`, which also counts as correct.
The control uses PyTorch's default generator.
"""

import torch
from _support import (
    IS_CONTROL,
    call_directly,
    describe_outcome,
    exit_with_verdict,
    start_value_client,
)

import caravel

GENERATOR = None if IS_CONTROL else torch.Generator().manual_seed(0)


@caravel.task
def draw_number(index):
    return torch.rand(1, generator=GENERATOR).item()


expected = call_directly(lambda: len(set(map(draw_number, range(6)))))
with start_value_client() as client:
    got = describe_outcome(lambda: len(set(client.submit(draw_number.map(range(6))).result())))
exit_with_verdict(expected, expected if "SharedGeneratorError" in str(got) else got)
