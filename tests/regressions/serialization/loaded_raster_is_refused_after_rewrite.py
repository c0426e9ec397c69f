# case: argument
# case: output
# shared-cluster: 1
"""A raster that is fully loaded cannot be exported once its file has been rewritten.

rioxarray asks the raster's file manager for `nodata` and the profile, and `VerifyingOpener` refuses
that, with the advice to load the data. The direct call and 0.4.0 give the result.
`argument`: the client loads, corrects and saves the raster. `output`: a first task does.
The control saves it under another name.
"""

import sys

import numpy as np
import rasterio
import rioxarray
from _support import (
    IS_CONTROL,
    call_directly,
    describe_outcome,
    exit_with_verdict,
    start_value_client,
)

import caravel


def create_raster(path):
    profile = {"width": 8, "height": 8, "count": 1, "dtype": "uint8", "crs": "EPSG:32633"}
    with rasterio.open(
        path, "w", transform=rasterio.Affine(10, 0, 0, 0, -10, 80), **profile
    ) as file:
        file.write(np.ones((1, 8, 8), "uint8"))
    return path


def correct_raster(path):
    raster = rioxarray.open_rasterio(path).load()
    raster[0, 0, 0] = 9
    raster.rio.to_raster(f"new-{path}" if IS_CONTROL else path)
    return raster


def export_raster(raster):
    raster.rio.to_raster("export.tif", compress="deflate")
    return int(rioxarray.open_rasterio("export.tif").sum())


with start_value_client() as client:
    expected = call_directly(lambda: export_raster(correct_raster(create_raster("direct.tif"))))
    load_raster = caravel.task(correct_raster).bind if "output" in sys.argv else correct_raster
    node = caravel.task(export_raster).bind(load_raster(create_raster("scene.tif")))
    got = describe_outcome(lambda: client.submit(node).result(timeout=120))
exit_with_verdict(expected, got)
