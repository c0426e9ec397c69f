# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""A task gets a contiguous copy of a tensor slice, so `reshape` and `contiguous` no longer copy it.

The function centers a copy of a crop, and returns the sum of the crop itself.
With --control, the argument is not contiguous either, but spans its whole storage.
"""

import torch
from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client


def sum_after_centering(crop):
    pixels = crop.reshape(-1)  # A copy, since the crop is not contiguous.
    pixels -= pixels.mean()
    return crop.sum().item()


def main():
    image = torch.arange(24.0).reshape(4, 6)
    crop = image.T if IS_CONTROL else image[:, :2]
    expected = sum_after_centering(crop)
    with start_value_client() as client:
        got = run_task(client, sum_after_centering, crop)
    exit_with_verdict(expected, got)


if __name__ == "__main__":
    main()
