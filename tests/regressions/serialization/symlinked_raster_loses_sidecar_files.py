"""A lazily opened raster behind a relative symbolic link loses its mask file in a task.

`scene.tif` links into a content store, and `scene.tif.msk` is beside the link. The task opens the
link's target, finds no mask there, and averages the masked pixels too. Dask arrays are affected
as well. With --control, the raster is opened by the absolute path of the link.

Requires NumPy, rasterio, rioxarray and Dask.
"""

import numpy as np
import rasterio
import rioxarray
from _support import IS_CONTROL, exit_with_verdict, read_result, start_user_session

import caravel


def write_linked_scene(directory):
    pixels = np.full((1, 64, 64), 100, "uint16")
    pixels[:, :32] = 9000  # Clouds.
    profile = {"width": 64, "height": 64, "count": 1, "dtype": "uint16", "crs": "EPSG:32633"}
    transform = rasterio.transform.from_origin(500_000, 4_000_000, 10, 10)
    link_path = directory / "scene.tif"
    with (
        rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False),
        rasterio.open(link_path, "w", driver="GTiff", transform=transform, **profile) as scene,
    ):
        scene.write(pixels)
        scene.write_mask(pixels[0] == 100)
    (directory / "cache").mkdir()
    link_path.rename(directory / "cache" / "3f9a1c")
    link_path.symlink_to("cache/3f9a1c")
    return link_path


@caravel.task
def compute_clear_mean(scene):
    return float(scene.mean())


if __name__ == "__main__":
    with start_user_session() as (_, client, directory):
        link_path = write_linked_scene(directory)
        path = str(link_path) if IS_CONTROL else link_path.name
        dask_mean = rioxarray.open_rasterio(path, masked=True, chunks=32).mean()
        node = compute_clear_mean.bind(rioxarray.open_rasterio(path, masked=True))
        got = [read_result(client.submit(node)), float(dask_mean.compute(scheduler=client.get))]
        expected = [
            compute_clear_mean(rioxarray.open_rasterio(path, masked=True)),
            float(dask_mean.compute(scheduler="sync")),
        ]
    exit_with_verdict(expected, got)
