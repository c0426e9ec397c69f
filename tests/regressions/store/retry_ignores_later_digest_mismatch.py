"""REU9: after `DigestMismatch`, `retry` must checkpoint the function that the failure names.

With `finish_branches=True`, a corrupt tile fails first, and `DigestMismatch` is the run's second
failure. Each retry then fails in the same two ways, and never computes the healthy branch.
`--control` omits the corrupt tile.
"""

import os
import sys

from _nodes import kill_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    block_first_execution,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

RETRY_COUNT = 4


@caravel.task
def sample_pixels():
    return os.urandom(100_000)


@caravel.task
def measure_size(pixels):
    return len(pixels)


@caravel.task
def classify(pixels, size, directory):
    block_first_execution(directory / "started")
    return size


@caravel.task(retries=0)
def read_corrupt_tile():
    raise ValueError("the tile is corrupt")


def main():
    with start_cluster_with_client() as (cluster, client, directory):
        pixels = sample_pixels.bind()
        outputs = [classify.bind(pixels, measure_size.bind(pixels), directory)]
        run = client.submit(
            outputs + ([] if IS_CONTROL else [read_corrupt_tile.bind()]), finish_branches=True
        )
        wait_until(
            lambda: (directory / "started").exists() and (IS_CONTROL or run.get_info().failed_count)
        )
        kill_workers(cluster)
        for retry_count in range(RETRY_COUNT + 1):
            value = run.get_partial_result(HANG_TIMEOUT_S)[0]
            print(
                f"{retry_count=} {value=}",
                [(item.task_name, item.failure.type_name) for item in run.list_failures()],
            )
            if value is not None or retry_count == RETRY_COUNT:
                break
            run = run.retry()
    return report_outcome("value=100000 retry_count=1", f"{value=} {retry_count=}")


if __name__ == "__main__":
    sys.exit(main())
