"""Runs small programs of several files, and compares their tasks with direct calls.

A program is text in which a line `--- NAME` starts a file. The text before it is the script.
"""

import os
import re
import subprocess
import sys
import textwrap
from pathlib import Path

SCRIPT_HEADER = """\
import collections, contextlib, dataclasses, enum, functools, importlib, os, pathlib, sys
import caravel
from comparison import assert_refused, client, compare_call, compare_graph
"""
# In site-packages, so that it is not a part of the program.
COMPARISON_MODULE = '''\
import caravel
client = caravel.connect()

def compare_call(function, *args, **kwargs):
    """Bind both before and after a direct call, which may fill caches."""
    for _ in range(2):
        node = caravel.task(function, retries=0).bind(*args, **kwargs)
        expected = function(*args, **kwargs)
        _compare_outputs(node, expected)
    return expected

def compare_graph(build):
    """`build(call)` makes its calls with `call(function, *args)`."""
    expected = build(lambda function, *args: function(*args))
    outputs = build(lambda function, *args: caravel.task(function, retries=0).bind(*args))
    _compare_outputs(outputs, expected)

def _compare_outputs(outputs, expected):
    actual = client.submit(outputs).result(120)
    assert repr(actual) == repr(expected), f"{actual=} {expected=}"
    sequential = caravel.run_sequential(outputs)
    assert repr(sequential) == repr(expected), f"{sequential=} {expected=}"

def assert_refused(text, function, *args):
    try:
        result = client.submit(caravel.task(function, retries=0).bind(*args)).result(120)
    except caravel.CaravelError as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"the task was not refused, and gave {result=}")
'''


def read_programs(file_name):
    """Return the programs of a file in this directory. A line `=== NAME` starts each."""
    text = Path(__file__).with_name(file_name).read_text()
    parts = re.split(r"^=== (\w+)\n", text, flags=re.M)
    return dict(zip(parts[1::2], parts[2::2], strict=True))


def write_program(directory, text):
    script, *parts = re.split(r"^--- (\S+)\n", textwrap.dedent(text), flags=re.M)
    files = {"main.py": SCRIPT_HEADER + script, "site-packages/comparison.py": COMPARISON_MODULE}
    for name, content in (files | dict(zip(parts[::2], parts[1::2], strict=True))).items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)


def run_python(cluster_file, directory, *arguments, **variables):
    """Return the standard output of a successful Python process in `directory`."""
    variables |= {"CARAVEL_CLUSTER": str(cluster_file), "PYTHONPATH": f"{directory}/site-packages"}
    process = subprocess.run(
        [sys.executable, *arguments],
        cwd=directory,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert process.returncode == 0, (process.stdout + process.stderr)[-3000:]
    return process.stdout.strip()


def run_program(cluster_file, directory, text, **variables):
    write_program(directory, text)
    return run_python(cluster_file, directory, "main.py", **variables)
