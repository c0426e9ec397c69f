"""Finding, reproducing and watching a failing task."""

import dataclasses
import datetime
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import caravel
from tests.integration.edit_loop_tasks import (
    TILE_SIZE,
    build_total,
    load_tile,
    pass_after_barrier,
    reverse_tile,
    sample_noise,
    take_calls,
)
from tests.support import run_caravel


@caravel.task(retries=0)
def check_tile(tile):
    if tile[0] % 2:
        raise ValueError(f"odd tile in region {os.environ.get('EDIT_LOOP_REGION')}")
    return tile[0]


def build_checks(directory, tile_count):
    tiles = [load_tile.bind(directory, tile_index=index) for index in range(tile_count)]
    return [check_tile.bind(caravel.task(bytes).bind(tile)) for tile in tiles]


def test_every_failure_names_its_upstream_literals(cluster, client, tmp_path):
    run = client.submit(build_checks(tmp_path, 140), finish_branches=True)
    with pytest.raises(caravel.RunFailedError, match=r"Upstream: load_tile\(PosixPath") as caught:
        run.result()
    assert "70 tasks failed" in str(caught.value) and run.get_info().failed_count == 70
    failures = sorted(run.list_failures(), key=lambda item: item.task_index)
    assert [[call.arguments_text for call in item.upstream_calls] for item in failures] == [
        [f"{tmp_path!r}, tile_index={index}"] for index in range(1, 140, 2)
    ]
    arguments = run.id, "--cluster", str(cluster.cluster_file)
    assert len(json.loads(run_caravel("failures", *arguments, "--json").stdout)) == 70
    assert run_caravel("status", *arguments).stdout.count("Upstream: load_tile") == 10


def test_upstream_objects_are_shown_through_a_returned_graph(client):
    @dataclasses.dataclass
    class Window:
        row: int
        day: datetime.date

    plan_check = caravel.task(lambda window, path: check_tile.bind(b"\1"), name="plan_check")
    node = plan_check.bind(Window(np.int64(7), datetime.date(2026, 5, 1)), path=Path("a/b.tif"))
    with pytest.raises(caravel.RunFailedError) as caught:
        client.submit(node).result()
    expected = "plan_check(Window(row=7, day=datetime.date(2026, 5, 1)), path=PosixPath('a/b.tif'))"
    assert expected in str(caught.value)


def test_replay_recomputes_only_the_lost_inputs_of_its_task(cluster, client, tmp_path):
    variables = {"EDIT_LOOP_REGION": "delta"}
    nodes = build_checks(tmp_path, 3)
    run = client.submit(nodes, finish_branches=True, environment_variables=variables)
    run.wait()
    take_calls(tmp_path)
    with pytest.raises(ValueError, match="odd tile in region delta") as caught:
        run.replay_task(run.get_info().failure.task_index)
    assert caught.traceback[-1].locals["tile"] == b"\1" * TILE_SIZE
    assert take_calls(tmp_path) == {"load_tile": 1} and "EDIT_LOOP_REGION" not in os.environ
    assert run.replay_task(8) == 2
    with pytest.raises(caravel.InvalidArgumentError, match="task_count=9"):
        run.replay_task(9)
    # This module is not importable from `tmp_path`, so the command takes it from the run.
    arguments = "replay", run.id, "--cluster", str(cluster.cluster_file)
    assert "odd tile in region delta" in run_caravel(*arguments, exit_code=1, cwd=tmp_path).stderr


def test_replay_reads_checkpoints_in_a_returned_graph(client, tmp_path):
    (run := client.submit(build_total.bind(tmp_path, 3))).wait()
    take_calls(tmp_path)
    assert run.replay_task(run.get_info().task_count - 1) == 3 * TILE_SIZE
    assert take_calls(tmp_path) == {"sum_tiles": 1}


def test_replay_of_an_earlier_output_names_its_run(client):
    (first_run := client.submit(caravel.task(abs).bind(-3))).wait()
    (second_run := client.submit(caravel.task(str).bind(first_run.get_output()))).wait()
    assert second_run.replay_task(1) == "3"
    with pytest.raises(caravel.RunStateError, match=f"output of run {first_run.id}"):
        second_run.replay_task(0)


def test_replay_warns_if_a_recomputed_input_differs(client, tmp_path, recwarn):
    tiles = [caravel.task(np.arange).bind(1000), sample_noise.bind(tmp_path)]
    (run := client.submit([reverse_tile.bind(tmp_path, tile) for tile in tiles])).wait()
    assert run.replay_task(1)[0] == 999 and not recwarn
    with pytest.warns(RuntimeWarning, match="sample_noise"):
        run.replay_task(3)


def test_follow_prints_a_running_task_and_each_line_once(cluster, client, tmp_path):
    run = client.submit(pass_after_barrier.bind(tmp_path / "barrier", 1))
    arguments = "logs", run.id, "--follow", "--cluster", str(cluster.cluster_file)
    command = [sys.executable, "-m", "caravel", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "[pass_after_barrier #0] waiting\n"
        finally:
            (tmp_path / "barrier").touch()
        assert process.stdout.read() == "[pass_after_barrier #0] released\n"
    assert process.returncode == 0
