"""Tasks of a function that has been short, and so runs in batches."""

import os
import random
import time

import pytest

import caravel

SLOT_COUNT = 4


@pytest.fixture(scope="module")
def client():
    with caravel.LocalCluster(workers=1, slots=SLOT_COUNT) as cluster, cluster.connect() as client:
        yield client


def test_each_task_runs_once_and_keeps_its_own_log(client, tmp_path):
    @caravel.task
    def record_call(path, index):
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(descriptor, b"%d " % index)
        os.close(descriptor)
        if index % 100 == 50:
            time.sleep(0.02)
        elif index % 100 == 99:
            print(index)
        return index

    path, indices = tmp_path / "calls", list(range(2000))
    run = client.submit([record_call.bind(str(path), index) for index in indices])
    assert run.result() == indices
    assert sorted(map(int, path.read_text().split())) == indices
    logs = {log.task_index: log.text for log in run.get_logs()}
    assert logs == {index: f"{index}\n" for index in indices[99::100]}


def test_tasks_that_turn_out_long_run_in_parallel(client, tmp_path):
    @caravel.task
    def wait_for_siblings(directory, index):
        if directory:
            os.mkdir(f"{directory}/{index}")
            while len(os.listdir(directory)) < SLOT_COUNT:
                time.sleep(0.01)
        return index

    indices = list(range(SLOT_COUNT))
    for directory in ("", "", str(tmp_path)):
        run = client.submit([wait_for_siblings.bind(directory, index) for index in indices])
        assert run.result(timeout=120) == indices


def test_pure_function_gets_resets_and_seeds_for_an_argument_with_methods(client):
    class Probe:
        def __add__(self, other):
            return os.umask(0o777), random.random()

    add_one = caravel.task(lambda value: value + 1)
    nodes = [add_one.bind(Probe() if index % 5 == 4 else index) for index in range(500)]
    random.seed(0)
    results = client.submit(nodes).result()
    umask = os.umask(0o022)
    try:
        random.seed(0)
        expected_results = caravel.run_sequential(nodes)
    finally:
        os.umask(umask)
    assert results[::5] == list(range(1, 500, 5))
    assert {mask for mask, _ in results[4::5]} == {umask}
    assert [draw for _, draw in results[4::5]] == [draw for _, draw in expected_results[4::5]]


def test_pure_function_gets_its_own_globals_after_another_function(client):
    def build_task(scale):
        return caravel.task(lambda value: value * scale)

    tasks = [build_task(2), build_task(3)]
    nodes = [tasks[index // 7 % 2].bind(index) for index in range(500)]
    assert client.submit(nodes).result() == [x * (2 + x // 7 % 2) for x in range(500)]


def test_pure_function_does_not_see_an_earlier_write_to_its_state(client):
    gains = {"red": [2]}

    @caravel.task
    def scale_value(value):
        if value % 10 == 9:
            gains["red"][0] += 1
        return value * gains["red"][0]

    results = client.submit(scale_value.map(range(500))).result()
    assert results == [value * (3 if value % 10 == 9 else 2) for value in range(500)]
