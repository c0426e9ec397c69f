# known-issue: N644
# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""A model's output arrives as a leaf that requires a gradient, so in-place operations raise.

No task calls `backward()`. The control returns the output detached.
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

MODEL = torch.nn.Linear(4, 3)


@caravel.task
def predict(tile):
    return MODEL(tile).detach() if IS_CONTROL else MODEL(tile)


@caravel.task(retries=0)
def apply_mask(scores, is_cloudy):
    scores[is_cloudy] = 0
    return scores.tolist()


tile, is_cloudy = torch.ones(4), torch.tensor([True, False, False])
expected = call_directly(lambda: apply_mask(predict(tile), is_cloudy))
with start_value_client() as client:
    got = describe_outcome(client.submit(apply_mask.bind(predict.bind(tile), is_cloudy)).result)
exit_with_verdict(expected, got)
