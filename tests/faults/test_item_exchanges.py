"""An exchange survives the loss of a worker, and repeats only that worker's share."""

import os
import signal
import time

import numpy as np
import pytest

import caravel
from caravel.protocol.identifiers import get_worker_address
from tests import library_outputs
from tests.faults.harness.patches import extend_silence_limit, start_patched_cluster
from tests.support import wait_until

TIMEOUT_S = 300
COUNT = 24


def build_plain_piece(value):
    return np.full(2000, value)


def build_unverified_piece(value):
    return np.full(2000, value), library_outputs.build_session()


def build_masked_piece(value):
    data = np.frombuffer(os.urandom(16_000), int).copy()  # Its bytes differ in each execution.
    data[:1000] = value
    return np.ma.MaskedArray(data, np.arange(2000) >= 1000)


@caravel.task(retries=0)
def split_scene(index, build_piece):
    time.sleep(0.05)  # So that each worker takes some.
    return {column: build_piece(index * COUNT + column) for column in range(COUNT)}


@caravel.task(retries=0)
def merge_pieces(pieces, *_):
    return [int((piece[0] if type(piece) is tuple else piece).max()) for piece in pieces]


@caravel.task(retries=0)
def wait_for_gate(path, *_):
    path.with_name("waiting").touch()
    wait_until(path.exists, TIMEOUT_S)


@pytest.mark.parametrize(
    "build_piece", [build_plain_piece, build_unverified_piece, build_masked_piece]
)
def test_lost_worker_repeats_only_its_own_producers(tmp_path, build_piece):
    options = {"workers": 3, "slots": 1, "replicas": 1}
    with (
        start_patched_cluster(tmp_path, [extend_silence_limit], **options) as cluster,
        cluster.connect() as client,
    ):
        scenes = split_scene.map(range(COUNT), build_piece=build_piece)
        columns = [[scene[column] for scene in scenes] for column in range(COUNT)]
        first_readers = merge_pieces.map(columns[:4])
        gate = wait_for_gate.bind(tmp_path / "gate", *first_readers)
        run = client.submit(first_readers + [merge_pieces.bind(x, gate) for x in columns[4:]])
        wait_until((tmp_path / "waiting").exists, TIMEOUT_S)
        producers = [task for task in run.list_tasks() if task.name == "split_scene"]
        lost_id = producers[0].worker
        [node] = [x for x in cluster.list_nodes() if x.address == get_worker_address(lost_id)]
        os.kill(node.pid, signal.SIGKILL)
        (tmp_path / "gate").touch()
        assert run.result(TIMEOUT_S) == np.arange(COUNT**2).reshape(COUNT, -1).T.tolist()
        tasks = run.list_tasks()
    assert not any(task.is_stored for task in producers)
    restored_indices = {task.index for task in tasks if task.restore_count}
    assert restored_indices == {task.index for task in producers if task.worker == lost_id}
