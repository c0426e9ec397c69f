"""A (row, column, band) view of a band-major float32 stack gives other statistics in a task.

The transfer rewrites the array in C order. NumPy then accumulates sequentially instead of
pairwise, so the float32 mean is wrong in its first digits. NumPy's own pickle (2.3 or later)
keeps the axis order. With --control, the producer returns the band-major stack and the consumer
transposes it.

Requires NumPy. Each array has 300 MB.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, read_result, start_user_session

import caravel

SIDE_LENGTH = 5000


@caravel.task
def load_reflectance(is_band_major):
    stack = np.random.default_rng(0).random((3, SIDE_LENGTH, SIDE_LENGTH), dtype="float32")
    stack *= 0.1
    stack += 0.25
    return stack if is_band_major else np.moveaxis(stack, 0, -1)  # As `reshape_as_image` does.


@caravel.task
def compute_band_means(image, is_band_major):
    image = np.moveaxis(image, 0, -1) if is_band_major else image
    return [round(float(mean), 4) for mean in image.mean(axis=(0, 1))]


if __name__ == "__main__":
    expected = compute_band_means(load_reflectance(IS_CONTROL), IS_CONTROL)
    with start_user_session(worker_count=1) as (_, client, _):
        node = compute_band_means.bind(load_reflectance.bind(IS_CONTROL), IS_CONTROL)
        got = read_result(client.submit(node))
    exit_with_verdict(expected, got)
