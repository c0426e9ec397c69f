"""Task isolation and the host's mounts. Each test runs in a private mount namespace."""

import os
import subprocess
import sys
import textwrap

import pytest

CAP_SYS_ADMIN = 21
PREAMBLE = """
import contextlib, os, pathlib, stat, subprocess, sys
import caravel
from caravel.cluster import task_isolation
from tests.support import find_paths, wait_until

directory = pathlib.Path(sys.argv[1])

def mount_tmpfs(path):
    subprocess.run(["mount", "--types", "tmpfs", "tmpfs", path], check=True)

def run_task(cluster, function, *arguments):
    with cluster.connect() as client:
        return client.submit(caravel.task(function, retries=0).bind(*arguments)).result(60)
"""


@pytest.fixture
def run_script(mount_namespace_command, tmp_path):
    def run_in_namespace(source):
        script = PREAMBLE + textwrap.dedent(source)
        command = [*mount_namespace_command, sys.executable, "-c", script, tmp_path]
        subprocess.run(command, check=True, timeout=200)

    return run_in_namespace


def test_chmod_of_a_hidden_file_leaves_the_null_device_unchanged(run_script):
    run_script(f"""
        def change_mode(path):
            try:
                os.chmod(path, 0o600)
            except OSError as error:
                return error.strerror

        mount_tmpfs(directory)
        os.mknod(directory / "null", stat.S_IFCHR, os.makedev(1, 3))
        os.chmod(directory / "null", 0o666)
        subprocess.run(["mount", "--bind", directory / "null", os.devnull], check=True)
        assert os.stat(os.devnull).st_dev != {os.stat(os.devnull).st_dev}, "not the substitute"
        with caravel.LocalCluster(1, 1, replicas=1, directory=directory / "project") as cluster:
            assert run_task(cluster, change_mode, cluster.cluster_file) == "Read-only file system"
        assert stat.S_IMODE(os.stat(os.devnull).st_mode) == 0o666
    """)


@pytest.mark.parametrize("uses_landlock", [False, True])
def test_task_reads_a_file_system_that_was_mounted_later(run_script, uses_landlock):
    run_script(f"""
        def read_tile(mount_point):
            with contextlib.suppress(PermissionError, FileNotFoundError):
                return (mount_point / "tile").read_text()

        if {uses_landlock}:
            build_command = task_isolation.build_isolated_command
            task_isolation.build_isolated_command = lambda settings, command: (
                build_command(settings, command) if '": true' in settings else ["false"]
            )
            task_isolation._LANDLOCK_PATH_PREFIXES = ("/",)
        (mount_point := directory / "tile data").mkdir()
        with caravel.LocalCluster(1, 1, replicas=1, directory=directory / ".caravel") as cluster:
            assert run_task(cluster, os.listdir, mount_point) == []
            mount_tmpfs(mount_point)
            (mount_point / "tile").write_text("pixels")
            wait_until(lambda: run_task(cluster, read_tile, mount_point) == "pixels", 30)
    """)


@pytest.mark.parametrize("uses_landlock", [False, True])
@pytest.mark.parametrize("is_mounted_later", [False, True])
@pytest.mark.parametrize("source", [".", ".caravel", ".caravel/store-0-0"])
def test_second_mount_of_a_hidden_path_is_hidden(
    run_script, uses_landlock, is_mounted_later, source
):
    run_script(f"""
        def read_files(paths):
            texts = []
            for path in paths:
                with contextlib.suppress(PermissionError, FileNotFoundError):
                    texts.append(path.read_text("latin-1"))
            return texts

        def mount_again():
            subprocess.run(["mount", "--bind", project / {source!r}, alias], check=True)

        if {uses_landlock}:
            build_command = task_isolation.build_isolated_command
            task_isolation.build_isolated_command = lambda settings, command: (
                build_command(settings, command) if '": true' in settings else ["false"]
            )
            task_isolation._LANDLOCK_PATH_PREFIXES = ("/",)
        mount_tmpfs(directory)
        subprocess.run(["mount", "--make-shared", directory], check=True)
        project, alias = directory / "project", directory / "second mount"
        options = dict(replicas=1, directory=project / ".caravel")
        caravel.LocalCluster(0, 1, **options).close()
        alias.mkdir()
        (project / "tile").write_text("pixels")
        if not {is_mounted_later}:
            mount_again()
        with caravel.LocalCluster(1, 1, **options) as cluster:
            if {is_mounted_later}:
                assert run_task(cluster, abs, -1) == 1
                mount_again()
            paths = [project / "tile", *find_paths(alias, "wal.0")]
            paths += find_paths(alias, "cluster.toml")
            assert len(paths) > 1
            wait_until(lambda: run_task(cluster, read_files, paths) == ["pixels"], 30)
    """)


def test_task_inherits_no_capability_of_the_nodes(mount_namespace_command):
    """A service manager or a container runtime may give the nodes such capabilities."""
    script = """
import caravel, pathlib
with caravel.LocalCluster(1, 1, replicas=1) as cluster, cluster.connect(user="ada") as client:
    read_text = caravel.task(pathlib.Path.read_text)
    print(client.submit(read_text.bind(pathlib.Path("/proc/self/status"))).result(60))
"""
    options = "--inh-caps=+sys_admin", "--ambient-caps=+sys_admin"
    command = [*mount_namespace_command, "setpriv", *options, sys.executable, "-c", script]
    lines = subprocess.check_output(command, text=True, timeout=200).splitlines()
    masks = [int(line.split()[1], 16) for line in lines if line.startswith("Cap")]
    assert [mask >> CAP_SYS_ADMIN & 1 for mask in masks] == [0] * 5
