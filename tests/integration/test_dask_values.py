"""Iterators, keys, exceptions and appends mean the same as with Dask's own schedulers."""

import csv
import dataclasses
import itertools
import logging
import operator
import pathlib
import socket
import sqlite3
import sys
import threading
import tracemalloc
import urllib.error

import dask
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pydantic
import pytest
import rioxarray  # noqa: F401  # It adds `.rio`.
import xarray as xr

import caravel
from caravel.graph.dask_adapter import item_history
from caravel.graph.dask_adapter.iterators import materialize_iterators

TABLE = pd.DataFrame({"area": range(4)})


@pytest.fixture(autouse=True)
def install_scheduler(client):
    with dask.config.set(scheduler=client.get):
        yield


@dataclasses.dataclass
class Reading:
    values: list


def refill_buffer(buffer, wrap_buffer):
    for index in range(3):
        buffer[0] = index
        yield wrap_buffer(buffer)


def refill_object(item, change_item):
    for index in range(20):
        change_item(item, index)
        yield item


@pytest.mark.parametrize(
    "create_iterator",
    [
        lambda: refill_buffer([0], lambda buffer: buffer),
        lambda: refill_buffer({}, lambda buffer: buffer),
        lambda: refill_buffer(bytearray(1), lambda buffer: ("tile", buffer)),
        lambda: refill_buffer(bytearray(1), lambda buffer: {"data": buffer}),
        lambda: refill_buffer(np.zeros(4), lambda buffer: buffer[:2]),
        lambda: csv.reader(["a,b", "c,d"]),
        lambda: refill_object(Reading(None), lambda item, x: setattr(item, "values", x)),
        lambda: refill_object(Reading([]), lambda item, x: item.values.append(x)),
        lambda: refill_object(Reading(np.zeros(2)), lambda item, x: item.values.fill(x)),
        lambda: refill_object(TABLE.copy(), lambda item, x: item.loc.__setitem__((0, "area"), x)),
        lambda: refill_object(np.zeros(2**17), lambda item, x: item[2:-9].fill(x // 5)),
        lambda: refill_object({"a": np.zeros(2)}, lambda item, x: item["a"].fill(x // 5)),
    ],
)
def test_materialized_item_has_its_state_at_the_yield(create_iterator):
    expected = list(map(repr, create_iterator()))
    assert list(map(repr, materialize_iterators(create_iterator()))) == expected
    assert list(map(repr, materialize_iterators((0, create_iterator()))[1])) == expected


class Window(pydantic.BaseModel):
    width: int


def complete_after_yield(create_item, change_item):
    for index in range(3):
        yield (item := create_item())
        change_item(item, index + 1)


def build_frame():
    times = pd.date_range("2020", periods=3)
    columns = {"count": pd.array([1, None, 3]), "time": times, "name": [*"abc"], "area": 1.5}
    return pd.DataFrame(columns | {"kind": pd.Categorical([*"aba"])}, times)


def build_raster():
    coordinates = {"time": pd.date_range("2020", periods=2), "y": [0.0, 1.0], "x": [0.0, 1.0]}
    return xr.DataArray(np.ones((2, 2, 2)), coordinates)


def refill_and_revert(length):
    values = [0] * length
    for value in 0, 1, 0:
        values[0] = value
        yield "tile", values


@pytest.mark.parametrize(
    "create_iterator",
    [
        lambda: refill_buffer([0], lambda buffer: ("tile", buffer)),
        lambda: refill_buffer(np.zeros(4), lambda buffer: {"bands": [buffer]}),
        lambda: refill_buffer({}, Reading),
        lambda: refill_object(Window(width=0), lambda item, x: setattr(item, "width", x)),
        lambda: complete_after_yield(lambda: {"count": 0}, lambda item, x: item.update(count=x)),
        lambda: complete_after_yield(lambda: np.zeros(2**17), lambda item, x: item.fill(x)),
        lambda: complete_after_yield(TABLE.copy, lambda item, x: item.insert(0, "a", x)),
        lambda: refill_buffer(np.zeros(4), lambda buffer: pd.Series(buffer, copy=False)),
        lambda: refill_and_revert(2),
        pytest.param(
            lambda: refill_and_revert(300),
            marks=pytest.mark.xfail(strict=True, reason="N110: it ends in its first state"),
        ),
    ],
)
def test_item_whose_state_at_the_yield_is_lost_is_refused(create_iterator):
    with pytest.raises(caravel.SerializationError, match="yield a copy"):
        materialize_iterators(create_iterator())


@pytest.mark.parametrize(
    ("create_item", "statement"),
    [
        (build_frame, "item.iloc[0, 0] = None"),
        (build_frame, "item.iloc[0, 1] = item.iloc[1, 1]"),
        (build_frame, "item.iloc[0, 2] = 'z'"),
        (build_frame, "item.iloc[0, 3] = 9"),
        (build_frame, "item.iloc[0, 4] = 'b'"),
        (build_frame, "item.columns = [*'abcde']"),
        (build_frame, "item.index.name = 'day'"),
        (build_frame, "item.attrs['unit'] = 'm'"),
        (lambda: build_frame()["area"], "item.name = 'size'"),
        (build_raster, "item[0] = 9"),
        (build_raster, "item.attrs['unit'] = 'm'"),
        (build_raster, "item.encoding['zlib'] = True"),
        (build_raster, "item.rio.write_crs(4326, inplace=True)"),
    ],
)
def test_change_to_a_yielded_frame_or_raster_is_refused(create_item, statement):
    items = complete_after_yield(create_item, lambda item, _: exec(statement, {"item": item}))
    with pytest.raises(caravel.SerializationError, match="yield a copy"):
        materialize_iterators(items)


@pytest.mark.parametrize(
    ("create_item", "read_item"),
    [
        (build_frame, lambda item: (repr(item), item.describe(), item.loc["2020-01-02"])),
        (build_raster, lambda item: item.rio.bounds()),
        (build_raster, lambda item: (item.sel(time="2020-01-02"), item.time.dt.day)),
        (lambda: build_raster().to_dataset(name="red"), repr),
    ],
)
def test_read_that_fills_the_cache_of_a_yielded_item_is_not_refused(create_item, read_item):
    items = complete_after_yield(create_item, lambda item, _: read_item(item))
    assert [item.equals(create_item()) for item in materialize_iterators(items)] == [True] * 3


def test_run_of_an_earlier_release_keeps_the_last_state(monkeypatch):
    monkeypatch.setattr(
        "caravel.serialization.finalization.copy_policy.copy_policy.is_refusing", False
    )
    items = complete_after_yield(list, list.append)
    assert list(materialize_iterators(items)) == [[1], [2], [3]]


def test_items_that_the_iterator_only_reads_are_not_refused():
    def iterate_items():
        for item in items:
            yield item
            repr(item), str(item)

    frame = pd.DataFrame({"name": ["a"], "area": [1.5]}).assign(count=1)
    items = [frame, frame["area"], np.ones((4, 4))[::2], np.ma.zeros(2), pathlib.Path("a")]
    items += [Window(width=1), Reading([frame]), logging.getLogger(), threading.Lock(), {1}, len]
    assert all(map(operator.is_, materialize_iterators(iterate_items()), items))


@pytest.mark.parametrize(
    ("wrap_group", "get_group"),
    [
        (lambda group: (0, map(str.upper, group)), lambda item: item[1]),
        (lambda group: (0, zip(itertools.count(), group)), lambda item: item[1]),
        (lambda group: (0, itertools.chain("x", filter(None, group))), lambda item: item[1]),
        (lambda group: [0, group], lambda item: item[1]),
        (lambda group: {"groups": [group]}, lambda item: item["groups"][0]),
        (Reading, lambda item: item.values),
    ],
)
def test_wrapped_group_has_its_items(wrap_group, get_group):
    def iterate_groups():
        return (wrap_group(group) for _, group in itertools.groupby("aab"))

    expected = [list(get_group(item)) for item in iterate_groups()]
    assert [list(get_group(item)) for item in materialize_iterators(iterate_groups())] == expected


def test_map_reads_its_loop_variable_and_an_endless_one_stays_lazy():
    offset = 0
    endless = map(lambda x: x + offset, itertools.count())  # noqa: C417
    generator = ((map(lambda x: x * gain, [1, 2]), endless) for gain in (1, 2))  # noqa: C417
    got = [(list(first), next(second)) for first, second in materialize_iterators(generator)]
    assert got == [([1, 2], 0), ([2, 4], 1)]


def test_shared_array_is_not_compared_at_each_yield(monkeypatch):
    def compare_bytes(*buffers):
        comparisons.append(None)
        return has_equal_bytes(*buffers)

    has_equal_bytes, comparisons, mask = item_history._has_equal_bytes, [], np.ones(2**17)
    monkeypatch.setattr(item_history, "_has_equal_bytes", compare_bytes)
    assert all(item[1] is mask for item in materialize_iterators((x, mask) for x in range(100)))
    assert len(comparisons) < 5


def test_shared_table_is_not_copied_at_each_yield():
    table = dict.fromkeys(range(2000))
    tracemalloc.start()
    try:
        assert all(item is table for item in materialize_iterators(table for _ in range(300)))
        assert tracemalloc.get_traced_memory()[1] < 60 * sys.getsizeof(table)
    finally:
        tracemalloc.stop()


def test_unchanged_item_keeps_its_identity():
    shared, cycle = Reading([np.zeros(2)]), []
    cycle.append(cycle)
    items = list(materialize_iterators((index, shared, cycle) for index in itertools.repeat(0, 2)))
    assert all(item[1] is shared and item[2] is cycle for item in items)


@pytest.mark.parametrize("shuffle", ["disk", "tasks"])
def test_groups_of_a_script_class_are_whole(shuffle):
    class Flood:
        pass

    def get_key(index):
        return index % 2, frozenset([Flood, "river"])

    # Tasks with other CPU counts have other executors.
    parts = []
    for cpu_count in 1, 2:
        with dask.annotate(resources={"cpus": cpu_count}):
            parts.append(db.range(60, npartitions=6).map(int))
    sizes = db.concat(parts).groupby(get_key, shuffle=shuffle).map(lambda item: len(item[1]))
    assert sizes.compute() == [60, 60]


def test_failure_keeps_the_type_and_attributes_of_its_exception():
    class TileError(Exception):
        def __init__(self, tile_id, reason="clouds"):
            super().__init__(f"{tile_id}: {reason}")
            self.tile_id, self.connection = tile_id, sqlite3.connect(":memory:")

    class Scene(pydantic.BaseModel):
        width: int

    def raise_group():
        raise ExceptionGroup("tiles", [TileError("33UUP")])

    def raise_http_error():
        with socket.socket() as connection:
            raise urllib.error.HTTPError("tile.tif", 404, "", {}, connection.makefile("rb"))

    with pytest.raises(ExceptionGroup) as caught:
        dask.delayed(raise_group)().compute(retries=0)
    (error,) = caught.value.exceptions
    assert (type(error), error.tile_id, error.args) == (TileError, "33UUP", ("33UUP: clouds",))
    with pytest.raises(urllib.error.HTTPError) as caught:
        dask.delayed(raise_http_error)().compute(retries=0)
    assert caught.value.code == 404 and isinstance(caught.value, caravel.RunFailedError)
    with pytest.raises(pydantic.ValidationError, match="width"):
        dask.delayed(Scene)(width="wide").compute(retries=0)


def test_keyed_append_runs_once_and_reports_an_interruption(tmp_path):
    def append_rows(path, key, mode="a"):
        options = {"mode": mode, "header": False, "compute_kwargs": {"idempotency_key": key}}
        return dd.from_pandas(TABLE, 2).to_csv(path, single_file=True, **options)

    path = tmp_path / "rows.csv"
    assert append_rows(path, f"{tmp_path.name}-1") == append_rows(path, f"{tmp_path.name}-1")
    assert len(path.read_text().splitlines()) == 4
    (blocked_path := tmp_path / "blocked.csv").mkdir()
    with pytest.raises(IsADirectoryError):
        append_rows(blocked_path, f"{tmp_path.name}-2")
    blocked_path.rmdir()
    with pytest.raises(caravel.InvalidArgumentError, match="has not finished"):
        append_rows(blocked_path, f"{tmp_path.name}-2")
    for _ in range(2):  # A file that the graph truncates is written again.
        path.unlink()
        append_rows(path, f"{tmp_path.name}-3", "wt")
        assert len(path.read_text().splitlines()) == 4


def test_repeated_submission_leaves_no_marker(client, tmp_path):
    for _ in range(2):
        write = dd.from_pandas(TABLE, 2).to_parquet(tmp_path, compute=False)
        client.submit(write, idempotency_key=tmp_path.name).result(timeout=120)
    assert {path.suffix for path in tmp_path.iterdir()} == {".parquet"}
