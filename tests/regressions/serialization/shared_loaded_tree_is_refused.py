# marks: slow
"""Another user cannot read a loaded DataTree, a Zarr value with filters, or a PNG with iTXt text.

docs/security.md allows these "if their data is in memory". With --control the reader trusts the owner.
"""

import os
import tempfile
import warnings

import numcodecs
import numpy as np
import PIL.Image
import PIL.PngImagePlugin
import xarray as xr
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


def read_tree(path, dataset):
    # `DataTree.load` skips a variable that has the name of a group, so the names differ.
    xr.DataTree.from_dict({"/group": dataset}).to_netcdf(path)
    return xr.open_datatree(path, engine="netcdf4").load()


def read_zarr_2_strings(path, dataset):
    dataset.assign_coords(band=np.array(["red", "nir"], object)).to_zarr(path, zarr_format=2)
    return xr.open_zarr(path).load()


def read_zarr_2_filter(path, dataset):
    dataset.to_zarr(path, zarr_format=2, encoding={"a": {"filters": [numcodecs.Delta("f8")]}})
    return xr.open_zarr(path).load()


def read_png_text(path, _):
    (text := PIL.PngImagePlugin.PngInfo()).add_itxt("XML:com.adobe.xmp", "<x/>")
    PIL.Image.new("RGB", (4, 4)).save(path, "PNG", pnginfo=text)
    (image := PIL.Image.open(path)).load()
    return image


def call_with_path(function):
    warnings.simplefilter("ignore")
    return function(f"{tempfile.mkdtemp()}/a", xr.Dataset({"a": ("band", np.ones(2))}))


if __name__ == "__main__":
    if IS_CONTROL:
        os.environ["CARAVEL_TRUSTED_USERS"] = "ada"
    refused_names = []
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        paths = [issue_user_file(cluster, directory, name) for name in ("ada", "bob")]
        with caravel.connect(paths[0]) as owner, caravel.connect(paths[1]) as reader:
            for function in read_tree, read_zarr_2_strings, read_zarr_2_filter, read_png_text:
                run = owner.submit(caravel.task(call_with_path).bind(function), shared=True)
                run.result(timeout=120)
                try:
                    reader.get_run(run.id).result(timeout=60)
                except caravel.SerializationError:
                    refused_names.append(function.__name__)
    exit_with_verdict("no refusal", refused_names, not refused_names)
