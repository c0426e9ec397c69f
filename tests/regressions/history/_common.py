"""Helpers of the reproducers in this directory."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

import caravel

IS_CONTROL = "--control" in sys.argv
MEMORY_LIMIT = 256 << 20
MAX_PING_PACKET_SIZE = 300


@contextlib.contextmanager
def start_cluster(workers=2, slots=2, **options):
    """Yield a cluster, a client, and a directory that tasks can write to."""
    with tempfile.TemporaryDirectory() as path:
        (output_directory := Path(path, "output")).mkdir()
        options |= {"workers": workers, "slots": slots, "memory_limit": MEMORY_LIMIT}
        with (
            caravel.LocalCluster(directory=Path(path, "cluster"), **options) as cluster,
            cluster.connect() as client,
        ):
            yield cluster, client, output_directory


def enter_network_namespace():
    """Execute this program again in a new network namespace, so that its firewall rules are private."""
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets(table_name, condition):
    table = f"table inet {table_name} {{\nchain input {{\ntype filter hook input priority 0;\n{condition} drop\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def drop_client_packets():
    """Stall each connection of this process at its next large request, and drop all new connections."""
    ports = ", ".join(
        str(item.laddr.port) for item in psutil.Process().net_connections() if item.raddr
    )
    drop_packets("old_connections", f"tcp sport {{ {ports} }} meta length > {MAX_PING_PACKET_SIZE}")
    drop_packets("new_connections", "tcp flags & (syn | ack) == syn")


def allow_packets(table_name):
    subprocess.run(["nft", "delete", "table", "inet", table_name], check=True)


def wait_until(predicate, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate=} is false after {timeout_s=}")
        time.sleep(0.05)
    return value


def block_first_execution(marker_path):
    """Create `marker_path`, and keep the task that created it running until its worker is killed."""
    if not marker_path.exists():
        marker_path.touch()
        time.sleep(300)


def count_lines(path):
    return len(path.read_text().splitlines()) if path.exists() else 0


def kill_workers(cluster):
    """Kill every worker, and start each again."""
    nodes = [node for node in cluster.list_nodes() if node.role == "worker"]
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    for node in nodes:
        cluster.restart_node(node.name)


def describe_outcome(run, timeout_s):
    try:
        return f"result={run.result(timeout_s)!r:.100}"
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0]:.300}"


def report_outcome(expected, got):
    """Print the comparison, and return the exit code."""
    print(f"expected: {expected}; got: {got}")
    return int(expected != got)
