"""`rio.to_raster` over the GeoTIFF that the array was opened from writes only zeros, with no error.

The client holds the old file open, and Dask's own schedulers read through that handle. Workers
open the path again, and so read the new, empty file. The original data is gone afterwards.
A netCDF file that is replaced after `open_dataset` shows the same cause without a writer.
With --control, the results go to other paths.
"""

import os
import sys
import tempfile
from pathlib import Path

import dask
import numpy as np
import rasterio
import rioxarray
import xarray as xr

import caravel

IS_CONTROL = "--control" in sys.argv


def double_raster(directory):
    """Return the sum of the written pixels."""
    source_path = directory / "scene.tif"
    output_path = directory / "doubled.tif" if IS_CONTROL else source_path
    coordinates = {"y": np.arange(256.0)[::-1], "x": np.arange(256.0)}
    scene = xr.DataArray(np.ones((1, 256, 256), "int32"), coordinates, ("band", "y", "x"))
    scene.rio.write_crs(32633).rio.to_raster(source_path)
    with rioxarray.open_rasterio(source_path, chunks={"y": 64}) as lazy_scene:
        (lazy_scene * 2).rio.to_raster(output_path, lock=True)
    with rasterio.open(output_path) as output:
        return int(output.read().sum())


def sum_after_replacement(directory):
    """Save the doubled data by write and rename, and return the sum of the lazy doubled data."""
    source_path, temporary_path = directory / "rain.nc", directory / "rain.tmp.nc"
    xr.Dataset({"rain": ("time", np.ones(100))}).to_netcdf(source_path)
    with xr.open_dataset(source_path, chunks={"time": 10}) as dataset:
        doubled = dataset * 2
        doubled.to_netcdf(temporary_path)
        os.replace(temporary_path, directory / "doubled.nc" if IS_CONTROL else source_path)
        return int(doubled.rain.sum())


def compute_sums(scheduler):
    with tempfile.TemporaryDirectory() as directory, dask.config.set(scheduler=scheduler):
        return {
            "geotiff_sum": double_raster(Path(directory)),
            "netcdf_sum": sum_after_replacement(Path(directory)),
        }


def main():
    expected = compute_sums("sync")
    with caravel.LocalCluster(2, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        actual = compute_sums(client.get)
    print(f"expected {expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
