# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""With `reuse=`, a task whose argument is an equal tensor executes again. Needs torch.

The control passes NumPy arrays.
"""

import numpy as np
import torch
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel


@caravel.task
def sum_tile(tile):
    return float(tile.sum())


tiles = [(np if IS_CONTROL else torch).ones(3) for _ in range(2)]
with start_value_client() as client:
    first_run = client.submit(sum_tile.bind(tiles[0]))
    first_run.result()
    second_run = client.submit(sum_tile.bind(tiles[1]), reuse=first_run)
    second_run.result()
    reused_count = sum(item.reused_count for item in second_run.explain_reuse())
exit_with_verdict(1, reused_count)
