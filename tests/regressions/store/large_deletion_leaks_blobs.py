# marks: slow
"""Deleting a run with 80,000 stored outputs leaves some on the disks, and blocks other uploads.

Each output must leave each disk, without waiting for the daily scan. Another user meanwhile submits
one-task runs with an output of 100 kB, which take well under a second. There is no fault, so each
must end within the 10 s of the documented time bound. A slow machine also slows the deletion, so
a run may take longer if the tables meanwhile lose under a third of their size. With the bug, one
run waits for the whole deletion. `--control` uses 25,000 outputs, fewer than the ledger's 32,768
tombstones.
"""

import contextlib
import random
import sqlite3
import tempfile
import time

from _live_files import glob_paths
from _nodes import list_replicas
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    MIB,
    exit_with_verdict,
    log_message,
    poll_until,
    wait_for_run,
    wait_until,
)

import caravel

OUTPUT_COUNT = 25_000 if IS_CONTROL else 80_000
OUTPUT_SIZE, OTHER_OUTPUT_SIZE = 4200, 100_000
MIN_TABLE_SIZE = 0.9 * OUTPUT_COUNT * OUTPUT_SIZE
MAX_DURATION_S = 10
MAX_DELETED_SHARE = 1 / 3


@caravel.task
def generate_bytes(index, size):
    """A repeated execution returns the same blob. Another one would stay for the orphan delay."""
    return random.Random(index).randbytes(size)


def count_outputs(paths):
    """A replica notices this access, verifies its whole table, and revokes its receipts."""
    query, counts = "SELECT count(*) FROM blobs WHERE length(data) < ?", []
    for path in paths:
        connection = sqlite3.connect(f"file:{path}?mode=ro", timeout=60, uri=True)
        with contextlib.closing(connection):
            counts += connection.execute(query, [2 * OUTPUT_SIZE]).fetchone()
    return counts


def wait_for_third_copies(client, paths):
    """A write that follows its blob's deletion stays for the orphan delay.

    `count_outputs` would delay the measured runs, so wait for a later blob, which is a file.
    """
    client.submit(generate_bytes.bind(0, MIB)).wait(HANG_TIMEOUT_S)
    wait_until(lambda: all(glob_paths(path.parent, "??/*") for path in paths))
    time.sleep(3)


def main():
    with (
        tempfile.TemporaryDirectory() as parent,
        caravel.LocalCluster(2, 8, directory=f"{parent}/cluster", memory_limit=2**30) as cluster,
        cluster.connect() as client,
        cluster.connect("analyst") as other_client,
    ):
        paths = [node.directory / "blobs/v1/small.sqlite" for node in list_replicas(cluster)]
        durations_s, deleted_shares, total_sizes = [], [], []

        def measure_tables():
            total_sizes.append(sum(path.stat().st_size for path in paths))
            return total_sizes[-1]

        def submit_run_and_check_sizes():
            start_size, start_time = measure_tables(), time.monotonic()
            node = generate_bytes.bind(len(durations_s), OTHER_OUTPUT_SIZE)
            assert len(other_client.submit(node).result(HANG_TIMEOUT_S)) == OTHER_OUTPUT_SIZE
            durations_s.append(time.monotonic() - start_time)
            if durations_s[-1] > MAX_DURATION_S:
                deleted_shares.append((start_size - measure_tables()) / total_sizes[0])
            max_size = 4 * MIB + 1.1 * OTHER_OUTPUT_SIZE * len(durations_s)
            return all(path.stat().st_size < max_size for path in paths)

        assert other_client.submit(generate_bytes.bind(0, 1)).wait(HANG_TIMEOUT_S) == "completed"
        run = client.submit(
            generate_bytes.map(range(OUTPUT_COUNT), size=OUTPUT_SIZE), timeout=HANG_TIMEOUT_S
        )
        assert wait_for_run(run) == "completed"
        wait_for_third_copies(client, paths)
        assert poll_until(lambda: min(x.stat().st_size for x in paths) > MIN_TABLE_SIZE)
        log_message("the run has completed")
        run.delete()
        poll_until(
            submit_run_and_check_sizes, interval_s=0.2, get_progress=lambda: min(total_sizes)
        )
        poll_until(lambda: not any(count_outputs(paths)), interval_s=1)
        blob_counts = count_outputs(paths)
        assert run.id not in [item.id for item in client.list_runs()]
        log_message("the deletion has ended")
    deleted_share = max(deleted_shares, default=0)
    exit_with_verdict(
        f"blob_counts=[0, 0, 0], and no run of over {MAX_DURATION_S} s spans a third of the deletion",
        f"{blob_counts=}, {deleted_share=:.2f}, and the slowest of {len(durations_s)} runs "
        f"took {max(durations_s):.1f} s",
        not any(blob_counts) and deleted_share < MAX_DELETED_SHARE,
    )


if __name__ == "__main__":
    main()
