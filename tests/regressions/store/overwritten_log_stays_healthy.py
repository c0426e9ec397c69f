# marks: slow
"""A follower whose WAL or snapshot was overwritten in place is still reported as healthy.

With --control, the files are deleted instead, which the health check detects.
"""

import json
import os
import signal
import time

from _cases import TIMEOUT_S
from _live_files import glob_paths
from _nodes import kill_node, list_nodes, read_command_output  # fmt: skip
from _support import IS_CONTROL, exit_with_verdict, poll_until, start_cluster_with_directory

import caravel


def get_state(cluster, node):
    (line,) = [
        line for line in read_command_output(cluster, "shard").splitlines() if node.address in line
    ]
    return next(
        word for word in line.split() if word in ("leader", "follower", "unverified", "down")
    )


def damage_file(path):
    if IS_CONTROL:
        return path.unlink()
    with open(path, "r+b") as file:
        file.write(os.urandom(min(path.stat().st_size, 1 << 20)))
        os.fsync(file.fileno())


def list_files(node, kind):
    pattern = "wal.?" if kind == "wal" else "snapshots/[0-9]*/*"
    return [path for path in glob_paths(node.directory, pattern) if path.is_file()]


with start_cluster_with_directory() as (cluster, _), cluster.connect() as client:
    followers = [node for node in list_nodes(cluster, "store") if not node.is_leader]
    for _ in range(400):
        if list_files(followers[1], "snapshot"):
            break
        client.submit(caravel.task(os.urandom).map([4000] * 200)).wait(TIMEOUT_S)
    time.sleep(3)
    states = {}
    for node, kind in zip(followers, ("wal", "snapshot"), strict=False):
        paths = list_files(node, kind)
        print(kind, [str(path.relative_to(node.directory)) for path in paths])
        for path in paths:
            damage_file(path)
        time.sleep(10)  # The state must last.
        states[kind] = get_state(cluster, node)
        if states[kind] != "down":
            kill_node(cluster, node, signal.SIGTERM)
        cluster.restart_node(node.name)
        poll_until(lambda: get_state(cluster, node) == "follower", 10)
        for line in (cluster.directory / "logs" / f"{node.name}.log").read_text().splitlines():
            if line.startswith("{") and "unverified" in (message := json.loads(line)["message"]):
                print("log:", message[:250])
exit_with_verdict({"wal": "unverified", "snapshot": "unverified"}, states)
