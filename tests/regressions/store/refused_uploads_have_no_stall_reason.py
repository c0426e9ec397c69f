# requires: root unshare ip
# marks: slow
"""A run whose uploads are refused for lack of disk space has no stall reason (CLI5).

N426 covers held commits, below a 32nd of the disk. Uploads stop earlier, at a 20th, so a store that
outputs have filled never gets that far.
--control: another file fills the disks, so that commits are held.
"""

import os
import shutil
import sys

from _namespaces import enter_namespaces, list_free_mib, start_cluster_on_disks
from _support import IS_CONTROL, MIB, poll_until, report_outcome, wait_until

import caravel

DISK_SIZE = 256 * MIB
MAP_SIZE = 4 * MIB


@caravel.task
def render_map(index):
    return bytes([index]) * MAP_SIZE


def main():
    enter_namespaces()
    options = {"workers": 1, "slots": 1, "shards": 1, "memory_limit": 1024 * MIB}
    with (
        start_cluster_on_disks([DISK_SIZE] * 3, **options) as (cluster, disks),
        cluster.connect() as client,
    ):
        run = client.submit(render_map.map(range(110)))

        def get_reason():
            return str(run.get_info().stall_reason)

        wait_until(lambda: sorted(list_free_mib(disks))[1] * MIB < DISK_SIZE // 20 + MAP_SIZE)
        for disk in disks if IS_CONTROL else ():
            with open(disk / "filler", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 10 * MIB)
        reason = poll_until(lambda: "space" in (text := get_reason()) and text, interval_s=0.5)
        reason = reason or get_reason()
        print(f"free_mib={list_free_mib(disks)} committed_count={run.get_info().committed_count}")
    expected = "a stall reason that names the disk space"
    return report_outcome(expected, expected if "space" in str(reason) else f"{reason=}")


if __name__ == "__main__":
    sys.exit(main())
