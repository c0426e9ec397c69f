# marks: slow
# requires: root
"""On a full store disk, deleting a run with many outputs below 256 KiB frees no space.

Each replica has a file system of 600 MiB. Runs with outputs of 200 kB fill it until one waits.
`caravel delete` then deletes the oldest runs, which hold half of the data. Their space must be
freed within seconds, the waiting run must complete, and no replica may exit.
`--control` uses outputs of 300 kB, which are files instead of rows of small.sqlite.
Needs `unshare` and `mount`.
"""

import os
import tempfile
from pathlib import Path

from _namespaces import enter_mount_namespace, list_free_mib, mount_small_disks
from _nodes import describe_shards, list_replicas, read_log_messages, run_command
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message, poll_until

import caravel

DISK_SIZE = 600 * MIB
OUTPUT_SIZE = 300_000 if IS_CONTROL else 200_000
RUN_SIZE = 100_000_000


@caravel.task
def generate_bytes(index, size):
    return os.urandom(size)


def fill_disks(client, paths):
    """Return the completed runs, and the run that waits for space."""
    runs = []
    while True:
        free_sizes = [size * MIB for size in list_free_mib(paths)]
        # The store refuses runs below 10% of free space, so the last run starts above that.
        is_last = min(free_sizes) <= RUN_SIZE + DISK_SIZE // 7
        # An output needs only two replicas, and those that lag have more room.
        size = sum(free_sizes) // 2 if is_last else RUN_SIZE
        run = client.submit(generate_bytes.map(range(size // OUTPUT_SIZE), size=OUTPUT_SIZE))
        try:
            assert run.wait(12 if is_last else HANG_TIMEOUT_S) == "completed"
        except caravel.RunTimeoutError:
            return runs, run
        runs.append(run)


def check_deletion(directory, paths):
    with (
        caravel.LocalCluster(2, 2, directory=directory, memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        runs, waiting_run = fill_disks(client, paths)
        log_message(f"{len(runs)} runs completed and one waits; free MiB: {list_free_mib(paths)}")
        deleted_ids = [run.id for run in runs[: (len(runs) + 1) // 2]]
        log_message(run_command(cluster, "delete", *deleted_ids).stdout.strip())

        def is_completed():
            try:
                return waiting_run.get_info(timeout=2).status == "completed"
            except caravel.CaravelError:
                return False

        has_completed = poll_until(is_completed)
        free_sizes = list_free_mib(paths)
        dead_names = [node.name for node in list_replicas(cluster) if not node.is_alive]
        for node in list_replicas(cluster):
            for message in list(dict.fromkeys(read_log_messages(cluster, node.name)))[-2:]:
                log_message(f"{node.name}: {message:.260}")
        log_message(f"caravel shard:\n{describe_shards(cluster)}")
        return has_completed, free_sizes, dead_names


def main():
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        with mount_small_disks(directory, DISK_SIZE) as paths:
            has_completed, free_sizes, dead_names = check_deletion(directory, paths)
    exit_with_verdict(
        "the deletion frees space, the waiting run completes and no replica exits",
        f"{has_completed=}, free_mib={free_sizes}, exited={dead_names}",
        has_completed and not dead_names,
    )


if __name__ == "__main__":
    main()
