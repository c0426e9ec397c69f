# case: zarr
# case: netcdf
# case: raster
# case: others
# marks: slow
"""Another user cannot read a shared xarray value that came from a file, although it is in memory.

docs/security.md allows the values of xarray, Pillow, scipy.sparse and others "if their data is in
memory". With --control, the reader sets CARAVEL_TRUSTED_USERS.
"""

import collections
import io
import ipaddress
import os
import sys
import warnings

import numpy as np
import pandas as pd
import xarray as xr
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


def create_array():
    return xr.DataArray(np.ones((3, 4)), {"y": [3.0, 2, 1], "x": [1.0, 2, 3, 4]}, name="ndvi")


def read_zarr(directory):
    create_array().to_dataset().to_zarr(f"{directory}/a.zarr", mode="w")
    return (xr.open_zarr(f"{directory}/a.zarr").ndvi * 2).compute()


def read_netcdf(directory):
    create_array().to_netcdf(f"{directory}/a.nc")
    return xr.open_dataset(f"{directory}/a.nc").load()


def read_raster(directory):
    import rioxarray

    create_array().rio.write_crs(4326).rio.to_raster(f"{directory}/a.tif")
    return rioxarray.open_rasterio(f"{directory}/a.tif").load()


def read_png(_):
    import PIL.Image

    PIL.Image.new("RGB", (4, 4)).save(file := io.BytesIO(), "PNG")
    (image := PIL.Image.open(file)).load()
    return image


def create_dok_array(_):
    import scipy.sparse

    return scipy.sparse.dok_array(np.eye(3))


def create_categorical_dataset(_):
    return xr.Dataset.from_dataframe(pd.DataFrame({"crop": pd.Categorical(["rye", "oat"])}))


def parse_time(_):
    import dateutil.parser

    return dateutil.parser.parse("2020-01-01T00:00:00Z")


def get_sizes(_):
    return create_array().sizes


def create_collections(_):
    return collections.ChainMap({1: 2}), ipaddress.ip_interface("10.0.0.1/8")


def call_in_directory(function):
    import tempfile

    warnings.simplefilter("ignore")
    return function(tempfile.mkdtemp())


FUNCTIONS = {
    "zarr": [read_zarr],
    "netcdf": [read_netcdf],
    "raster": [read_raster],
    "others": [
        *(read_png, create_dok_array, create_categorical_dataset),
        *(parse_time, get_sizes, create_collections),
    ],
}

if __name__ == "__main__":
    cases = [name for name in sys.argv[1:] if name in FUNCTIONS] or FUNCTIONS
    if IS_CONTROL:
        os.environ["CARAVEL_TRUSTED_USERS"] = "ada"
    refused_names = []
    with start_multi_user_cluster() as (cluster, directory):
        paths = [issue_user_file(cluster, directory, name) for name in ("ada", "bob")]
        with caravel.connect(paths[0]) as owner, caravel.connect(paths[1]) as reader:
            for function in (item for name in cases for item in FUNCTIONS[name]):
                run = owner.submit(caravel.task(call_in_directory).bind(function), shared=True)
                run.result(timeout=120)
                try:
                    reader.get_run(run.id).result(timeout=60)
                except caravel.SerializationError as error:
                    print(function.__name__, str(error)[:150])
                    refused_names.append(function.__name__)
    exit_with_verdict("no refusal", refused_names, not refused_names)
