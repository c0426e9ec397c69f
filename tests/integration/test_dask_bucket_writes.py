"""Unsynchronized writers may write parts of one Zarr chunk in a bucket."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import obstore.store
import pytest
import zarr

from tests.integration.test_dask_storage import write_column
from tests.s3_server import BUCKET_NAME, S3Server
from tests.support import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    if shutil.which("weed") is None:
        pytest.skip("`weed` is not on PATH; .ci/install-seaweedfs installs it")
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.start()
        yield server
    finally:
        server.stop()


@pytest.fixture(params=["obstore", "s3fs"])
def store(request, s3_server, tmp_path):
    endpoint, secret = s3_server.config.endpoint, s3_server.secret
    if request.param == "s3fs":
        pytest.importorskip("s3fs")  # It conflicts with the pinned botocore.
        options = {"key": "store", "secret": secret, "endpoint_url": endpoint}
        options["client_kwargs"] = {"region_name": "us-east-1"}
        return zarr.storage.FsspecStore.from_url(f"s3://{BUCKET_NAME}/{tmp_path.name}", options)
    bucket = obstore.store.S3Store(
        BUCKET_NAME,
        prefix=tmp_path.name,
        endpoint=endpoint,
        region="us-east-1",
        access_key_id="store",
        secret_access_key=secret,
        client_options={"allow_http": True},
    )
    return zarr.storage.ObjectStore(bucket)


@pytest.mark.parametrize("shard_shape", [None, (16, 4)])
def test_writers_lose_no_part_of_a_chunk(store, shard_shape):
    target = zarr.create_array(store, shape=(16, 4), chunks=(8, 4), shards=shard_shape, dtype=int)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_column, [store] * 4, range(4)))
    assert target[:].tolist() == [[0, 1, 2, 3]] * 16


@pytest.mark.parametrize("shard_shape", [None, (1, 2)])
def test_write_may_leave_only_fill_values(store, shard_shape):
    target = zarr.create_array(store, shape=(1, 2), chunks=(1, 2), shards=shard_shape, dtype=int)
    target[0, 0] = 7
    write_column(store, 0)
    assert target[:].tolist() == [[0, 0]]


def test_submitted_runs_lose_no_part_of_a_chunk(client, store):
    target = zarr.create_array(store, shape=(64, 4), chunks=(4, 4), dtype=float)
    source, regions = (
        da.ones((64, 1), chunks=(4, 1)),
        [(slice(None), slice(x, x + 1)) for x in range(4)],
    )
    writes = [da.store(source, target, False, region, compute=False) for region in regions]
    for run in list(map(client.submit, writes)):
        run.result(120)
    assert target[:].all()


def test_obstore_with_disabled_conditions_gets_a_plain_put(store):
    if not isinstance(store, zarr.storage.ObjectStore):
        pytest.skip("s3fs has no such setting")
    config = store.store.config | {"conditional_put": "disabled"}
    bucket = obstore.store.S3Store(
        prefix=store.store.prefix, config=config, client_options=store.store.client_options
    )
    target = zarr.create_array(store, shape=(2, 2), chunks=(2, 2), dtype=int)
    write_column(zarr.storage.ObjectStore(bucket), 1)
    assert target[:].tolist() == [[0, 1]] * 2


def build_overwrite(store):
    target = zarr.create_array(store, name="rain", shape=4, chunks=2, dtype=float, overwrite=True)
    return target, da.store(da.ones(4, chunks=2), target, False, compute=False)


def test_keyed_repeat_of_an_overwrite_writes_again(client, store):
    for _ in range(2):
        target, write = build_overwrite(store)
        (run := client.submit(write, idempotency_key=str(store)[-100:])).result(120)
        assert client.submit(write, idempotency_key=str(store)[-100:]).id == run.id
        assert target[:].all()


def test_keyed_repeat_of_a_pending_write_returns_its_run(client, store):
    _, write = build_overwrite(store)
    options = {"idempotency_key": str(store)[-100:], "pool": "without-workers"}
    runs = [client.submit(write, **options) for _ in range(2)]
    runs[0].cancel()
    assert runs[0].id == runs[1].id


def wait_for_file(path):
    while not path.exists():
        time.sleep(0.05)


@pytest.mark.xfail(strict=True, reason="N537: a bucket has no birth times")
def test_keyed_repeat_of_an_unfinished_overwrite_writes_again(client, store, tmp_path):
    try:
        for _ in range(2):
            target, write = build_overwrite(store)
            outputs = write, dask.delayed(wait_for_file, pure=True)(tmp_path / "released")
            run = client.submit(outputs, idempotency_key=str(store)[-100:])
            if not run.is_repeat:
                wait_until(lambda target=target: target[:].all())
    finally:
        (tmp_path / "released").touch()
    run.result(120)
    assert target[:].all()
