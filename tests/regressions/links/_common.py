"""Helpers of the reproducers in this directory."""

import contextlib
import json
import os
import shutil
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


def list_replicas(cluster):
    """Return the replicas of shard 0, starting with the leader."""
    nodes = [node for node in cluster.list_nodes() if node.shard == 0]
    return sorted(nodes, key=lambda node: not node.is_leader)


def list_workers(cluster):
    return [node for node in cluster.list_nodes() if node.role == "worker"]


def run_cli(cluster, *arguments):
    command = [sys.executable, "-m", "caravel", *map(str, arguments)]
    command += ["--cluster", str(cluster.cluster_file)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def get_replica_states(cluster):
    reports = json.loads(run_cli(cluster, "shard", "status", "--json").stdout)
    return {report["name"]: report["state"] for report in reports}


@contextlib.contextmanager
def delay_system_calls(pid, calls="fsync,fdatasync", delay_s=3600):
    """Block each of `calls` in process `pid` for `delay_s`. Needs strace and root."""
    command = ["strace", "-f", "-o", os.devnull, "-p", str(pid), "-e", f"trace={calls}"]
    command += ["-e", f"inject={calls}:delay_enter={int(delay_s * 1000)}ms"]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE)
    try:
        line = tracer.stderr.readline()
        if b"attached" not in line:
            raise RuntimeError(f"strace has not attached to {pid=}: {line!r}")
        yield
    finally:
        tracer.kill()
        tracer.wait()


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


def count_lines(path):
    return len(path.read_text().splitlines()) if path.exists() else 0


def append_line(path, text):
    with open(path, "a") as file:
        file.write(f"{text}\n")


def describe_outcome(function):
    try:
        return f"result={function()!r:.100}"
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0]:.300}"


def report_outcome(expected, got):
    """Print the comparison, and return the exit code."""
    print(f"expected {expected}, got {got}")
    return int(expected != got)


def enter_namespaces():
    """Execute this program again in private mount and network namespaces."""
    if "--in-namespace" not in sys.argv:
        command = ["unshare", "--mount", "--net", sys.executable, *sys.argv, "--in-namespace"]
        os.execvp("unshare", command)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def start_cluster_on_disks(disk_sizes, **options):
    """Yield a cluster whose replicas each have a tmpfs of one of `disk_sizes`, and those paths."""
    with tempfile.TemporaryDirectory() as path, contextlib.ExitStack() as stack:
        directory = Path(path, "cluster")
        caravel.LocalCluster(directory=directory, **options).close()
        disks = [directory / f"store-0-{index}" for index in range(len(disk_sizes))]
        for disk, size in zip(disks, disk_sizes, strict=True):
            saved_directory = disk.rename(Path(path, disk.name))
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "disk", disk], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
            shutil.copytree(saved_directory, disk, dirs_exist_ok=True)
        with caravel.LocalCluster(directory=directory, **options) as cluster:
            wait_until(lambda: set(get_replica_states(cluster).values()) == {"leader", "follower"})
            yield cluster, disks


def list_free_mib(disks):
    return [shutil.disk_usage(disk).free // MIB for disk in disks]


def sum_worker_metric(cluster, name):
    from caravel.cluster.inspection import probe_metrics
    from caravel.configuration.cluster_file import load_cluster_config

    addresses = [node.address for node in list_workers(cluster)]
    reports = probe_metrics(addresses, load_cluster_config(cluster.cluster_file).credentials)
    return sum(report.values[f"worker_{name}"] for report in reports.values())
