# marks: slow
# case: one
# case: both
"""A replica with a new disk must catch up although the leader's history has a corrupt row.

With `one`, the third replica is intact, so the run must reach the new disk. With `both`, it has the
same damage, which may cost that run only. No replica may discard its history.
"""

import os
import shutil
import sys
import tempfile

from _nodes import describe_shards, list_replicas_by_role, stop_node
from _support import HANG_TIMEOUT_S, exit_with_verdict, poll_until

import caravel

MARKER = b"flood-map-of-2026-" * 4
CORRUPT_COUNT = 2 if "both" in sys.argv else 1


@caravel.task
def echo(value):
    return value


def count_markers(node):
    return (node.directory / "history.sqlite").read_bytes().count(MARKER)


def invert_marker_byte(node):
    path = node.directory / "history.sqlite"
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(MARKER))
        file.write(bytes([MARKER[0] ^ 0xFF]))


def is_shard_healthy(cluster):
    report = describe_shards(cluster)
    return "unverified" not in report and "down" not in report


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2, directory=f"{directory}/cluster", memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        client.submit(echo.bind(MARKER)).wait(HANG_TIMEOUT_S)
        other_run = client.submit(echo.bind(42))
        for _ in range(12):
            client.submit(caravel.task(os.urandom).map([4000] * 1000)).wait(HANG_TIMEOUT_S)
        replicas = list_replicas_by_role(cluster)
        assert poll_until(lambda: all(map(count_markers, replicas)))
        stop_node(cluster, replicas[2].name)
        shutil.rmtree(replicas[2].directory)
        for node in replicas[:CORRUPT_COUNT]:
            invert_marker_byte(node)
        cluster.restart_node(replicas[2].name)
        is_healthy = poll_until(lambda: is_shard_healthy(cluster))
        is_copy_intact = count_markers(replicas[2]) > count_markers(replicas[0])
        outcome = is_healthy, other_run.result(HANG_TIMEOUT_S), is_copy_intact
    expected = True, 42, CORRUPT_COUNT == 1
    exit_with_verdict(expected, outcome, outcome == expected)


if __name__ == "__main__":
    main()
