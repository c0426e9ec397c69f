"""Workers relay a popular literal or earlier output, and a function lists its literals once."""

import os
import signal
import time

import numpy as np
import pytest

import caravel
from caravel.graph.compiler import compile_outputs
from caravel.protocol.errors import GraphError
from caravel.protocol.limits import MIB
from caravel.protocol.plan_validation import validate_plan
from tests.integration.test_payloads import sum_metric
from tests.support import wait_until

SIZE = 2 * MIB
WORKER_COUNT = 6
TREES = [np.full(33_000, float(index)) for index in range(10)]


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(
        workers=WORKER_COUNT, slots=1, shards=1, memory_limit=128 * MIB
    ) as local_cluster:
        yield local_cluster


@caravel.task
def create_array(seed):
    return np.random.default_rng(seed).integers(100, size=SIZE // 8)


@caravel.task
def sum_with_all_workers(index, array, directory):
    """Each task keeps its worker's only slot until every worker has one."""
    (directory / str(index)).touch()
    while len(os.listdir(directory)) < WORKER_COUNT:
        time.sleep(0.01)
    return int(array.sum())


def count_store_reads(cluster, client, argument, seed, directory):
    directory.mkdir()
    initial_size = sum_metric(cluster, "store_read_bytes_total")
    nodes = sum_with_all_workers.map(range(WORKER_COUNT), array=argument, directory=directory)
    assert client.submit(nodes).result(120) == [create_array(seed).sum()] * WORKER_COUNT
    return (sum_metric(cluster, "store_read_bytes_total") - initial_size) // SIZE


@pytest.mark.parametrize("kind", ["literal", "output"])
def test_workers_relay_a_content(cluster, client, tmp_path, kind):
    # On a saturated machine, a late answer of the leader sends a worker to the store.
    for seed in range(100 * len(kind), 100 * len(kind) + 10):
        argument = create_array(seed)
        if kind == "output":
            (run := client.submit(create_array.bind(seed))).wait(60)
            argument = run.get_output()
        if count_store_reads(cluster, client, argument, seed, tmp_path / str(seed)) <= 3:
            return
    pytest.fail("over three workers have read each content from the store")


def test_a_user_gets_no_copy_of_another_user(cluster, tmp_path):
    for user in ("ada", "bob"):
        with cluster.connect(user) as client:
            assert count_store_reads(cluster, client, create_array(1), 1, tmp_path / user) >= 1


def test_readers_outlast_the_loss_of_all_holders(tmp_path):
    with (
        caravel.LocalCluster(workers=2, slots=1, shards=1) as cluster,
        cluster.connect() as client,
    ):
        array = np.tile(create_array(2), 5)
        nodes = caravel.task(np.take).map([array] * 8, range(8))
        assert client.submit(nodes).result(60) == list(array[:8])
        workers = [node for node in cluster.list_nodes() if node.name.startswith("worker")]
        for _ in workers:
            cluster.add_worker()
        for worker in workers:
            os.kill(worker.pid, signal.SIGKILL)
        assert client.submit(nodes).result(120) == list(array[:8])


@caravel.task
def read_and_clear_tree(index):
    tree = TREES[index % len(TREES)]
    value, tree[:] = float(tree[-1]), -1
    return value


def test_no_task_of_a_plan_names_the_arrays_of_its_function():
    plan = compile_outputs(read_and_clear_tree.map(range(100))).plan
    validate_plan(plan)
    assert plan.literal_indices == b""
    assert len(plan.stored_blob_ids) == len(TREES)


def test_a_list_cannot_name_a_blob_that_its_plan_lacks():
    plan = compile_outputs(read_and_clear_tree.map(range(100))).plan
    plan.stored_blob_ids.pop()
    with pytest.raises(GraphError, match="templates"):
        validate_plan(plan)


def test_listed_literals_serve_tasks_replays_and_reuse(client):
    nodes = read_and_clear_tree.map(range(40))
    expected = [float(index % len(TREES)) for index in range(40)]
    run = client.submit(nodes)
    assert run.result(120) == expected
    assert run.replay_task(13) == 3.0
    second_run = client.submit(nodes, reuse=run)
    assert second_run.result(120) == expected
    assert all(task.is_reused for task in second_run.list_tasks())


def test_listed_literals_beyond_the_memory_limit_are_spilled():
    with (
        caravel.LocalCluster(workers=1, slots=2, memory_limit=16 * MIB) as cluster,
        cluster.connect() as client,
    ):
        arrays = [create_array(seed) for seed in range(12)]
        nodes = caravel.task(lambda index: int(arrays[index % 12].sum())).map(range(16))
        assert client.submit(nodes).result(120) == [arrays[x % 12].sum() for x in range(16)]
        wait_until(lambda: sum_metric(cluster, "spill_file_bytes") == 0)
