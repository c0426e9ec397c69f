# known-issue: N253
# requires: root unshare ip
# marks: slow
"""A deterministic function fails its run after a worker crash, if the store has no room.

The output has an unverified type, and bytes that depend on its process. With `--control`, the store
has room.
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
from _namespaces import enter_namespaces, start_cluster_on_disks
from _nodes import list_workers
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome, wait_until

import caravel

DISK_SIZE = (1024 if IS_CONTROL else 96) * MIB
MOSAIC_SIZE = 32 * MIB


@caravel.task
def build_mosaic():
    # The masked bytes stand for the heap contents that `np.ma.masked_all` leaves.
    mosaic = np.ma.array(np.frombuffer(bytearray(os.urandom(MOSAIC_SIZE)), np.uint8), mask=True)
    mosaic[:8] = 1
    return StoredValue(mosaic)


@caravel.task
def wait_for_release(mosaic, directory):
    (directory / "was_read").touch()
    wait_until((directory / "released").exists)


@caravel.task
def sum_mosaic(mosaic, released):
    return int(mosaic.sum())


def main():
    enter_namespaces()
    options = {"workers": 1, "slots": 1, "shards": 1, "memory_limit": 256 * MIB}
    with (
        tempfile.TemporaryDirectory() as path,
        start_cluster_on_disks([DISK_SIZE] * 3, **options) as (cluster, _),
        cluster.connect() as client,
    ):
        mosaic = build_mosaic.bind()
        run = client.submit(sum_mosaic.bind(mosaic, wait_for_release.bind(mosaic, Path(path))))
        wait_until(Path(path, "was_read").exists)
        cluster.restart_node(list_workers(cluster)[0].name)
        Path(path, "released").touch()
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
    return report_outcome("result=8", outcome)


if __name__ == "__main__":
    sys.exit(main())
