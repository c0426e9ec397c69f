"""Shared code of the reproducers in this directory."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
from pathlib import Path

import caravel

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 60
_REPORT_PREFIX = "@report "
_PRELUDE = """\
import sys
sys.path.append({directory!r})
import caravel
from _support import IS_CONTROL, TIMEOUT_S, compare_call, get_outcome, report_case
sys.path.pop()
client = caravel.connect()
"""


@contextlib.contextmanager
def start_cluster(workers=1, slots=2, **options):
    """Yield a cluster of separate processes, and a temporary directory for other files."""
    options = {"shards": 1, "memory_limit": 512 << 20} | options
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(
            workers, slots, directory=f"{directory}/cluster", **options
        ) as cluster,
    ):
        (data_directory := Path(directory, "data")).mkdir()
        yield cluster, data_directory


def wait_until(predicate, timeout_s=TIMEOUT_S):
    """Return the first true value of `predicate`, or its last value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "caravel", *arguments, f"--cluster={cluster.cluster_file}"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=90)
    return (process.stdout + process.stderr).strip()


def list_nodes(cluster, role):
    return [node for node in cluster.list_nodes() if node.role == role]


def stop_node(cluster, node, signal_number=signal.SIGKILL):
    os.kill(node.pid, signal_number)
    assert wait_until(
        lambda: not any(item.is_alive for item in cluster.list_nodes() if item.name == node.name)
    )


def get_outcome(function):
    """Return the result of `function`, or the type and the message of its error."""
    try:
        return function()
    except Exception as error:
        cause = error.__cause__ if isinstance(error, caravel.RunFailedError) else None
        error = cause or error
        return f"{type(error).__name__}: {' '.join(str(error).split())[:230]}"


def is_refusal(outcome):
    names = "SerializationError", "SharedGeneratorError", "GraphError", "IdempotencyKeyError"
    return isinstance(outcome, str) and outcome.startswith((*names, "IncompatibleVersionError"))


def report_case(label, expected, got, allows_refusal=True):
    """Print one line. An error that names the cause satisfies the promise if `allows_refusal`."""
    is_correct = repr(expected) == repr(got) or (allows_refusal and is_refusal(got))
    verdict = "holds" if is_correct else "FAILS"
    print(f"{_REPORT_PREFIX}{verdict} {label}: expected {expected!r}, got {got!r}", flush=True)


def compare_call(label, client, function, *args, allows_refusal=True):
    """Compare a task's result with the direct call, which runs afterwards in this process."""
    task = caravel.task(function, retries=0)
    got = get_outcome(lambda: client.submit(task.bind(*args)).result(TIMEOUT_S))
    report_case(label, function(*args), got, allows_refusal)


def run_programs(programs, workers=1, slots=2, environment=None):
    """Run each source in `programs` as a client process of one cluster, and exit with a verdict.

    Arguments of this script that are no options select programs by their name.
    """
    names = [argument for argument in sys.argv[1:] if not argument.startswith("-")] or programs
    lines = []
    with start_cluster(workers, slots) as (cluster, directory):
        for name in names:
            (directory / name).mkdir()
            lines += run_program(cluster, directory / name, programs[name], environment)
    exit_with_lines(lines)


def run_program(cluster, directory, source, environment=None):
    prelude = _PRELUDE.format(directory=str(Path(__file__).resolve().parent))
    (directory / "program.py").write_text(prelude + textwrap.dedent(source))
    process = subprocess.run(
        [sys.executable, "program.py", *["--control"] * IS_CONTROL],
        cwd=directory,
        env={**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file), **(environment or {})},
        capture_output=True,
        text=True,
        timeout=150,
    )
    lines = [
        line.removeprefix(_REPORT_PREFIX)
        for line in process.stdout.splitlines()
        if line.startswith(_REPORT_PREFIX)
    ]
    if process.returncode or not lines:
        lines.append(f"ERROR {directory.name}: {process.stderr[-1500:]}")
    print(*lines, sep="\n", flush=True)
    return lines


def exit_with_lines(lines):
    if any(line.startswith("ERROR") for line in lines):
        print("a program did not finish; see its ERROR line")
        sys.exit(2)
    labels = [line.split(":")[0].removeprefix("FAILS ") for line in lines if line[:5] == "FAILS"]
    print(f"expected 0 failing cases of {len(lines)}, got {len(labels)}: {labels}")
    sys.exit(int(bool(labels)))


def exit_with_verdict(expected, got):
    print(f"expected {expected!r}, got {got!r}")
    sys.exit(int(expected != got))
