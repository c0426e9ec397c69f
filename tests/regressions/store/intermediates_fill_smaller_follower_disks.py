# requires: root
# marks: slow
"""A run whose result is one integer fills the followers' disks and never ends, without a fault.

Its tiles have an unverified type, so workers store them until the run completes. The allowance for that
depends only on the leader's disk, which is larger. With `--control`, the disks are equal.
"""

import sys

import numpy as np
from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome

import caravel

TILE_COUNT, TILE_SIZE = 200, 2 * MIB
DISK_SIZES = [(256 if IS_CONTROL else 4096) * MIB, 256 * MIB, 256 * MIB]


@caravel.task
def load_tile(index):
    pixels = np.full(TILE_SIZE, index, np.uint8)
    return StoredValue(np.ma.array(pixels))


@caravel.task
def find_maximum(tile):
    return int(tile.max())


def main():
    enter_namespaces()
    options = {"workers": 2, "slots": 2, "memory_limit": 256 * MIB}
    with (
        start_cluster_on_disks(DISK_SIZES, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        maxima = find_maximum.map(load_tile.map(range(TILE_COUNT)))
        run = client.submit(caravel.task(sum).bind(maxima))
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
        print(f"free_mib={list_free_mib(disks)} stall_reason={run.get_info().stall_reason}")
        print(
            "another run:",
            describe_call(lambda: client.submit(caravel.task(abs).bind(1), timeout=5).result(5)),
        )
    return report_outcome(f"result={sum(range(TILE_COUNT))}", outcome)


if __name__ == "__main__":
    sys.exit(main())
