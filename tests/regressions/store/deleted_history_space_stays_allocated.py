# marks: slow
# requires: root
"""Deleting all runs does not shrink history.sqlite, so a full disk stays full.

Each replica has a file system of 400 MiB. Runs with outputs of 4 kB, which are saved in
history.sqlite, fill it until `submit` reports a full disk. `caravel delete --older-than` then
deletes all of them. Their space must be freed within seconds, and `submit` must succeed.
`--control` deletes only the five oldest runs, one at a time, whose page moves cause a checkpoint.
Needs `unshare` and `mount`.
"""

import os
import tempfile
import time
from pathlib import Path

from _namespaces import enter_mount_namespace, list_free_mib, mount_small_disks
from _nodes import run_command
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message, poll_until

import caravel

DISK_SIZE = 400 * MIB


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)


def submit_run(client, output_count, timeout_s, errors=caravel.ClusterOverloadedError):
    """Return the completed run, or None if the store refuses it."""
    try:
        run = client.submit(generate_bytes.map(range(output_count)), timeout=timeout_s)
    except errors:
        return None
    assert run.wait(HANG_TIMEOUT_S) == "completed"
    time.sleep(0.6)  # The history is written every 0.5 s.
    return run


def list_history_sizes(paths):
    return [(path / "history.sqlite").stat().st_size // MIB for path in paths]


def has_shrunk(sizes_before, sizes_after):
    return max(sizes_after) < min(sizes_before) - 30


def check_deletion(directory, paths):
    with (
        caravel.LocalCluster(2, 2, directory=directory, memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        runs = list(iter(lambda: submit_run(client, 2000, 15), None))
        sizes_before = list_history_sizes(paths)
        log_message(f"{len(runs)} runs fill the disks; free MiB: {list_free_mib(paths)}")
        for arguments in [[x.id] for x in runs[:5]] if IS_CONTROL else [["--older-than", "1s"]]:
            time.sleep(1)
            log_message(run_command(cluster, "delete", *arguments).stdout.strip())
        deadline = time.monotonic() + HANG_TIMEOUT_S
        errors = caravel.ClusterOverloadedError, caravel.ClusterUnavailableError
        accepts_runs = bool(poll_until(lambda: submit_run(client, 1, 3, errors), HANG_TIMEOUT_S))
        # A follower can still be shrinking its file when the leader accepts runs again.
        poll_until(
            lambda: has_shrunk(sizes_before, list_history_sizes(paths)), deadline - time.monotonic()
        )
        log_message(f"after the deletion, free MiB: {list_free_mib(paths)}")
        return accepts_runs, sizes_before, list_history_sizes(paths)


def main():
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        with mount_small_disks(directory, DISK_SIZE) as paths:
            accepts_runs, sizes_before, sizes_after = check_deletion(directory, paths)
    exit_with_verdict(
        f"the history shrinks, and `submit` succeeds within {HANG_TIMEOUT_S} s",
        f"history_mib={sizes_before} before and {sizes_after} after, {accepts_runs=}",
        accepts_runs and has_shrunk(sizes_before, sizes_after),
    )


if __name__ == "__main__":
    main()
