"""Runs each regression script as a user's program, in a process of its own."""

import contextlib
import functools
import os
import shutil
import subprocess
import sys
import tempfile

import psutil
import pytest

import caravel
from caravel.graph.dask_adapter.birth_times import read_birth_time
from tests.regressions.scripts import SUPPORT_DIRECTORY, list_scripts

SCRIPT_TIMEOUT_S = 2400
SCRIPT_VARIABLES = {"PYTHONUNBUFFERED": "1", "AWS_EC2_METADATA_DISABLED": "true"}
# The scripts of an operator choose ports that they bind only later.
NETWORK_NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


class BugReproducedError(AssertionError):
    """The script reached its verdict, and the verdict is that the bug shows."""


def is_requirement_met(name):
    if name == "birth_times":
        return read_birth_time(tempfile.gettempdir()) is not None
    if name.isupper():
        return name in os.environ
    return os.geteuid() == 0 if name == "root" else shutil.which(name) is not None


def build_parameter(script):
    marks = [pytest.mark.slow] if "slow" in script.marks else []
    for name in script.requirements:
        marks.append(pytest.mark.skipif(not is_requirement_met(name), reason=f"needs {name}"))
    if script.issue_ids:
        is_strict = "intermittent" not in script.marks
        reason = " ".join(script.issue_ids)
        marks.append(pytest.mark.xfail(reason=reason, raises=BugReproducedError, strict=is_strict))
    return pytest.param(script, id=script.name, marks=marks)


def run_program(command, working_directory, output_path, variables):
    """Return the exit code. Both streams go to `output_path`, in the order of their writes."""
    with output_path.open("w") as output_file:
        process = psutil.Popen(
            command,
            cwd=working_directory,
            env=os.environ | SCRIPT_VARIABLES | variables,
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.STDOUT,
        )
    try:
        return process.wait(SCRIPT_TIMEOUT_S)
    except psutil.TimeoutExpired:
        for descendant in [process, *process.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                descendant.kill()
        return process.wait()


@pytest.fixture(scope="module")
def get_shared_cluster():
    """A function that returns this process's cluster of one worker with `slot_count` slots."""
    with contextlib.ExitStack() as clusters:
        yield functools.cache(
            lambda slot_count: clusters.enter_context(
                caravel.LocalCluster(1, slot_count, shards=1, memory_limit=1 << 30)
            )
        )


@pytest.mark.timeout(SCRIPT_TIMEOUT_S + 60)
@pytest.mark.parametrize("script", [build_parameter(script) for script in list_scripts()])
def test_script(script, tmp_path, get_shared_cluster):
    (working_directory := tmp_path / "program").mkdir()
    for path in [script.path, *SUPPORT_DIRECTORY.glob("_*.py")]:
        shutil.copy(path, working_directory)
    command = [sys.executable, working_directory / script.path.name, *script.arguments]
    variables = {
        f"SHARED_CLUSTER_1_{count}": str(get_shared_cluster(count).cluster_file)
        for count in script.shared_slot_counts
    }
    if not variables and is_requirement_met("root") and is_requirement_met("ip"):
        command = [*NETWORK_NAMESPACE_COMMAND, *command]
    exit_code = run_program(command, working_directory, tmp_path / "output.txt", variables)
    output = (tmp_path / "output.txt").read_text(errors="replace")
    # An uncaught exception also exits with 1, but its traceback follows any verdict.
    last_part = output.rpartition("Traceback (most recent call last):")[2]
    if exit_code == 1 and any(line.startswith("expected") for line in last_part.splitlines()):
        raise BugReproducedError(output[-5000:])
    assert exit_code == 0, output[-5000:]
