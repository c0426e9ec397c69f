"""Starts workers on a file system that can be frozen, in a private mount namespace."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _live_files import glob_paths

MIB = 2**20


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def enter_mount_namespace():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])


@contextlib.contextmanager
def start_worker_on_disk(cluster, worker_count=1, disk_size=2048 * MIB):
    """Yield the mount point of the worker's directory. Its log is on another disk."""
    with tempfile.TemporaryDirectory() as path, contextlib.ExitStack() as stack:
        disk, image = Path(path, "workers"), Path(path, "image")
        disk.mkdir()
        run_command("truncate", "-s", disk_size, image)
        run_command("mkfs.ext4", "-q", image)
        run_command("mount", "-o", "loop", image, disk)
        stack.callback(run_command, "umount", "--lazy", disk)
        command = [sys.executable, "-m", "caravel", "worker", f"--cluster={cluster.cluster_file}"]
        options = ["--slots=2", "--memory-limit=64MiB", f"--directory={path}"]
        for index in range(worker_count):
            name_option = f"--name=scratch-{index}"
            process = subprocess.Popen([*command, *options, name_option], stdout=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)
        yield disk


@contextlib.contextmanager
def freeze_disk(disk):
    run_command("fsfreeze", "--freeze", disk)
    try:
        yield
    finally:
        run_command("fsfreeze", "--unfreeze", disk)


def count_spill_files(disk):
    return len(glob_paths(disk, "*/spill/*"))
