import json
import os
import pickle
import subprocess
import sys
from pathlib import Path

import pytest

import caravel
from tests.integration.client_tasks import add, wait_for_file

PIPELINE_SOURCE = """
import os
from pathlib import Path
import caravel

print("loading the pipeline")

@caravel.task
def square(value):
    print(f"squaring {value}\\x1b[2J")
    return value * value * int(os.environ.get("SCALE", 1))

@caravel.task(retries=0)
def read_file(path):
    return path.read_text()

def build_squares(count: int):
    return [square.bind(value) for value in range(count)]

def build_values(count=1):
    return caravel.task(list).bind([count, "\\udc80", float("nan"), {(1, 2)}])

def build_reader(path: Path):
    return [read_file.bind(path), square.bind(3)]
"""


@pytest.fixture
def run_command(cluster, tmp_path):
    (tmp_path / "pipeline.py").write_text(PIPELINE_SOURCE)

    def run_command(*arguments, exit_code=0):
        process = subprocess.run(
            [Path(sys.executable).with_name("caravel"), *arguments],
            cwd=tmp_path,
            env=os.environ | {"CARAVEL_CLUSTER": str(cluster.cluster_file)},
            capture_output=True,
            text=True,
        )
        assert process.returncode == exit_code, process.stderr
        return json.loads(process.stdout) if "--json" in arguments else process

    return run_command


def test_commands_on_a_completed_run(run_command, tmp_path):
    process = run_command("submit", "pipeline.py:build_squares", "3", "--env", "SCALE=2", "--wait")
    run_id = process.stdout.strip()
    assert run_command("wait", run_id).stdout == "completed\n"
    assert run_command("status", run_id, "--json")["committed_count"] == 3
    assert run_command("result", run_id, "--json") == [0, 2, 8]
    run_command("result", run_id, "--output", "result.pickle")
    assert pickle.loads((tmp_path / "result.pickle").read_bytes()) == [0, 2, 8]
    assert run_command("logs", run_id, "--task", "2").stdout == "[square #2] squaring 2\\x1b[2J\n"
    assert "execute" in run_command("trace", run_id).stdout
    events = json.loads((tmp_path / f"{run_id}.trace.json").read_text())["traceEvents"]
    assert [event["name"] for event in events].count("square") == 3
    assert run_command("delete", run_id, "--json") == {"deleted": [run_id]}
    assert "RunNotFoundError" in run_command("status", run_id, exit_code=1).stderr


def test_commands_on_a_failed_run(run_command, tmp_path):
    input_path = tmp_path / "input.txt"
    arguments = ["pipeline.py:build_reader", input_path, "--finish-branches", "--wait", "--json"]
    run_id = run_command("submit", *arguments, exit_code=1)["id"]
    assert "FileNotFoundError" in run_command("status", run_id).stdout
    assert "input.txt" in run_command("result", run_id, exit_code=1).stderr
    assert run_command("result", run_id, "--partial").stdout == "[None, 9]\n"
    input_path.write_text("repaired")
    retried_id = run_command("retry", run_id, "--json")["id"]
    assert run_command("result", retried_id, "--json") == ["repaired", 9]


def test_wait_times_out_and_cancel_fails_the_run(run_command, client, tmp_path):
    run = client.submit(wait_for_file.bind(tmp_path / "release"), name="[/red]\x1b\nname")
    assert run.id in run_command("wait", run.id, "--timeout", "0.1", exit_code=3).stderr
    assert run_command("cancel", run.id).stdout == "failed\n"
    row = run_command("runs", "--name", "[/red]", "--status", "failed").stdout.splitlines()[1]
    assert row.split()[:2] == [run.id, "[/red]\\x1b\\nname"]


def test_delete_older_than_keeps_new_and_unfinished_runs(run_command):
    with caravel.LocalCluster(workers=0) as cluster, cluster.connect() as client:
        pending_run, failed_run = client.submit(add.bind(1, 2)), client.submit(add.bind(1, 2))
        failed_run.cancel()
        options = ["--cluster", cluster.cluster_file]
        assert run_command("delete", "--older-than", "1h", "--json", *options) == {"deleted": []}
        run_command("delete", "--older-than", "0s", *options)
        assert [run["id"] for run in run_command("runs", "--json", *options)] == [pending_run.id]
        assert "Not moving" in run_command("status", pending_run.id, *options).stdout


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected"),
    [
        (["submit", "pipeline.py"], 1, "FILE.py:FUNCTION"),
        (["submit", "absent.py:build"], 1, "does not exist"),
        (["submit", "pipeline.py:absent"], 1, "no function named 'absent'"),
        (["submit", "pipeline.py:build_squares"], 1, "missing a required argument"),
        (["submit", "pipeline.py:build_squares", "x"], 1, "count='x' is not a valid int"),
        (["delete"], 2, "either run IDs"),
        (["delete", "--older-than", "30"], 2, "must be a number"),
    ],
)
def test_invalid_arguments_are_explained(run_command, arguments, exit_code, expected):
    error_text = run_command(*arguments, exit_code=exit_code).stderr
    assert expected in error_text
    assert "Traceback" not in error_text


def test_default_selects_the_argument_type_and_any_string_has_a_json_form(run_command):
    run_id = run_command("submit", "pipeline.py:build_values", "4", "--json")["id"]
    assert run_command("result", run_id, "--json") == [4, "\udc80", None, [[1, 2]]]


def test_exception_in_a_pipeline_file_shows_only_its_frames(run_command, tmp_path):
    (tmp_path / "broken.py").write_text("1 / 0")
    error_output = run_command("submit", "broken.py:build_graph", exit_code=1).stderr
    assert "ZeroDivisionError" in error_output
    assert error_output.count('File "') == error_output.count("broken.py") == 1


def test_user_command_lists_credentials_by_default(run_command):
    assert run_command("user", "--json") == run_command("user", "list", "--json")


def test_refused_delete_command_deletes_nothing(run_command, client, tmp_path):
    final_run = client.submit(add.bind(1, 2))
    active_run = client.submit(wait_for_file.bind(tmp_path / "release"))
    final_run.wait()
    assert (
        "--older-than" in run_command("delete", final_run.id, "--user", "ada", exit_code=2).stderr
    )
    assert active_run.id in run_command("delete", final_run.id, active_run.id, exit_code=1).stderr
    active_run.cancel()
    assert final_run.result() == 3


def test_variable_without_a_value_comes_from_the_environment(run_command, monkeypatch):
    arguments = ["submit", "pipeline.py:build_squares", "2", "--env", "SCALE"]
    assert "'SCALE' is not set" in run_command(*arguments, exit_code=2).stderr
    monkeypatch.setenv("SCALE", "7")
    assert run_command("result", run_command(*arguments, "--json")["id"], "--json") == [0, 7]


def test_text_outside_the_encoding_is_escaped_or_refused(run_command, client, monkeypatch):
    client.submit(add.bind(1, 2), name="map of 東京")
    monkeypatch.setenv("PYTHONIOENCODING", "latin-1")
    assert "map of \\u6771\\u4eac" in run_command("runs", "--name", "map of").stdout
    assert "not valid Unicode" in run_command("drain", "\udcff", exit_code=1).stderr


def test_repeated_key_of_a_failed_run_says_that_nothing_ran(run_command, tmp_path):
    arguments = "submit", "pipeline.py:build_reader", "absent", "--idempotency-key", tmp_path.name
    first = run_command(*arguments, "--wait", exit_code=1)
    repeat = run_command(*arguments)
    assert repeat.stdout == first.stdout and "Nothing new ran" not in first.stderr
    assert "Nothing new ran" in repeat.stderr
    assert f"caravel retry {first.stdout.strip()}" in repeat.stderr
