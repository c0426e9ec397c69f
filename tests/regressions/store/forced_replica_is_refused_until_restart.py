"""K44: after `force-verify` of a disk from before a replacement, running nodes refuse its shard.

With --control, the backup is from after the replacement.
"""

import contextlib
import shutil
import socket
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import psutil
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, get_call_outcome, poll_until

import caravel

processes = {}


def find_free_addresses(count):
    addresses = []
    for port in range(24900 + 40 * IS_CONTROL, 24990):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            addresses.append(f"127.0.0.1:{port}")
    return addresses[:count]


def build_command(*arguments):
    return [sys.executable, "-m", "caravel", *arguments, f"--cluster={directory}/cluster.toml"]


def run_command(*arguments):
    process = subprocess.run(build_command(*arguments), capture_output=True, text=True, timeout=90)
    return process.stdout + process.stderr


def start_node(name, *arguments):
    processes[name] = subprocess.Popen(
        build_command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def start_replica(index):
    start_node(index, "store", "--shard=0", f"--replica={index}")


def start_worker(name):
    start_node(name, "worker", "--slots=1", "--memory-limit=256MiB", f"--name={name}")


def stop_node(name):
    process = processes.pop(name)
    process.terminate()
    process.wait()


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def kill_nodes():
    """Also wait for the descendants, which write to `directory` while they stop."""
    nodes = [psutil.Process(process.pid) for process in processes.values()]
    descendants = [child for node in nodes for child in node.children(recursive=True)]
    for process in processes.values():
        process.kill()
        process.wait()
    assert poll_until(lambda: all(map(has_exited, descendants))), descendants


def wait_until_healthy():
    def is_healthy():
        words = run_command("shard").split()
        return (words.count("leader"), words.count("follower")) == (1, 2)

    assert poll_until(is_healthy), run_command("shard")


def back_up_replicas():
    for index in range(2):
        stop_node(index)
        shutil.copytree(directory / f"store-0-{index}", directory.parent / f"backup-{index}")
        start_replica(index)
        wait_until_healthy()


def compute_value(client):
    outcome = get_call_outcome(
        lambda: client.submit(caravel.task(abs).bind(-1), timeout=HANG_TIMEOUT_S).result(
            HANG_TIMEOUT_S
        )
    )
    return str(outcome).partition(":")[0]


with tempfile.TemporaryDirectory() as parent_directory:
    directory = Path(parent_directory, "cluster")
    *addresses, new_address = find_free_addresses(4)
    options = [f"--directory={directory}", f"--shard={','.join(addresses)}"]
    subprocess.run(
        [sys.executable, "-m", "caravel", "init", *options], check=True, capture_output=True
    )
    try:
        for index in range(3):
            start_replica(index)
        wait_until_healthy()
        start_worker("first")
        with caravel.connect(directory / "cluster.toml") as client:
            assert compute_value(client) == "1"
            if not IS_CONTROL:
                back_up_replicas()
            stop_node(2)
            print(run_command("shard", "replace", "--shard=0", "--replica=2", new_address))
            shutil.rmtree(directory / "store-0-2")
            start_replica(2)
            wait_until_healthy()
            if IS_CONTROL:
                back_up_replicas()
            for index in range(
                3
            ):  # A new leader tells its membership to the client and the worker.
                stop_node(index)
                start_replica(index)
                wait_until_healthy()
                assert compute_value(client) == "1"
            for index in range(3):
                stop_node(index)
                shutil.rmtree(directory / f"store-0-{index}")
            for index in range(2):
                (directory.parent / f"backup-{index}").rename(directory / f"store-0-{index}")
                options = ["--shard=0", f"--replica={index}", "--accept-data-loss"]
                print(run_command("shard", "force-verify", *options).strip())
                start_replica(index)
            assert poll_until(lambda: "leader" in run_command("shard").split()), run_command(
                "shard"
            )
            got = {"running client": compute_value(client)}
        with caravel.connect(directory / "cluster.toml") as client:
            got["new client, running worker"] = compute_value(client)
            start_worker("second")
            got["new client, new worker"] = compute_value(client)
    finally:
        kill_nodes()
        cluster_id = tomllib.loads((directory / "cluster.toml").read_text())["cluster_id"]
        for marker_path in Path("/dev/shm").glob(f"caravel-{cluster_id}*.marker"):
            marker_path.unlink()
exit_with_verdict(dict.fromkeys(got, "1"), got)
