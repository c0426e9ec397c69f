# requires: root
# marks: slow
"""After the store's uploads stall for 12 s, a run with a result of one integer never ends.

Its tiles have an unverified type, so workers store them until the run completes. Each heartbeat renews
a worker's allowance, and queued uploads count nowhere, so they later fill every replica's disk.
With `--control`, the blob processes are not paused.
"""

import sys
import time

import numpy as np
import psutil
from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _nodes import list_replicas_by_role
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome

import caravel

TILE_COUNT, TILE_SIZE, DISK_SIZE, PAUSE_S = 300, 2 * MIB, 128 * MIB, 12


@caravel.task
def load_tile(index):
    time.sleep(0.15)
    return StoredValue(np.ma.array(np.full(TILE_SIZE, index % 2, np.uint8))), index


@caravel.task
def find_maximum(tile):
    return int(tile[0].max())


def main():
    enter_namespaces()
    options = {"workers": 2, "slots": 2, "memory_limit": 512 * MIB}
    with (
        start_cluster_on_disks([DISK_SIZE] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        replicas = [] if IS_CONTROL else list_replicas_by_role(cluster)
        blob_processes = [x for node in replicas for x in psutil.Process(node.pid).children()]
        maxima = find_maximum.map(load_tile.map(range(TILE_COUNT)))
        run = client.submit(caravel.task(sum).bind(maxima))
        for process in blob_processes:
            process.suspend()
        time.sleep(PAUSE_S)
        for process in blob_processes:
            process.resume()
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
        print(f"free_mib={list_free_mib(disks)} stall_reason={run.get_info().stall_reason}")
    return report_outcome(f"result={TILE_COUNT // 2}", outcome)


if __name__ == "__main__":
    sys.exit(main())
