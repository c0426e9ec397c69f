"""The client without the modules and constants that macOS or Windows lacks."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from tests.support import run_caravel

SITE_SOURCE = """
# The standard library adapts to its real platform, so it is imported first.
import asyncio, ctypes, mmap, os, platform, re, select, shutil, signal, socket, sys, tempfile, time
import psutil  # So does psutil.

os.process_cpu_count = os.cpu_count
for name in ("fcntl", "grp", "pwd", "resource", "uvloop"):
    sys.modules[name] = None
for module, pattern in {
    os: "sched_.*|memfd_create|fork|register_at_fork|get(e?[ug]id|sid)|sysconf|environb"
    "|fch(own|mod)"
    "|p(read|write)v?|posix_f.*|fdatasync|statvfs|O_(PATH|NOFOLLOW|DIRECT.*|TMPFILE|CLOEXEC)",
    socket: "TCP_(?!NODELAY).*|MSG_NOSIGNAL|SOCK_(SEQPACKET|CLOEXEC)|SO_(REUSEPORT|PEERCRED)",
    mmap: "(MAP|MADV|PROT)_.*",
    signal: "SIG(KILL|STOP|CONT|HUP|ALRM|USR1|USR2|PIPE|BUS)|pthread_.*|alarm|setitimer",
    time: "tzset|clock_gettime.*|CLOCK_.*",
    ctypes: "CDLL",
}.items():
    for name in filter(re.compile(pattern).fullmatch, dir(module)):
        delattr(module, name)
"""

PROGRAM = """
import asyncio
from caravel import *
import caravel.dashboard.server
import steps

def build_graph():
    return task(len).bind(steps.repeat.bind(bytes(1_000_000), 2))

async def compute_length():
    async with connect_async() as client:
        return await (await client.submit(build_graph())).result()

if __name__ == "__main__":
    with connect() as client:
        run = client.submit(steps.repeat.bind(b"tile", 3_000_000), idempotency_key=__file__)
        assert run.result(progress=True) == b"tile" * 3_000_000
    assert asyncio.run(compute_length()) == run_sequential(build_graph()) == 2_000_000
    try:
        LocalCluster()
    except ConfigurationError as error:
        print(error)
"""

STEPS_SOURCE = """
import caravel

@caravel.task
def repeat(data, count):
    return data * count
"""


@pytest.fixture
def options(cluster, tmp_path):
    (site_directory := tmp_path / "site").mkdir()
    (site_directory / "sitecustomize.py").write_text(SITE_SOURCE)
    (tmp_path / "program.py").write_text(PROGRAM)
    (tmp_path / "steps.py").write_text(STEPS_SOURCE)
    variables = {"PYTHONPATH": str(site_directory), "CARAVEL_CLUSTER": str(cluster.cluster_file)}
    return {"cwd": tmp_path, "env": os.environ | variables}


def test_api_works_and_local_cluster_names_its_requirement(options):
    assert b"Linux with glibc" in subprocess.check_output([sys.executable, "program.py"], **options)


def test_run_commands_work_and_node_commands_name_their_requirement(options):
    run_id = run_caravel("submit", "program.py:build_graph", "--wait", **options).stdout.strip()
    assert run_caravel("result", run_id, **options).stdout == "2000000\n"
    assert run_id in run_caravel("runs", **options).stdout
    assert "Critical path" in run_caravel("trace", run_id, **options).stdout
    assert "worker" in run_caravel("nodes", **options).stdout
    assert "submit" in run_caravel("--help", **options).stdout
    assert "Linux with glibc" in run_caravel("up", "--detach", exit_code=1, **options).stderr


def test_uvloop_is_not_required_on_windows():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    markers = {item.name: item.marker for item in map(Requirement, project["dependencies"])}
    assert markers["uvloop"].evaluate({"sys_platform": "linux"})
    assert not markers["uvloop"].evaluate({"sys_platform": "win32"})
