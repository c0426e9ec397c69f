"""Tasks of a function that has been short, and so runs in batches."""

import os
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
