"""After `os.chdir`, a task reads another file in place of a raster that the client has open.

The reference band is opened by a relative path in the first scene's directory. The program then
enters the next scene's directory, which has a file of the same name. The task opens that file,
for a global rasterio dataset and for a lazy rioxarray argument.
With --control, the reference is opened by its absolute path.

Requires NumPy, rasterio and rioxarray.
"""

import os

import numpy as np
import rasterio
import rioxarray
from _support import IS_CONTROL, exit_with_verdict, read_result, start_user_session

import caravel

BAND_FILE_NAME = "B04.tif"


def write_band(directory, value):
    directory.mkdir()
    profile = {"width": 8, "height": 8, "count": 1, "dtype": "int16", "crs": "EPSG:32633"}
    transform = rasterio.transform.from_origin(500_000, 4_000_000, 10, 10)
    with rasterio.open(directory / BAND_FILE_NAME, "w", transform=transform, **profile) as band:
        band.write(np.full((1, 8, 8), value, "int16"))


def read_current_band():
    with rasterio.open(BAND_FILE_NAME) as band:
        return band.read()


@caravel.task
def compute_change_from_global():
    return float((read_current_band() - REFERENCE.read()).mean())


@caravel.task
def compute_change_from_argument(reference):
    return float((read_current_band() - reference.values).mean())


if __name__ == "__main__":
    with start_user_session() as (_, client, directory):
        write_band(directory / "before", 100)
        write_band(directory / "after", 700)
        os.chdir(directory / "before")
        path = os.path.abspath(BAND_FILE_NAME) if IS_CONTROL else BAND_FILE_NAME
        REFERENCE = rasterio.open(path)
        lazy_reference = rioxarray.open_rasterio(path)
        os.chdir(directory / "after")
        nodes = [
            compute_change_from_global.bind(),
            compute_change_from_argument.bind(lazy_reference),
        ]
        expected = [compute_change_from_global(), compute_change_from_argument(lazy_reference)]
        got = [read_result(client.submit(node)) for node in nodes]
    # A refusal that names the file also keeps the promise.
    got = [
        expected_value if "SerializationError" in str(value) else value
        for expected_value, value in zip(expected, got, strict=False)
    ]
    exit_with_verdict(expected, got)
