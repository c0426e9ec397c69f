"""A task receives the values that its arguments had at `bind`."""

import dataclasses
import pathlib
import tracemalloc
import weakref

import numpy as np
import pandas as pd
import pytest

import caravel
from caravel.graph.compiler import compile_outputs
from caravel.serialization.arguments import snapshots
from caravel.serialization.task_state import buffers, change_monitor

return_value = caravel.task(lambda value: value)


@dataclasses.dataclass
class Settings:
    values: list


@pytest.mark.parametrize(
    "create_container",
    [
        lambda: [0],
        lambda: [0] * 5000,
        lambda: {0: 0},
        lambda: bytearray(5000),
        lambda: np.zeros(3),
        lambda: np.zeros(2_000_000)[::2],
        lambda: np.ma.zeros(3),
        lambda: pd.Series([0, 0]),
    ],
)
def test_each_bind_keeps_the_current_value(create_container):
    container = create_container()
    settings = Settings([container])
    read_items = caravel.task(
        lambda first, second, third: (first[0], second[0][0], third.values[0][0])
    )
    values = [0, 1, 1, 1, 2, 1, 1]
    nodes = []
    for value in values:
        container[0] = value
        nodes.append(read_items.bind(container, (container,), third=settings))
    container[0] = 9
    assert caravel.run_sequential(nodes) == [(value,) * 3 for value in values]


def test_reused_container_keeps_its_nodes():
    inputs, nodes = {}, []
    for value in range(3):
        inputs["tile"] = return_value.bind(value)
        nodes.append(return_value.bind(inputs))
    assert caravel.run_sequential(nodes) == [{"tile": 0}, {"tile": 1}, {"tile": 2}]


def test_long_list_may_gain_and_lose_a_node():
    values, nodes = [0] * 200, []
    for value in (0, 0, 0, return_value.bind(1), 2):
        values[0] = value
        nodes.append(return_value.bind((values,)))
    assert [result[0][0] for result in caravel.run_sequential(nodes)] == [0, 0, 0, 1, 2]


def test_small_argument_is_compared_at_every_bind():
    settings, nodes = {}, []
    for index in range(3000):
        settings["is_selected"] = index == 2900
        nodes.append(return_value.bind(settings))
    results = caravel.run_sequential(nodes[2899:2902])
    assert [result["is_selected"] for result in results] == [False, True, False]


@pytest.fixture
def disable_write_tracking(monkeypatch):
    monkeypatch.setattr(buffers, "protect_range", lambda start, stop: None)


@pytest.mark.parametrize("other_thread_count", [0, 1])
def test_long_list_of_paths_in_each_argument_is_serialized_a_few_times(
    monkeypatch, other_thread_count
):
    # Earlier tests may have left threads. With one, a snapshot is verified by one more pickle.
    monkeypatch.setattr(snapshots, "has_other_threads", lambda: other_thread_count > 0)

    class CountedPath(pathlib.PurePosixPath):
        def __reduce__(self):
            reductions.append(None)
            return pathlib.PurePosixPath, (str(self),)

    reductions = []
    paths = [CountedPath(f"{index}.tif") for index in range(500)]
    nodes = [return_value.bind({"paths": paths, "index": index}) for index in range(500)]
    assert len(compile_outputs(nodes).plan.literal_blob_ids) == 1
    assert len(reductions) <= (2 + other_thread_count) * len(paths)
    assert caravel.run_sequential(nodes[7]) == {"paths": paths, "index": 7}


def test_slow_comparisons_are_reported(monkeypatch, caplog, disable_write_tracking):
    monkeypatch.setattr(change_monitor, "COMPARISON_WARNING_TIME_S", 0)
    array = np.zeros(1_000_000)
    nodes = [return_value.bind({"array": array, "index": index}) for index in range(30)]
    assert len(compile_outputs(nodes).plan.literal_blob_ids) == 1
    assert "to check a large value for changes" in caplog.text


def test_views_with_equal_content_share_memory():
    array = np.zeros(100_000)
    views = [array[:] for _ in range(50)]
    tracemalloc.start()
    nodes = list(map(return_value.bind, views))
    size, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert size < len(nodes) * array.nbytes / 10


def test_change_for_one_of_many_binds_is_seen_without_write_tracking(disable_write_tracking):
    array = np.zeros(1_000_000)
    read_item = caravel.task(lambda values: values[0])
    nodes = []
    for index in range(400):
        array[0] = index == 390
        nodes.append(read_item.bind(array))
    assert caravel.run_sequential(nodes[389:392]) == [0, 1, 0]


def test_large_argument_may_change_after_submission(disable_write_tracking):
    array = np.zeros(1_000_000)
    read_item = caravel.task(lambda values: values[0])
    nodes = [read_item.bind(array) for _ in range(100)]
    compile_outputs(nodes)
    array[0] = 1
    assert caravel.run_sequential([nodes[-1], read_item.bind(array)]) == [0, 1]


def test_argument_is_released_with_its_nodes():
    array = np.zeros(3)
    reference = weakref.ref(array)
    nodes = [return_value.bind([array]), return_value.bind([array])]
    del array, nodes
    assert reference() is None
