# requires: root unshare ip
# marks: slow
"""With many workers, an output of an unverified type is not stored, although the store is empty.

stored-outputs.md: it is stored unless that "would leave a replica less than 8 GiB free, or half of
a smaller disk". But a worker may upload only spare_size / (4 * worker_count) at once, however idle
the others are. A worker crash then fails a deterministic run (WRK1, VAL15).
--control: the 31 idle workers of the other pool are absent.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _nodes import list_workers
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome, wait_until

import caravel

DISK_SIZE = 8192 * MIB
MOSAIC_SIZE = 40 * MIB
IDLE_WORKER_COUNT = 0 if IS_CONTROL else 31
IDLE_HEARTBEAT_INTERVAL_S = 10


@caravel.task
def build_mosaic():
    # The masked bytes stand for the heap contents that `np.ma.masked_all` leaves.
    mosaic = np.ma.array(
        np.frombuffer(bytearray(os.urandom(MOSAIC_SIZE // 2)), np.uint8), mask=True
    )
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
        start_cluster_on_disks([DISK_SIZE] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        (worker,) = list_workers(cluster)
        for _ in range(IDLE_WORKER_COUNT):
            cluster.add_worker(pool="other")
        time.sleep(IDLE_HEARTBEAT_INTERVAL_S)
        mosaic = build_mosaic.bind()
        run = client.submit(sum_mosaic.bind(mosaic, wait_for_release.bind(mosaic, Path(path))))
        wait_until(Path(path, "was_read").exists)
        print(f"free_mib={list_free_mib(disks)} is_stored={run.list_tasks()[0].is_stored}")
        cluster.restart_node(worker.name)
        Path(path, "released").touch()
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
    return report_outcome("result=8", outcome)


if __name__ == "__main__":
    sys.exit(main())
