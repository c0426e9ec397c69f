"""Values that a reader loads from the run of a user whom it does not trust."""

import array
import collections
import datetime
import decimal
import fractions
import io
import math
import pathlib
import types
import uuid
import zoneinfo

import pytest


def build_builtin_values():
    now = datetime.datetime(2024, 5, 6, 7, 8, 9)
    return [
        *(None, True, 1 << 80, 1.5, 2j, "é", "x" * 9000, b"a", [b"b" * 9000], ..., math.inf),
        *({1, 2}, frozenset("ab"), range(3), slice(1, 2), bytearray(b"a"), [bytearray(9000)]),
        *(list(range(99)), set(range(99)), tuple(map(str, range(99))), ["a", None] * 99),
        *([b"%d" % x for x in range(99)], [str(x) + "é\udc80" for x in range(9000)]),
        *([{"a": x, "b": [x] * (x % 3)} for x in range(99)], {x: (x, "a") for x in range(99)}),
        *([now] * 99, [now.date()] * 99, [1, "a", None, 2.0] * 99, now.time(), now - now),
        *(now.replace(tzinfo=datetime.UTC), now.replace(tzinfo=zoneinfo.ZoneInfo("Asia/Tokyo"))),
        *(decimal.Decimal("1.5"), fractions.Fraction(1, 3), uuid.UUID(int=5), pathlib.Path("/a")),
        *(collections.OrderedDict(a=1), collections.Counter("aab"), collections.deque([1], 3)),
        *(collections.defaultdict(list, a=[1]), types.SimpleNamespace(a=1), array.array("d", [1])),
        *([math.nan, float("nan")], [math.nan, 1.0] * 99, [int, type(None)], KeyError("a")),
        *(FileNotFoundError(2, "a", "b"), ExceptionGroup("a", [ValueError(1)])),
        *(types.MappingProxyType({"a": 1}), {"a": 1}.keys(), io.BytesIO(b"a"), now.timetuple()),
    ]


def build_numpy_values():
    np = pytest.importorskip("numpy")
    grid = np.arange(6000.0).reshape(10, 20, 30)
    records = np.zeros(2, np.dtype([("a", "i1"), ("b", "f8", 2), ("c", "U2")], align=True))
    return [
        *(grid, grid.T, grid.transpose(1, 0, 2), [grid, grid[1:]], np.arange(3), np.array(1)),
        *(np.array(["a"]), np.array(["a", None, [1]], object), np.zeros(0), np.zeros(2, ">i4")),
        *(records, records[0], records.view(np.recarray), np.array([(1, "a")], "i4,O")),
        *(np.float32(1), np.str_("a"), np.datetime64("2020-01-01"), list(np.arange(99))),
        *(
            np.array(["2020"], "M8[ns]"),
            np.dtype("m8[s]"),
            np.dtype("U3"),
            np.float32,
            np.ma.masked,
        ),
        *(np.ma.masked_less(grid, 5), np.ma.array(["a", None], mask=[0, 1]), np.bool_(True)),
        *([np.array(["a"], "T")] if hasattr(getattr(np, "dtypes", None), "StringDType") else []),
    ]


def build_pandas_values():
    pd = pytest.importorskip("pandas")
    times = pd.date_range("2020", periods=3)
    frame = pd.DataFrame(
        {
            "number": [1.0, 2, None],
            "text": ["a", "b", None],
            "mixed": [1, "a", None],
            "category": pd.Categorical(["a", "b", "a"]),
            "time": times,
            "utc": times.tz_localize("UTC"),
            "local": times.tz_localize("Europe/Paris"),
            "duration": times - times[0],
            "period": times.to_period("M"),
            "interval": pd.interval_range(0, 3),
            "bin": pd.cut([1, 2, 3], 2),
            "sparse": pd.arrays.SparseArray([0, 0, 1]),
            **{x: pd.array([1, 0, None], x) for x in ("Int64", "UInt8", "Float32", "boolean")},
            "string": pd.array(["a", "b", None], "string[python]"),
        }
    )
    frame.attrs["unit"] = "m"
    return [
        *(
            frame,
            frame["number"],
            frame.set_index(["text", "time"]),
            frame["number"].describe(),
            frame.dtypes,
        ),
        *map(frame.set_index, frame.columns.drop("sparse")),
        *(pd.date_range("2020", periods=2, freq=x) for x in ("h", "B", "W", "MS", "QS", "15min")),
        *(times[0], times[1] - times[0], pd.NaT, pd.NA, pd.Period("2020"), pd.Interval(0, 1)),
        pd.DateOffset(months=1),
        times.tz_localize(pytest.importorskip("dateutil.tz").tzoffset("a", 60)),
    ]


def build_arrow_values():
    pa, pd = pytest.importorskip("pyarrow"), pytest.importorskip("pandas")
    columns = {
        "a": [1, None],
        "b": ["x", "y"],
        "c": [[1.0], []],
        "d": [{"x": 1}, None],
        "e": [datetime.datetime(2020, 1, 1)] * 2,
        "f": pa.array(["x", "x"]).dictionary_encode(),
        "g": [decimal.Decimal("1.5")] * 2,
    }
    table = pa.table(columns)
    return [table, table.to_batches(), table["a"][0], table.to_pandas(types_mapper=pd.ArrowDtype)]


def build_xarray_values():
    xr, pd = pytest.importorskip("xarray"), pytest.importorskip("pandas")
    coordinates = {"time": pd.date_range("2020", periods=2), "band": ["red", "nir"]}
    cube = xr.DataArray([[1.0, 2], [3, 4]], coordinates, name="a", attrs={"unit": "m"})
    values = [cube, cube.to_dataset(), cube.stack(z=["time", "band"]), cube.variable, cube.mean()]
    if hasattr(xr, "DataTree"):
        values.append(xr.DataTree.from_dict({"a": cube.to_dataset()}))
    return values


def build_cftime_values():
    xr, _ = pytest.importorskip("xarray"), pytest.importorskip("cftime")
    times = xr.date_range("2020", periods=2, calendar="noleap", use_cftime=True)
    return [xr.DataArray([1, 2], {"time": times})]


def build_scipy_values():
    sparse = pytest.importorskip("scipy.sparse")
    classes = sparse.csr_matrix, sparse.csc_array, sparse.coo_array, sparse.lil_matrix
    return [cls([[1, 0], [0, 2]]) for cls in (*classes, sparse.dok_array, sparse.dok_matrix)]


def build_dateutil_values():
    tz = pytest.importorskip("dateutil.tz")
    zones = tz.tzlocal(), tz.tzutc(), tz.tzoffset("a", 60), tz.gettz("Europe/Paris")
    return [datetime.datetime(2024, 7, 1, tzinfo=zone) for zone in zones]


def build_geometry_values():
    geopandas, shapely = pytest.importorskip("geopandas"), pytest.importorskip("shapely")
    shapes = [shapely.Point(1, 2), shapely.box(0, 0, 1, 1)]
    frame = geopandas.GeoDataFrame({"a": [1, 2]}, geometry=shapes, crs=4326)
    gridded_shapes = shapely.set_precision(shapes, 1)
    return [shapes, shapes[1].exterior, gridded_shapes, frame, geopandas.GeoSeries(gridded_shapes)]


def build_raster_values():
    rasterio = pytest.importorskip("rasterio")
    return [
        *(rasterio.CRS.from_epsg(4326), rasterio.CRS.from_proj4("+proj=laea +lat_0=5")),
        *(rasterio.Affine.scale(2), rasterio.coords.BoundingBox(0, 0, 1, 1)),
    ]


def build_rioxarray_values():
    xr, _ = pytest.importorskip("xarray"), pytest.importorskip("rioxarray")
    raster = xr.DataArray([[1.0, 2], [3, 4]], {"y": [1.0, 2], "x": [1.0, 2]}, name="a")
    return [x.rio.write_crs(4326).rio.write_transform() for x in (raster, raster.to_dataset())]


def build_polars_values():
    frame = pytest.importorskip("polars").DataFrame({"a": [1, 2], "b": ["x", None]})
    return [frame, frame["a"]]


def build_image_values():
    image_module = pytest.importorskip("PIL.Image")
    images = []
    for image_format in "BMP", "GIF", "JPEG", "PNG", "PPM", "TIFF", "WEBP":
        image_module.new("RGB", (2, 2), "red").save(file := io.BytesIO(), image_format, dpi=(9, 9))
        images.append(image_module.open(file))
    return [images[0].copy(), images[:1] * 2, *images]


def build_torch_values():
    torch = pytest.importorskip("torch")
    tensor = torch.arange(6.0)
    layer = torch.nn.Linear(2, 2)
    (prediction := layer(torch.ones(2))).sum().backward()
    return [
        *(tensor, [tensor, tensor[1:]], tensor.shape, layer.state_dict(), layer.weight, prediction),
        *(tensor.to(torch.uint16), torch.eye(2).to_sparse(), torch.eye(2).to_sparse_csr()),
    ]


SAMPLE_BUILDERS = [value for name, value in dict(globals()).items() if name.startswith("build_")]
