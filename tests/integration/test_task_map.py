"""`task.map` equals a loop of `bind`, with one copy of what the calls share."""

import numpy as np
import pytest

import caravel
from caravel.graph.compiler import compile_outputs


@caravel.task
def list_arguments(*args, **kwargs):
    return args, kwargs


def test_map_equals_a_loop_of_binds(compute_outputs):
    source = caravel.task(int).bind("7")
    columns = [1, source, [source], {"a": source}, (1, [2])], "abcdefg"
    shared = {"table": {"gain": [source]}, "offset": source, "name": "x"}
    expected = [list_arguments.bind(*items, **shared) for items in zip(*columns, strict=False)]
    actual = list_arguments.map(*columns, **shared)
    assert compute_outputs(actual) == compute_outputs(expected)
    assert compile_outputs(actual).plan == compile_outputs(expected).plan
    assert list_arguments.map([]) == []


def test_map_copies_each_item_when_it_is_yielded(compute_outputs):
    def yield_buffers():
        buffer = [0]
        for buffer[0] in range(3):
            yield buffer

    assert compute_outputs(caravel.task(sum).map(yield_buffers())) == [0, 1, 2]


def test_item_that_is_a_shared_argument_stays_one_object(compute_outputs):
    table = [1]
    nodes = caravel.task(lambda item, table: item is table).map([table, [1]], table=table)
    assert compute_outputs(nodes) == [True, False]


def test_map_pickles_shared_values_once():
    class Model:
        def __reduce__(self):
            pickled_models.append(self)
            return np.ones, (3,)

    def count_pickles(task_count):
        pickled_models.clear()
        model = Model()
        list_arguments.map(range(task_count), model=model)
        return len(pickled_models)

    pickled_models = []
    assert count_pickles(100) == count_pickles(1)


@pytest.mark.parametrize("uses_map", [False, True])
def test_repeated_argument_with_many_arrays_is_one_literal(compute_outputs, uses_map):
    layers = [np.full(10_000, index // 2) for index in range(20)]

    @caravel.task
    def add_to_first_layer(value, layers):
        layers[0] += value
        return [layer.max() for layer in layers]

    nodes = [add_to_first_layer.bind(value, layers=layers) for value in range(3)]
    nodes = add_to_first_layer.map(range(3), layers=layers) if uses_map else nodes
    assert len(compile_outputs(nodes).plan.literal_blob_ids) == 1
    expected = [[value, *(index // 2 for index in range(1, 20))] for value in range(3)]
    assert compute_outputs(nodes) == expected


def test_arrays_of_many_repeated_arguments_are_stored_at_most_twice():
    layers = [np.full(10_000, index) for index in range(20)]
    nodes = [list_arguments.map("ab", model=[index, layers]) for index in range(10)]
    size = sum(map(len, compile_outputs(nodes).stored_blobs.values()))
    assert size < 2.1 * sum(layer.nbytes for layer in layers)


def test_map_refuses_invalid_calls():
    with pytest.raises(caravel.SignatureError):
        caravel.task(lambda tile: tile).map([1], scale=2)
    with pytest.raises(caravel.GraphError, match="cannot iterate over a node"):
        list_arguments.map(list_arguments.bind())
    with pytest.raises(caravel.GraphError, match="requires a positional iterable"):
        list_arguments.map(tile=[1, 2])
