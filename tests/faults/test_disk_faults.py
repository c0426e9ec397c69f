"""A full disk, a failing fsync and corruption, each under a running replica."""

import contextlib
import os
import pathlib
import random
import shutil
import signal
import sqlite3
import subprocess
import sys

import pytest

from caravel.store.snapshot_files import HISTORY_FILE_NAME
from tests.faults.harness import faults
from tests.faults.harness.graphs import Graph, Task
from tests.faults.harness.scenario import wait_for_progress
from tests.live_files import glob_paths
from tests.support import wait_until


def complete_runs(scenario, payload_sizes):
    for payload_size in payload_sizes:
        scenario.submit_graph(Graph([Task([], payload_size)]))
    for run in scenario.runs:
        scenario.read_final_state(run)


@pytest.mark.parametrize(
    "name",
    [
        "test_nearly_full_disks_refuse_new_runs_and_drop_nothing",
        "test_completely_full_disk_loses_nothing[leader]",
        "test_completely_full_disk_loses_nothing[all]",
    ],
)
def test_full_disk_case(mount_namespace_command, tmp_path, name):
    case = f"{pathlib.Path(__file__).with_name('full_disk_cases.py')}::{name}"
    command = [sys.executable, "-m", "pytest", case, f"--basetemp={tmp_path}/case"]
    subprocess.run([*mount_namespace_command, *command], check=True)


@contextlib.contextmanager
def fail_syncs(pid):
    """Make every `fsync` and `fdatasync` of the process `pid` return EIO."""
    if not shutil.which("strace"):
        pytest.skip("strace is not installed")
    options = ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:error=EIO", "-o", os.devnull]
    command = ["strace", "--follow-forks", *options, f"--attach={pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in (message := tracer.stderr.readline()):
                pytest.skip(f"strace cannot attach: {message}")
            yield
        finally:
            tracer.terminate()


@pytest.mark.parametrize("target", ["leader", "followers"])
def test_replica_exits_when_fsync_fails(start_scenario, target):
    scenario = start_scenario()
    cluster = scenario.cluster
    with scenario.apply_load() as load:
        names = [cluster.find_leader()] if target == "leader" else cluster.list_followers()
        for process in map(cluster.get_process, names):
            with fail_syncs(process.pid):
                assert wait_until(lambda process=process: process.exit_code) == os.EX_IOERR
        if target == "leader":
            wait_for_progress(load)
        cluster.start_nodes(names)
        cluster.wait_until_recovered()
    scenario.assert_promises()


@pytest.mark.parametrize("pattern", ["wal.*", "history.sqlite*", "blobs/**/*", "**/*"])
def test_corruption_under_a_running_leader(start_scenario, pattern):
    scenario = start_scenario()
    cluster, generator = scenario.cluster, random.Random(0)
    complete_runs(scenario, [0, 700, 6_000, 600_000] * 10)
    # The restart empties the replica's caches, so that it reads the damaged files.
    name = cluster.list_replicas()[0]
    wait_until(lambda: count_archived_runs(cluster.get_directory(name)) == len(scenario.runs))
    cluster.stop_nodes([name], signal.SIGTERM)
    cluster.start_nodes([name])
    scenario.transfer_leadership(name)
    for path in glob_paths(cluster.get_directory(name), pattern):
        # SQLite's -shm file is shared memory, which a disk never returns.
        if path.is_file() and not path.name.endswith("-shm"):
            faults.corrupt_file(path, generator, range_count=64)
    with scenario.apply_load():
        for run in scenario.runs:
            scenario.read_final_state(run)
        cluster.stop_nodes([name])
        cluster.start_nodes([name])
        cluster.wait_until_recovered()
        scenario.transfer_leadership(name)
    scenario.assert_promises()


def count_archived_runs(directory):
    with contextlib.closing(sqlite3.connect(directory / HISTORY_FILE_NAME)) as connection:
        return connection.execute("SELECT count(*) FROM runs").fetchone()[0]
