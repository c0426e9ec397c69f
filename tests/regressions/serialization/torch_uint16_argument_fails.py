# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""A `uint16` tensor, as of a Sentinel-2 band, fails its run as an argument. Needs torch.

The control uses `int16`.
"""

import numpy as np
import torch
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


def sum_band(band):
    return band.float().sum().item()


tile = torch.from_numpy(np.arange(16, dtype="int16" if IS_CONTROL else "uint16"))
expected = call_directly(sum_band, tile)
with start_value_client() as client:
    got = run_task(client, sum_band, tile)
exit_with_verdict(expected, got)
