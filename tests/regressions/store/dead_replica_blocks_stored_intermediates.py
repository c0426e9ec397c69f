# requires: root unshare ip
# marks: slow
"""An intermediate of an unverified type is stored again once a nearly full replica is silent.

The leader must forget that replica's last measurement. With --control, its disk is not filled.
"""

import contextlib
import sys
import time

import numpy as np
import psutil
from _namespaces import enter_namespaces, start_cluster_on_disks
from _nodes import list_replicas_by_role
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, report_outcome, wait_until

import caravel


@caravel.task
def load_tile():
    return StoredValue(np.ma.masked_equal(np.arange(100_000), 7))


@caravel.task(retries=0)
def read_tile(tile, band):
    raise ValueError(f"the tile has no {band=}")


def is_intermediate_stored(client):
    """A failed run keeps its stored intermediates."""
    time.sleep(0.5)
    run = client.submit(read_tile.bind(load_tile.bind(), 1))
    assert run.wait(HANG_TIMEOUT_S) == "failed"
    return run.list_tasks()[0].is_stored


def main():
    enter_namespaces()
    with (
        start_cluster_on_disks([256 * MIB] * 3, workers=1, slots=1, shards=1) as (cluster, disks),
        cluster.connect() as client,
    ):
        wait_until(lambda: is_intermediate_stored(client))
        follower = list_replicas_by_role(cluster)[-1]
        if not IS_CONTROL:
            (disks[0].parent / follower.name / "filler").write_bytes(bytes(160 * MIB))
            wait_until(lambda: not is_intermediate_stored(client))
        processes = [process := psutil.Process(follower.pid), *process.children()]
        for process in processes:  # The child, its blob process, measures the disk.
            process.suspend()
        is_stored = False
        try:
            with contextlib.suppress(TimeoutError):
                is_stored = wait_until(lambda: is_intermediate_stored(client))
        finally:
            for process in processes:
                process.resume()
    return report_outcome("is_stored=True", f"{is_stored=}")


if __name__ == "__main__":
    sys.exit(main())
