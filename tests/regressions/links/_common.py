"""Helpers of the reproducers in this directory."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import caravel

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20


@contextlib.contextmanager
def start_cluster(workers=2, slots=2, memory_limit=256 * MIB, **options):
    """Yield a cluster, a client, and a directory that tasks can write to."""
    with tempfile.TemporaryDirectory() as path:
        (output_directory := Path(path, "output")).mkdir()
        options |= {"workers": workers, "slots": slots, "memory_limit": memory_limit}
        with (
            caravel.LocalCluster(directory=Path(path, "cluster"), **options) as cluster,
            cluster.connect() as client,
        ):
            yield cluster, client, output_directory


def list_workers(cluster):
    return [node for node in cluster.list_nodes() if node.role == "worker"]


def enter_network_namespace():
    """Execute this program again in a new network namespace, with private firewall rules."""
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait_until(predicate, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate=} is false after {timeout_s=}")
        time.sleep(0.05)
    return value


def describe_outcome(function):
    try:
        return f"result={function()!r:.100}"
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0]:.300}"


def report_outcome(expected, got):
    """Print the comparison, and return the exit code."""
    print(f"expected {expected}, got {got}")
    return int(expected != got)
