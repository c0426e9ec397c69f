# marks: slow
"""A completed retry keeps the failed run's temporary outputs on the store until its deletion.

With `--control`, the first run completes.
"""

import sys

import numpy as np
from _live_files import glob_paths, sum_file_sizes
from _stored_values import StoredValue
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    MIB,
    poll_until,
    report_outcome,
    start_cluster_with_client,
)

import caravel


@caravel.task
def load_tile(index):
    return StoredValue(np.ma.array(np.full(4 * MIB, index, np.uint8)))


@caravel.task(retries=0)
def sum_maxima(tiles, gate_path):
    assert gate_path.exists()
    return sum(int(tile.max()) for tile in tiles)


def measure_stored_mib(directory):
    return sum_file_sizes(glob_paths(directory.parent, "cluster/store-0-0/blobs/v1/??/*")) // MIB


def main():
    with start_cluster_with_client(workers=1) as (_, client, directory):
        if IS_CONTROL:
            (directory / "gate").touch()
        run = client.submit(sum_maxima.bind(load_tile.map(range(10)), directory / "gate"))
        if run.wait(HANG_TIMEOUT_S) == "failed":
            (directory / "gate").touch()
            failed_run, run = run, run.retry()
            failed_run.delete()
        assert run.result(HANG_TIMEOUT_S) == 45
        poll_until(lambda: not measure_stored_mib(directory))
        stored_mib = measure_stored_mib(directory)
    return report_outcome("stored_mib=0", f"{stored_mib=}")


if __name__ == "__main__":
    sys.exit(main())
