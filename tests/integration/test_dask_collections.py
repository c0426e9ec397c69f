"""Dask collections that are persisted on the cluster, or submitted as runs."""

import asyncio
import copy
import gc
import os
import pickle
import subprocess
import sys

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import caravel
from caravel.store_client.blobs.client import BlobClient
from tests.support import wait_until

VALUES = np.random.default_rng(0).random((400, 100))


def build_dataset():
    dataset = xr.Dataset({"red": (("y", "x"), VALUES)}, {"y": np.arange(400)}, {"crs": "32633"})
    return (dataset.chunk(y=100) + 1).assign(flag=("x", np.arange(100)))


def test_persist_of_a_column_selection_whose_partitions_dask_merges(client, tmp_path):
    frame = pd.DataFrame({name: range(12) for name in "abc"})
    dd.from_pandas(frame, npartitions=4).to_parquet(tmp_path)
    selection = dd.read_parquet(tmp_path, columns=["a"], calculate_divisions=True)
    for item in client.persist([selection, selection.a]):
        assert item.loc[10:].compute(scheduler=client.get).sum(axis=None).item() == 21


@pytest.mark.parametrize(
    "build_collection",
    [
        lambda function: dask.delayed(function)(1),
        lambda function: da.ones(1).map_blocks(function, meta=np.ones(0)),
        lambda function: db.from_sequence([1]).map(function),
    ],
)
def test_annotations_set_the_options_of_their_tasks_only(client, tmp_path, build_collection):
    def raise_error(value):
        with open(tmp_path / "attempts", "a") as file:
            file.write(os.environ["OMP_NUM_THREADS"])
        raise OSError

    with dask.annotate(retries=1, resources={"CPU": 2}):
        collection = build_collection(raise_error)
    collection = collection.map(abs) if isinstance(collection, db.Bag) else abs(collection)
    with pytest.raises(OSError):
        collection.compute(scheduler=client.get, retries=0)
    assert client.submit(collection).wait() == "failed"
    assert (tmp_path / "attempts").read_text() == "2222"


def test_persisted_partitions_do_not_pass_through_the_client(client, monkeypatch):
    frame = dd.from_pandas(pd.DataFrame({"area": VALUES.ravel()}), npartitions=3)
    bag, value = db.range(9000, npartitions=3), dask.delayed(np.ones)(5000)
    collections = da.from_array(VALUES, chunks=100), build_dataset(), frame, bag, value
    upload_blobs = BlobClient.upload_blobs

    async def upload_small_blobs(blob_client, shard_index, blobs, *args):
        assert sum(map(len, blobs.values())) < VALUES.nbytes / 4
        return await upload_blobs(blob_client, shard_index, blobs, *args)

    def compute_sums(scheduler, array, dataset, frame, bag, value):
        arrays = (array + 1).sum(), (array.T @ array).sum(), dataset.red.sum(), value.sum()
        others = frame.area.sum(), bag.sum()
        return [dask.compute(item, scheduler=scheduler)[0] for item in (*arrays, *others)]

    monkeypatch.delattr(BlobClient, "read_blob")
    persisted = copy.deepcopy([client.persist(item) for item in collections])
    monkeypatch.setattr(BlobClient, "upload_blobs", upload_small_blobs)
    expected = compute_sums("sync", *collections)
    np.testing.assert_allclose(compute_sums(client.get, *persisted), expected)


def test_persisted_values_are_the_same_for_every_reader(client):
    noise = da.zeros(4000, chunks=1000).map_blocks(lambda _: np.random.default_rng().random(1000))
    persisted = noise.persist(scheduler=client.get)
    expected, stored = persisted.compute(scheduler=client.get), np.zeros(4000)
    da.store(persisted, stored, scheduler=client.get)
    results = [stored, persisted.compute(scheduler="threads")]
    run, data = client.submit(persisted), pickle.dumps(persisted)
    persisted = persisted.persist(scheduler=client.get)
    gc.collect()
    results += run.result(timeout=60), pickle.loads(data).compute(scheduler=client.get)
    for result in (*results, persisted.compute(scheduler=client.get)):
        np.testing.assert_array_equal(result, expected)


def test_partitions_are_released_with_their_last_collection_or_their_client(cluster):
    def list_run_names():
        gc.collect()
        return [run.name for run in observer.list_runs(user="persisting-user")]

    with cluster.connect("persisting-user") as observer:
        with cluster.connect("persisting-user") as client:
            client.persist(da.ones(4000), name="kept")
            total = client.persist(da.ones(4000, chunks=1000)).sum()
            assert list_run_names() == ["dask-persist", "kept"]
            assert total.compute(scheduler=client.get) == 4000
            del total
            wait_until(lambda: list_run_names() == ["kept"])
            persisted = client.persist(da.zeros(4000))
        wait_until(lambda: list_run_names() == ["kept"])
        with pytest.raises(caravel.CaravelError, match="client that persisted them was closed"):
            persisted.compute(scheduler=observer.get)


def test_submitted_collections_give_the_results_of_compute(client):
    dataset = build_dataset()
    table = pd.DataFrame({"key": np.arange(100) * 37 % 101, "value": np.arange(100)})
    tree = xr.DataTree.from_dict({"scene": dataset})
    objects = [dataset, dataset.red, dataset.red.variable, dataset.flag, tree]
    outputs = {
        "frame": dd.from_pandas(table, npartitions=4).set_index("key"),
        "others": [db.range(3, npartitions=2), (da.ones(4).sum(), dask.delayed(abs)(-1))],
        "node": caravel.task(abs).bind(-2),
        "xarray": objects,
    }
    result = client.submit(outputs).result(timeout=60)
    pd.testing.assert_frame_equal(result.pop("frame"), table.set_index("key").sort_index())
    for actual, lazy_object in zip(result.pop("xarray"), objects, strict=True):
        assert "dask.array" not in repr(actual)
        xr.testing.assert_identical(actual, lazy_object.compute(scheduler="sync"))
    assert result == {"others": [[0, 1, 2], (4, 1)], "node": 2}


def test_idempotency_key_is_bound_to_the_submitted_collection(cluster, client):
    async def submit_again():
        async with caravel.connect_async(cluster.cluster_file) as async_client:
            return await async_client.submit(build_dataset(), idempotency_key="collection")

    run = client.submit(build_dataset(), idempotency_key="collection")
    assert asyncio.run(submit_again()).id == run.id
    with pytest.raises(caravel.IdempotencyKeyError):
        client.submit(build_dataset() * 2, idempotency_key="collection")


def test_collection_from_the_command_line_outlives_its_client(cluster, client, tmp_path):
    build_dataset().compute(scheduler="sync").to_netcdf(tmp_path / "scene.nc")
    (tmp_path / "pipeline.py").write_text(
        "import xarray as xr\n"
        "def build_outputs():\n"
        "    scene = xr.open_dataset('scene.nc', chunks={'y': 100})\n"
        "    return scene.max('x'), scene.to_zarr('scene.zarr', compute=False)\n"
    )
    command = [sys.executable, "-m", "caravel", "submit", "pipeline.py:build_outputs"]
    command += ["--cluster", cluster.cluster_file]
    run_id = subprocess.check_output(command, cwd=tmp_path, text=True).strip()
    maximum, _ = client.get_run(run_id).result(timeout=60)
    xr.testing.assert_equal(maximum, build_dataset().max("x"))
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "scene.zarr"), build_dataset())
