"""Runs several small client programs on one cluster, and compares each with a direct call."""

import os
import subprocess
import sys
import textwrap
from pathlib import Path

from _support import HANG_TIMEOUT_S, IS_CONTROL, get_call_outcome, start_cluster_with_directory

import caravel

TIMEOUT_S = HANG_TIMEOUT_S


_REPORT_PREFIX = "@report "

_PRELUDE = """\
import sys
sys.path.append({directory!r})
import caravel
from _cases import TIMEOUT_S, compare_call, report_case
from _support import IS_CONTROL, get_call_outcome
sys.path.pop()
client = caravel.connect()
"""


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
    got = get_call_outcome(lambda: client.submit(task.bind(*args)).result(TIMEOUT_S))
    report_case(label, function(*args), got, allows_refusal)


def run_programs(programs, workers=1, slots=2, environment=None):
    """Run each source in `programs` as a client process of one cluster, and exit with a verdict.

    Arguments of this script that are no options select programs by their name.
    """
    names = [argument for argument in sys.argv[1:] if not argument.startswith("-")] or programs
    lines = []
    with start_cluster_with_directory(workers, slots) as (cluster, directory):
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
        timeout=2 * HANG_TIMEOUT_S,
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
