# known-issue: N528
# marks: slow
"""`compute` over many open rasters lists all of the client's descriptors once for each raster.

400 small files take 8.6 s of the client's CPU time, against 0.9 s on 0.4.0. The script counts the
resolved descriptors. The control closes each raster first.
"""

import os
import shutil
import sys

import dask
import numpy as np
import rasterio
import rioxarray
from _support import IS_CONTROL, exit_with_verdict, start_value_client

FILE_COUNT = 120
call_count = 0


def count_call(frame, event, function):
    global call_count
    call_count += event == "c_call" and function is os.readlink


with start_value_client() as client:
    profile = {"width": 8, "height": 8, "count": 1, "dtype": "uint8"}
    with rasterio.open("tile.tif", "w", transform=rasterio.Affine.scale(10), **profile) as file:
        file.write(np.ones((1, 8, 8), "uint8"))
    paths = [shutil.copy("tile.tif", f"{index:03}.tif") for index in range(FILE_COUNT)]
    rasters = [rioxarray.open_rasterio(path, chunks=8) for path in paths]
    for raster in rasters if IS_CONTROL else ():
        raster.close()
    sys.setprofile(count_call)
    dask.compute([raster.data.sum() for raster in rasters], scheduler=client.get)
    sys.setprofile(None)
print(f"{call_count=} for {FILE_COUNT=}")
exit_with_verdict({"is_quadratic": False}, {"is_quadratic": call_count > 50 * FILE_COUNT})
