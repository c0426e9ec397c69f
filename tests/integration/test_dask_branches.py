"""Cheap array operations that read one chunk and end in one task become one task."""

import dask
import dask.array as da
import numpy as np
import pytest

from caravel.graph.dask_adapter import branches
from caravel.graph.dask_adapter.compiler import compile_dask_graph
from caravel.graph.fingerprint import compute_graph_fingerprint
from caravel.protocol.dask_limits import MIN_FUSED_LAYER_CHUNK_COUNT as CHUNK_COUNT

TIMEOUT_S = 300


def build_array(chunk_count=CHUNK_COUNT):
    return da.random.default_rng(0).random((chunk_count, 12), chunks=(1, 12))


def build_range(array):
    return array.max(axis=1) - array.min(axis=1)


def build_window_range(array):
    windows = da.lib.stride_tricks.sliding_window_view(array, 5, 1, automatic_rechunk=False)
    return windows.max(axis=2) - windows.min(axis=2)


def standardize_rows(array):
    return (array - array.mean(axis=1, keepdims=True)) / array.std(axis=1, keepdims=True)


def double_in_place(block):
    block *= 2
    return block


def add_after_doubling(first_block, second_block):
    return double_in_place(first_block) + second_block


def compile_collections(*collections):
    graph = {}
    for collection in dask.optimize(*collections):
        graph |= collection.__dask_graph__()
    return compile_dask_graph(graph, [item.__dask_keys__() for item in collections])


def count_tasks(*collections):
    return compile_collections(*collections).plan.task_count


FUSED_OPERATIONS = {
    "range": build_range,
    "window": build_window_range,
    "nested": standardize_rows,
    "sequence": lambda array: build_range(standardize_rows(array)),
    "slices": lambda array: array[:, 1:] - array[:, :-1],
    "masked": lambda array: build_range(da.ma.masked_less(array, 0.1)),
}


@pytest.mark.parametrize("name", FUSED_OPERATIONS)
def test_branches_of_a_chunk_are_one_task(client, name):
    collection = FUSED_OPERATIONS[name](build_array())
    run = client.submit(collection)
    np.testing.assert_array_equal(run.result(TIMEOUT_S), collection.compute(scheduler="sync"))
    assert run.get_info().task_count == CHUNK_COUNT + 1  # One task concatenates the result.


def build_annotated_range(array):
    with dask.annotate(retries=7):
        maxima = array.max(axis=1)
    return maxima - array.min(axis=1)


SEPARATE_OPERATIONS = {
    "user_branch": lambda array: array.map_blocks(double_in_place) + array[:, ::-1],
    "user_join": lambda array: da.map_blocks(add_after_doubling, array[:, 1:], array[:, :-1]),
    "user_ufunc": lambda array: array[:, ::-1] + array.map_blocks(np.frompyfunc(abs, 1, 1)),
    "median": lambda array: da.median(array, axis=1) - array.min(axis=1),
    "many_branches": lambda array: sum(array[:, index] for index in range(5)),
    "other_input": lambda array: da.where(da.ones((1, 11)), array[:, 1:], array[:, :-1]),
    "annotation": build_annotated_range,
}


@pytest.mark.parametrize("name", SEPARATE_OPERATIONS)
def test_other_branches_stay_separate(monkeypatch, name):
    collection = SEPARATE_OPERATIONS[name](build_array())
    task_count = compile_dask_graph(collection.dask, collection.__dask_keys__()).plan.task_count
    monkeypatch.setattr(branches, "MAX_FUSED_BRANCH_COUNT", 0)
    unfused_graph = compile_dask_graph(collection.dask, collection.__dask_keys__())
    assert task_count == unfused_graph.plan.task_count > CHUNK_COUNT


def test_few_chunks_keep_their_parallelism():
    assert count_tasks(build_range(build_array(CHUNK_COUNT - 1))) == 4 * (CHUNK_COUNT - 1)


def test_requested_branch_stays_a_task():
    array = build_array()
    assert count_tasks(build_range(array), array.max(axis=1)) == 4 * CHUNK_COUNT


def test_fusion_keeps_the_fingerprint_of_an_idempotency_key(monkeypatch):
    collection = build_range(standardize_rows(build_array()))
    fused_graph = compile_collections(collection)
    monkeypatch.setattr(branches, "MAX_FUSED_BRANCH_COUNT", 0)
    graph = compile_collections(collection)
    assert fused_graph.plan.task_count < graph.plan.task_count
    fingerprint = compute_graph_fingerprint(graph.outputs)
    assert compute_graph_fingerprint(fused_graph.outputs) == fingerprint
