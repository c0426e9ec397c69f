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


NATIVE_READ_PROGRAM = """
    import ctypes
    def has_file(): return ctypes.CDLL(None).access(b"gains.txt", os.F_OK) == 0
    assert has_file()
    with contextlib.suppress(caravel.CaravelError):
        print(client.submit(caravel.task(has_file, retries=0).bind()).result(120))
    --- gains.txt
"""


@pytest.mark.xfail(strict=True, reason="K34: native code takes a file of the client as absent")
def test_native_code_finds_a_relative_path_or_is_refused(cluster_directory):
    home_directory = cluster_directory / "laptop" / "native_code"
    cluster_file = cluster_directory / ".caravel" / "cluster.toml"
    directory = home_directory / "project"
    output = run_program(cluster_file, directory, NATIVE_READ_PROGRAM, HOME=str(home_directory))
    assert output != "False"
