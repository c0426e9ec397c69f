# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""`function.map(chips)` over the rows of a tensor copies and uploads the whole tensor for each row.

The control clones each row.
"""

import psutil
import torch
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
CHIP_COUNT = 48
MAX_COPY_COUNT = 10


@caravel.task
def compute_mean(chip):
    return float(chip.mean())


chips = torch.rand(CHIP_COUNT, 4, 128, 128)
rows = [chip.clone() for chip in chips] if IS_CONTROL else chips
with start_value_client() as client:
    initial_size = psutil.Process().memory_info().rss
    nodes = compute_mean.map(rows)
    copy_count = (psutil.Process().memory_info().rss - initial_size) // chips.nbytes
    result_count = len(client.submit(nodes[:2]).result(timeout=TIMEOUT_S))
print(f"the client's memory grew by {copy_count=} whole tensors for {CHIP_COUNT=}")
exit_with_verdict((2, True), (result_count, copy_count <= MAX_COPY_COUNT))
