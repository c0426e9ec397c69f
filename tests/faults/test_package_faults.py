"""Kills of builds, workers and the leader while runs install their packages."""

import contextlib
import os
import signal

import psutil
import pytest

import caravel
from tests.live_files import glob_paths
from tests.package_index import list_build_processes, read_version, serve_package_index
from tests.support import submit_sum, wait_until

TIMEOUT_S = 120


@pytest.fixture(scope="module")
def index():
    with serve_package_index() as index:
        yield index


@pytest.fixture(scope="module")
def cluster(index):
    with caravel.LocalCluster(workers=0, slots=2, shards=1) as cluster:
        for _ in range(3):
            cluster.add_worker(install_packages=True, package_cache_size=3 << 20)
        yield cluster


def build_graph(name):
    versions = read_version.map([name] * 12)
    return [*versions, *(read_version.bind(name, versions) for _ in range(6))]


def wait_for_test(directory):
    (directory / "started").touch()
    wait_until((directory / "finish").exists, 2 * TIMEOUT_S)


def kill_builds(cluster):
    for process in list_build_processes(cluster):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def kill_builders_but_not_uv(cluster):
    for process in list_build_processes(cluster):
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name() != "uv":
                process.kill()


def restart_workers(cluster):
    for node in cluster.list_nodes():
        if node.role == "worker":
            cluster.restart_node(node.name)


def restart_leader(cluster):
    cluster.restart_node(
        wait_until(lambda: [x.name for x in cluster.list_nodes() if x.is_leader])[0]
    )


def restart_everything(cluster):
    kill_builds(cluster)
    restart_leader(cluster)
    restart_workers(cluster)


@pytest.mark.parametrize(
    "inject_fault",
    [kill_builds, kill_builders_but_not_uv, restart_workers, restart_leader, restart_everything],
)
def test_run_keeps_its_first_lock_after_a_fault_in_its_build(index, cluster, inject_fault):
    index.publish_wheel(name := inject_fault.__name__, "1.0")
    with cluster.connect() as client:
        with index.hold_downloads(name):
            run = client.submit(build_graph(name), requirements=[name])
            index.wait_for_downloads(name, 1)
            index.publish_wheel(name, "2.0")
            inject_fault(cluster)
            assert submit_sum(client).wait(TIMEOUT_S) == "completed"
        assert run.result(TIMEOUT_S) == ["1.0"] * 18
    staging_directory = cluster.directory / "package-cache" / "staging"
    wait_until(lambda: not os.listdir(staging_directory))


def test_lost_outputs_are_recomputed_with_the_same_lock(index, cluster, tmp_path):
    index.publish_wheel("restored", "1.0")

    @caravel.task
    def build_tile(_index):
        return __import__("restored").VERSION * 100_000

    @caravel.task
    def list_versions(tiles):
        wait_for_test(tmp_path)
        return {tile[:3] for tile in tiles}

    with cluster.connect() as client:
        run = client.submit(list_versions.bind(build_tile.map(range(8))), requirements=["restored"])
        wait_until((tmp_path / "started").exists, TIMEOUT_S)
        index.publish_wheel("restored", "2.0")
        for node in cluster.list_nodes():
            if node.role == "worker":
                os.kill(node.pid, signal.SIGKILL)
        restart_workers(cluster)
        (tmp_path / "finish").touch()
        assert run.result(TIMEOUT_S) == {"1.0"}
        assert any(task.restore_count for task in run.list_tasks())


def test_full_cache_evicts_only_environments_that_no_run_uses(index, cluster, tmp_path):
    names = ["held", "first", "second", "third"]
    for name in names:
        index.publish_wheel(name, "1.0", files={f"{name}/data": "x" * (1 << 20)})
    index.publish_wheel("huge", "1.0", files={"huge/data": "x" * (4 << 20)})

    @caravel.task(retries=0)
    def import_late():
        wait_for_test(tmp_path)
        return __import__("held").VERSION

    def list_cached_names():
        paths = glob_paths(cluster.directory, "package-cache/environments/*/site-packages/*/data")
        return {path.parent.name for path in paths}

    with cluster.connect() as client:
        held_run = client.submit(import_late.bind(), requirements=["held"])
        wait_until((tmp_path / "started").exists, TIMEOUT_S)
        for name in names[1:]:
            run = client.submit(read_version.bind(name), requirements=[name])
            assert run.result(TIMEOUT_S) == "1.0"
        wait_until(lambda: len(list_cached_names()) == 2)
        assert "held" in list_cached_names()
        (tmp_path / "finish").touch()
        assert held_run.result(TIMEOUT_S) == "1.0"
        with pytest.raises(caravel.RunFailedError, match="over package_cache_size=3145728"):
            client.submit(read_version.bind("huge"), requirements=["huge"]).result(TIMEOUT_S)
