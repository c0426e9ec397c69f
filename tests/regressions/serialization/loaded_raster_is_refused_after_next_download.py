# marks: slow
# shared-cluster: 1
"""Loaded rasters that were read in turn from one scratch path fail in `rio.reproject`.

The error advises to load the data, which the program has done. The control has a path per scene.
"""

import numpy as np
import rasterio
import rioxarray
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

import caravel


def download_scene(index):
    path = f"scene-{index}.tif" if IS_CONTROL else "scene.tif"
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 5e6)
    with rasterio.open(path, "w", "GTiff", 8, 8, 1, "EPSG:32633", transform, "uint16") as file:
        file.write(np.full((1, 8, 8), index + 1, "uint16"))
    return rioxarray.open_rasterio(path).load()


@caravel.task(retries=0)
def reproject_scene(scene):
    return int(scene.rio.reproject("EPSG:4326").min())


with start_value_client() as client:
    nodes = [reproject_scene.bind(download_scene(index)) for index in range(3)]
    got = describe_outcome(client.submit(nodes).result)
exit_with_verdict([1, 2, 3], got)
