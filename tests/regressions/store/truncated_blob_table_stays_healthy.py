"""A replica stays a healthy follower after truncate(2) has emptied its table of small blobs.

truncate(2) opens no descriptor, so inotify reports only `IN_MODIFY`, which is not watched for that
file. `--control` truncates through a descriptor, whose close the replica notices.
"""

import os
import time

from _live_files import glob_paths, sum_file_sizes
from _nodes import describe_shards, get_follower
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    exit_with_verdict,
    poll_until,
    start_cluster,
    wait_until,
)

import caravel

OUTPUT_COUNT = 20
OUTPUT_SIZE = 100_000
TIMEOUT_S = 40  # The scrub would notice the truncation 60 s after the start.


@caravel.task
def generate_bytes(index):
    return os.urandom(OUTPUT_SIZE)


def has_all_blobs(blob_directory):
    return sum_file_sizes(glob_paths(blob_directory, "small.sqlite*")) >= OUTPUT_COUNT * OUTPUT_SIZE


def main():
    with start_cluster() as cluster, cluster.connect() as client:
        assert (
            client.submit(generate_bytes.map(range(OUTPUT_COUNT))).wait(HANG_TIMEOUT_S)
            == "completed"
        )
        blob_directory = get_follower(cluster).directory / "blobs/v1"
        wait_until(lambda: has_all_blobs(blob_directory))
        time.sleep(5)  # The first orphan scan, which would notice the truncation, ends.
        for path in (blob_directory / "small.sqlite", blob_directory / "small.sqlite-wal"):
            if IS_CONTROL:
                path.write_bytes(b"")
            else:
                os.truncate(path, 0)
        is_noticed = poll_until(
            lambda: "unverified" in describe_shards(cluster) or has_all_blobs(blob_directory),
            TIMEOUT_S,
        )
        print(describe_shards(cluster))
    outcome = "unverified or repaired"
    exit_with_verdict(outcome, outcome if is_noticed else "healthy")


if __name__ == "__main__":
    main()
