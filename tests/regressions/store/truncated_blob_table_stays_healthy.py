"""A replica stays a healthy follower after truncate(2) has emptied its table of small blobs.

truncate(2) opens no descriptor, so inotify reports only `IN_MODIFY`, which is not watched for that
file. `--control` truncates through a descriptor, whose close the replica notices.
"""

import os
import time

from _live_files import glob_paths, sum_file_sizes
from _nodes import describe_shards, get_follower
from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel

OUTPUT_COUNT = 20
OUTPUT_SIZE = 100_000


@caravel.task
def generate_bytes(index):
    return os.urandom(OUTPUT_SIZE)


def main():
    with start_cluster() as cluster, cluster.connect() as client:
        assert client.submit(generate_bytes.map(range(OUTPUT_COUNT))).wait(60) == "completed"
        time.sleep(5)  # The first orphan scan and all repairs end.
        blob_directory = get_follower(cluster).directory / "blobs/v1"
        for path in (blob_directory / "small.sqlite", blob_directory / "small.sqlite-wal"):
            if IS_CONTROL:
                path.write_bytes(b"")
            else:
                os.truncate(path, 0)
        time.sleep(10)
        print(shard_text := describe_shards(cluster))
        table_size = sum_file_sizes(glob_paths(blob_directory, "small.sqlite*"))
    has_blobs = table_size >= OUTPUT_COUNT * OUTPUT_SIZE
    print(f"{table_size=}")
    outcome = "unverified or repaired"
    exit_with_verdict(outcome, outcome if has_blobs or "unverified" in shard_text else "healthy")


if __name__ == "__main__":
    main()
