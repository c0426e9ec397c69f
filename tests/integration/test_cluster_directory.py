"""A command on the wrong cluster directory harms neither the directory nor another cluster."""

import contextlib
import shutil
import subprocess

import pytest

import caravel
from caravel.cluster import local
from caravel.cluster.directory_lock import DirectoryLock, stop_lock_owner
from caravel.cluster.inspection import probe_replicas
from caravel.cluster.provisioning import create_cluster, remove_cluster_directory
from caravel.cluster.users import issue_user_file
from caravel.configuration.cluster_file import load_cluster_config
from caravel.raft.directory import MARKER_DIRECTORY
from tests.probes import wait_for_reports
from tests.support import submit_sum


def test_original_reopens_after_a_copy_has_run(tmp_path):
    def count_runs_after_submission(name):
        with (
            caravel.LocalCluster(workers=0, directory=tmp_path / name) as cluster,
            cluster.connect() as client,
        ):
            submit_sum(client)
            return len(client.list_runs())

    try:
        count_runs_after_submission("original")
        shutil.copytree(tmp_path / "original", tmp_path / "copy")
        assert list(map(count_runs_after_submission, ["copy", "original", "copy"])) == [2, 2, 3]
    finally:
        remove_cluster_directory(tmp_path / "original")


@pytest.mark.usefixtures("use_private_store_ports")
def test_user_file_reaches_the_moved_original_and_never_a_copy(tmp_path):
    with caravel.LocalCluster(workers=0, directory=tmp_path / "original") as cluster:
        issue_user_file(load_cluster_config(cluster.cluster_file), "ada", "user", tmp_path / "ada")
    config = load_cluster_config(tmp_path / "ada")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with caravel.LocalCluster(workers=0, directory=tmp_path / "copy") as cluster:
        copied_config = load_cluster_config(cluster.cluster_file)
        copied_config.credentials = config.credentials
        reports = probe_replicas(config) + probe_replicas(copied_config)
        assert not any(report.status for report in reports)
    moved_directory = (tmp_path / "original").rename(tmp_path / "moved")
    with caravel.LocalCluster(workers=0, directory=moved_directory):
        assert len(wait_for_reports(config)) == 3


def test_closed_cluster_leaves_no_marker(tmp_path):
    with caravel.LocalCluster(workers=0, directory=tmp_path) as cluster:
        pattern = f"*{load_cluster_config(cluster.cluster_file).cluster_id}*"
        assert len(list(MARKER_DIRECTORY.glob(pattern))) == 3
    assert not list(MARKER_DIRECTORY.glob(pattern))


@pytest.mark.parametrize("expected", ["role='user'", "no replica data", "running replica"])
def test_refused_start_keeps_the_cluster_file(cluster, tmp_path, monkeypatch, expected):
    monkeypatch.setattr(local, "_START_TIMEOUT_S", 5)
    cluster_file = tmp_path / "cluster.toml"
    if expected == "role='user'":
        issue_user_file(load_cluster_config(cluster.cluster_file), "ada", "user", cluster_file)
    else:
        shutil.copy(cluster.cluster_file, cluster_file)
    if expected == "running replica":
        (tmp_path / "store-0-1").symlink_to(cluster.directory / "store-0-1")
    content = cluster_file.read_text()
    with pytest.raises(caravel.CaravelError, match=expected):
        caravel.LocalCluster(workers=0, directory=tmp_path)
    assert cluster_file.read_text() == content


def test_stop_does_not_signal_a_pid_of_another_machine(tmp_path):
    with contextlib.ExitStack() as resources:
        unrelated_process = resources.enter_context(subprocess.Popen("cat", stdin=subprocess.PIPE))
        resources.callback(DirectoryLock(tmp_path).release)
        (tmp_path / "cluster.lock").write_text(f"{unrelated_process.pid} other-namespace\n")
        with pytest.raises(caravel.CaravelError, match="another machine"):
            stop_lock_owner(tmp_path)
        assert unrelated_process.poll() is None


def test_git_ignores_only_the_default_directory(tmp_path):
    for name in (".caravel", "project"):
        create_cluster(tmp_path / name, [["127.0.0.1:7001"]], use_tls=False)
    assert (tmp_path / ".caravel/.gitignore").read_text() == "*\n"
    assert not (tmp_path / "project/.gitignore").exists()
