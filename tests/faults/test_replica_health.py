"""A replica that is reported as healthy holds every blob, so the next one can be taken away."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.identifiers import is_blob_intact
from tests.faults.harness import patches
from tests.faults.test_blob_cluster import (
    build_output,
    kill_replica,
    list_blob_files,
    list_replicas,
)
from tests.live_files import glob_paths, read_files
from tests.probes import wait_for_metrics, wait_for_reports
from tests.support import wait_until

FILE_COUNT = 6


@pytest.fixture
def cluster():
    with caravel.LocalCluster(workers=1, slots=2) as local_cluster:
        yield local_cluster


def save_outputs(client):
    """Return a run with `FILE_COUNT` blob files and some rows, and its expected result."""
    counts = [*range(1, 21), *range(500, 500 + FILE_COUNT)]
    outputs = [build_output.bind(os.urandom(5000), count) for count in counts]
    run = client.submit(outputs)
    assert run.wait(timeout=60) == "completed"
    return run, caravel.run_sequential(outputs)


def get_reports(cluster):
    reports = wait_for_reports(load_cluster_config(cluster.cluster_file))
    return {report.name: report for report in reports}


def wait_until_healthy(cluster):
    wait_until(lambda: all(report.is_verified for report in get_reports(cluster).values()))


def count_intact_files(replica):
    files = read_files(list_blob_files(replica))
    return sum(is_blob_intact(bytes.fromhex(path.name), data) for path, data in files.items())


def remove_directory(directory):
    shutil.rmtree(directory, ignore_errors=True)  # A running replica recreates it meanwhile.


def rename_directory(directory):
    directory.rename(directory.with_name("old-blobs"))


def remove_some_files(directory):
    for path in [*directory.glob("v1/small.sqlite*"), *list(directory.glob("v1/??/*"))[::2]]:
        path.unlink(missing_ok=True)


def overwrite_files(directory):
    """Keep each file's size and modification time."""
    for path in [*directory.glob("v1/??/*"), *directory.glob("v1/small.sqlite-wal")]:
        status = path.stat()
        with path.open("r+b") as file:
            file.seek(status.st_size // 2)
            file.write(os.urandom(min(20_000, status.st_size // 2)))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize(
    ("damage_directory", "is_stopped"),
    [
        (remove_directory, True),
        (remove_directory, False),
        (rename_directory, False),
        (remove_some_files, False),
        (overwrite_files, True),
        (overwrite_files, False),
    ],
)
def test_outputs_survive_damage_to_each_healthy_replica_in_turn(
    cluster, client, damage_directory, is_stopped
):
    run, expected_result = save_outputs(client)
    wait_until_healthy(cluster)
    for replica in list_replicas(cluster):
        if is_stopped:
            kill_replica(replica)
        damage_directory(Path(replica.directory, "blobs"))
        if is_stopped:
            cluster.restart_node(replica.name)
        wait_until_healthy(cluster)
        assert count_intact_files(replica) == FILE_COUNT
    assert run.result(timeout=60) == expected_result
    later_run, expected_result = save_outputs(client)
    assert later_run.result(timeout=60) == expected_result


def test_replica_whose_files_are_deleted_while_it_runs_is_healthy_only_after_a_restart(
    start_scenario,
):
    scenario = start_scenario(workers=1, patches=[patches.take_frequent_snapshots])
    cluster = scenario.cluster
    names = itertools.cycle(cluster.list_replicas())
    with scenario.apply_load():
        for pattern in ("wal.1", "history.sqlite", "history.sqlite-wal", "wal.0"):
            name = next(names)
            path = cluster.get_directory(name) / pattern
            backup = path.rename(scenario.directory / "backup")
            if pattern == "wal.0":
                shutil.copy(backup, path)
            wait_until(lambda name=name, path=path: str(path) in get_health_problem(scenario, name))
            cluster.stop_nodes([name])
            cluster.start_nodes([name])
            cluster.wait_until_recovered()
    name = next(names)
    directory = cluster.get_directory(name) / "snapshots"
    wait_until(lambda: list(directory.glob("[0-9]*")))

    def is_snapshot_loss_reported():
        for path in glob_paths(directory, "[0-9]*/state.msgpack"):
            path.unlink(missing_ok=True)
        return "state.msgpack" in get_health_problem(scenario, name)

    wait_until(is_snapshot_loss_reported)
    scenario.assert_promises()


def get_health_problem(scenario, name):
    status = scenario.get_replica_status(name)
    return status.health_problem or "" if status and not status.is_verified else ""


def test_replica_that_missed_uploads_is_healthy_only_with_them(cluster, client):
    replica = next(node for node in list_replicas(cluster) if not node.is_leader)
    os.kill(replica.pid, signal.SIGSTOP)
    save_outputs(client)
    os.kill(replica.pid, signal.SIGCONT)
    wait_until_healthy(cluster)
    assert count_intact_files(replica) == FILE_COUNT
    kill_replica(replica)
    save_outputs(client)
    cluster.restart_node(replica.name)
    wait_until_healthy(cluster)
    assert count_intact_files(replica) == 2 * FILE_COUNT


def test_failing_repair_appears_in_every_report(cluster, client):
    save_outputs(client)
    wait_until_healthy(cluster)
    replica = list_replicas(cluster)[0]
    path = list_blob_files(replica)[0]
    os.kill(replica.pid, signal.SIGSTOP)
    path.unlink()
    path.mkdir()  # The rename of a new copy now fails.
    os.kill(replica.pid, signal.SIGCONT)
    wait_until(lambda: "Is a directory" in get_reports(cluster)[replica.name].describe_problem())

    for command, expected_exit_code in (("shard", 1), ("nodes", 0)):
        arguments = [command, "--json", "--cluster", cluster.cluster_file]
        process = subprocess.run([sys.executable, "-m", "caravel", *arguments], capture_output=True)
        assert process.returncode == expected_exit_code
        rows = json.loads(process.stdout)
        assert [row["name"] for row in rows if row["state"] == "unverified"] == [replica.name]
    credentials = load_cluster_config(cluster.cluster_file).credentials
    metrics = wait_for_metrics([replica.address], credentials)[replica.address]
    assert "Is a directory" in metrics.unhealthy_reason
    assert metrics.values["store_blob_failures_total"] > 0
    assert "cannot repair" in (cluster.directory / "logs" / f"{replica.name}.log").read_text()
    path.rmdir()
    wait_until_healthy(cluster)


def test_blobs_that_no_replica_has_are_reported_and_can_be_restored(cluster, client):
    run, expected_result = save_outputs(client)
    wait_until_healthy(cluster)
    replicas = list_replicas(cluster)
    backup = {path: path.read_bytes() for path in list_blob_files(replicas[0])}
    for replica in replicas:
        kill_replica(replica)
        for path in list_blob_files(replica):
            path.unlink()
    for replica in replicas:
        cluster.restart_node(replica.name)
    wait_until_healthy(cluster)
    for report in get_reports(cluster).values():
        assert f"lost_blob_count={FILE_COUNT}" in report.describe_problem()
    for path, content in backup.items():
        path.write_bytes(content)
    wait_until_healthy(cluster)
    assert list(map(count_intact_files, replicas)) == [FILE_COUNT] * 3
    assert run.result(timeout=60) == expected_result
