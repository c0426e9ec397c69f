# marks: slow
# requires: CARAVEL_040_PYTHON
# case: --copied
# case: --two-disks
"""After an upgrade, the history scrub discards all runs because one old row is corrupt.

Under 0.4.0, one byte of the leader's history (over 128 MiB) is inverted, and snapshots copy it to
both followers (N1). That costs one run, which nobody reads. The cluster is upgraded and left idle.
Every other run must stay readable. A service manager restarts the replicas that exit.

--two-disks   inverts a byte of a different run on each of two replicas instead, so that every
              run keeps two intact copies. This needs no 0.4.0.
--control     inverts no byte.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from _nodes import (
    describe_shards,
    get_leader,
    list_replicas,
    read_log_messages,
    restart_dead_replicas,
    stop_node,
)
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message, poll_until

import caravel

HAS_TWO_FAULTS = "--two-disks" in sys.argv
MARKERS = [b"flood-map-of-2026-" * 4, b"crop-map-of-2025-" * 4]
IDLE_DURATION_S = 75


@caravel.task
def echo(value):
    return value


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)  # An output of up to 4 KiB is saved in the log and the history.


def open_cluster(directory):
    return caravel.LocalCluster(2, 2, directory=directory / "cluster", memory_limit=2**29)


def invert_marker_byte(node, marker):
    path = node.directory / "history.sqlite"
    offset = path.read_bytes().find(marker)
    assert offset >= 0, f"{path=} lacks {marker=}"
    if not IS_CONTROL:
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([marker[0] ^ 0xFF]))


def is_shard_healthy(cluster):
    report = describe_shards(cluster)
    return "unverified" not in report and "down" not in report


def create_store(directory):
    with open_cluster(directory) as cluster, cluster.connect() as client:
        for marker in MARKERS:
            client.submit(echo.bind(marker)).wait(HANG_TIMEOUT_S)
        run = client.submit(echo.bind(42))
        assert run.result(HANG_TIMEOUT_S) == 42
        (directory / "run_id").write_text(run.id)
        paths = [node.directory / "history.sqlite" for node in list_replicas(cluster)]
        while min(path.stat().st_size for path in paths) < 140 * MIB:
            assert (
                client.submit(generate_bytes.map(range(1000))).wait(HANG_TIMEOUT_S) == "completed"
            )
        if HAS_TWO_FAULTS:
            for node, marker in zip(list_replicas(cluster), MARKERS, strict=False):
                invert_marker_byte(node, marker)
            return
        leader = get_leader(cluster)
        invert_marker_byte(leader, MARKERS[0])
        for node in list_replicas(cluster):
            if node.name != leader.name:  # Its disk is replaced, so it receives a snapshot.
                stop_node(cluster, node.name)
                shutil.rmtree(node.directory)
                cluster.restart_node(node.name)
                assert poll_until(lambda: is_shard_healthy(cluster)), describe_shards(cluster)


def read_result(client, run_id):
    try:
        return client.get_run(run_id, timeout=HANG_TIMEOUT_S).result(timeout=HANG_TIMEOUT_S)
    except caravel.CaravelError as error:
        return type(error).__name__


def main():
    if "--create" in sys.argv:
        return create_store(Path(sys.argv[-1]))
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent)
        python = sys.executable if HAS_TWO_FAULTS else os.environ["CARAVEL_040_PYTHON"]
        subprocess.run([python, *sys.argv, "--create", parent], check=True)
        run_id = (directory / "run_id").read_text()
        with open_cluster(directory) as cluster, cluster.connect() as client:
            assert read_result(client, run_id) == 42
            log_message("the cluster has restarted, and the intact run is readable")
            time.sleep(IDLE_DURATION_S)
            log_message(f"restarted {restart_dead_replicas(cluster)}")
            result = read_result(client, run_id)
            for node in list_replicas(cluster):
                log_message(
                    f"{node.name}: {read_log_messages(cluster, node.name, ('error', 'critical'))!s:.400}"
                )
                log_message(
                    {path.name: path.stat().st_size for path in node.directory.glob("history.*")}
                )
            log_message(f"caravel shard:\n{describe_shards(cluster)}")
    exit_with_verdict(
        f"an intact run returns 42 after {IDLE_DURATION_S} idle seconds", f"{result=}", result == 42
    )


if __name__ == "__main__":
    main()
