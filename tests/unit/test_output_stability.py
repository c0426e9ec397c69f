"""An output is verified only if no earlier task affects its bytes."""

import json
import pathlib
import subprocess
import sys

import pytest

from caravel.serialization.outputs import serialize_output
from caravel.serialization.task_outputs.output_stability import output_stability

PROGRAM = """
import collections, dataclasses, datetime, decimal, json, pathlib, sys, typing, uuid
import numpy as np, pandas as pd, pyarrow as pa, scipy.interpolate, scipy.sparse, shapely
import xarray as xr
import affine, geopandas, PIL.Image, pyproj, rasterio, rasterio.windows, rioxarray
from caravel.serialization.outputs import serialize_output
from caravel.serialization.values import compute_segments_digest

def build_frame():
    times = pd.date_range("2020-01-01", periods=6, tz="UTC")
    columns = {"zone": list("abcabc"), "area": np.arange(6.0), "time": times}
    columns["step"] = times - times[0]
    return pd.DataFrame(columns).assign(kind=lambda frame: frame.zone.astype("category"))

def build_dataset():
    coordinates = {"time": pd.date_range("2020-01-01", periods=3), "band": ["red", "nir"]}
    return xr.Dataset({"depth": (("time", "band"), np.ones((3, 2)))}, coordinates)

def build_raster():
    coordinates = {"y": 5e6 - 30.0 * np.arange(9), "x": 5e5 + 30.0 * np.arange(9)}
    return xr.DataArray(np.ones((9, 9)), coordinates).rio.write_crs(32633)

def read_raster():
    with rasterio.MemoryFile() as file:  # Its path is random.
        build_raster().rio.to_raster(file.name, driver="GTiff")
        with file.open() as dataset:
            metadata = dataset.profile, dataset.bounds, dataset.colorinterp, dataset.crs
            return metadata, rioxarray.open_rasterio(file.name).rio.reproject(4326)

def build_fields():
    fields = geopandas.GeoDataFrame(geometry=shapely.points(np.eye(2)), crs=4326).to_crs(32633)
    return fields.sjoin(fields.set_geometry(fields.buffer(1))), fields.centroid

STABLE = {
    "transform": lambda: (affine.Affine.scale(2), rasterio.windows.Window(0, 0, 2, 2)),
    "crs": lambda: [rasterio.CRS.from_proj4("+proj=laea"), pyproj.CRS(4326), pyproj.Geod(a=1)],
    "profile": lambda: read_raster()[0],
    "raster": lambda: [build_raster().rio.reproject(4326), build_raster().to_dataset(name="a").rio],
    "fields": build_fields,
    "months": lambda: build_dataset().resample(time="MS").mean(),
    "image": lambda: PIL.Image.new("L", (9, 9)),
    "empty mask": lambda: np.ma.masked_less(np.arange(9), 0),
    "containers": lambda: [collections.Counter("abc"), {(1, "a"), (2, "b")}, uuid.UUID(int=1)],
    "scalars": lambda: (datetime.date(2020, 1, 1), decimal.Decimal(1), pathlib.Path("a")),
    "arrays": lambda: [np.array([1, 2]), np.array(["a", None]), np.float32(1)],
    "frame": build_frame,
    "groups": lambda: build_frame().groupby(["zone", "kind"], observed=True).area.sum(),
    "series": lambda: build_frame().set_index("time").area,
    "dataset": lambda: [build_dataset(), build_dataset().depth.mean("time")],
    "table": lambda: pa.Table.from_pandas(build_frame()),
    "sparse": lambda: scipy.sparse.csr_array(np.eye(3)),
    "geometry": lambda: shapely.Point(1, 2).buffer(1),
}
UNSTABLE = {
    "nullable": lambda: build_frame().convert_dtypes().shift(),
    "source path": lambda: read_raster()[1],
    "masked": lambda: np.ma.masked_all(3),
    "closure": lambda: lambda value: np.polynomial.Polynomial(value),
    "class": lambda: dataclasses.make_dataclass("Row", ["value"])(1),
    "rows": lambda: list(map(collections.namedtuple("Row", "value"), range(99))),
    "type variable": lambda: [typing.TypeVar("T")],
    "annotation": lambda: typing.List[typing.Union[int, float]],
    "spline": lambda: scipy.interpolate.UnivariateSpline(range(9), range(9)),
}
if sys.argv[1] == "used":
    for frame in build_frame(), build_frame().convert_dtypes():
        frame.groupby("zone").area.mean(), frame.describe(), repr(frame), frame.merge(frame)
    build_dataset().resample(time="2D").mean(), repr(build_dataset())
    for build_value in [*STABLE.values(), *UNSTABLE.values()]:
        repr(build_value())
reports = {}
for name, build_value in (STABLE | UNSTABLE).items():
    output = serialize_output(build_value(), 1000)
    reports[name] = not output.unverified_name and compute_segments_digest(output.segments).hex()
print(json.dumps([list(STABLE), reports]))
"""


def test_verified_outputs_have_equal_bytes_in_a_new_process_and_a_used_one():
    (stable_names, reports), (_, used_reports) = (
        json.loads(subprocess.check_output([sys.executable, "-c", PROGRAM, history]))
        for history in ("new", "used")
    )
    assert [name for name, digest in reports.items() if digest] == stable_names
    assert used_reports == reports


class Tile:
    def __init__(self, metadata, index):
        self.metadata, self.index = metadata, index


@pytest.mark.parametrize("tile_count", [3, 100])
@pytest.mark.parametrize("entry_count", [1, 100])
def test_set_is_verified_only_if_its_order_is_certain(tile_count, entry_count):
    metadata = {f"key{index}": index for index in range(entry_count)}
    output = serialize_output({Tile(metadata, index) for index in range(tile_count)})
    assert output.unverified_name == ("" if entry_count == 1 else "a set of objects")


def test_output_with_the_path_of_package_data_is_not_verified():
    output_stability.set_package_directories([b"/copies/tables"])
    try:
        for path, expected in ("/copies/tables/a.nc", False), ("/data/a.nc", True):
            assert (not serialize_output({"source": path}).unverified_name) == expected
    finally:
        output_stability.set_package_directories([])


class Scene(type(pathlib.Path())):
    pass


def test_path_with_attributes_is_not_verified():
    scene = Scene("scene.tif")
    scene.creation_time = 1.5
    assert serialize_output(scene).unverified_name.endswith(".Scene")
