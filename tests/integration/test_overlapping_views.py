"""A write to a view whose elements overlap fails its task, even if NumPy permits it."""

import numpy as np
import pytest

import caravel


@caravel.task(retries=0)
def count_pixel(counts, is_copied):
    counts = counts.copy() if is_copied else counts
    np.add.at(counts, (0, 0), 1)
    return int(counts.sum())


@pytest.mark.parametrize("is_output", [False, True])
@pytest.mark.parametrize("row_length", [300, 300_000])
def test_scatter_into_a_broadcast_fails(client, is_output, row_length):
    def build_counts():
        return np.broadcast_to(np.zeros(row_length, int), (40, row_length))

    counts = caravel.task(build_counts).bind() if is_output else build_counts()
    assert client.submit([count_pixel.bind(counts, True) for _ in range(6)]).result(120) == [1] * 6
    with pytest.raises(caravel.RunFailedError, match=r"as a broadcast does|read-only"):
        client.submit(count_pixel.bind(counts, False)).result(120)
