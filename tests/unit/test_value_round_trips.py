"""A loaded value behaves as its original does, on both sides of each encoder's thresholds."""

import collections
import itertools
import pathlib
import random

import numpy as np
import pandas as pd
import pytest
import scipy.stats
import shapely

from caravel.serialization.memory.array_overlaps import split_by_overlap
from caravel.serialization.pickling import set_layout
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import serialize_value
from tests.value_recipes import copy_value, serialize_to_bytes

Point = collections.namedtuple("Point", "x y")


class ScaledPoint(tuple):
    _fields = "x", "y"

    def __new__(cls, x, y):
        return tuple.__new__(cls, (2 * x, 2 * y))

    def __getnewargs__(self):
        return self[0] // 2, self[1] // 2


class Raster(np.ndarray):
    pass


@pytest.mark.parametrize("length", [63, 64])
def test_tuple_subclass_keeps_its_own_reduction(length):
    sample = [1, 2, 3, 5], [1, 3, 2, 4]
    rows = [scipy.stats.linregress(*sample), scipy.stats.kendalltau(*sample), ScaledPoint(1, 2)]
    for row in (*rows, Point(1, [2])):
        loaded_row = copy_value([row] * length)[-1]
        assert (type(loaded_row), loaded_row) == (type(row), row)
        assert getattr(loaded_row, "__dict__", None) == getattr(row, "__dict__", None)


@pytest.mark.parametrize("axes", list(itertools.permutations(range(3))))
@pytest.mark.parametrize("step", [1, 2, -1])
def test_array_keeps_the_memory_order_of_its_axes(axes, step):
    array = np.arange(120.0).reshape(4, 5, 6).transpose(axes)[::step]
    for value in (array, np.ma.masked_less(array, 3, copy=False), array.view(Raster)):
        loaded_value = copy_value(value)
        assert type(loaded_value) is type(value)
        assert loaded_value.tolist() == value.tolist()
        assert np.array_equal(np.argsort(loaded_value.strides), np.argsort(np.abs(array.strides)))


def test_dtype_with_a_base_type_keeps_its_fields_and_bytes():
    dtype = np.dtype(("<u4", {"names": ["red"], "formats": ["u1"], "itemsize": 4}))
    pixels = np.array([0xFF030201], "<u4")
    assert copy_value([np.dtype("<u4"), dtype])[1].names == ("red",)
    for value in (pixels.view(dtype), pixels.view([("color", dtype)])):
        assert copy_value(value).tobytes() == pixels.tobytes()
        assert copy_value(value).dtype.names == value.dtype.names


COLUMNS = {
    "float": lambda: [1.0, 2.0],
    "object": lambda: pd.array(["a", "b"], object),
    "string": lambda: pd.array(["a", "b"], "str"),
    "categorical": lambda: pd.Categorical(["a", "b"]),
    "nullable": lambda: pd.array([1, 2], "Int64"),
    "datetime": lambda: pd.date_range("2020", periods=2),
    "zoned": lambda: pd.date_range("2020", periods=2, tz="UTC"),
    "period": lambda: pd.period_range("2020", periods=2),
}


@pytest.mark.skipif(pd.__version__ < "3", reason="copy-on-write is the default from pandas 3")
@pytest.mark.parametrize("kind", COLUMNS)
@pytest.mark.parametrize("step", [1, -1])
def test_write_to_a_pandas_object_changes_no_lazy_copy(kind, step):
    def create_objects():
        frame = pd.DataFrame({"a": COLUMNS[kind]()})
        frame["b"] = series = frame["a"]
        objects = [frame, frame.reset_index(drop=True), series, series.rename("c")]
        return [*objects, pd.Index(series), frame.set_index("a", drop=False)][::step]

    for position, item in enumerate(create_objects()):
        if not isinstance(item, pd.Index):
            pair = create_objects(), copy_value(create_objects())
            for objects in pair:
                first, second = ((0,), (1,)) if item.ndim == 1 else ((0, 0), (1, 0))
                objects[position].iloc[first] = objects[position].iloc[second]
            assert repr(pair[1]) == repr(pair[0])


def create_windows(generator, base, count):
    windows = []
    for _ in range(count):
        starts = [generator.randrange(size) for size in base.shape]
        keys = [slice(start, start + generator.randint(1, 4)) for start in starts]
        keys[0] = slice(None, None, generator.choice([1, 2, -1]))
        windows.append(base[tuple(keys)].transpose(generator.sample(range(3), 3)))
    return windows


@pytest.mark.parametrize("count", [2, 20, 129, 300])
@pytest.mark.parametrize("seed", range(4))
def test_windows_overlap_after_a_load_exactly_as_before(seed, count):
    base = np.arange(3 * 50 * 61, dtype="i4").reshape(3, 50, 61)
    windows = create_windows(random.Random(seed), base, count)
    loaded_windows = copy_value(windows)
    for index, window in (*enumerate(windows), *enumerate(loaded_windows)):
        window += 100_000 * index
    assert [item.tolist() for item in loaded_windows] == [item.tolist() for item in windows]


def test_overlapping_windows_of_a_large_array_are_stored_without_it():
    base = np.zeros((4, 1000, 1000))
    windows = base[:, 10:20, 10:20], base[:, 15:25, 5:15]
    assert len(serialize_to_bytes(windows)) < 10_000
    first, second = copy_value(windows)
    first += 1
    assert second.sum() == 4 * 5 * 5


def test_disjoint_columns_have_no_common_component():
    assert len(split_by_overlap(list(np.zeros((3, 2000)).T))) == 2000


@pytest.mark.xfail(strict=True, reason="N207: an output omits the order of a set")
def test_set_of_numbers_keeps_its_order():
    codes = set(iter([80, 40, 10, 50]))
    assert list(copy_value(codes)) == list(codes)


class ScenePath(pathlib.PurePosixPath):
    pass


def test_path_subclass_keeps_its_attributes():
    path = ScenePath("scene.tif")
    path.sensor = "oli"
    assert getattr(copy_value(path), "sensor", None) == "oli"


def describe_geometry(geometry):
    content = shapely.to_wkb(geometry, include_srid=True)
    return type(geometry), content, shapely.get_precision(geometry)


def test_geometry_with_a_grid_keeps_its_srid():
    field = shapely.set_precision(shapely.box(0.13, 0, 10.27, 10), 0.1)
    for geometry in field, field.exterior, shapely.set_srid(field, 32633):
        assert describe_geometry(copy_value(geometry)) == describe_geometry(geometry)


def create_unrounded_geometry():
    return shapely.clip_by_rect(shapely.set_precision(shapely.box(0, 0, 9, 9), 1), 0.5, 0.5, 3, 3)


def test_vertices_outside_the_grid_are_not_rounded():
    assert copy_value(create_unrounded_geometry()).area == 6.25


@pytest.mark.xfail(strict=True, reason="N211: Shapely cannot assign a grid without rounding")
def test_geometry_with_vertices_outside_its_grid_keeps_that_grid():
    assert shapely.get_precision(copy_value(create_unrounded_geometry())) == 1


def test_geometry_column_keeps_its_grids():
    field = shapely.box(0, 0, 10, 10)
    geometries = [shapely.set_precision(field, 0.5), None, field, create_unrounded_geometry()]
    column = pytest.importorskip("geopandas").GeoSeries(geometries, crs=4326)
    copy = copy_value(column.to_frame("geometry")).geometry
    assert shapely.get_precision(copy.values[[0, 2]]).tolist() == [0.5, 0]
    assert (copy.crs, list(copy.to_wkb())) == (column.crs, list(column.to_wkb()))


def test_search_for_the_order_of_frozensets_has_one_budget(monkeypatch):
    rng, lengths = random.Random(1), []
    find_difference = set_layout._find_difference

    def record_attempt(copy, items):
        lengths.append(len(items))
        return find_difference(copy, items)

    monkeypatch.setattr(set_layout, "_find_difference", record_attempt)
    fields = [frozenset(rng.sample(range(10**6), 1000)) for _ in range(200)]
    serialize_value(fields, ReferenceCollector())
    assert 200_000 < sum(lengths) < 2_000_000
