# known-issue: N527
# marks: slow
"""The client decodes every raster twice in full, if it opened them through symbolic links.

The links point into one directory, as those of a staging directory, DVC or git-annex do. The graph
reads one pixel of each file. The control opens the same files by their real paths.
"""

import os

import dask
import numpy as np
import psutil
import rasterio
import rioxarray
from _support import IS_CONTROL, exit_with_verdict, start_value_client

FILE_COUNT, SIZE = 4, 4000

with start_value_client() as client:
    os.mkdir("archive")
    pixels = np.ones((1, SIZE, SIZE), "uint16")
    profile = {"width": SIZE, "height": SIZE, "count": 1, "dtype": "uint16", "tiled": True}
    rasters = []
    for index in range(FILE_COUNT):
        path = os.path.abspath(f"archive/{index}.tif")
        with rasterio.open(path, "w", transform=rasterio.Affine.scale(10), **profile) as file:
            file.write(pixels)
        os.symlink(path, link_path := os.path.abspath(f"scene-{index}.tif"))
        rasters.append(rioxarray.open_rasterio(path if IS_CONTROL else link_path, chunks=512))
    dask.compute(dask.delayed(abs)(1), scheduler=client.get)  # Imports the client's modules.
    start_size = psutil.Process().io_counters().read_chars
    dask.compute([raster[0, 3, 3].data for raster in rasters], scheduler=client.get)
    read_size = psutil.Process().io_counters().read_chars - start_size
total_size = FILE_COUNT * pixels.nbytes
print(f"the client's {read_size=}, the files' {total_size=}")
exit_with_verdict({"reads_whole_files": False}, {"reads_whole_files": read_size > total_size})
