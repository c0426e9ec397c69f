"""Programs whose directory and home the workers lack, as when the client is a laptop."""

import os
import subprocess
import sys

import pytest

from tests.programs import read_programs, run_program

PROGRAMS = read_programs("unshared_files.txt")


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory):
    """The cluster sees the subdirectory `laptop` as empty and read-only."""
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
        pytest.skip("requires mount namespaces")
    directory = tmp_path_factory.mktemp("cluster")
    (directory / "laptop").mkdir()
    prefix = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o ro none laptop && exec "$@"', "sh"]
    command = [sys.executable, "-m", "caravel"]
    variables = {"HOME": str(directory), "PATH": os.environ["PATH"]}
    options = {"cwd": directory, "env": variables, "timeout": 120}
    arguments = ["up", "--detach", "--workers=1", "--slots=1", "--replicas=1"]
    subprocess.check_output([*prefix, *command, *arguments], **options)
    yield directory
    subprocess.check_output([*command, "down"], **options)


@pytest.mark.parametrize("name", PROGRAMS)
def test_program_without_shared_files(cluster_directory, name):
    home_directory = cluster_directory / "laptop" / name
    cluster_file = cluster_directory / ".caravel" / "cluster.toml"
    run_program(cluster_file, home_directory / "project", PROGRAMS[name], HOME=str(home_directory))
