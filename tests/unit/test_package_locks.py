import json
import os
import subprocess
import sys

import pytest

from caravel.executor.isolation import build_installer_command, build_isolated_command
from caravel.protocol.errors import IncompatibleVersionError, InvalidArgumentError
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.package_locks import (
    complete_lock,
    find_lock_conflict,
    is_lock_complete,
    parse_requirements,
)
from caravel.protocol.worker_messages import LockPackages, Register
from caravel.store.leader.package_selection import select_run_versions
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from tests.run_driver import build_plan, build_template


def test_requirements_have_one_canonical_form():
    texts = [" Scikit_Learn == 1.5.2\n", "dask[Distributed, array]>=2025,<2026", "a.whl", "a.whl"]
    expected = "a-whl", "dask[array,distributed]<2026,>=2025", "scikit-learn==1.5.2"
    assert parse_requirements(texts) == parse_requirements(expected) == expected


@pytest.mark.parametrize(
    "text",
    [
        "",
        "-e .",
        "-r other.txt",
        "--index-url=http://127.0.0.1/",
        "numpy --no-binary numpy",
        "numpy\n--no-binary numpy",
        "numpy==1.0 \\",
        "numpy # comment",
        "./numpy",
        "/wheels/a-1-py3-none-any.whl",
        "numpy @ file:///wheels",
        "git+https://127.0.0.1/numpy",
        "numpy===${HOME}",
        "numpy; os_name != ' --no-binary'",
        "numpy==one",
        "requirements.txt",
        "n" * 201,
        None,
        b"numpy",
    ],
)
def test_requirement_can_only_name_a_package(text):
    with pytest.raises(InvalidArgumentError, match=r"^requirements has"):
        parse_requirements([text])


@pytest.mark.parametrize("value", ["numpy", {"numpy": "2"}, 1, [f"p{x}" for x in range(257)]])
def test_requirements_must_be_a_short_list(value):
    with pytest.raises(InvalidArgumentError, match=r"^requirements"):
        parse_requirements(value)


def test_lock_keeps_the_runs_builds_and_a_reused_lock():
    run_text = "a==1.0#pab b==2.1.*"
    assert complete_lock(run_text, "", "a==1.0 b==2.1.4 c==3") == "a==1.0#pab b==2.1.4 c==3"
    for resolved_text in ("a==1.0.1 b==2.1.4", "a==1.0 b==2.2", "a==1.0"):
        assert complete_lock(run_text, "", resolved_text) is None
    assert not is_lock_complete(reused_lock := "a==1.0#pab c==3", run_text)
    assert complete_lock(run_text, reused_lock, "a==1.0 b==2.1 c==4") is None
    assert is_lock_complete(complete_lock(run_text, reused_lock, "a==1.0 b==2.1 c==3"), run_text)
    assert find_lock_conflict(reused_lock, run_text) is None
    assert find_lock_conflict(reused_lock, "c==3.1#b12") == "c 3.1 (was 3)"


def test_pools_of_one_run_agree_on_the_required_packages():
    texts = ["torch==2.1+cpu", "torch==2.1+cu1", "torch==2.1+cpu"]
    templates = [
        build_template(pool=f"p{index}", package_versions=text, package_requirements=("bands",))
        for index, text in enumerate(texts)
    ]
    table, run_id = RunTable(ApplyContext(lambda *_: True)), generate_run_id(0)
    table.add_run(RunHeader(run_id, None, "user", 0), build_plan([[], [], []], templates))

    def propose_lock(task_index, text):
        table.apply_command(LockPackages("worker", 0, run_id, task_index, text))
        return table.context.outbox.pop()[1].locked_packages[1]

    cpu_lock, gpu_lock = "bands==1 torch==2.1+cpu", "bands==1 cuda==1 torch==2.1+cu1"
    assert propose_lock(0, cpu_lock) == propose_lock(2, "bands==2 torch==2.1+cpu") == cpu_lock
    assert propose_lock(1, "bands==2 cuda==1 torch==2.1+cu1") == "bands==1"
    assert propose_lock(1, gpu_lock) == gpu_lock
    locks = [template.package_lock for template in table.runs[run_id].templates]
    assert locks == [cpu_lock, gpu_lock, cpu_lock]


def build_worker(versions, installs_packages):
    return Register(
        "id", "name", 1, "3.11", package_versions=versions, installs_packages=installs_packages
    )


def test_versions_need_a_build_only_where_no_worker_matches():
    installer = build_worker("a==2.0#b1 b==1.0.1#b2 msgspec==0.23#b3", True)
    client_text = "a==1.5.2#b4 b==1.0.0#b5 c==1#p6"
    assert select_run_versions(client_text, (), [installer], True) == "a==1.5.2 b==1.0.1#b2 c==1#p6"
    assert "b==1.0.0 " in select_run_versions(client_text, ["b==1.0.0"], [installer], True)
    matching = build_worker(text := "a==1.5.1#b7 b==1.0.0#b5 c==1#p6", False)
    assert select_run_versions(client_text, (), [installer, matching], True) == text
    with pytest.raises(IncompatibleVersionError, match=r"themselves run on msgspec 0\.23"):
        select_run_versions("msgspec==0.21#b8", (), [installer], True)


@pytest.mark.parametrize("uses_landlock", [False, True])
@pytest.mark.parametrize("hidden_name", ["", "secret"])
def test_only_the_installer_can_write_the_cache(tmp_path, uses_landlock, hidden_name):
    directory = tmp_path / "cluster"
    for name in ("workers", "cache"):
        (directory / name).mkdir(parents=True)
    for name in ("secret", "cache/module"):
        (directory / name).write_text("text")
    settings = json.dumps(
        {
            "hidden_paths": [str(directory / hidden_name)],
            "visible_directory": str(directory / "workers"),
            "uses_landlock": uses_landlock,
            "package_directory": str(directory / "cache"),
        }
    )

    def can_run(build_command, code):
        command = build_command(settings, [sys.executable, "-S", "-c", code])
        result = subprocess.run(command, capture_output=True, env=os.environ | {"TMPDIR": "/tmp"})
        return result.returncode == 0

    if not can_run(build_isolated_command, "pass"):
        pytest.skip("the kernel refuses this kind of isolation")
    for name, mode, expected in (
        ("secret", "r", [False, False]),
        ("cache/module", "r", [True, True]),
        ("cache/module", "a", [False, True]),
        ("cache/new", "a", [False, True]),
    ):
        code = f"file = open('{directory / name}', '{mode}'); assert file.writable() or file.read()"
        builders = build_isolated_command, build_installer_command
        assert [can_run(item, code) for item in builders] == expected, (name, mode)
