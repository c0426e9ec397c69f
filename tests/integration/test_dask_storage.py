"""Workers read the files that the client has opened, and write to the client's storage."""

import asyncio
import io
import os
import shutil
import subprocess
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import netCDF4
import numpy as np
import obstore.store
import pandas as pd
import pyarrow.csv
import pyarrow.fs
import pytest
import rasterio
import rioxarray
import shapely
import xarray as xr
import zarr
from fsspec.implementations.local import LocalFileSystem

import caravel
from caravel.graph.dask_adapter.compiler import compile_dask_graph
from caravel.graph.dask_adapter.locations import Location, locate_path
from caravel.graph.dask_adapter.runtime import store_chunk
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import deserialize_value, serialize_value

TIMEOUT_S = 120
TABLE = pd.DataFrame({"area": np.arange(12.0)})


@pytest.fixture(autouse=True)
def install_scheduler(client):
    with dask.config.set(scheduler=client.get):
        yield


def write_raster(path, value):
    transform = rasterio.Affine.scale(10, -10)
    with rasterio.open(path, "w", "GTiff", 4, 4, 1, dtype="int16", transform=transform) as dataset:
        dataset.write(np.full((1, 4, 4), value, "int16"))


def write_netcdf(path, value, engine=None):
    xr.DataArray(np.full((4, 4), value, "int16"), name="rain").to_netcdf(path, engine=engine)


SOURCES = {
    "raster": (write_raster, rioxarray.open_rasterio),
    "unlocked-raster": (write_raster, lambda *a, **k: rioxarray.open_rasterio(*a, **k, lock=False)),
    "netcdf4": (write_netcdf, xr.open_dataarray),
    "h5netcdf": (write_netcdf, lambda *a, **k: xr.open_dataarray(*a, **k, engine="h5netcdf")),
    "scipy": (
        lambda path, value: write_netcdf(path, value, "scipy"),
        lambda *a, **k: xr.open_dataarray(*a, **k, engine="scipy"),
    ),
}


@pytest.mark.parametrize("change", ["replace", "rename", "link", "remove"])
@pytest.mark.parametrize("source_name", SOURCES)
def test_array_keeps_the_file_that_it_opened(tmp_path, source_name, change):
    write_file, open_array = SOURCES[source_name]
    path, old_path, new_path = (tmp_path / f"{name}.data" for name in ("scene", "old", "new"))
    write_file(old_path, 1)
    write_file(new_path, 2)
    path.symlink_to(old_path) if change == "link" else old_path.rename(path)
    with open_array(path, chunks=2) as old_array:
        path.rename(f"{path}.bak") if change == "rename" else path.unlink()
        if change != "remove":
            path.symlink_to(new_path) if change == "link" else new_path.rename(path)
            with open_array(path, chunks=2) as new_array:
                # From 2026.12 on, xarray can share the old file's handle with the new array.
                assert int(new_array.sum()) == int(new_array.sum().compute(scheduler="sync"))
                assert int(old_array.sum()) == 16
        assert int(old_array.sum()) == 16


@pytest.mark.parametrize("source_name", SOURCES)
def test_file_that_is_replaced_after_bind_fails_its_reader(client, tmp_path, source_name):
    write_file, open_array = SOURCES[source_name]
    path, task = tmp_path / "scene.data", caravel.task(lambda array: int(array.sum()), retries=0)
    write_file(path, 1)
    write_file(tmp_path / "new.data", 2)
    with open_array(path) as array:
        data = b"".join(serialize_value(array, ReferenceCollector()))
        shutil.copy(path, tmp_path / "copy.data").replace(path)
        with deserialize_value(data) as copy:
            assert int(copy.sum()) == 16  # Another disk may have a copy.
        (tmp_path / "new.data").replace(path)
        with pytest.raises(OSError, match="is not the file that was open"):
            deserialize_value(data).load()
        with pytest.raises(caravel.RunFailedError, match="has been replaced or removed"):
            client.submit(task.bind(array)).result(TIMEOUT_S)
        assert client.submit(task.bind(array.load())).result(TIMEOUT_S) == 16


@pytest.mark.parametrize("source_name", SOURCES)
def test_lazy_output_never_reads_the_file_that_replaced_its_own(client, tmp_path, source_name):
    write_file, open_array = SOURCES[source_name]
    write_file(path := tmp_path / "scene.data", 1)
    write_file(tmp_path / "new.data", 2)
    run = client.submit(caravel.task(lambda: open_array(path)).bind())
    with run.result(TIMEOUT_S) as array:
        assert int(array.sum()) == 16
    (tmp_path / "new.data").replace(path)
    with pytest.raises(OSError, match="is not the file that was open"):
        client.get_run(run.id).result(TIMEOUT_S).load()


@pytest.mark.parametrize("change", ["none", "remove", "replace", "replace_after_bind"])
@pytest.mark.parametrize("source_name", ["raster", "unlocked-raster"])
def test_loaded_raster_keeps_the_profile_of_its_file(client, tmp_path, source_name, change):
    def load_raster():
        options = {"transform": rasterio.Affine.scale(10, -10), "crs": 32633, "compress": "lzw"}
        with rasterio.open(path, "w", "GTiff", 4, 4, 1, dtype="int16", **options) as dataset:
            dataset.write(np.ones((1, 4, 4), "int16"))
        array = open_array(path).load()
        if change in ("remove", "replace"):
            change_file()
        return array

    def change_file():
        path.unlink()
        if change != "remove":
            rasterio.open(path, "w", "GTiff", 4, 4, 1, dtype="int16", nodata=1).close()

    def describe_raster(array):
        array.rio.to_raster(tmp_path / "copy.tif")
        clipped = array.rio.clip([shapely.box(0, -20, 20, 0)], from_disk=change == "none")
        with rasterio.open(tmp_path / "copy.tif") as dataset:
            return array.rio.nodata, dataset.profile.get("compress"), int(clipped.sum())

    path, open_array = tmp_path / "scene.tif", SOURCES[source_name][1]
    if change == "replace_after_bind":
        node = caravel.task(describe_raster, retries=0).bind(load_raster())
        change_file()
    else:
        node = caravel.task(describe_raster, retries=0).bind(caravel.task(load_raster).bind())
    assert client.submit(node).result(TIMEOUT_S) == (None, "lzw", 4)


@pytest.mark.parametrize("name", ["netcdf:{}:rain", 'NETCDF:"{}":rain', "GTIFF_DIR:1:{}"])
@pytest.mark.parametrize("is_relative", [False, True])
@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_subdataset_keeps_its_file(client, tmp_path, monkeypatch, name, is_relative):
    write_file = write_raster if "TIFF" in name else SOURCES["scipy"][0]
    write_file(path := tmp_path / "scene.data", 1)
    write_file(tmp_path / "new.data", 2)
    monkeypatch.chdir(tmp_path)
    name = name.format(path.name if is_relative else path)
    with rasterio.open(name) as dataset, rioxarray.open_rasterio(name, chunks=2) as array:
        task = caravel.task(lambda: int(dataset.read().sum()), retries=0)
        assert client.submit(task.bind()).result(TIMEOUT_S) == int(array.sum()) == 16
        (tmp_path / "new.data").replace(path)
        assert int(array.sum()) == 16
        with pytest.raises(caravel.RunFailedError, match="has been replaced"):
            client.submit(task.bind()).result(TIMEOUT_S)


@pytest.mark.parametrize(
    ("write_file", "open_dataset", "read_values"),
    [
        (write_raster, rasterio.open, lambda dataset: dataset.read()),
        (write_netcdf, netCDF4.Dataset, lambda dataset: dataset["rain"][:]),
    ],
)
def test_global_datasets_of_equal_names_keep_their_files(
    client, tmp_path, monkeypatch, write_file, open_dataset, read_values
):
    datasets = []
    for value in 1, 2:
        (tmp_path / str(value)).mkdir()
        monkeypatch.chdir(tmp_path / str(value))
        write_file("band.data", value)
        datasets.append(open_dataset("band.data"))
    task = caravel.task(lambda: [int(read_values(item).max()) for item in datasets], retries=0)
    assert client.submit(task.bind()).result(TIMEOUT_S) == [1, 2]
    write_file("new.data", 3)
    os.replace("new.data", "band.data")
    with pytest.raises(caravel.RunFailedError, match="has been replaced or removed"):
        client.submit(task.bind()).result(TIMEOUT_S)


STORES = {
    "local": zarr.storage.LocalStore,
    "fsspec": lambda path: zarr.storage.FsspecStore.from_url(f"file://{path}"),
    "obstore": lambda path: zarr.storage.ObjectStore(obstore.store.LocalStore(path, mkdir=True)),
}


@pytest.mark.parametrize("store_name", STORES)
def test_missing_zarr_store_is_neither_read_as_empty_nor_created(tmp_path, store_name):
    (path := tmp_path / "map.zarr").mkdir()
    group = zarr.create_group(STORES[store_name](path))
    zarr.open_group(path).create_array("red", shape=(4,), chunks=(2,), dtype=int)[:2] = 1
    group = zarr.consolidate_metadata(group.store)
    data = b"".join(serialize_value((group, group["red"])))
    assert deserialize_value(data)[1][:].tolist() == [1, 1, 0, 0]
    shutil.rmtree(path)
    path.mkdir()  # An empty mount point.
    group, array = deserialize_value(data)
    for use_store in (
        lambda: array[:],
        lambda: group["red"][:],
        group.members,
        lambda: array.__setitem__(..., 2),
    ):
        with pytest.raises(FileNotFoundError, match="is not on host"):
            use_store()
    assert not any(path.iterdir())


@pytest.mark.parametrize(
    "create_file_system",
    [
        lambda path: fsspec.filesystem("dir", path=str(path), fs=LocalFileSystem()),
        lambda path: pyarrow.fs.SubTreeFileSystem(str(path), pyarrow.fs.LocalFileSystem()),
        lambda path: fsspec.filesystem(
            "simplecache", fs=fsspec.filesystem("dir", path=str(path), fs=LocalFileSystem())
        ),
    ],
)
def test_wrapped_local_file_system_has_a_local_location(tmp_path, create_file_system):
    assert locate_path(create_file_system(tmp_path), "a") == Location(True, str(tmp_path / "a"))


def test_partitions_are_written_to_an_archive_by_the_client(client, tmp_path):
    archive = fsspec.filesystem("zip", fo=str(tmp_path / "export.zip"), mode="w")
    frame = dd.from_pandas(TABLE, 3)
    with pytest.raises(caravel.GraphError, match="cannot outlive the client"):
        client.submit(frame.to_parquet("fields", filesystem=archive, compute=False))
    frame.to_parquet("fields", filesystem=archive)
    archive.close()
    with zipfile.ZipFile(tmp_path / "export.zip") as file:
        assert len(file.namelist()) == 3


def compile_write(write):
    """Return the graph that `write` gives to its scheduler."""
    graphs = []

    def record_graph(dsk, keys, **options):
        graphs.append(compile_dask_graph(dsk, keys))
        return dask.get(dsk, keys)

    with dask.config.set(scheduler=record_graph):
        write()
    return graphs[-1]


def list_checkpointed_functions(graph):
    """The last write is always checkpointed, so it is omitted."""
    pending, names = list(dask.core.flatten([graph.outputs], (list, tuple))), set()
    for node in pending:
        steps, inputs, *_ = node.arguments
        pending += inputs
        if node.task.name == "finish-writes":
            last_write = inputs[0]
        step_names = {str(getattr(step[0], "value", step[0])) for step in steps}
        if node.task.task_options.checkpoint and node is not last_write:
            assert "require_marker" not in str(step_names)
            names |= step_names
    return names


def update_zarr(source, target):
    da.ones(8, chunks=2).to_zarr(source)
    array = zarr.open_array(target, mode="a", shape=(8,), chunks=(2,))
    return lambda: da.store(da.from_zarr(source) + 1, array, lock=False)


def update_zarr_by_path(source, target):
    da.ones(8, chunks=8).to_zarr(source)
    array = zarr.open_array(target, mode="a", shape=(8,), chunks=(8,))
    values = dask.delayed(lambda path: zarr.open_array(path)[:] + 1)(source)
    return lambda: da.store(da.from_delayed(values, (8,), float), array, lock=False)


def update_zarr_by_group(source, target):
    for path in {source, target}:
        zarr.open_group(path).create_array("red", shape=(8,), chunks=(8,), dtype=float)
    array, group = zarr.open_group(target)["red"], zarr.open_group(source)
    values = da.map_blocks(lambda: group["red"][:] + 1, chunks=((8,),), meta=np.ones(0))
    return lambda: da.store(values, array, lock=False)


def update_zarr_by_constant(source, target, expression):
    da.ones(8, chunks=8).to_zarr(source)
    array = zarr.open_array(target, mode="a", shape=(8,), chunks=(8,))
    namespace = {"__name__": "__main__", "zarr": zarr}
    exec(f"class Settings:\n  PATH = {source!r}", namespace)
    function = eval(f"lambda: zarr.open_array({expression.format(source)})[:] + 1", namespace)
    values = da.from_delayed(dask.delayed(function)(), (8,), float)
    return lambda: da.store(values, array, lock=False)


def update_xarray(source, target):
    for path in {source, target}:
        xr.Dataset({"red": ("x", np.ones(8))}).to_zarr(path, encoding={"red": {"chunks": 2}})
    return lambda: dask.compute(
        (xr.open_zarr(source) + 1).to_zarr(target, mode="r+", compute=False)
    )


def update_csv(source, target):
    dd.from_pandas(TABLE, 2).to_csv(f"{source}/*.csv", compute_kwargs={"scheduler": "sync"})
    return lambda: (dd.read_csv(f"{source}/*.csv") + 1).to_csv(f"{target}/*.csv")


def update_csv_by_numpy_paths(source, target):
    paths = dd.from_pandas(TABLE, 2).to_csv(f"{source}/*.csv", compute_kwargs={"scheduler": "sync"})
    return lambda: (dd.from_map(pd.read_csv, np.sort(paths)) + 1).to_csv(f"{target}/*.csv")


def update_csv_by_home_paths(source, target):
    paths = dd.from_pandas(TABLE, 2).to_csv(f"{source}/*.csv", compute_kwargs={"scheduler": "sync"})
    paths = [f"~/{os.path.relpath(path, os.environ['HOME'])}" for path in paths]
    return lambda: (dd.from_map(pd.read_csv, paths) + 1).to_csv(f"{target}/*.csv")


def update_csv_by_directory_file_system(source, target):
    dd.from_pandas(TABLE, 2).to_csv(f"{source}/*.csv", compute_kwargs={"scheduler": "sync"})
    options = {"path": source, "fs": LocalFileSystem()}
    return lambda: (dd.read_csv("dir://*.csv", storage_options=options) + 1).to_csv(
        f"{target}/*.csv"
    )


def update_parquet(source, target, **options):
    dd.from_pandas(TABLE, 2).to_parquet(source, compute_kwargs={"scheduler": "sync"})
    return lambda: (dd.read_parquet(source, **options) + 1).to_parquet(target)


@pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Dask annotations")
@pytest.mark.parametrize("is_in_place", [True, False])
@pytest.mark.parametrize(
    "prepare_update",
    [
        lambda *paths: update_zarr_by_constant(*paths, "{!r}"),
        lambda *paths: update_zarr_by_constant(*paths, "Settings.PATH"),
        update_zarr_by_group,
        *(update_csv_by_numpy_paths, update_csv_by_home_paths, update_csv_by_directory_file_system),
        *(update_zarr, update_zarr_by_path, update_xarray, update_csv, update_parquet),
        lambda source, target: update_parquet(source, target, filesystem="arrow"),
    ],
)
def test_only_reads_of_written_data_are_checkpointed(
    tmp_path, monkeypatch, prepare_update, is_in_place
):
    monkeypatch.setenv("HOME", str(tmp_path))
    source = str(tmp_path / "source")
    graph = compile_write(prepare_update(source, source if is_in_place else f"{source}-2"))
    assert graph.client_steps is None
    assert bool(list_checkpointed_functions(graph)) == is_in_place


def measure_checkpoint_size(client, write):
    """Only a run that has not completed keeps its checkpoints."""
    with dask.annotate(retries=0):
        run = client.submit(dask.delayed(lambda _: 1 / 0)(write))
    with pytest.raises(caravel.RunFailedError, match="ZeroDivisionError"):
        run.result(TIMEOUT_S)
    return max((task.size for task in run.list_tasks() if task.is_stored), default=0)


@pytest.mark.parametrize("is_in_place", [True, False])
@pytest.mark.parametrize("writer_name", ["zarr", "csv"])
def test_read_of_a_computed_path_is_checkpointed_if_it_is_written(
    client, tmp_path, writer_name, is_in_place
):
    def read_values(name):
        path = os.path.join(directory, name.lower())
        values = zarr.open_array(path)[:] if writer_name == "zarr" else pd.read_csv(path)["area"]
        return np.asarray(values) + 1

    directory, values = str(tmp_path), np.zeros(50_000)
    for path in tmp_path / "a", tmp_path / "b":
        if writer_name == "zarr":
            target = zarr.create_array(path, shape=values.shape, chunks=values.shape, dtype=float)
        else:
            pd.DataFrame({"area": values}).to_csv(path)
    source = dask.delayed(read_values)("B" if is_in_place else "A")
    array = da.from_delayed(source, values.shape, float)
    if writer_name == "zarr":
        write = da.store(array, target, lock=False, compute=False)
    else:
        write = dd.from_dask_array(array, ["area"]).to_csv([path], compute=False)
    assert (measure_checkpoint_size(client, write) > values.nbytes) == is_in_place
    assert (read_values("B") == 2).all()


def read_in_child_process(path):
    return pd.read_csv(io.BytesIO(subprocess.check_output(["cat", path])))


def read_through_memory_map(path):
    vars(threading.current_thread())["mapped_file"] = file = pyarrow.memory_map(path)
    return pd.read_csv(io.BytesIO(file.read()))


@pytest.mark.parametrize("is_in_place", [True, False])
@pytest.mark.parametrize(
    "read_file",
    [lambda x: pyarrow.csv.read_csv(x).to_pandas(), read_in_child_process, read_through_memory_map],
    ids=["arrow", "child_process", "memory_map"],
)
def test_read_outside_python_is_checkpointed_if_it_is_written(
    client, tmp_path, read_file, is_in_place
):
    def read_table(name):
        return read_file(os.path.join(directory, name.lower())) + 1

    directory, table = str(tmp_path), pd.DataFrame({"area": np.zeros(50_000, int)})
    for name in "ab":
        table.to_csv(tmp_path / name, index=False)
    frame = dd.from_delayed([dask.delayed(read_table)("A" if is_in_place else "B")], table[:0])
    write = frame.to_csv([tmp_path / "a"], compute=False)
    assert (measure_checkpoint_size(client, write) > 50_000) == is_in_place


@pytest.mark.parametrize(
    "name",
    [
        "A",
        "B",
        pytest.param("LARGE", marks=pytest.mark.xfail(strict=True, reason="N103: no watches")),
    ],
)
def test_zarr_read_outside_python_is_checkpointed_if_it_is_written(client, tmp_path, name):
    def read_chunk(name):
        path = os.path.join(directory, name.lower(), "c", "0")
        return np.frombuffer(subprocess.check_output(["cat", path])) + 1

    directory, values = str(tmp_path), np.ones(50_000)
    for path in "b", "large" if name == "LARGE" else "a":
        options = {"data": values, "chunks": values.shape, "compressors": None}
        target = zarr.create_array(tmp_path / path, **options)
    for index in range(256 if name == "LARGE" else 0):
        (tmp_path / "large" / str(index)).mkdir()
    array = da.from_delayed(dask.delayed(read_chunk)(name), values.shape, float)
    write = da.store(array, target, lock=False, compute=False)
    assert (measure_checkpoint_size(client, write) > values.nbytes) == (name != "B")


def write_column(path, index):
    """Write as a worker does. Each row shares its chunk with all other columns."""
    target = zarr.open_array(path)
    for row_index in range(target.shape[0]):
        region = slice(row_index, row_index + 1), slice(index, index + 1)
        arguments = np.full((1, 1), index), target, (slice(0, 1),) * 2
        options = {"region": region, "lock": False, "return_stored": False, "load_stored": False}
        store_chunk(da.core.load_store_chunk, [], *arguments, **options)


@pytest.mark.parametrize(
    "open_store",
    [
        str,
        lambda path: f"local://{path}",
        lambda path: zarr.storage.ObjectStore(obstore.store.LocalStore(path)),
    ],
    ids=["zarr", "fsspec", "obstore"],
)
@pytest.mark.parametrize("shard_shape", [None, (16, 4)])
def test_unsynchronized_writers_may_write_parts_of_one_chunk(tmp_path, shard_shape, open_store):
    options = {"shape": (16, 4), "chunks": (8, 4), "shards": shard_shape, "dtype": int}
    target = zarr.create_array(tmp_path, **options)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_column, [open_store(tmp_path)] * 4, range(4)))
    assert target[:].tolist() == [[0, 1, 2, 3]] * 16
    assert not list(tmp_path.rglob(".caravel-*"))


@pytest.mark.xfail(strict=True, reason="K38: a subclass of a store has no compare-and-swap")
def test_writers_of_other_stores_may_write_parts_of_one_chunk(tmp_path):
    class OverlappingStore(zarr.storage.LocalStore):
        async def set(self, key, value):
            if key.startswith("c/"):  # Another process writes between the read and this write.
                await asyncio.to_thread(write_column, tmp_path, 1)
            await super().set(key, value)

    target = zarr.create_array(tmp_path, shape=(1, 3), chunks=(1, 3), dtype=int)
    write_column(OverlappingStore(tmp_path), 2)
    assert target[:].tolist() == [[0, 1, 2]]


def test_concurrent_computations_may_write_parts_of_one_chunk(tmp_path):
    def write_part(start):
        source, region = da.ones(length, chunks=-1), (slice(start, start + length),)
        da.store(source, target, regions=region, lock=False)

    length = 100_000
    target = zarr.create_array(tmp_path / "a", shape=4 * length, chunks=(4 * length,), dtype=float)
    graph = compile_write(lambda: da.store(da.zeros(1), target, regions=np.s_[:1,], lock=False))
    assert graph.client_steps is not None
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_part, range(0, 4 * length, length)))
    assert target[:].all()


def test_wrapper_of_a_zarr_array_loses_no_write(client, tmp_path):
    class Wrapper:
        def __init__(self, array):
            self.array = array

        def __setitem__(self, index, chunk):
            self.array[index] = chunk

    target = Wrapper(zarr.create_array(tmp_path / "a", shape=64, chunks=(64,), dtype=float))
    write = da.store(da.ones(64, chunks=1), target, lock=False, compute=False)
    with pytest.raises(caravel.GraphError):
        client.submit(write)
    write.compute()
    assert target.array[:].all()


def test_submitted_write_refuses_what_it_would_lose(client, tmp_path):
    mosaic = np.zeros(4)

    class MosaicTarget:
        def __setitem__(self, index, chunk):
            mosaic[index] = chunk

    write = da.store(da.ones(4), MosaicTarget(), lock=False, compute=False)
    with pytest.raises(caravel.RunFailedError, match="private copy"):
        client.submit(write).result(TIMEOUT_S)
    zarr.create_array(path := str(tmp_path / "a"), shape=4, chunks=(4,), dtype=float)
    targets = [dask.delayed(zarr.open_array)(path) for _ in range(2)]
    regions = [np.s_[:2,], np.s_[2:,]]
    writes = da.store([da.ones(2)] * 2, targets, regions=regions, lock=False, compute=False)
    with pytest.raises(caravel.RunFailedError, match="one region at a time"):
        client.submit(writes).result(TIMEOUT_S)
    assert not zarr.open_array(path)[:].any()
    other_array = zarr.create_array(tmp_path / "b", shape=4, chunks=(4,), dtype=float)
    sources, targets[1] = [da.ones(2)] * 2, other_array
    client.submit(da.store(sources, targets, False, regions, compute=False)).result(TIMEOUT_S)
    assert [*zarr.open_array(path)[:], *other_array[:]] == [1, 1, 0, 0, 0, 0, 1, 1]


def test_listings_include_the_files_that_tasks_wrote(client, tmp_path):
    class ListingFileSystem(LocalFileSystem):
        """Caches its listings as s3fs does."""

        def ls(self, path, detail=False, **options):
            return self.dircache.setdefault(path, super().ls(path, detail))

        def invalidate_cache(self, path=None):
            self.dircache.clear()

    file_system, path = ListingFileSystem(), str(tmp_path)
    assert not file_system.ls(path)
    client.submit(caravel.task((tmp_path / "a").touch).bind()).result(TIMEOUT_S)
    assert len(file_system.ls(path)) == 1
    file_system = ListingFileSystem(skip_instance_cache=True)
    write = dd.from_pandas(TABLE, 2).to_parquet(path, filesystem=file_system, compute=False)
    assert len(file_system.ls(path)) == 1
    write.compute()
    assert len(file_system.ls(path)) == 3


@pytest.mark.parametrize("source_name", SOURCES)
def test_loaded_output_does_not_depend_on_the_inode_of_its_file(tmp_path, source_name):
    write_file, open_array = SOURCES[source_name]
    path, outputs = tmp_path / "scene.data", set()
    write_file(path, 1)
    for _ in range(2):
        shutil.copy(path, tmp_path / "copy.data").replace(path)
        with open_array(path) as array:
            outputs.add(b"".join(serialize_value(array.load())))
    assert len(outputs) == 1
