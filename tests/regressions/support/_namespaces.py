"""Network and disk faults in private namespaces. They need root."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
from _nodes import get_replica_states
from _support import MIB, wait_until

import caravel

MAX_PING_PACKET_SIZE = 300


def enter_network_namespace():
    """Execute this program again in a new network namespace, with private firewall rules."""
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def enter_namespaces():
    """Execute this program again in private mount and network namespaces."""
    if "--in-namespace" not in sys.argv:
        command = ["unshare", "--mount", "--net", sys.executable, *sys.argv, "--in-namespace"]
        os.execvp("unshare", command)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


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


def enter_mount_namespace():
    """Execute this script again in a private mount namespace."""
    if os.environ.get("IN_MOUNT_NAMESPACE") != "1":
        os.environ["IN_MOUNT_NAMESPACE"] = "1"
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])


@contextlib.contextmanager
def mount_small_disks(directory, disk_size):
    """Create a cluster, and move each replica's directory to its own file system."""
    caravel.LocalCluster(0, 1, directory=directory).close()
    paths = sorted(directory.glob("store-0-*"))
    with contextlib.ExitStack() as mounts:
        for path in paths:
            copy_path = path.rename(path.with_name("copy"))
            path.mkdir(mode=0o700)
            options = f"size={disk_size},mode=700"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", path], check=True)
            shutil.copytree(copy_path, path, dirs_exist_ok=True)
            shutil.rmtree(copy_path)
        yield paths
