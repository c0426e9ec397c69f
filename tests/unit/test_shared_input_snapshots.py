"""A read of a large table or of a dataframe is no change, and every write is one."""

import gc
import threading

import geopandas as gpd
import numpy as np
import pandas as pd
import pytest
import shapely

from caravel.serialization.task_state import snapshot as snapshot_module
from caravel.serialization.task_state.load_snapshot import LoadSnapshot
from caravel.serialization.task_state.snapshot import StateSnapshot
from caravel.serialization.values import deserialize_value, serialize_value


class Record:
    def __init__(self, index):
        self.crop, self.box = index, [index]


def build_table():
    return [{"crop": 1, "box": [x, 0], "tags": [], "record": Record(x)} for x in range(2000)]


def take_paged_snapshot(table):
    snapshot = StateSnapshot([table])
    assert all(snapshot.is_current() for _ in range(8))
    return snapshot


@pytest.mark.parametrize(
    "statement",
    [
        "row['crop'] = True",
        "row['crop'] = row.pop('crop')",
        "row['area'] = 1",
        "row.clear()",
        "row['box'][1] = 0.0",
        "row['box'].reverse()",
        "row['box'].pop()",
        "row['box'].clear()",
        "row['box'] = list(row['box'])",
        "row['tags'].append(1)",
        "row['record'].box[0] = None",
        "for index in range(100): row['record'].crop = index",
    ],
)
@pytest.mark.parametrize("index", [1, 777, -1])
def test_change_of_a_paged_table_is_detected(statement, index):
    snapshot = take_paged_snapshot(table := build_table())
    exec(statement, {"row": table[index]})
    assert not snapshot.is_current()
    assert not snapshot.is_current()


def test_comparison_of_a_paged_table_visits_no_row(mocker):
    snapshot = take_paged_snapshot(table := [{"box": [x]} for x in range(5000)])
    references = [row["box"] for row in table[::3]]  # Their counts are in the same pages.
    gc.collect()
    get_referents = mocker.spy(snapshot_module.gc, "get_referents")
    assert snapshot.is_current() and references
    assert sum(len(call.args) for call in get_referents.call_args_list) < 10


def test_comparison_ends_although_its_own_objects_fill_the_gaps_of_the_pages():
    for _ in range(20):
        rows = [[[x], {"crop": x}] for x in range(3000)]
        table = rows[::2]
        del rows
        take_paged_snapshot(table)


def test_paged_table_stays_current_while_another_thread_reads_it():
    snapshot, is_done = take_paged_snapshot(table := build_table()), threading.Event()

    def read_rows():
        while not is_done.is_set():
            assert [[row, row["box"]] for row in table]

    (thread := threading.Thread(target=read_rows)).start()
    try:
        assert all(snapshot.is_current() for _ in range(20))
    finally:
        is_done.set()
        thread.join()


def load_frame():
    columns = {
        "crop": np.arange(50) % 7,
        "name": [f"name-{x}" for x in range(50)],
        "kind": pd.Categorical(np.arange(50) % 5),
        "time": pd.date_range("2020", periods=50, freq="h"),
        "count": pd.array(range(50), dtype="Int64"),
        "box": [[x] for x in range(50)],
    }
    index = [f"field-{x}" for x in range(50)]
    frame = gpd.GeoDataFrame(columns, index, geometry=shapely.points(np.arange(50), 0), crs=4326)
    return deserialize_value(memoryview(bytearray(b"".join(serialize_value(frame)))))


@pytest.mark.parametrize(
    ("statement", "is_change"),
    [
        ("frame.iloc[5], frame.loc['field-3'], frame.dtypes, repr(frame)", False),
        ("frame[frame['count'] > 5].groupby('kind', observed=True)['crop'].sum()", False),
        ("frame.sindex.query(frame.geometry.iloc[0])", False),
        ("frame.loc['field-3', 'crop'] = 9", True),
        ("frame.loc['field-3', 'count'] = None", True),
        ("frame['area'] = 1.0", True),
        ("frame.iloc[4]['box'].append(1)", True),
        ("frame.index.name = 'field'", True),
        ("frame.attrs['unit'] = 'm'", True),
        ("del frame['name']", True),
        ("frame.set_crs(3857, inplace=True, allow_override=True)", True),
    ],
)
def test_only_a_write_changes_a_loaded_frame(statement, is_change):
    snapshot = LoadSnapshot([frame := load_frame()])
    exec(statement, {"frame": frame})
    assert snapshot.is_current() is not is_change
