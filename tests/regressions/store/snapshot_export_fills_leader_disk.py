# marks: slow
# requires: root
"""A replica never catches up, and leaders exit, if the history exceeds the leader's free space.

Each replica has a file system of 600 MiB, of which more than a third is free. One follower's disk
is replaced by an empty one while a client submits runs. The follower must catch up, and the other
replicas must keep running. `--control` has a history that is smaller than the free space.
Needs `unshare` and `mount`.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from _namespaces import enter_mount_namespace, list_free_mib, mount_small_disks
from _nodes import describe_shards, get_follower, list_replicas, read_log_messages, stop_node
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message

import caravel

DISK_SIZE = 600 * MIB
HISTORY_SIZE = (120 if IS_CONTROL else 290) * MIB


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)  # An output of up to 4 KiB is saved in the log and the history.


def empty_directory(directory):
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def check_catch_up(directory, paths):
    with (
        caravel.LocalCluster(2, 2, directory=directory, memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        while (paths[0] / "history.sqlite").stat().st_size < HISTORY_SIZE:
            assert (
                client.submit(generate_bytes.map(range(1000))).wait(HANG_TIMEOUT_S) == "completed"
            )
        follower = get_follower(cluster)
        stop_node(cluster, follower.name, signal.SIGKILL)
        time.sleep(1)
        log_message(f"free MiB: {list_free_mib(paths)}; emptying {follower.name}")
        empty_directory(follower.directory)
        cluster.restart_node(follower.name)
        deadline, has_caught_up, dead_names = time.monotonic() + HANG_TIMEOUT_S, False, []
        while time.monotonic() < deadline and not has_caught_up and not dead_names:
            try:
                for _ in range(5):
                    client.submit(generate_bytes.map(range(50)), timeout=2).wait(2)
            except caravel.CaravelError as error:
                log_message(f"{type(error).__name__}: {error!s:.160}")
            dead_names = [node.name for node in list_replicas(cluster) if not node.is_alive]
            report = describe_shards(cluster)
            has_caught_up = "unverified" not in report and "down" not in report
        for node in list_replicas(cluster):
            for message in list(dict.fromkeys(read_log_messages(cluster, node.name)))[-2:]:
                log_message(f"{node.name}: {message:.240}")
        log_message(f"free MiB: {list_free_mib(paths)}; caravel shard:\n{describe_shards(cluster)}")
        return has_caught_up, dead_names


def main():
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        with mount_small_disks(directory, DISK_SIZE) as paths:
            has_caught_up, dead_names = check_catch_up(directory, paths)
    exit_with_verdict(
        f"the emptied replica catches up within {HANG_TIMEOUT_S} s, and no replica exits",
        f"{has_caught_up=}, exited={dead_names}",
        has_caught_up and not dead_names,
    )


if __name__ == "__main__":
    main()
