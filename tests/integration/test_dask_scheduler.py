import dataclasses
import errno
import operator
import pickle
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from dask.utils_test import GetFunctionTestMixin

import caravel
from caravel.graph.dask_adapter import compile_dask_graph
from caravel.protocol import limits


@pytest.fixture(autouse=True)
def install_scheduler(client):
    with dask.config.set(scheduler=client.get):
        yield


class TestSchedulerContract(GetFunctionTestMixin):
    @property
    def get(self):
        return dask.config.get("scheduler", None)


@pytest.mark.parametrize(
    "build_array",
    [
        lambda array: (array - array.mean(axis=0)) / array.std(),
        lambda array: array.T @ array,
        lambda array: array.rechunk((7, 3))[::-3, [5, 1, 2]],
        lambda array: array.map_overlap(lambda block: np.roll(block, 1), depth=1, boundary=0),
        lambda array: da.linalg.svd(array.rechunk((40, 20)))[1],
        lambda array: da.ma.masked_less(array, 0.5).mean(axis=0),
    ],
)
def test_array_matches_local_scheduler(build_array):
    array = build_array(da.from_array(np.random.default_rng(0).random((120, 20)), chunks=(40, 10)))
    np.testing.assert_allclose(array.compute(), array.compute(scheduler="sync"))


def test_xarray_composite_after_persist():
    values = np.random.default_rng(0).random((60, 8, 8))
    times = pd.date_range("2020-01-01", periods=60)
    scenes = xr.DataArray(values, {"time": times}, ("time", "y", "x"))
    composite = scenes.chunk(time=7, x=4).persist().resample(time="MS").median()
    xr.testing.assert_allclose(composite.compute(), scenes.resample(time="MS").median())


@pytest.mark.parametrize(
    "build_frame",
    [
        lambda frame: frame.set_index("value") + 1,
        lambda frame: frame.merge(frame.assign(other=1), on="value").shuffle("key_x") * 2,
        lambda frame: frame.groupby("key").value.median(),
    ],
)
def test_dataframe_shuffles_need_no_configuration(build_frame):
    table = pd.DataFrame({"key": np.arange(100) % 7, "value": np.arange(100) * 37 % 101})
    frame = build_frame(dd.from_pandas(table, npartitions=4))
    expected = frame.compute(scheduler="sync")
    dd.assert_eq(frame.compute(), expected, check_index=False)
    assert dask.compute(frame.size, frame.index.size) == (expected.size, len(expected))


def test_bag_shuffle_through_local_disk_is_refused():
    numbers = db.from_sequence(range(10), npartitions=3)
    with pytest.raises(caravel.GraphError, match="local disk"):
        numbers.groupby(lambda number: number % 2).compute()
    with dask.config.set({"dataframe.shuffle.method": "tasks"}):
        groups = numbers.groupby(lambda number: number % 2).compute()
    assert {key: sum(items) for key, items in groups} == {0: 20, 1: 25}


def test_store_refuses_lost_and_unsynchronized_writes(tmp_path):
    class MemoryTarget(list):
        def __setitem__(self, index, chunk):
            self.append(chunk)

    @dataclasses.dataclass
    class DirectoryTarget:
        directory: Path

        def __setitem__(self, index, chunk):
            self.is_open = True  # Zarr arrays also change their state when they are written.
            np.save(self.directory / f"{index[0].start}.npy", chunk)

        def __getitem__(self, index):
            return np.load(self.directory / f"{index[0].start}.npy")

    array = da.arange(4, chunks=2)
    for target in (np.zeros(4), dask.delayed(np.zeros)(4), MemoryTarget()):
        with pytest.raises(caravel.GraphError, match="private copy"):
            da.store(array, target, lock=False, retries=0)
    with pytest.raises(caravel.GraphError, match="lock=False"):
        da.store(array, DirectoryTarget(tmp_path))
    da.store(array, DirectoryTarget(tmp_path), lock=False)
    assert np.load(tmp_path / "2.npy").tolist() == [2, 3]


def test_task_exception_keeps_its_type():
    quotient = dask.delayed(operator.truediv)(1, 0, dask_key_name="quotient")
    with pytest.raises(ZeroDivisionError, match="key=quotient") as error_info:
        quotient.compute(retries=0)
    assert isinstance(error_info.value, caravel.RunFailedError)


def test_linear_chains_are_fused_up_to_shared_values():
    graph = {"a": 1, "b": (abs, "a"), "c": "b", "d": (abs, "c"), "e": (abs, "d"), "f": (abs, "e")}
    assert compile_dask_graph(graph, "f").plan.task_count == 1
    assert compile_dask_graph(graph, ["d", "f"]).plan.task_count == 2


def test_object_shared_by_a_layer_is_stored_once():
    table = np.arange(125_000)
    array = da.arange(100, chunks=1).map_blocks(lambda block: table[block], dtype=int)
    compiled = compile_dask_graph(array.dask, array.__dask_keys__())
    assert sum(map(len, compiled.stored_blobs.values())) < 1.1 * table.nbytes
    assert array.compute().tolist() == list(range(100))


def test_cycle_is_refused():
    with pytest.raises(caravel.GraphError, match="cycle"):
        compile_dask_graph({"a": (abs, "b"), "b": "a"}, "a")


def test_chunked_netcdf_write_is_refused_with_a_remedy(tmp_path):
    dataset = xr.Dataset({"band": ("x", da.ones(4, chunks=2))})
    with pytest.raises(caravel.GraphError, match=r"to_netcdf.*use to_zarr"):
        dataset.to_netcdf(tmp_path / "chunked.nc", engine="scipy")
    dataset.compute().to_netcdf(tmp_path / "computed.nc", engine="scipy")
    assert xr.open_dataset(tmp_path / "computed.nc", chunks=2).band.sum().compute() == 4


def test_only_the_newest_unnamed_runs_are_retained(cluster, monkeypatch):
    monkeypatch.setattr(limits, "MAX_RETAINED_DASK_RUN_SIZE", 250_000)
    with cluster.connect("retention-user") as client:
        client.get({"a": (bytes, 400_000)}, "a", name="named")
        for size in (100_000, 101_000, 102_000, 300_000):
            assert client.get({"a": (bytes, size)}, "a") == bytes(size)
        runs = client.list_runs(user="retention-user")
        assert [len(client.get_run(run.id).result()) for run in runs] == [102_000, 101_000, 400_000]


def test_error_keeps_the_attributes_of_its_cause_and_can_be_pickled(tmp_path):
    with pytest.raises(FileNotFoundError) as caught:
        dask.delayed(open)(path := str(tmp_path / "absent")).compute(retries=0)
    for error in (caught.value, pickle.loads(pickle.dumps(caught.value))):
        assert isinstance(error, caravel.RunFailedError)
        assert (error.errno, error.filename) == (errno.ENOENT, path)


def test_zarr_path_is_relative_to_the_client_and_whole_chunks_need_no_lock(tmp_path, monkeypatch):
    zarr = pytest.importorskip("zarr")
    monkeypatch.chdir(tmp_path)
    da.arange(10, chunks=4).to_zarr("map.zarr", mode="w")
    target = zarr.open_array("map.zarr")
    assert target[:].tolist() == da.from_zarr("map.zarr").compute().tolist() == list(range(10))
    with pytest.raises(caravel.GraphError, match="lock=False"):
        da.store(da.arange(4), target, regions=(slice(4),))


def test_chunks_that_share_a_zarr_file_are_refused(tmp_path):
    zarr = pytest.importorskip("zarr")
    target = zarr.create_array(tmp_path / "map.zarr", shape=(2, 10), chunks=(1, 4), dtype=int)
    for lock in (True, False):
        with pytest.raises(caravel.GraphError, match=r"shape=\(1, 4\)"):
            da.store(da.ones((2, 10), chunks=3), target, lock=lock)
    sharded = zarr.create_array(tmp_path / "shards", shape=16, chunks=(4,), shards=(8,), dtype=int)
    with pytest.raises(caravel.GraphError, match=r"shape=\(8,\)"):
        da.store(da.ones(16, chunks=4), sharded, lock=False)
    region = (1, slice(1, 9))
    with pytest.raises(caravel.GraphError, match="rechunk"):
        da.store(da.ones(8, chunks=4), target, regions=region, lock=False)
    da.store(da.ones(8, chunks=((3, 4, 1),)), target, regions=region, lock=False)
    assert target[:].tolist() == [[0] * 10, [0, *[1] * 8, 0]]


def test_old_dask_is_refused_by_version(monkeypatch):
    monkeypatch.setattr("dask.__version__", "2024.12.1")
    with pytest.raises(caravel.CaravelError, match=r"dask_version='2024\.12\.1' is older"):
        da.ones(4).compute()


def test_memory_url_is_refused():
    zarr = pytest.importorskip("zarr")
    zarr.create_array("memory://source", data=np.arange(10), overwrite=True)
    with pytest.raises(caravel.GraphError, match="memory://"):
        da.from_zarr("memory://source").compute()
    with pytest.raises(caravel.GraphError, match="memory://"):
        dd.from_dict({"area": [1, 2]}, npartitions=2).to_parquet("memory://table")


def test_zip_store_is_readable_but_never_reopened_for_writing(tmp_path, monkeypatch):
    zarr = pytest.importorskip("zarr")
    monkeypatch.chdir(tmp_path)
    with zarr.storage.ZipStore("map.zip", mode="w") as store:
        source = zarr.create_array(store, data=np.arange(10))
    with pytest.raises(caravel.GraphError, match="mode='r'"):
        da.from_zarr(source, name="source").compute()
    with zarr.storage.ZipStore("map.zip", mode="r") as store:
        assert da.from_zarr(zarr.open_array(store, mode="r")).sum().compute() == 45


def test_loaded_dataset_has_the_same_digest_in_every_executor(client, tmp_path):
    @caravel.task
    def load_dataset(path):
        locks = xr.backends.locks
        lock = locks.combine_locks([locks.NETCDFC_LOCK, locks.HDF5_LOCK])  # As netCDF4 has.
        return xr.open_dataset(path, engine="scipy", lock=lock).load()

    expected = xr.Dataset({"depth": ("x", [1.0, 2.0])})
    expected.to_netcdf(tmp_path / "map.nc", engine="scipy")
    run = client.submit([load_dataset.bind(tmp_path / "map.nc") for _ in range(4)])
    assert all(map(expected.identical, run.result(timeout=60)))
    assert len({task.digest for task in run.list_tasks()}) == 1


def test_file_manager_opens_the_file_in_the_client_directory(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "README.md").write_text("client")
    manager = xr.backends.CachingFileManager(open, "README.md", mode="r")
    node = caravel.task(lambda manager: manager.acquire().read()).bind(manager)
    assert client.submit(node).result(timeout=60) == "client"
