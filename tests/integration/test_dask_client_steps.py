"""Dask graphs that read or write objects of the client's process."""

import dataclasses
import datetime
import os
import threading
import time
from pathlib import Path

import dask
import dask.array as da
import h5py
import numpy as np
import pytest
import rasterio
import rioxarray
import xarray as xr
import zarr

import caravel
from caravel.client import ordered_outputs
from caravel.client.async_run import AsyncRun
from caravel.protocol import dask_limits

PIXELS = np.arange(48.0 * 32).reshape(48, 32)
TRANSFORM = rasterio.Affine(10, 0, 0, 0, -10, 0)


@pytest.fixture(autouse=True)
def install_scheduler(client):
    with dask.config.set(scheduler=client.get):
        yield


def require_worker(array):
    """Return an equal array, whose computation fails in the client."""
    client_pid = os.getpid()

    def check_process(block):
        assert os.getpid() != client_pid
        return block

    return array.map_blocks(check_process, meta=array._meta)


def build_band():
    return xr.DataArray(require_worker(da.from_array(PIXELS, chunks=(20, 16))), dims=("y", "x"))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("compute", [True, False])
def test_netcdf_files_are_overwritten_and_extended(tmp_path, engine, compute):
    paths = [tmp_path / f"{index}.nc" for index in range(3)]
    options = {"engine": engine, "compute": compute}
    dataset = xr.Dataset({"red": build_band(), "total": build_band().sum("x")})
    expected = xr.Dataset({"red": (("y", "x"), PIXELS), "total": ("y", PIXELS.sum(1))})
    dask.compute(xr.save_mfdataset([-dataset, dataset, expected], paths, **options))
    dask.compute(dataset[["red"]].to_netcdf(paths[0], **options))
    dask.compute(dataset[["total"]].to_netcdf(paths[0], mode="a", **options))
    for path in paths:
        xr.testing.assert_equal(xr.load_dataset(path, engine=engine), expected)


@pytest.mark.parametrize("lock", [True, threading.Lock()], ids=["default", "threading"])
def test_geotiff_is_overwritten(tmp_path, lock):
    band = build_band().rio.write_crs(32633).rio.write_transform(TRANSFORM)
    (-band).rio.to_raster(tmp_path / "map.tif", lock=lock, compress="deflate")
    write = band.rio.to_raster(tmp_path / "map.tif", lock=lock, tiled=True, compute=False)
    assert dask.compute(write, band.sum())[1] == PIXELS.sum()
    with rasterio.open(tmp_path / "map.tif") as raster:
        np.testing.assert_array_equal(raster.read(1), PIXELS)


def test_satpy_writes_a_geotiff(tmp_path):
    import pyresample
    import satpy

    area = pyresample.create_area_def("tile", 32633, shape=(48, 32), area_extent=(0, 0, 320, 480))
    scene = satpy.Scene()
    scene["red"] = build_band().assign_attrs(area=area, start_time=datetime.datetime(2024, 1, 1))
    path = str(tmp_path / "red.tif")
    scene.save_datasets(writer="geotiff", filename=path, enhance=False, dtype=np.float64)
    with rasterio.open(path) as raster:
        np.testing.assert_array_equal(raster.read(1), PIXELS)


@pytest.mark.parametrize("lock", [True, False])
def test_store_writes_to_the_client_objects(tmp_path, lock):
    class MemoryTarget:
        def __init__(self):
            self.values = np.zeros((50, 32))

        def __setitem__(self, index, chunk):
            self.values[index] = chunk

        def __getitem__(self, index):
            return self.values[index]

    with h5py.File(tmp_path / "map.h5", "w") as file:
        for target in (
            np.zeros((50, 32)),
            np.zeros((5000, 32)),  # Dask gives a large argument its own key.
            np.memmap(tmp_path / "map.raw", float, "w+", shape=(50, 32)),
            file.create_dataset("red", (50, 32), float),
            zarr.zeros((50, 32)),
            MemoryTarget(),
        ):
            da.store(build_band().data, target, lock=lock, regions=np.s_[2:50, :], retries=0)
            np.testing.assert_array_equal(target[2:50], PIXELS)


def test_locked_store_may_share_zarr_chunks(tmp_path):
    target = zarr.create_array(tmp_path / "map.zarr", shape=(48, 32), chunks=(7, 7), dtype=float)
    stored = da.store(build_band().data, target, return_stored=True)
    np.testing.assert_array_equal(target[:], PIXELS)
    np.testing.assert_array_equal(stored.compute(), PIXELS)


def test_target_of_unknown_class_is_written_by_workers_only_without_a_client(client, tmp_path):
    @dataclasses.dataclass
    class DirectoryTarget:
        directory: Path

        def __setitem__(self, index, chunk):
            self.is_open = True  # Zarr arrays also change their state when they are written.
            np.save(self.directory / f"{index[0].start}.npy", [*chunk, os.getpid()])

        def __getitem__(self, index):
            return np.load(self.directory / f"{index[0].start}.npy")

    for lock in (True, False):
        da.store(da.arange(4, chunks=2), DirectoryTarget(tmp_path), lock=lock)
        *values, pid = np.load(tmp_path / "2.npy").tolist()
        assert (values, pid == os.getpid()) == ([2, 3], True)
    write = da.store(da.arange(4, chunks=2), DirectoryTarget(tmp_path), lock=False, compute=False)
    client.submit(write).result(timeout=60)
    *values, pid = np.load(tmp_path / "2.npy").tolist()
    assert (values, pid == os.getpid()) == ([2, 3], False)


def test_chunks_are_written_while_the_run_is_active(tmp_path):
    marker_path = tmp_path / "written"

    class MarkingTarget:
        def __setitem__(self, index, chunk):
            marker_path.touch()

    def wait_for_first_write(block):
        while block[0] == 2 and not marker_path.exists():
            time.sleep(0.01)
        return block

    array = da.arange(5, chunks=1).map_blocks(wait_for_first_write, meta=np.arange(0))
    da.store(array, MarkingTarget(), task_timeout=60, retries=0)
    assert marker_path.exists()


def test_downloads_stay_a_bounded_size_ahead_of_a_slow_writer(monkeypatch):
    monkeypatch.setattr(ordered_outputs, "MAX_STREAMED_OUTPUT_SIZE", 16_000)
    read_outputs, downloads, backlogs = AsyncRun.read_outputs, [], []

    async def count_downloads(run, outputs, deadline):
        downloads.extend(outputs)
        return await read_outputs(run, outputs, deadline)

    class SlowTarget:
        def __dask_tokenize__(self):
            return "slow"  # A token from a pickle would replace this class's closures with copies.

        def __setitem__(self, index, chunk):
            time.sleep(0.01)
            backlogs.append(len(downloads) - len(backlogs))

    monkeypatch.setattr(AsyncRun, "read_outputs", count_downloads)
    da.store(da.arange(40_000.0, chunks=1000), SlowTarget())
    assert len(backlogs) == 40
    assert max(backlogs) <= 4  # Two batches of two chunks.


def test_failures_of_tasks_and_of_writes_are_raised(cluster):
    def fail_in_last_block(block):
        return block * (1 // (3 - int(block[0])))

    with cluster.connect("writing-user") as client, dask.config.set(scheduler=client.get):
        with pytest.raises(ValueError, match="broadcast"):
            da.store(da.ones((4, 4), chunks=(1, 4)), np.zeros((4, 3)))
        assert client.list_runs(user="writing-user") == []
        array = da.arange(4, chunks=1).map_blocks(fail_in_last_block, meta=np.arange(0))
        with pytest.raises(ZeroDivisionError):
            da.store(array, np.zeros(4), retries=0)


def test_memory_file_is_read_by_the_client_and_processed_by_workers(client):
    profile = {"width": 32, "height": 48, "count": 1, "dtype": float, "transform": TRANSFORM}
    with rasterio.MemoryFile() as memory_file:
        with memory_file.open(driver="GTiff", **profile) as raster:
            raster.write(PIXELS, 1)
        with memory_file.open() as raster:
            for source in (raster, memory_file.name):
                band = rioxarray.open_rasterio(source, chunks=16, masked=True)
                total = require_worker(band.data).sum()
                assert total.compute() == client.submit(total).result(timeout=60) == PIXELS.sum()
                assert band[0, 1, 2].compute() == PIXELS[1, 2]


def test_hdf5_source_beyond_the_upload_limit_is_computed_by_the_client(
    tmp_path, monkeypatch, caplog
):
    with h5py.File(tmp_path / "map.h5", "w") as file:
        array = da.from_array(file.create_dataset("red", data=PIXELS), chunks=16, lock=True)
        assert require_worker(array).sum().compute() == PIXELS.sum()
        monkeypatch.setattr(dask_limits, "MAX_CLIENT_READ_SIZE", 4000)
        assert array.sum().compute() == PIXELS.sum()
    assert "max_client_read_size=4000" in caplog.text


def test_submit_refuses_writes_that_need_the_client(client, tmp_path):
    write = build_band().to_netcdf(tmp_path / "map.nc", compute=False)
    with pytest.raises(caravel.GraphError, match="cannot outlive the client"):
        client.submit(write)
    write.compute()
    np.testing.assert_array_equal(xr.load_dataarray(tmp_path / "map.nc"), PIXELS)


def test_client_concatenates_a_large_result_unless_the_run_is_kept(cluster, monkeypatch):
    monkeypatch.setattr(dask_limits, "MIN_STREAMED_ARRAY_SIZE", PIXELS.nbytes)
    monkeypatch.setattr(dask_limits, "MIN_STREAMED_CHUNK_SIZE", 1000)
    array = build_band().data
    with cluster.connect("concatenating-user") as client:

        def compute_run_result(item, **options):
            result, total = dask.compute(item, item.sum(), scheduler=client.get, **options)
            np.testing.assert_array_equal(result, PIXELS[: len(item)])
            assert total == result.sum()
            return client.get_run(client.list_runs(user="concatenating-user")[0].id).result()

        assert len(compute_run_result(array)) == array.npartitions + 1
        assert len(compute_run_result(array, name="kept")) == 2
        assert len(compute_run_result(array[:40])) == 2
        assert len(compute_run_result(array.rechunk(8))) == 2
