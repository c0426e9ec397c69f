"""Run as a script: prints, for each program, the results of its direct call and of its task.

A program changes the client's context, yields a function, and undoes the change after the bind.
"""

import contextlib
import csv
import datetime
import decimal
import getpass
import json
import locale
import os
import subprocess
import sys
import tempfile
import time
import warnings
from os import environ
from pathlib import Path
from unittest import mock

os.environ["EARLY_SCALE"] = "2"

import dask
import numpy as np
import pandas as pd
import rasterio
import tile_accessors.reflectance  # noqa: F401
import xarray as xr

import caravel


class CloudWarning(UserWarning):
    pass


def get_error_name(function, *args):
    try:
        function(*args)
    except (ArithmeticError, Warning) as error:
        return type(error).__name__


def use_variable_set_before_import():
    yield lambda: subprocess.getoutput("env | grep ^EARLY")


def use_assigned_variable():
    with mock.patch.dict(os.environ, APP_SCALE="5"):
        yield lambda: os.getenv("app_scale".upper(), "1")


def use_deleted_variable():
    with mock.patch.dict(os.environ):
        del os.environ["PATH"]
        yield lambda: "PATH" in os.environ


def use_inherited_variables():
    yield lambda: (environ.get("SCENE_ROOT"), os.path.expandvars("${SEASON}/red.tif"))


def use_variables_with_prefix():
    yield lambda: sorted(item for item in os.environ.items() if item[0].startswith("BAND_"))


def use_inherited_gdal_switch():
    yield lambda: rasterio.env.get_gdal_config("gdal_pam_enabled".upper())


def use_account():
    yield lambda: (getpass.getuser(), Path.home(), Path("~/maps").expanduser())


def use_variable_that_only_workers_have():
    yield lambda: os.getenv("WORKER_ONLY", "default")


def use_time_zone():
    with mock.patch.dict(os.environ, TZ="NPT-5:45"):
        time.tzset()
        yield lambda: datetime.datetime.fromtimestamp(0)
    time.tzset()


def use_relative_paths():
    Path("scenes").mkdir()
    with contextlib.chdir("scenes"):
        Path("a.csv").write_text("red\n7")
        yield lambda: (list(Path().glob("*.csv")), pd.read_csv("a.csv").red.sum())


def use_umask():
    previous_umask = os.umask(0o027)
    yield lambda: subprocess.getoutput("umask")
    os.umask(previous_umask)


def use_temporary_directory():
    with mock.patch.object(tempfile, "tempdir", os.getcwd()):
        yield tempfile.gettempdir


def use_locale():
    locale.setlocale(locale.LC_COLLATE, "C.UTF-8")
    yield lambda: locale.setlocale(locale.LC_COLLATE)
    locale.setlocale(locale.LC_COLLATE, "C")


def use_interpreter_limits():
    sys.setrecursionlimit(3000)
    csv.field_size_limit(10**7)
    yield lambda: (sys.getrecursionlimit(), csv.field_size_limit())


def use_warning_filter():
    with warnings.catch_warnings(action="error", category=CloudWarning):
        yield lambda: get_error_name(warnings.warn, CloudWarning())


def use_decimal_context():
    with decimal.localcontext(prec=3, rounding=decimal.ROUND_UP):
        yield lambda: decimal.Decimal(1) / 3


def use_numpy_options():
    with np.errstate(divide="raise"), np.printoptions(formatter={"float": lambda _: "x"}):
        yield lambda: (get_error_name(np.divide, 1.0, 0), str(np.ones(2)))


def use_pandas_options():
    with pd.option_context("display.precision", 1):
        yield lambda: str(pd.Series([1 / 3]))


def use_xarray_options():
    with xr.set_options(arithmetic_join="outer"):
        yield lambda: (xr.DataArray([1], {"x": [0]}) + xr.DataArray([1], {"x": [1]})).size


def use_dask_config():
    with dask.config.set({"array.chunk-size": "1KiB", "site.name": "north"}):
        yield lambda: (dask.config.get("array.chunk-size"), dask.config.get("site.name"))


def use_rasterio_env():
    with rasterio.Env(GTIFF_POINT_GEO_IGNORE=True):
        yield lambda: rasterio.env.get_gdal_config("GTIFF_POINT_GEO_IGNORE")


def use_gdal_config():
    rasterio.env.set_gdal_config("GDAL_TIFF_OVR_BLOCKSIZE", 256)
    yield lambda: rasterio.env.get_gdal_config("GDAL_TIFF_OVR_BLOCKSIZE")


def use_accessor_of_installed_submodule():
    yield lambda: xr.DataArray(8).reflectance


def use_accessors_of_script():
    @pd.api.extensions.register_series_accessor("bands")
    @xr.register_dataarray_accessor("bands")
    class BandAccessor:
        def __init__(self, values):
            self.count = values.size

    yield lambda: (xr.DataArray([1, 2]).bands.count, pd.Series([1]).bands.count)


if __name__ == "__main__":
    nodes, expected_results = {}, {}
    for name in [name for name in globals() if name.startswith("use_")]:
        with contextlib.contextmanager(globals()[name])() as function:
            nodes[name] = caravel.task(function, retries=0).bind()
            expected_results[name] = function()
    with caravel.connect(sys.argv[1]) as client:
        results = client.submit(nodes).result()
    print(json.dumps({name: [repr(results[name]), repr(expected_results[name])] for name in nodes}))
