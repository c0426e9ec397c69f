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
from _nodes import (
    get_replica_states,
    kill_node,
    list_replicas_by_role,
)
from _support import IS_CONTROL, exit_with_verdict, poll_until, start_cluster_with_directory

import caravel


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
    followers = list_replicas_by_role(cluster)[1:]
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
        poll_until(lambda: get_replica_states(cluster)[node.name] == "unverified")
        states[kind] = get_replica_states(cluster)[node.name]
        if states[kind] != "down":
            kill_node(cluster, node, signal.SIGTERM)
        cluster.restart_node(node.name)
        poll_until(lambda: get_replica_states(cluster)[node.name] in ("leader", "follower"))
        for line in (cluster.directory / "logs" / f"{node.name}.log").read_text().splitlines():
            if line.startswith("{") and "unverified" in (message := json.loads(line)["message"]):
                print("log:", message[:250])
exit_with_verdict({"wal": "unverified", "snapshot": "unverified"}, states)
