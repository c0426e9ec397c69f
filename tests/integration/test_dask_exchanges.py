"""Dask's rechunks, halos and shuffles have no task for each piece, and keep their results."""

import random

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

import caravel
from caravel.graph.dask_adapter import compiler, exchanges, rechunks
from caravel.graph.dask_adapter.collections import compile_submission
from tests.integration.test_payloads import sum_metric

TIMEOUT_S = 300


def build_array(shape, chunks, order="C"):
    array = da.random.default_rng(0).random(shape, chunks=chunks)
    return array.map_blocks(np.asarray, order=order)


def add_neighbors(block):
    return block + np.roll(block, 1, 0) + np.roll(block, -1, 1)


def run_collection(client, collection):
    run = client.submit(collection)
    return run.result(TIMEOUT_S), run.get_info().task_count


ARRAYS = {
    # The task counts include the one that concatenates the result.
    "transposition": (lambda: build_array((240, 240), (20, 240)).rechunk((240, 20), 100), 25),
    "fortran": (lambda: build_array((240, 240), (20, 240), "F").rechunk((240, 20), 100), 25),
    "unaligned": (lambda: build_array((300, 300), 100).rechunk(150), 14),
    "split": (lambda: build_array((400, 400), 200).rechunk(50).map_blocks(np.sqrt), 69),
    "masked": (
        lambda: da.ma.masked_less(build_array((200, 200), (20, 200)), 0.3).rechunk((200, 20), 100),
        21,
    ),
    "halos": (lambda: build_array((400, 400), 100).map_overlap(add_neighbors, 1, "none"), 49),
}


@pytest.mark.parametrize("name", ARRAYS)
def test_array_has_no_task_for_each_piece(client, name):
    build_collection, max_task_count = ARRAYS[name]
    result, task_count = run_collection(client, build_collection())
    expected = build_collection().compute(scheduler="sync")
    assert type(result) is type(expected)
    np.testing.assert_array_equal(np.ma.filled(result, -1), np.ma.filled(expected, -1))
    assert task_count <= max_task_count


@pytest.mark.parametrize("boundary", ["reflect", "periodic", 0])
def test_halos_with_a_boundary(client, boundary):
    array = build_array((90, 60, 8), (30, 20, 4)).map_overlap(add_neighbors, (2, 1, 1), boundary)
    np.testing.assert_array_equal(run_collection(client, array)[0], array.compute(scheduler="sync"))


@pytest.mark.parametrize("seed", range(12))
def test_stages_of_a_rechunk_become_one_exchange(monkeypatch, seed):
    def draw_chunks(length, max_count):
        cuts = generator.integers(0, length + 1, generator.integers(max_count // 2, max_count))
        return tuple(
            np.diff([0, *(sorted(cuts) if seed % 5 == 0 else np.unique(cuts)), length]).tolist()
        )

    monkeypatch.setattr(rechunks, "MIN_SAVED_ITEMS_PER_PIECE", 1e-9)
    generator, values = np.random.default_rng(seed), np.arange(60 * 50 * 4).reshape(60, 50, 4)
    array = da.from_array(values, [*map(draw_chunks, values.shape, (24, 3, 2))]) + 1
    for counts in [(8, 8, 3), (5, 12, 3), (3, 20, 2)][seed % 2 :]:
        array = array.rechunk(tuple(map(draw_chunks, values.shape, counts)), threshold=10**6)
    index = np.s_[: 60 if seed % 3 else 17, 5:]  # Dask then removes some pieces of each block.
    outputs = compile_submission(array[index] * 2, None)[1]
    np.testing.assert_array_equal(caravel.run_sequential(outputs), (values + 1)[index] * 2)


def test_rechunk_in_stages_has_tasks_only_for_its_first_and_last_chunks(client):
    array = build_array((40, 60_000), (1, 60_000)).rechunk((40, 1500), 4, 2_500_000)
    assert sum(name.startswith("rechunk-merge") for name in array.dask.layers) > 2
    result, task_count = run_collection(client, array.map_blocks(np.sqrt))
    np.testing.assert_array_equal(result, np.sqrt(array.compute(scheduler="sync")))
    assert task_count == 81


def test_each_byte_of_a_transposition_moves_once(cluster, client):
    array = build_array((1600, 1600), (100, 1600)).rechunk((1600, 100), 100)
    earlier_size = sum_metric(cluster, "received_bytes_total")
    assert run_collection(client, array.max())[0] == array.max().compute(scheduler="sync")
    assert sum_metric(cluster, "received_bytes_total") - earlier_size < 1.9 * array.nbytes


@pytest.mark.parametrize("name", ["transposition", "unaligned", "split", "halos"])
def test_seeded_draws_equal_those_with_a_task_for_each_piece(client, monkeypatch, name):
    def draw_numbers():
        random.setstate(state)
        return run_collection(client, array)

    array = ARRAYS[name][0]().map_blocks(lambda block: block * 0 + random.random())
    state = random.getstate()
    result, task_count = draw_numbers()
    monkeypatch.setattr(compiler, "merge_piece_tasks", lambda graph, *_: (graph, {}))
    expected, earlier_task_count = draw_numbers()
    np.testing.assert_array_equal(result, expected)
    assert task_count <= earlier_task_count


def build_frame(name, index):
    generator, count = np.random.default_rng(index), 0 if index == 3 else 200
    fields, numbers = generator.integers(0, 40, count), np.arange(count) + 1000 * index
    frame = pd.DataFrame({"field": fields, "ndvi": generator.random(count, "float32")}, numbers)
    if name == "numeric":
        return frame.assign(is_valid=fields > 3, time=numbers.astype("datetime64[s]"))
    if name == "mixed":
        return frame.assign(
            crop=pd.array(fields.astype(str), "string"),
            label=pd.Series(fields.astype(str), numbers, object),
            kind=pd.Categorical(fields % 3, [0, 1, 2]),
            pixel_count=pd.array(fields, "Int64"),
            time=pd.to_datetime(numbers, unit="s", utc=True),
        ).set_index(pd.Index(numbers.astype(str), "string", name="scene"))
    if name == "levels":
        return frame.set_index(pd.MultiIndex.from_arrays([numbers, fields]))
    return frame.astype({"ndvi": "float64"} if index % 2 else {})  # It contradicts its `meta`.


@pytest.mark.parametrize("max_piece_count", [10_000, 200])
@pytest.mark.parametrize("name", ["numeric", "mixed", "levels", "inconsistent"])
def test_shuffle_equals_that_of_dask(client, monkeypatch, name, max_piece_count):
    monkeypatch.setattr(exchanges, "MAX_SHUFFLE_PIECE_COUNT", max_piece_count)
    with dask.config.set({"dataframe.convert-string": False}):
        frame = dd.from_map(build_frame, [name] * 20, range(20), enforce_metadata=False)
        expected = frame.shuffle("field", shuffle_method="tasks").compute(scheduler="sync")
        result, task_count = run_collection(client, frame.shuffle("field"))
    pd.testing.assert_frame_equal(result, expected, check_freq=False)
    assert (task_count == 41) == (max_piece_count == 10_000)
    assert task_count < 120


@pytest.mark.parametrize(
    "transform",
    [
        lambda frame, **options: frame.shuffle("field", npartitions=50, **options),
        lambda frame, **options: frame.shuffle("field", npartitions=1, **options),
        lambda frame, **options: frame.shuffle("field", **options).partitions[[7, 2]],
        lambda frame, **options: frame.merge(frame[frame.ndvi < 0.02], on="field", **options),
        lambda frame, **options: frame.set_index("field", divisions=[0, 9, 30, 40], **options),
    ],
)
def test_operations_with_shuffles(client, transform):
    frame = dd.from_map(build_frame, ["numeric"] * 12, range(12))
    expected = transform(frame, shuffle_method="tasks").compute(scheduler="sync")
    for method in None, "tasks":
        result, task_count = run_collection(client, transform(frame, shuffle_method=method))
        pd.testing.assert_frame_equal(result, expected)
        assert task_count < 100


def test_seeded_draws_after_a_shuffle_equal_those_with_a_task_for_each_piece(client, monkeypatch):
    def draw_numbers(**options):
        shuffled = frame.shuffle("field", **options)
        random.setstate(state)
        return run_collection(client, shuffled.map_partitions(add_draw, meta=meta))[0]

    def add_draw(partition):
        return partition.assign(draw=random.random())

    frame = dd.from_map(build_frame, ["numeric"] * 12, range(12))
    meta, state = add_draw(frame._meta), random.getstate()
    result = draw_numbers()
    monkeypatch.setattr(compiler, "merge_piece_tasks", lambda graph, *_: (graph, {}))
    pd.testing.assert_frame_equal(result, draw_numbers(shuffle_method="tasks"))


@pytest.mark.parametrize("max_piece_count", [10_000, 300])
def test_groups_of_a_bag(client, monkeypatch, max_piece_count):
    monkeypatch.setattr(exchanges, "MAX_SHUFFLE_PIECE_COUNT", max_piece_count)
    groups = db.range(6000, npartitions=30).groupby(lambda number: number % 77)
    result, task_count = run_collection(client, groups)
    assert dict(result) == {key: list(range(key, 6000, 77)) for key in range(77)}
    assert task_count < (70 if max_piece_count == 10_000 else 200)
