# marks: slow
# shared-cluster: 1
"""A loaded raster in an output takes `rio.nodata` from the file that has since replaced its own.

The control gives each scene its own path.
"""

import numpy as np
import rasterio
import rioxarray
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


def download_scene(nodata):
    path = f"scene-{nodata}.tif" if IS_CONTROL else "scene.tif"
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 5e6)
    with rasterio.open(
        path, "w", "GTiff", 8, 8, 1, "EPSG:32633", transform, "uint8", nodata
    ) as file:
        file.write(np.zeros((1, 8, 8), "uint8"))
    return rioxarray.open_rasterio(path).load()


def list_nodata_values(download):
    scenes = [download(nodata) for nodata in (None, 0)]
    return [None if scene.rio.nodata is None else int(scene.rio.nodata) for scene in scenes]


with start_value_client() as client:
    expected = call_directly(list_nodata_values, download_scene)
    got = list_nodata_values(lambda nodata: run_task(client, download_scene, nodata))
exit_with_verdict(expected, got)
