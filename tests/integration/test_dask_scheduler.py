import dataclasses
import errno
import operator
import pickle
import warnings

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
from caravel.graph.dask_adapter.compiler import compile_dask_graph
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


@pytest.mark.parametrize(("input_count", "output_count"), [(1, 1), (3, 3), (20, 2), (18, 37)])
def test_bag_groupby_needs_no_configuration(input_count, output_count):
    @dataclasses.dataclass(frozen=True)
    class TileKey:
        zone: str

    numbers = db.range(200, npartitions=input_count).map(abs)
    groups = numbers.groupby(lambda number: TileKey(str(number % 7)), npartitions=output_count)
    expected = [(str(zone), list(range(zone, 200, 7))) for zone in range(7)]
    assert sorted(groups.starmap(lambda key, items: (key.zone, items))) == expected


def test_shuffled_dataframe_converts_to_other_collections(tmp_path):
    table = pd.DataFrame({"key": np.arange(100) * 37 % 101, "value": np.arange(100)})
    frame = dd.from_pandas(table, npartitions=4).set_index("key")
    expected = table.set_index("key").sort_index()
    assert frame.value.to_dask_array().compute().tolist() == expected.value.tolist()
    frame.to_csv(tmp_path / "table.csv", single_file=True)
    pd.testing.assert_frame_equal(pd.read_csv(tmp_path / "table.csv", index_col="key"), expected)


@pytest.mark.parametrize(
    "build_collection",
    [
        lambda bag: bag,
        lambda bag: bag.sum(),
        lambda bag: bag.repartition(2),
        lambda bag: bag.persist().map(str),
        lambda bag: db.concat([bag, db.range(3, npartitions=1)]),
        lambda bag: dask.delayed(sorted)(bag.groupby(bool).pluck(1).map(sorted)),
    ],
)
def test_partitions_may_be_generators(build_collection):
    bag = db.range(12, npartitions=4)
    lazy_bag = bag.map_partitions(lambda items: (item * 2 for item in items))
    with dask.config.set(scheduler="sync"):
        expected = build_collection(bag.map(operator.mul, 2)).compute()
    assert build_collection(lazy_bag).compute() == expected


def test_warnings_of_tasks_are_issued_in_the_client(client):
    class CloudWarning(UserWarning):
        pass

    def check_clouds(block):
        warnings.warn("cloud cover\nis 90 %", CloudWarning, stacklevel=1)
        return block

    zeros = da.zeros(8, chunks=1)
    for _ in range(2):  # An executor that has shown a warning shows it again for the next run.
        with warnings.catch_warnings(record=True) as records:
            # A garbage collection can finalize the sockets of earlier tests.
            warnings.simplefilter("ignore", ResourceWarning)
            zeros.map_blocks(check_clouds, meta=zeros._meta).compute()
        assert [(item.category, str(item.message), item.filename) for item in records] == [
            (CloudWarning, "cloud cover\nis 90 %", __file__)
        ]
    quotient = 1 / zeros
    with pytest.warns(RuntimeWarning, match="divide by zero"):
        client.submit(quotient).result(timeout=60)
    with warnings.catch_warnings(action="error"), pytest.raises(RuntimeWarning):
        quotient.compute(retries=0)


def test_malformed_warning_line_in_a_log_is_ignored():
    with warnings.catch_warnings(action="error"):
        assert dask.delayed(print)('Task warning: {"message"\nTask warning: 1').compute() is None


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
    write = da.store(da.arange(10, chunks=4), target, compute=False)
    assert compile_dask_graph(write.dask, write.__dask_keys__()).client_steps is None


def test_unlocked_chunks_that_share_a_zarr_file_are_refused(tmp_path):
    zarr = pytest.importorskip("zarr")
    target = zarr.create_array(tmp_path / "map.zarr", shape=(2, 10), chunks=(1, 4), dtype=int)
    with pytest.raises(caravel.GraphError, match=r"shape=\(1, 4\)"):
        da.store(da.ones((2, 10), chunks=3), target, lock=False)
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


def test_memory_url_is_read_and_written_by_the_client():
    zarr = pytest.importorskip("zarr")
    zarr.create_array("memory://source", data=np.arange(10), overwrite=True)
    assert da.from_zarr("memory://source").sum().compute() == 45
    dd.from_dict({"area": [1, 2]}, npartitions=2).abs().to_parquet("memory://table")
    assert pd.read_parquet("memory://table").area.tolist() == [1, 2]


def test_zip_store_is_readable_but_never_reopened_for_writing(tmp_path, monkeypatch):
    zarr = pytest.importorskip("zarr")
    monkeypatch.chdir(tmp_path)
    with zarr.storage.ZipStore("map.zip", mode="w") as store:
        source = zarr.create_array(store, data=np.arange(10))
        assert da.from_zarr(source, name="source").sum().compute() == 45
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
