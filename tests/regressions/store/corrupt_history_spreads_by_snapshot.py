# marks: slow
"""One corrupt byte in the leader's history file destroys the intact history of a follower.

A follower is stopped for maintenance and falls behind the retained log. One byte of the leader's
history.sqlite is then inverted. The follower returns, and receives a snapshot. Only one of three
disks has a fault, so the shard must stay available and every run must stay readable.
`--control` inverts the same byte, but the follower returns before it needs a snapshot.
"""

import os
import tempfile

from _nodes import (
    describe_shards,
    get_follower,
    get_leader,
    list_replicas,
    read_log_messages,
    restart_dead_replicas,
    stop_node,
)
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, log_message, poll_until

import caravel

MARKER = b"flood-map-of-2026-" * 4


@caravel.task
def echo(value):
    return value


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)  # An output of up to 4 KiB is saved in the log.


def write_log_entries(client, run_count):
    """Append 4 MB to the log per run."""
    for _ in range(run_count):
        run = client.submit(generate_bytes.map(range(1000)))
        assert run.wait(HANG_TIMEOUT_S) == "completed"


def invert_marker_byte(path):
    data = path.read_bytes()
    assert MARKER in data, f"{path=} lacks the marker"
    with path.open("r+b") as file:
        offset = data.find(MARKER)
        file.seek(offset)
        file.write(bytes([data[offset] ^ 0xFF]))


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(2, 2, directory=f"{directory}/cluster", memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        old_run = client.submit(echo.bind(MARKER))
        assert old_run.result(HANG_TIMEOUT_S) == MARKER
        write_log_entries(client, 3)  # The history's row reaches the main file at a checkpoint.
        leader = get_leader(cluster)
        follower = get_follower(cluster)
        stop_node(cluster, follower.name)
        write_log_entries(client, 0 if IS_CONTROL else 14)
        leader = get_leader(cluster)
        invert_marker_byte(leader.directory / "history.sqlite")
        log_message(f"inverted one byte on {leader.name}; starting {follower.name}")

        def read_old_run():
            if names := restart_dead_replicas(cluster):
                log_message(f"started {names}")
            try:
                return old_run.result(timeout=3) == MARKER
            except caravel.CaravelError as error:
                log_message(f"read: {type(error).__name__}")
                return False

        restart_dead_replicas(cluster)
        poll_until(lambda: not all(node.is_alive for node in list_replicas(cluster)), 8)
        for message in read_log_messages(cluster, follower.name)[-2:]:
            log_message(f"{follower.name}: {message:.200}")
        restart_dead_replicas(cluster)
        is_readable = poll_until(read_old_run)
        log_message(f"caravel shard:\n{describe_shards(cluster)}")
        follower_messages = read_log_messages(cluster, follower.name, ("critical",))
    exit_with_verdict(
        "the run is readable, and the follower with the intact disk does not exit",
        f"{is_readable=}, follower_exit_count={len(follower_messages)}",
        is_readable and not follower_messages,
    )


if __name__ == "__main__":
    main()
