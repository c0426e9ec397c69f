"""Functions that users regard as deterministic, although the bytes of many of their values vary."""

import logging
import os
import uuid

import numpy as np

SHAPE = 200, 200


def build_pixels(shape=SHAPE, dtype="float32"):
    return np.random.default_rng(0).random(shape).astype(dtype)


def build_noise(like):
    """Stands for uninitialized memory."""
    return np.frombuffer(os.urandom(like.nbytes), like.dtype).reshape(like.shape)


def build_masked_pixels(shape=SHAPE, dtype="float32"):
    pixels = build_pixels(shape, "float32") * 100
    pixels, mask = pixels.astype(dtype), pixels < 30
    return np.ma.array(np.where(mask, build_noise(pixels), pixels), mask=mask)


def build_session():
    """Return an object of an unverified type, with a random ID and the time."""
    return logging.makeLogRecord({"name": uuid.uuid4().hex})


def open_raster(read_raster):
    import rasterio

    with rasterio.MemoryFile() as file:  # Its path is random.
        transform = rasterio.Affine(30, 0, 5e5, 0, -30, 5e6)
        with file.open("GTiff", *SHAPE, 1, "EPSG:32633", transform, "float32", 0) as dataset:
            dataset.write(build_masked_pixels().filled(0), 1)
        with file.open() as dataset:
            return read_raster(dataset)


def read_with_rasterio():
    return open_raster(lambda dataset: (dataset.read(1, masked=True), dataset.profile))


def read_with_rioxarray():
    import rioxarray

    return open_raster(lambda dataset: rioxarray.open_rasterio(dataset.name).load())


def reproject_with_rioxarray():
    return read_with_rioxarray().rio.reproject(4326)


def transform_with_pyproj():
    import pyproj

    transformer = pyproj.Transformer.from_crs(4326, 32633)
    return transformer.transform(build_pixels(), build_pixels()), transformer, pyproj.CRS(4326)


def build_masked_array_with_session():
    return build_masked_pixels().T, build_session()


def build_small_masked_array():
    return build_masked_pixels((20, 20))


def dissolve_with_geopandas():
    import geopandas

    points = geopandas.points_from_xy(*build_pixels((2, 200)) + 14)
    frame = geopandas.GeoDataFrame({"zone": np.arange(200) % 5}, geometry=points, crs=4326)
    frame = frame.to_crs(32633)
    return frame.set_geometry(frame.buffer(3000)).dissolve("zone")


def group_with_polars():
    import polars

    return polars.DataFrame({"key": np.arange(9000) % 3000}).group_by("key").len()


def build_nullable_columns():
    import pandas as pd

    masked = build_masked_pixels(9000, "int64")
    values = pd.arrays.IntegerArray(masked.data, masked.mask)
    return pd.DataFrame({"count": values, "name": [f"field {index}" for index in range(9000)]})


def fit_forest():
    from sklearn.ensemble import RandomForestClassifier

    features = build_pixels((300, 6))
    return RandomForestClassifier(10, random_state=0).fit(features, features.sum(axis=1) > 3)


def fit_clusters_beside_pixels():
    from sklearn.cluster import KMeans

    return KMeans(4, random_state=0).fit(build_pixels((2000, 6))), build_pixels()


def fit_spline():
    from scipy.interpolate import UnivariateSpline

    return UnivariateSpline(np.arange(9000), build_pixels(9000))  # It has unused workspaces.


def build_torch_module():
    import torch

    torch.manual_seed(0)
    module = torch.nn.Sequential(torch.nn.Linear(200, 200), torch.nn.ReLU())
    module.register_forward_hook(print)  # Its key comes from a counter of the process.
    return module, torch.from_numpy(build_pixels()) * 2
