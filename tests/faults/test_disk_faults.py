"""A full disk, a failing fsync and corruption, each under a running replica."""

import contextlib
import dataclasses
import os
import random
import shutil
import signal
import sqlite3
import subprocess

import pytest

from caravel.store.snapshot_files import HISTORY_FILE_NAME
from tests.faults.harness import faults
from tests.faults.harness.graphs import Graph, Task
from tests.faults.harness.scenario import LIGHT_LOAD, open_scenario, wait_for_progress
from tests.support import wait_until


@pytest.fixture
def small_disk_scenario(tmp_path):
    """A scenario in which each replica has its own file system of 64 MiB."""
    with contextlib.ExitStack() as mounts, open_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        cluster.stop_nodes(cluster.list_replicas())
        for name in cluster.list_replicas():
            mount_point, directory = tmp_path / f"disk-{name}", cluster.get_directory(name)
            mount_point.mkdir()
            command = ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point]
            if subprocess.run(command, capture_output=True).returncode:
                pytest.skip("mounting a tmpfs needs root")
            mounts.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
            directory.symlink_to(shutil.move(directory, mount_point))
        cluster.start_nodes(cluster.list_replicas())
        cluster.wait_until_recovered()
        yield scenario


@contextlib.contextmanager
def fill_disks(cluster, names, free_size):
    paths = [cluster.get_directory(name).resolve().with_name("filler") for name in names]
    for path in paths:
        with contextlib.suppress(OSError):
            path.write_bytes(bytes(shutil.disk_usage(path.parent).free - free_size))
    yield
    for path in paths:
        path.unlink()


def complete_runs(scenario, payload_sizes):
    for payload_size in payload_sizes:
        scenario.submit_graph(Graph([Task([], payload_size)]))
    for run in scenario.runs:
        scenario.read_final_state(run)


def test_nearly_full_disks_refuse_new_runs_and_drop_nothing(small_disk_scenario):
    scenario, cluster = small_disk_scenario, small_disk_scenario.cluster
    complete_runs(scenario, [0, 6_000, 600_000])
    scenario.submit_graph(Graph([Task([], 6_000, barrier="end")]))
    with fill_disks(cluster, cluster.list_replicas(), free_size=5 << 20):
        refusal = scenario.client.submit_graph(Graph([Task([])]), timeout=5)
        assert refusal["error"] == "ClusterOverloadedError"
        assert "caravel delete" in refusal["message"]
        scenario.release_barrier("end")
        assert scenario.assert_promises()["runs completed"] == 4
    complete_runs(scenario, [600_000])
    assert scenario.assert_promises()["runs completed"] == 5


@pytest.mark.parametrize("is_leader_only", [True, False], ids=["leader", "all"])
def test_completely_full_disk_loses_nothing(small_disk_scenario, is_leader_only):
    scenario, cluster = small_disk_scenario, small_disk_scenario.cluster
    with scenario.apply_load(dataclasses.replace(LIGHT_LOAD, rate=30)) as load:
        names = [cluster.find_leader()] if is_leader_only else cluster.list_replicas()
        with fill_disks(cluster, names, free_size=0):
            if is_leader_only:
                wait_for_progress(load, run_count=40)
            else:
                assert "error" in scenario.client.submit_graph(Graph([Task([])]), timeout=3)
        cluster.stop_nodes(names)
        cluster.start_nodes(names)
        cluster.wait_until_recovered()
    scenario.assert_promises()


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
    for path in sorted(cluster.get_directory(name).glob(pattern)):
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
