"""Tasks with `allow_failure` on a cluster."""

import collections
import json
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import caravel
from caravel.protocol.failure_values import encode_failure_value
from caravel.serialization.values import deserialize_value
from tests.probes import wait_for_leader
from tests.support import wait_until

TIMEOUT_S = 120
TILE_COUNT = 20
BAD_INDEX = 3
TILE_LENGTH = 20_000  # Above the sizes that stay in a commit or on the heap.

pytestmark = pytest.mark.filterwarnings("ignore:run .* completed, but")


def record_call(directory, name):
    with open(directory / "calls", "a") as file:
        file.write(f"{name}\n")


def take_calls(directory):
    names = (directory / "calls").read_text().split()
    (directory / "calls").unlink()
    return collections.Counter(names)


@caravel.task(allow_failure=True, retries=1, retry_delay=0)
def load_tile(directory, index, fault="raise"):
    record_call(directory, f"load-{index}")
    if index == BAD_INDEX and not (directory / "repaired").exists():
        if fault == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(1000 if fault == "hang" else 0)
        raise ValueError(f"tile {index} is corrupt")
    return np.full(TILE_LENGTH, index + 1)


@caravel.task
def add_tiles(tiles, directory):
    record_call(directory, "add")
    return sum(tile for tile in tiles if not isinstance(tile, caravel.TaskFailure))


@caravel.task
def build_subgraph(directory, indices):
    record_call(directory, "build")
    return add_tiles.bind([load_tile.bind(directory, index) for index in indices], directory)


@caravel.task
def wait_for_file(value, path):
    wait_until(path.exists, TIMEOUT_S)
    return value


def build_mosaic(directory, bind_row=None):
    """Return four rows of five tiles, and their sum."""
    rows = []
    for start in range(0, TILE_COUNT, 5):
        indices = range(start, start + 5)
        if bind_row:
            rows.append(bind_row(directory, list(indices)))
        else:
            rows.append(add_tiles.bind([load_tile.bind(directory, x) for x in indices], directory))
    return add_tiles.bind(rows, directory)


FULL_SUM = sum(range(1, TILE_COUNT + 1))
PARTIAL_SUM = FULL_SUM - (BAD_INDEX + 1)


def get_sum(run):
    (value,) = set(run.result(TIMEOUT_S).tolist())
    return value


def run_cli(cluster, *arguments):
    command = [sys.executable, "-m", "caravel", *arguments, "--cluster", str(cluster.cluster_file)]
    return subprocess.run(command, capture_output=True, text=True, check=True)


@pytest.mark.parametrize(
    ("fault", "options", "error_type"),
    [
        ("raise", {}, "ValueError"),
        ("hang", {"timeout": 0.2}, "TimeoutError"),
        ("crash", {"max_concurrency": 1}, "ExecutorCrash"),
    ],
)
def test_output_of_a_failed_task_describes_the_failure(
    client, tmp_path, fault, options, error_type
):
    run = client.submit(load_tile.options(**options).bind(tmp_path, BAD_INDEX, fault))
    with pytest.warns(RuntimeWarning, match="1 of its 1 tasks failed"):
        value = run.result(TIMEOUT_S)
    (failure,) = run.list_failures()
    assert value == caravel.TaskFailure("load_tile", error_type, failure.failure.message)
    assert failure.is_allowed
    info = run.get_info()
    assert (info.status, info.failure, info.failed_count) == ("completed", None, 1)
    assert run.list_tasks()[0].attempts == failure.attempt_count


@pytest.mark.parametrize("bind_row", [None, build_subgraph.bind])
def test_retry_repeats_only_the_failed_task_and_its_descendants(client, tmp_path, bind_row):
    run = client.submit(build_mosaic(tmp_path, bind_row))
    assert get_sum(run) == PARTIAL_SUM
    assert take_calls(tmp_path)[f"load-{BAD_INDEX}"] == 2
    second_run = run.retry()
    assert get_sum(second_run) == PARTIAL_SUM
    assert take_calls(tmp_path) == {f"load-{BAD_INDEX}": 2, "add": 2}
    (tmp_path / "repaired").touch()
    run.delete()
    third_run = second_run.retry()
    assert get_sum(third_run) == FULL_SUM
    assert take_calls(tmp_path) == {f"load-{BAD_INDEX}": 1, "add": 2}
    assert third_run.list_failures() == []
    with pytest.raises(caravel.RunStateError, match="only a failed run"):
        third_run.retry()


def test_only_a_run_with_a_failure_stores_intermediates(client, tmp_path):
    assert get_sum(run := client.submit(build_mosaic(tmp_path))) == PARTIAL_SUM
    assert sum(task.is_stored for task in run.list_tasks()) == 4 + 3 + 1
    assert "inputs for the retry of allowed failures" in run.get_info().stored_sizes
    (tmp_path / "repaired").touch()
    assert get_sum(run := client.submit(build_mosaic(tmp_path))) == FULL_SUM
    assert sum(task.is_stored for task in run.list_tasks()) == 1


@pytest.mark.parametrize("bind_row", [None, build_subgraph.options(checkpoint=True).bind])
def test_reuse_takes_no_output_that_derives_from_a_failure(client, tmp_path, bind_row):
    assert get_sum(run := client.submit(build_mosaic(tmp_path, bind_row))) == PARTIAL_SUM
    (tmp_path / "repaired").touch()
    assert get_sum(client.submit(build_mosaic(tmp_path, bind_row), reuse=run)) == FULL_SUM


def test_task_that_returned_a_graph_for_a_failure_is_repeated(client, tmp_path):
    @caravel.task
    def choose_tile(tile):
        index = 0 if isinstance(tile, caravel.TaskFailure) else 1
        return load_tile.bind(tmp_path, index)

    assert get_sum(run := client.submit(choose_tile.bind(load_tile.bind(tmp_path, BAD_INDEX)))) == 1
    (tmp_path / "repaired").touch()
    assert get_sum(run.retry()) == 2


def test_later_failure_of_the_run_is_reported_first(client, tmp_path):
    run = client.submit(caravel.task(len, retries=0).bind(load_tile.bind(tmp_path, BAD_INDEX)))
    with pytest.raises(caravel.RunFailedError, match=r"^run \w+ failed in task len") as error:
        run.result(TIMEOUT_S)
    assert "Allowed to fail: load_tile(" in str(error.value)
    assert [failure.is_allowed for failure in run.list_failures()] == [False, True]
    (tmp_path / "repaired").touch()
    assert run.retry().result(TIMEOUT_S) == TILE_LENGTH


def test_unserializable_output_still_fails_the_run(client):
    node = caravel.task(lambda: (index for index in [1]), allow_failure=True).bind()
    with pytest.raises(caravel.RunFailedError, match="SerializationError"):
        client.submit(node).result(TIMEOUT_S)


@pytest.mark.parametrize("max_size", [100, 151, 4096])
def test_stored_form_is_cut_to_fit(max_size):
    data = encode_failure_value(caravel.TaskFailure("n" * 50, "OSError", "é" * 5000), max_size)
    value = deserialize_value(data)
    assert max_size - 4 <= len(data) <= max_size
    assert value.error_type == "OSError"
    assert set(value.message) <= {"é"}


def test_sequential_run_has_the_same_result(client, tmp_path):
    nodes = [load_tile.bind(tmp_path, BAD_INDEX), caravel.task(sum).bind(build_mosaic(tmp_path))]
    assert caravel.run_sequential(nodes) == client.submit(nodes).result(TIMEOUT_S)


def test_other_user_reads_a_failure_in_a_shared_run(cluster, tmp_path):
    with cluster.connect(user="alice") as alice, cluster.connect(user="bob") as bob:
        node = caravel.task(int, allow_failure=True, retries=0).bind("tile")
        value = bob.get_run(alice.submit(node, shared=True).id).result(TIMEOUT_S)
    assert (type(value), value.error_type) == (caravel.TaskFailure, "ValueError")


def test_commands_report_allowed_failures(cluster, client, tmp_path):
    run = client.submit(build_mosaic(tmp_path))
    assert "1 of its 25 tasks failed" in run_cli(cluster, "wait", run.id).stderr
    assert "Allowed failures: 1" in run_cli(cluster, "status", run.id).stdout
    assert "tile 3 is corrupt" in run_cli(cluster, "failures", run.id).stdout
    assert "completed (1 failed)" in run_cli(cluster, "runs", "--limit=1").stdout
    assert run_cli(cluster, "result", run.id).stderr.startswith("RuntimeWarning: run ")
    (failed_task,) = [task for task in run.list_tasks() if task.has_allowed_failure]
    assert "is corrupt" in failed_task.last_error
    (tmp_path / "repaired").touch()
    assert run_cli(cluster, "replay", run.id).stdout.startswith("array([4, 4,")
    info = json.loads(run_cli(cluster, "retry", run.id, "--wait", "--json").stdout)
    assert get_sum(client.get_run(info["id"])) == FULL_SUM


def test_value_that_is_no_bool_is_refused():
    with pytest.raises(caravel.GraphError, match="allow_failure='yes' must be True or False"):
        load_tile.options(allow_failure="yes")


def test_failure_survives_the_loss_of_the_leader_and_of_the_holders(tmp_path):
    with caravel.LocalCluster(workers=2, slots=2) as cluster, cluster.connect() as client:
        tiles = [load_tile.bind(tmp_path, index) for index in range(TILE_COUNT)]
        tiles[0] = wait_for_file.bind(tiles[0], tmp_path / "barrier")
        run = client.submit(add_tiles.bind(tiles, tmp_path))
        wait_until(lambda: run.get_info().committed_count == TILE_COUNT, TIMEOUT_S)
        nodes = [node for node in cluster.list_nodes() if node.role == "worker"]
        for node in (wait_for_leader(cluster), *nodes):
            os.kill(node.pid, signal.SIGKILL)
        for node in nodes:
            cluster.restart_node(node.name)
        (tmp_path / "barrier").touch()
        assert get_sum(run) == PARTIAL_SUM
        assert take_calls(tmp_path)[f"load-{BAD_INDEX}"] == 2
        (tmp_path / "repaired").touch()
        assert get_sum(run.retry()) == FULL_SUM


def test_replay_finds_the_allowed_failure_of_a_cancelled_run(cluster, client, tmp_path):
    run = client.submit(wait_for_file.bind(load_tile.bind(tmp_path, BAD_INDEX), tmp_path / "never"))
    wait_until(lambda: run.get_info().committed_count == 1)
    run.cancel()
    (tmp_path / "repaired").touch()
    assert run_cli(cluster, "replay", run.id).stdout.startswith("array([4, 4,")
