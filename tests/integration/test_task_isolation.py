"""What task code can and cannot reach on the machine of its worker."""

import ctypes
import errno
import json
import os
import re
import shutil
import signal
import sys
from pathlib import Path

import pytest

import caravel
from caravel.cluster import task_isolation
from caravel.cluster.secret_permissions import GUARDED_PATHS_VARIABLE
from caravel.cluster.task_isolation import ISOLATION_MODE_VARIABLE, prepare_task_isolation
from caravel.cluster.users import issue_user_file
from caravel.configuration.cluster_file import load_cluster_config, save_cluster_config
from caravel.executor.isolation import build_isolated_command
from caravel.executor.secret_exposure import EXPOSURE_VARIABLE
from caravel.protocol.limits import MIB
from caravel.worker.data.buffers import Buffer
from tests.support import signal_executors, wait_until


@pytest.fixture
def start_cluster(cluster, tmp_path):
    if warning := prepare_task_isolation(cluster.cluster_file, tmp_path).warning:
        pytest.skip(warning)
    return lambda directory: caravel.LocalCluster(1, 1, replicas=1, directory=directory)


def run_task(cluster, function, *arguments):
    with cluster.connect("ada") as client:
        return client.submit(caravel.task(function).bind(*arguments)).result(timeout=60)


def connect_issued_user(cluster, directory, role="user"):
    user_file = directory / f"{role}.toml"
    issue_user_file(load_cluster_config(cluster.cluster_file), "ada", role, user_file)
    return caravel.connect(user_file)


def list_readable_paths(cluster, paths):
    def select_readable(paths):
        readable_paths = []
        for path in paths:
            try:
                readable_paths += [path] if path.read_bytes() else []
            except (PermissionError, FileNotFoundError):
                continue
        return readable_paths

    assert select_readable(paths) == paths
    return run_task(cluster, select_readable, paths)


@pytest.mark.parametrize("directory_name", [None, ".caravel", "project"])
def test_task_reads_neither_credentials_nor_replica_data(start_cluster, tmp_path, directory_name):
    with start_cluster(directory_name and tmp_path / directory_name) as cluster:
        input_file = tmp_path / "input.txt"
        input_file.write_text("created after the cluster started")
        paths = [input_file, cluster.cluster_file, cluster.directory / "store-0-0" / "wal.0"]
        for pid in [os.getpid(), *(node.pid for node in cluster.list_nodes())]:
            paths += [Path(f"/proc/{pid}/root{cluster.cluster_file}"), Path(f"/proc/{pid}/exe")]
        assert list_readable_paths(cluster, paths) == [input_file]


def test_task_can_neither_unmount_nor_open_node_memory(start_cluster):
    def collect_error_numbers(directory, pid):
        ctypes.CDLL(None, use_errno=True).umount2(bytes(directory), 2)
        try:
            os.close(os.open(f"/proc/{pid}/mem", os.O_RDONLY))
        except OSError as error:
            return [ctypes.get_errno(), error.errno]

    with start_cluster(None) as cluster:
        arguments = (cluster.directory, cluster.list_nodes()[-1].pid)
        assert run_task(cluster, collect_error_numbers, *arguments) == [errno.EPERM, errno.EACCES]


@pytest.mark.parametrize(
    ("name", "mode"), [(".caravel", "auto"), ("project", "auto"), ("project", "required")]
)
def test_replaced_cluster_file_stays_hidden(start_cluster, tmp_path, monkeypatch, name, mode):
    monkeypatch.setenv(ISOLATION_MODE_VARIABLE, mode)
    directory = tmp_path / name
    directory.mkdir()
    monkeypatch.chdir(directory)
    with start_cluster(directory) as cluster:
        for _ in range(3):
            save_cluster_config(load_cluster_config(cluster.cluster_file), cluster.cluster_file)
            paths = [*directory.glob("*cluster.toml*"), Path("cluster.toml")]
            assert list_readable_paths(cluster, paths) == []


def test_user_tasks_stop_when_an_editor_uncovers_the_cluster_file(start_cluster, tmp_path):
    with start_cluster(tmp_path) as cluster, connect_issued_user(cluster, tmp_path) as client:
        node = caravel.task(Path.read_text).bind(cluster.cluster_file)
        save_cluster_config(load_cluster_config(cluster.cluster_file), cluster.cluster_file)
        assert client.submit(node).result(timeout=60) == ""
        os.replace(shutil.copy(cluster.cluster_file, tmp_path / "edited"), cluster.cluster_file)
        with pytest.raises(caravel.RunFailedError, match="has been replaced"):
            client.submit(node).result(timeout=60)


@pytest.mark.parametrize("directory_name", [".caravel", "project"])
def test_user_tasks_stop_when_a_link_to_the_cluster_file_changes(
    start_cluster, tmp_path, directory_name
):
    def publish_file(target):
        shutil.copy(link, target)
        (new_link := directory / "new-link").symlink_to(target)
        new_link.replace(link)

    with start_cluster(directory := tmp_path / directory_name) as cluster:
        link = cluster.cluster_file
    publish_file(tmp_path / "first")
    with start_cluster(directory) as cluster, connect_issued_user(cluster, tmp_path) as client:
        assert link.is_symlink()
        assert client.submit(caravel.task(Path.read_text).bind(link.resolve())).result(60) == ""
        if directory_name == ".caravel":
            publish_file(directory / "hidden")
            assert client.submit(caravel.task(os.path.exists).bind(link)).result(60) is False
        publish_file(target := tmp_path / "second")
        with pytest.raises(caravel.RunFailedError, match="now leads to"):
            client.submit(caravel.task(Path.read_text).bind(target)).result(60)
        assert run_task(cluster, abs, -1) == 1


def test_worker_without_isolation_runs_only_the_operator_tasks(tmp_path, monkeypatch):
    monkeypatch.setattr(task_isolation, "build_isolated_command", lambda *_: ["false"])
    marker_file = tmp_path / "marker"
    node = caravel.task(Path.write_text).bind(marker_file, "ran")
    with caravel.LocalCluster(1, 1, replicas=1, directory=tmp_path / ".caravel") as cluster:
        for role in ("user", "admin"):
            with connect_issued_user(cluster, tmp_path, role) as client:
                run = client.submit(node, user="admin" if role == "admin" else None)
                with pytest.raises(caravel.RunFailedError, match="ISOLATION=required") as raised:
                    run.result(timeout=60)
                assert isinstance(raised.value.__cause__, caravel.PermissionDeniedError)
        with cluster.connect() as client:
            assert client.get_run(run.id).retry().wait(timeout=60) == "failed"
            assert not marker_file.exists()
            assert client.submit(node).result(timeout=60) == 3
        assert run_task(cluster, Path.write_text, marker_file, "ran") == 3


def test_task_writes_to_a_cluster_directory_that_the_user_named(start_cluster, tmp_path):
    with start_cluster(tmp_path) as cluster:
        run_task(cluster, Path.write_text, tmp_path / "output.txt", "map")
    assert (tmp_path / "output.txt").read_text() == "map"


def test_replacement_fork_server_is_isolated(start_cluster):
    with start_cluster(None) as cluster:
        signal_executors(cluster, signal.SIGKILL)
        assert list_readable_paths(cluster, [cluster.cluster_file]) == []


def test_worker_does_not_follow_a_link_in_its_spill_directory(cluster, tmp_path):
    (tmp_path / "0").symlink_to(cluster.cluster_file)
    buffer = Buffer(10, lambda _: None, path=str(tmp_path / "0"))
    for read_buffer in (buffer.map_view, lambda: buffer.read_range(0, 10)):
        with pytest.raises(OSError, match="symbolic link"):
            read_buffer()


def test_isolation_can_be_turned_off(start_cluster, monkeypatch):
    monkeypatch.setenv(ISOLATION_MODE_VARIABLE, "off")
    with start_cluster(None) as cluster:
        assert list_readable_paths(cluster, [cluster.cluster_file]) == [cluster.cluster_file]


def test_refused_namespace_is_a_warning_unless_isolation_is_required(cluster, monkeypatch):
    failing_command = [sys.executable, "-c", "raise SystemExit('unshare: refused')"]
    monkeypatch.setattr(task_isolation, "build_isolated_command", lambda *_: failing_command)
    isolation = prepare_task_isolation(cluster.cluster_file, cluster.directory)
    assert list(isolation.environment) == [EXPOSURE_VARIABLE, GUARDED_PATHS_VARIABLE]
    assert "unshare: refused" in isolation.warning
    for mode, message in [("required", "unshare: refused"), ("on", "must be one of")]:
        monkeypatch.setenv(ISOLATION_MODE_VARIABLE, mode)
        with pytest.raises(caravel.ConfigurationError, match=message):
            caravel.LocalCluster(workers=1)


def refuse_namespace(settings, command):
    is_permitted = json.loads(settings)["uses_landlock"]
    return build_isolated_command(settings, command) if is_permitted else ["false"]


@pytest.mark.parametrize("landlock_prefixes", [(), ("/",)])
def test_permissions_of_secrets_are_restored(tmp_path, monkeypatch, landlock_prefixes):
    def get_permissions(paths):
        return [(path.stat().st_mode, path.stat().st_uid) for path in paths]

    def expose_paths(paths):
        for path in paths:
            path.chmod(0o777)
            if os.geteuid() == 0:
                os.chown(path, 12345, -1)

    monkeypatch.setattr(task_isolation, "build_isolated_command", refuse_namespace)
    monkeypatch.setattr(task_isolation, "_LANDLOCK_PATH_PREFIXES", landlock_prefixes)
    directory = tmp_path / ".caravel"
    with caravel.LocalCluster(1, 1, replicas=1, directory=directory):
        (staging_path := directory / ".cluster.toml.staging").touch(mode=0o600)
    with caravel.LocalCluster(1, 1, replicas=1, directory=directory) as cluster:
        paths = [directory, cluster.cluster_file, directory / "store-0-0", staging_path]
        expected = get_permissions(paths)
        for _ in range(2):
            run_task(cluster, expose_paths, paths)
            wait_until(lambda: get_permissions(paths) == expected)
            save_cluster_config(load_cluster_config(cluster.cluster_file), cluster.cluster_file)


@pytest.mark.parametrize("mode", ["auto", "required"])
def test_landlock_replaces_a_refused_namespace(cluster, tmp_path, monkeypatch, mode):
    def move_file(directory, data):
        (directory / "child").mkdir()
        (directory / "child/map").write_bytes(data)
        return len((directory / "child/map").rename(directory / "map").read_bytes())

    monkeypatch.setattr(task_isolation, "build_isolated_command", refuse_namespace)
    assert prepare_task_isolation(cluster.cluster_file, cluster.directory).warning
    monkeypatch.setattr(task_isolation, "_LANDLOCK_PATH_PREFIXES", ("/",))
    if warning := prepare_task_isolation(cluster.cluster_file, cluster.directory).warning:
        pytest.skip(warning)
    if mode == "required":
        monkeypatch.setattr(task_isolation, "_LANDLOCK_PATH_PREFIXES", ())
    monkeypatch.setenv(ISOLATION_MODE_VARIABLE, mode)
    directory, link = tmp_path / ".caravel", tmp_path / "link"
    link.symlink_to(directory)
    (tmp_path / "data").mkdir()
    with caravel.LocalCluster(1, 1, directory=directory, memory_limit=MIB) as isolated_cluster:
        paths = [link / "cluster.toml", directory / "store-0-0/wal.0"]
        paths += [Path(f"/proc/{node.pid}/exe") for node in isolated_cluster.list_nodes()]
        assert list_readable_paths(isolated_cluster, paths) == []
        spilled_input = caravel.task(bytes).bind(4 * MIB)
        assert run_task(isolated_cluster, move_file, tmp_path / "data", spilled_input) == 4 * MIB
        if tuple(map(int, re.findall(r"\d+", os.uname().release))) >= (6, 2):
            with pytest.raises(caravel.RunFailedError, match="PermissionError"):
                run_task(isolated_cluster, os.truncate, directory / "store-0-0/wal.0", 0)
