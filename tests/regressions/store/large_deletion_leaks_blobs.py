# marks: slow
"""Deleting a run with 80,000 stored outputs leaves some on the disks, and blocks other uploads.

Each output must leave each disk, without waiting for the daily scan. Another user meanwhile submits
one-task runs with an output of 100 kB, which take well under a second. There is no fault, so each
must end within the 10 s of the documented time bound. `--control` uses 25,000 outputs, fewer than
the ledger's 32,768 tombstones.
"""

import contextlib
import random
import sqlite3
import tempfile
import time

from _nodes import list_replicas
from _support import IS_CONTROL, MIB, exit_with_verdict, log_message, poll_until

import caravel

OUTPUT_COUNT = 25_000 if IS_CONTROL else 80_000
OUTPUT_SIZE, OTHER_OUTPUT_SIZE = 4200, 100_000
MIN_TABLE_SIZE = 0.9 * OUTPUT_COUNT * OUTPUT_SIZE
MAX_DURATION_S = 10
TIMEOUT_S = 360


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


def main():
    with (
        tempfile.TemporaryDirectory() as parent,
        caravel.LocalCluster(2, 8, directory=f"{parent}/cluster", memory_limit=2**30) as cluster,
        cluster.connect() as client,
        cluster.connect("analyst") as other_client,
    ):
        paths = [node.directory / "blobs/v1/small.sqlite" for node in list_replicas(cluster)]
        durations_s = []

        def submit_run_and_check_sizes():
            start_time = time.monotonic()
            node = generate_bytes.bind(len(durations_s), OTHER_OUTPUT_SIZE)
            assert len(other_client.submit(node).result(120)) == OTHER_OUTPUT_SIZE
            durations_s.append(time.monotonic() - start_time)
            max_size = 4 * MIB + 1.1 * OTHER_OUTPUT_SIZE * len(durations_s)
            return all(path.stat().st_size < max_size for path in paths)

        assert other_client.submit(generate_bytes.bind(0, 1)).wait(TIMEOUT_S) == "completed"
        run = client.submit(generate_bytes.map(range(OUTPUT_COUNT), size=OUTPUT_SIZE))
        assert run.wait(TIMEOUT_S) == "completed"
        time.sleep(3)  # For the third copies. `count_outputs` would delay the measured runs.
        assert poll_until(lambda: min(x.stat().st_size for x in paths) > MIN_TABLE_SIZE)
        log_message("the run has completed")
        run.delete()
        poll_until(submit_run_and_check_sizes, TIMEOUT_S, 0.2)
        poll_until(lambda: not any(count_outputs(paths)), 60, 1)
        blob_counts = count_outputs(paths)
        assert run.id not in [item.id for item in client.list_runs()]
        log_message("the deletion has ended")
    exit_with_verdict(
        f"blob_counts=[0, 0, 0], and each one-task run ends within {MAX_DURATION_S} s",
        f"{blob_counts=}, and the slowest of {len(durations_s)} took {max(durations_s):.1f} s",
        not any(blob_counts) and max(durations_s) <= MAX_DURATION_S,
    )


if __name__ == "__main__":
    main()
