# requires: root unshare ip
# marks: slow
"""One run's oversized output makes other runs report full disks, and a nested run hang (CLI5, P1).

The disks are almost empty. The false reason replaces the one on which a task releases its `memory`.
--control: the first run's output fits.
"""

import os
import sys
import tempfile

from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _nodes import run_cli
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome, wait_until

import caravel

MEMORY_LIMIT = 512 * MIB


@caravel.task(memory=MEMORY_LIMIT * 3 // 4)
def measure_tile():
    return 1


@caravel.task(memory=MEMORY_LIMIT * 3 // 4)
def process_region(user_file):
    with caravel.connect(user_file) as client:
        return client.submit(measure_tile.bind()).result()


def main():
    enter_namespaces()
    options = {"workers": 1, "slots": 4, "shards": 1, "memory_limit": MEMORY_LIMIT}
    with (
        tempfile.TemporaryDirectory() as path,
        start_cluster_on_disks([128 * MIB] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        run_cli(cluster, "user", "issue", "ada", f"--output={path}/ada.toml").check_returncode()
        large_run = client.submit(caravel.task(os.urandom).bind((1 if IS_CONTROL else 130) * MIB))
        wait_until(lambda: (info := large_run.get_info()).status.is_final or info.stall_reason)
        run = client.submit(process_region.bind(f"{path}/ada.toml"))
        outcome = describe_call(lambda: run.result(timeout=HANG_TIMEOUT_S))
        print(f"free_mib={list_free_mib(disks)}")
    return report_outcome("result=1", outcome)


if __name__ == "__main__":
    sys.exit(main())
