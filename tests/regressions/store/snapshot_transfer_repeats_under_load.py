# marks: slow
# requires: root
"""Under a steady load, a replica that needs a snapshot receives one after another, forever.

The history has 150 MiB, and a client appends 3 MB/s to the log and deletes each run. One
follower's link has 10 MB/s, three times what it needs to follow. It returns with an empty disk,
and must catch up. `--control` has the same load and link, and a history of 20 MiB.
Needs `unshare`, `ip` and `tc`.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

from _live_files import glob_paths
from _nodes import describe_shards, get_follower, stop_node
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message

import caravel

HISTORY_SIZE = (20 if IS_CONTROL else 150) * MIB
LINK_RATE = "80mbit"
RUN_INTERVAL_S = 1 / 3


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)  # An output of up to 4 KiB is saved in the log and the history.


def enter_network_namespace():
    if os.environ.get("IN_NETWORK_NAMESPACE") != "1":
        os.environ["IN_NETWORK_NAMESPACE"] = "1"
        options = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_link_rate(port):
    for command in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {LINK_RATE} quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def submit_runs(client, stop_request, run_ids):
    """Each run appends 1 MB to the log."""
    while not stop_request.is_set():
        next_time = time.monotonic() + RUN_INTERVAL_S
        with contextlib.suppress(caravel.CaravelError):
            run = client.submit(generate_bytes.map(range(250)))
            run.wait(30)
            run.delete()
            run_ids.append(run.id)
        stop_request.wait(next_time - time.monotonic())


def wait_for_catch_up(cluster, follower):
    """Return whether the follower became healthy, and how many histories it received."""
    deadline, staging_names = time.monotonic() + HANG_TIMEOUT_S, set()
    while time.monotonic() < deadline:
        paths = glob_paths(follower.directory, "snapshots/staging-*/history.sqlite")
        staging_names.update(path.parent.name for path in paths)
        report = describe_shards(cluster)
        if "unverified" not in report and "down" not in report:
            return True, len(staging_names)
    log_message(f"caravel shard:\n{report}")
    return False, len(staging_names)


def main():
    enter_network_namespace()
    with (
        tempfile.TemporaryDirectory() as parent,
        caravel.LocalCluster(2, 2, directory=f"{parent}/cluster", memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        follower = get_follower(cluster)
        while (follower.directory / "history.sqlite").stat().st_size < HISTORY_SIZE:
            assert (
                client.submit(generate_bytes.map(range(1000))).wait(HANG_TIMEOUT_S) == "completed"
            )
        stop_request, run_ids = threading.Event(), []
        load = threading.Thread(target=submit_runs, args=(client, stop_request, run_ids))
        load.start()
        try:
            stop_node(cluster, follower.name, signal.SIGKILL)
            time.sleep(10)  # The log is compacted in both modes.
            shutil.rmtree(follower.directory)
            limit_link_rate(follower.address.rpartition(":")[2])
            cluster.restart_node(follower.name)
            start_time, start_count = time.monotonic(), len(run_ids)
            has_caught_up, transfer_count = wait_for_catch_up(cluster, follower)
            duration_s = time.monotonic() - start_time
            log_message(f"the load was {(len(run_ids) - start_count) / duration_s:.1f} MB/s")
        finally:
            stop_request.set()
            load.join()
    exit_with_verdict(
        f"the replica catches up within {HANG_TIMEOUT_S} s",
        f"{has_caught_up=} after {duration_s:.0f} s and {transfer_count} snapshot transfers",
        has_caught_up,
    )


if __name__ == "__main__":
    main()
