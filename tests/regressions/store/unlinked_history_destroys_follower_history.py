# marks: slow
"""A leader whose history.sqlite was removed sends an empty history, which replaces an intact one.

A follower is stopped until it needs a snapshot. The leader's file is then removed; its open
connections still work. `--control` removes the file, but the follower needs no snapshot.
"""

import os

from _nodes import (
    describe_shards,
    get_follower,
    get_leader,
    is_node_alive,
    read_all_log_messages,
    terminate_node,
)
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, poll_until, start_cluster

import caravel


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)  # An output of up to 4 KiB is saved in the log.


def write_log_entries(client, run_count):
    """Append 4 MB to the log per run."""
    for _ in range(run_count):
        assert client.submit(generate_bytes.map(range(1000))).wait(HANG_TIMEOUT_S) == "completed"


def main():
    with start_cluster(slots=2) as cluster, cluster.connect() as client:
        write_log_entries(client, 3)
        follower = get_follower(cluster)
        terminate_node(cluster, follower)
        write_log_entries(client, 0 if IS_CONTROL else 14)
        history_path = follower.directory / "history.sqlite"
        initial_size = history_path.stat().st_size
        (get_leader(cluster).directory / "history.sqlite").unlink()
        cluster.restart_node(follower.name)
        has_exited = poll_until(lambda: not is_node_alive(cluster, follower.name), 10)
        print(
            *read_all_log_messages(cluster, follower.name, ("critical",)), describe_shards(cluster)
        )
        outcome = {
            "follower_has_exited": bool(has_exited),
            "follower_has_history": history_path.stat().st_size >= initial_size,
        }
    exit_with_verdict({"follower_has_exited": False, "follower_has_history": True}, outcome)


if __name__ == "__main__":
    main()
