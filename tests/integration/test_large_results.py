"""With default settings, a large result is saved on all shards and behaves like any other."""

import hashlib
import random
from pathlib import Path

import pytest

import caravel
from caravel.protocol.identifiers import get_shard_index
from tests.faults.harness.patches import start_patched_cluster
from tests.faults.harness.spreading import collect_orphan_blobs_soon, list_output_blobs
from tests.support import wait_until

TILE_COUNT = 24
TILE_SIZE = 1_400_000
TIMEOUT_S = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, patches = tmp_path_factory.mktemp("faults"), [collect_orphan_blobs_soon]
    with start_patched_cluster(directory, patches, workers=2, slots=2, shards=3) as local_cluster:
        yield local_cluster


@pytest.fixture
def client(cluster):
    """A user's client. Deleting the runs of each test must free all their blobs."""
    with cluster.connect("ada") as user_client:
        yield user_client
        for info in user_client.list_runs():
            user_client.get_run(info.id).delete()
    wait_until(lambda: not count_blobs_by_shard(cluster), TIMEOUT_S, interval_s=0.2)


def build_tile(index):
    return random.Random(index).randbytes(TILE_SIZE)


def hash_tiles(tiles, required_path=None):
    if required_path is not None:
        Path(required_path).stat()
    return hashlib.sha256(b"".join(tiles)).hexdigest()


EXPECTED_TILES_HASH = hash_tiles(map(build_tile, range(TILE_COUNT)))


def bind_tiles(count=TILE_COUNT, **options):
    return [caravel.task(build_tile, **options).bind(index) for index in range(count)]


def count_blobs_by_shard(cluster):
    blob_ids = {}
    for node in cluster.list_nodes():
        if node.role == "store":
            blob_ids.setdefault(node.shard, set()).update(list_output_blobs(node.directory))
    return {shard_index: len(ids) for shard_index, ids in blob_ids.items() if ids}


def test_small_result_stays_on_its_shard(cluster, client):
    run = client.submit(bind_tiles(6))
    assert run.wait(timeout=TIMEOUT_S) == "completed"
    assert count_blobs_by_shard(cluster) == {get_shard_index(run.id): 6}


def test_large_result_is_spread_private_and_counted_once(cluster, client):
    run = client.submit(bind_tiles())
    assert hash_tiles(run.result(timeout=TIMEOUT_S)) == EXPECTED_TILES_HASH
    assert len(count_blobs_by_shard(cluster)) > 1
    [usage] = (row for row in client.list_usage() if row.user == "ada")
    assert usage.stored_size == pytest.approx(TILE_COUNT * TILE_SIZE, rel=0.01)
    with cluster.connect("bob") as other_client, pytest.raises(caravel.PermissionDeniedError):
        other_client.get_run(run.id).result(timeout=TIMEOUT_S)


def test_runs_of_any_shard_keep_the_outputs_that_they_take(cluster, client):
    while get_shard_index((source := client.submit(bind_tiles(), shared=True)).id) == 0:
        source.cancel()
    assert source.wait(timeout=TIMEOUT_S) == "completed"
    with cluster.connect("bob") as other_client:
        shared_result = other_client.get_run(source.id).result(timeout=TIMEOUT_S)
    assert hash_tiles(shared_result) == EXPECTED_TILES_HASH
    outputs = [source.get_output(index) for index in range(TILE_COUNT)]
    runs = [
        client.submit(outputs),
        client.submit(outputs, idempotency_key="shard-local:copy"),
        client.submit(bind_tiles(), reuse=source),
    ]
    assert get_shard_index(runs[0].id) != get_shard_index(runs[1].id)
    assert runs[2].get_info().reused_count == TILE_COUNT
    source.delete()
    for run in runs:
        assert hash_tiles(run.result(timeout=TIMEOUT_S)) == EXPECTED_TILES_HASH
        reader = client.submit(caravel.task(hash_tiles).bind(run.get_output()))
        assert reader.result(timeout=TIMEOUT_S) == EXPECTED_TILES_HASH


def test_retry_and_replay_read_spread_checkpoints(cluster, client, tmp_path):
    path = tmp_path / "is-repaired"
    total = caravel.task(hash_tiles, retries=0).bind(bind_tiles(checkpoint=True), str(path))
    failed_run = client.submit(total)
    assert failed_run.wait(timeout=TIMEOUT_S) == "failed"
    assert len(count_blobs_by_shard(cluster)) > 1
    path.touch()
    assert failed_run.replay_task(TILE_COUNT) == EXPECTED_TILES_HASH
    retry = failed_run.retry()
    failed_run.delete()
    assert retry.result(timeout=TIMEOUT_S) == EXPECTED_TILES_HASH
    assert retry.get_info().reused_count == TILE_COUNT


def build_mosaic(seed=0):
    return random.Random(seed).randbytes(17_000_001)


EXPECTED_MOSAIC_HASH = hash_tiles([build_mosaic()])


def test_large_output_is_striped_private_and_counted_once(cluster, client):
    with cluster.connect("eve") as owner_client:
        run = owner_client.submit(caravel.task(build_mosaic).bind())
        assert hash_tiles([run.result(timeout=TIMEOUT_S)]) == EXPECTED_MOSAIC_HASH
        assert sum(count_blobs_by_shard(cluster).values()) >= 3
        [usage] = (row for row in owner_client.list_usage() if row.user == "eve")
        assert usage.stored_size == pytest.approx(17_000_001, rel=0.01)
        with pytest.raises(caravel.PermissionDeniedError):
            client.get_run(run.id).result(timeout=TIMEOUT_S)
        run.delete()


def test_runs_of_any_shard_keep_the_striped_output_that_they_take(client):
    mosaic = caravel.task(build_mosaic).bind()
    while get_shard_index((source := client.submit([mosaic])).id) == 0:
        source.cancel()
    assert source.wait(timeout=TIMEOUT_S) == "completed"
    runs = [
        client.submit([source.get_output(0)]),
        client.submit([source.get_output(0)], idempotency_key="shard-local:striped-copy"),
        client.submit([mosaic], reuse=source),
    ]
    assert get_shard_index(runs[0].id) != get_shard_index(runs[1].id)
    assert runs[2].get_info().reused_count == 1
    source.delete()
    for run in runs:
        assert hash_tiles(run.result(timeout=TIMEOUT_S)) == EXPECTED_MOSAIC_HASH
        reader = caravel.task(hash_tiles).bind(run.get_output())
        assert caravel.run_sequential(reader) == EXPECTED_MOSAIC_HASH
        assert client.submit(reader).result(timeout=TIMEOUT_S) == EXPECTED_MOSAIC_HASH


def test_retry_and_replay_read_a_striped_checkpoint(cluster, client, tmp_path):
    path, mosaic = tmp_path / "is-repaired", caravel.task(build_mosaic, checkpoint=True).bind()
    failed_run = client.submit(caravel.task(hash_tiles, retries=0).bind([mosaic], str(path)))
    assert failed_run.wait(timeout=TIMEOUT_S) == "failed"
    assert sum(count_blobs_by_shard(cluster).values()) >= 3
    path.touch()
    assert failed_run.replay_task(1) == EXPECTED_MOSAIC_HASH
    retry = failed_run.retry()
    failed_run.delete()
    assert retry.result(timeout=TIMEOUT_S) == EXPECTED_MOSAIC_HASH
    assert retry.get_info().reused_count == 1
