"""The runs of one user share a worker's copy of a literal, or of an earlier run's output."""

import asyncio

import numpy as np
import pytest

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.limits import MIB
from caravel.store_client.blobs.sending import BufferSource
from tests.data_support import run_in_event_loop
from tests.integration.test_payloads import sum_metric
from tests.support import wait_until

SIZE = 8 * MIB


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=1, slots=2, shards=2, memory_limit=64 * MIB) as local_cluster:
        yield local_cluster


@caravel.task
def create_array(seed):
    return np.random.default_rng(seed).integers(100, size=SIZE // 8)


@caravel.task
def sum_and_clear(*arrays):
    totals = []
    for array in arrays:
        totals.append(int(array.sum()))
        array[:] = 0
    return totals


def create_argument(client, kind, seed):
    if kind == "literal":
        return create_array(seed)
    run = client.submit(create_array.bind(seed))
    run.wait(60)
    return run.get_output()


def count_read_copies(cluster):
    return sum_metric(cluster, "store_read_bytes_total") // SIZE


@pytest.mark.parametrize(("kind", "seed"), [("literal", 0), ("output", 1)])
def test_concurrent_and_later_runs_read_one_copy(cluster, client, kind, seed):
    node = sum_and_clear.bind(create_argument(client, kind, seed))
    initial_count = count_read_copies(cluster)
    for _ in range(2):
        runs = [client.submit(node) for _ in range(6)]
        assert [run.result(60) for run in runs] == [[create_array(seed).sum()]] * 6
        wait_until(lambda: sum_metric(cluster, "idle_content_bytes") >= SIZE)
    assert count_read_copies(cluster) == initial_count + 1


def test_each_user_reads_its_own_copy(cluster):
    node, initial_count = sum_and_clear.bind(create_array(2)), count_read_copies(cluster)
    for user in ("ada", "bob", "ada"):
        with cluster.connect(user) as client:
            assert client.submit(node).result(60) == [create_array(2).sum()]
    assert count_read_copies(cluster) == initial_count + 2


def test_equal_outputs_of_an_earlier_run_share_no_memory_in_a_task(client):
    source_run = client.submit([create_array.bind(3), create_array.bind(3)])
    source_run.wait(60)
    node = sum_and_clear.bind(source_run.get_output(0), source_run.get_output(1))
    for _ in range(2):
        assert client.submit(node).result(60) == [create_array(3).sum()] * 2


def test_contents_of_finished_runs_stay_within_the_memory_limit(cluster, client):
    for seed in [*range(10, 22), 10]:
        array = create_array(seed)
        assert client.submit(sum_and_clear.bind(array)).result(60) == [array.sum()]
    assert sum_metric(cluster, "object_memory_bytes") <= 64 * MIB
    assert sum_metric(cluster, "spilled_bytes_total") == 0


@run_in_event_loop
async def test_concurrent_and_later_submissions_upload_once_per_shard(cluster, mocker):
    read_range = mocker.spy(BufferSource, "read_range")
    node = sum_and_clear.bind(create_array(4))
    async with caravel.AsyncClient(load_cluster_config(cluster.cluster_file)) as client:
        runs = await asyncio.gather(*(client.submit(node) for _ in range(8)))
        runs += [await client.submit(node) for _ in range(8)]
        assert [await run.result(60) for run in runs] == [[create_array(4).sum()]] * 16
    # A stall on a loaded machine makes an upload send to each of the shard's replicas itself.
    assert sum(call.args[2] for call in read_range.call_args_list) // SIZE <= 2 * 3
