"""Iterators, keys, exceptions and appends mean the same as with Dask's own schedulers."""

import csv
import dataclasses
import itertools
import socket
import sqlite3
import urllib.error

import dask
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pydantic
import pytest

import caravel
from caravel.graph.dask_iterators import materialize_iterators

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


@pytest.mark.parametrize(
    "create_iterator",
    [
        lambda: refill_buffer([0], lambda buffer: buffer),
        lambda: refill_buffer({}, lambda buffer: buffer),
        lambda: refill_buffer(bytearray(1), lambda buffer: ("tile", buffer)),
        lambda: refill_buffer(bytearray(1), lambda buffer: {"data": buffer}),
        lambda: refill_buffer(np.zeros(4), lambda buffer: buffer[:2]),
        lambda: csv.reader(["a,b", "c,d"]),
    ],
)
def test_materialized_item_has_its_state_at_the_yield(create_iterator):
    expected = list(map(repr, create_iterator()))
    assert list(map(repr, materialize_iterators(create_iterator()))) == expected
    assert list(map(repr, materialize_iterators((0, create_iterator()))[1])) == expected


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
