"""Replicas on full disks. `test_disk_faults` runs each case in a private mount namespace."""

import contextlib
import dataclasses
import shutil
import subprocess

import pytest

from tests.faults.harness.graphs import Graph, Task
from tests.faults.harness.scenario import LIGHT_LOAD, open_scenario, wait_for_progress
from tests.faults.test_disk_faults import complete_runs


@pytest.fixture
def small_disk_scenario(tmp_path):
    """A scenario in which each replica has its own file system of 64 MiB."""
    with open_scenario(tmp_path) as scenario:
        cluster = scenario.cluster
        cluster.stop_nodes(cluster.list_replicas())
        for name in cluster.list_replicas():
            mount_point, directory = tmp_path / f"disk-{name}", cluster.get_directory(name)
            mount_point.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point], check=True
            )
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
