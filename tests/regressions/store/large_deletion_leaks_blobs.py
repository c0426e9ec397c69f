# marks: slow
"""Deleting a run with 80,000 stored outputs leaves a part of them on the disks.

The run's space must be freed within seconds. `--control` uses 25,000 outputs, fewer than the
ledger's 32,768 tombstones.
"""

import contextlib
import os
import sqlite3
import tempfile
import time

from _nodes import get_directory_size, list_replicas
from _support import IS_CONTROL, MIB, exit_with_verdict, log_message

import caravel

OUTPUT_COUNT = 25_000 if IS_CONTROL else 80_000
OUTPUT_SIZE = 4200
SETTLING_DURATION_S = 20


@caravel.task
def generate_bytes(index):
    return os.urandom(OUTPUT_SIZE)


def count_blobs(directory):
    uri = f"file:{directory}/blobs/v1/small.sqlite?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        return connection.execute("SELECT count(*) FROM blobs").fetchone()[0]


def list_blob_sizes(directories):
    return [get_directory_size(directory / "blobs") // MIB for directory in directories]


def wait_until_stable(directories):
    sizes, change_time = None, time.monotonic()
    while time.monotonic() - change_time < SETTLING_DURATION_S:
        if sizes != (new_sizes := list_blob_sizes(directories)):
            sizes, change_time = new_sizes, time.monotonic()
        time.sleep(1)
    return sizes


def main():
    with tempfile.TemporaryDirectory() as parent:
        with (
            caravel.LocalCluster(
                2, 8, directory=f"{parent}/cluster", memory_limit=2**30
            ) as cluster,
            cluster.connect() as client,
        ):
            directories = [node.directory for node in list_replicas(cluster)]
            run = client.submit(generate_bytes.map(range(OUTPUT_COUNT)))
            assert run.wait(150) == "completed"
            time.sleep(2)
            log_message(f"completed; blob MiB per replica: {list_blob_sizes(directories)}")
            run.delete()
            sizes = wait_until_stable(directories)
            log_message(f"no change for {SETTLING_DURATION_S} s; blob MiB per replica: {sizes}")
            assert client.list_runs() == []
        blob_counts = list(map(count_blobs, directories))
    exit_with_verdict(
        "blob_counts=[0, 0, 0] after the only run is deleted",
        f"{blob_counts=}, size_mib={sizes}",
        not any(blob_counts),
    )


if __name__ == "__main__":
    main()
