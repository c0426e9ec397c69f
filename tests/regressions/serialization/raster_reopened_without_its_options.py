"""A global raster that was opened inside `rasterio.Env` is reopened without those options.

The option hides a stale sidecar file, whose `nodata` the task then applies. The control binds
inside the block.
"""

import contextlib
import pathlib

import numpy as np
import rasterio
from _support import IS_CONTROL, exit_with_verdict, read_result, start_user_session

import caravel

SIDECAR = """<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand>
</PAMDataset>"""


def compute_mean():
    return float(RASTER.read(1, masked=True).mean())


with start_user_session() as (_, client, _), contextlib.ExitStack() as stack:
    profile = {"width": 2, "height": 1, "count": 1, "dtype": "uint8"}
    with rasterio.open("a.tif", "w", transform=rasterio.Affine.scale(10), **profile) as target:
        target.write(np.array([[1, 3]], "uint8"), 1)
    pathlib.Path("a.tif.aux.xml").write_text(SIDECAR)
    stack.enter_context(rasterio.Env(GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR"))
    RASTER = rasterio.open("a.tif")
    if not IS_CONTROL:
        stack.close()
    got = read_result(client.submit(caravel.task(compute_mean).bind()))
    expected = compute_mean()
exit_with_verdict(expected, got)
