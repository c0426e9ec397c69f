# marks: slow
# shared-cluster: 1
"""A raster that a task has loaded from a temporary file fails in the next task's `rio` methods.

The control's file stays.
"""

import os
import tempfile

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


@caravel.task
def download_scene():
    with tempfile.TemporaryDirectory() as directory:
        path = "scene.tif" if IS_CONTROL else os.path.join(directory, "scene.tif")
        transform = rasterio.Affine(10, 0, 5e5, 0, -10, 5e6)
        with rasterio.open(path, "w", "GTiff", 8, 8, 1, "EPSG:32633", transform, "uint16") as file:
            file.write(np.ones((1, 8, 8), "uint16"))
        return rioxarray.open_rasterio(path).load()


@caravel.task(retries=0)
def reproject_scene(scene):
    return scene.rio.reproject("EPSG:4326").shape


with start_value_client() as client:
    expected = call_directly(lambda: reproject_scene(download_scene()))
    got = describe_outcome(client.submit(reproject_scene.bind(download_scene.bind())).result)
exit_with_verdict(expected, got)
