# marks: slow
"""One corrupt byte on one disk reaches all replicas if the history exceeds 128 MiB.

One byte of the leader's history.sqlite is inverted. Each follower in turn is then stopped for
maintenance, falls behind the retained log, returns, and is reported as a healthy `follower`.
No other disk has a fault. Every confirmed run must stay readable.
`--control` inverts the same byte after the maintenance instead of before it.
"""

import os
import tempfile

from _nodes import describe_shards, get_leader, list_replicas, restart_dead_replicas, stop_node
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message, poll_until

import caravel

MARKER = b"flood-map-of-2026-" * 4


@caravel.task
def echo(value):
    return value


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)  # An output of up to 4 KiB is saved in the log and the history.


def write_log_entries(client, run_count):
    """Append 4 MB to the log, and 8 MB to the history, per run."""
    for _ in range(run_count):
        assert client.submit(generate_bytes.map(range(1000))).wait(HANG_TIMEOUT_S) == "completed"


def invert_marker_byte(path):
    offset = path.read_bytes().find(MARKER)
    assert offset >= 0 and path.stat().st_size > 128 * MIB, f"{path=} lacks the marker or is small"
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([MARKER[0] ^ 0xFF]))
    log_message(f"inverted one byte of {path.parent.name}/{path.name}")


def count_corrupt_copies(cluster):
    corrupt_marker = bytes([MARKER[0] ^ 0xFF]) + MARKER[1:]
    paths = [node.directory / "history.sqlite" for node in list_replicas(cluster)]
    return sum(corrupt_marker in path.read_bytes() for path in paths)


def is_shard_healthy(cluster):
    restart_dead_replicas(cluster)
    report = describe_shards(cluster)
    return "unverified" not in report and "down" not in report


def is_readable(cluster, run, expected_value):
    if names := restart_dead_replicas(cluster):
        log_message(f"started {names}, which had exited")
    try:
        return run.result(timeout=3) == expected_value
    except caravel.CaravelError:
        return False


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2, directory=f"{directory}/cluster", memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        old_run, other_run = client.submit(echo.bind(MARKER)), client.submit(echo.bind(42))
        assert (old_run.result(HANG_TIMEOUT_S), other_run.result(HANG_TIMEOUT_S)) == (MARKER, 42)
        leader = get_leader(cluster)
        while (leader.directory / "history.sqlite").stat().st_size < 140 * MIB:
            write_log_entries(client, 1)
        leader = get_leader(cluster)
        if not IS_CONTROL:
            invert_marker_byte(leader.directory / "history.sqlite")
        for node in list_replicas(cluster):
            if node.name != leader.name:
                stop_node(cluster, node.name)
                write_log_entries(client, 16)
                assert poll_until(lambda: is_shard_healthy(cluster)), describe_shards(cluster)
                log_message(f"{node.name} is back, and `caravel shard` shows no problem")
        if IS_CONTROL:
            invert_marker_byte(get_leader(cluster).directory / "history.sqlite")
        corrupt_copy_count = count_corrupt_copies(cluster)
        is_old_run_readable = poll_until(lambda: is_readable(cluster, old_run, MARKER))
        is_other_run_readable = poll_until(lambda: is_readable(cluster, other_run, 42))
        log_message(f"caravel shard:\n{describe_shards(cluster)}")
    exit_with_verdict(
        "both runs are readable, and one of three copies is corrupt",
        f"{is_old_run_readable=}, {is_other_run_readable=}, {corrupt_copy_count=}",
        is_old_run_readable and is_other_run_readable and corrupt_copy_count <= 1,
    )


if __name__ == "__main__":
    main()
