"""`node[key]` is an edge: it adds no task, moves only its item, and changes no result."""

import collections
import datetime
import operator
import random

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import caravel
from tests.integration.test_payloads import sum_metric, wait_until_released

TIMEOUT_S = 300
LENGTH = 1000  # Of an array that makes its container large enough for parts.
DAY = datetime.date(2024, 5, 1)
get_item = caravel.task(operator.getitem, retries=0)


@caravel.task(retries=0)
def call_function(function, *arguments):
    return function(*arguments)


@caravel.task(retries=0)
def split_scene(index, count, length):
    return [np.full(length, index * count + column, "int32") for column in range(count)]


@caravel.task(retries=0)
def list_first_values(pieces):
    assert all((piece == piece[0]).all() for piece in pieces)
    return [int(piece[0]) for piece in pieces]


@caravel.task(retries=0)
def describe_values(*values):
    return [(type(value).__name__, str(value), getattr(value, "strides", None)) for value in values]


def build_exchange(producer_count, reader_count, length, split=split_scene):
    scenes = split.map(range(producer_count), count=reader_count, length=length)
    columns = [[scene[column] for scene in scenes] for column in range(reader_count)]
    expected = np.arange(producer_count * reader_count).reshape(producer_count, -1).T.tolist()
    return list_first_values.map(columns), expected


@pytest.mark.parametrize(
    ("producer_count", "reader_count", "length"),
    [(40, 40, 500), (1200, 4, 200), (2, 60, 100), (4, 4, 1_200_000)],
)
def test_exchange_has_no_task_per_piece_and_moves_each_piece_once(
    cluster, client, producer_count, reader_count, length
):
    outputs, expected = build_exchange(producer_count, reader_count, length)
    earlier_size = sum_metric(cluster, "received_bytes_total")
    run = client.submit(outputs)
    assert run.result(TIMEOUT_S) == expected
    assert run.get_info().task_count == producer_count + reader_count
    moved_size = sum_metric(cluster, "received_bytes_total") - earlier_size
    # A task that moves after its fetch has started fetches again.
    assert moved_size < 1.9 * producer_count * reader_count * (4 * length + 100)


@pytest.mark.parametrize(
    "convert",
    [
        np.stack,
        lambda pieces: pd.DataFrame(dict(enumerate(pieces))),
        lambda pieces: collections.defaultdict(list, enumerate(pieces)),
    ],
)
def test_items_of_other_containers_move_alone(cluster, client, convert):
    @caravel.task
    def split_otherwise(index, count, length):
        return convert(split_scene(index, count, length))

    outputs, expected = build_exchange(24, 24, 5000, split_otherwise)
    earlier_size = sum_metric(cluster, "received_bytes_total")
    assert client.submit(outputs).result(TIMEOUT_S) == expected
    assert sum_metric(cluster, "received_bytes_total") - earlier_size < 1.9 * 24 * 24 * 21_000


def build_mixed_dict():
    grid = np.arange(4.0 * LENGTH).reshape(40, -1)
    return {
        "red": grid,
        "transposed": grid.copy().T,
        "column": grid.copy()[:, 3:5],
        np.int64(7): pd.DataFrame({"field": ["a", "b"], "ndvi": [0.5, None]}),
        (1, "nir"): np.ma.masked_greater(np.arange(LENGTH), 5),
        DAY: b"\1" * 600_000,
        2.0: None,
        -1: np.zeros((0, 3)),
        True: np.float32(1.5),
    }


def build_dataset():
    grid = ("y", "x"), np.arange(10_000).reshape(100, 100)
    return xr.Dataset({"red": grid, "nir": grid}, {"x": range(100)})


CONTAINERS = {
    "list": (lambda: [np.arange(LENGTH), "text", [1, 2], None], [0, 1, -2, np.int64(3)]),
    "tuple": (lambda: (np.ones(LENGTH, bool), np.ones(LENGTH, ">i4")), [0, 1, -1]),
    "dict": (build_mixed_dict, ["red", "transposed", "column", 7, (1, "nir"), DAY, 2, -1, 1]),
    "small": (lambda: {"a": 1, "b": [2]}, ["a", "b"]),
    "long": (lambda: list(range(100_000)), [5, -1]),
    "array": (lambda: np.arange(90_000).reshape(30, 3000), [2, (4, 5)]),
    "frame": (lambda: pd.DataFrame({"x": range(5 * LENGTH), "y": 1.0}), ["x", "y"]),
    "defaults": (
        lambda: collections.defaultdict(list, a=np.ones(5 * LENGTH), b=[1]),
        ["a", "absent"],
    ),
    "dataset": (build_dataset, ["red", "x"]),
    "bands": (lambda: build_dataset().to_dataarray(), [1, -1, "x"]),
    "masked": (lambda: np.ma.masked_less(np.arange(9000).reshape(3, -1), 4000), [1, 2]),
    "text": (lambda: "abc" * 5000, [1]),
}


@pytest.mark.parametrize("has_whole_reader", [False, True])
@pytest.mark.parametrize("name", CONTAINERS)
def test_items_equal_those_of_explicit_tasks(client, name, has_whole_reader):
    def build_outputs(select):
        node = call_function.bind(function)
        items = [select(node, key) for key in keys]
        outputs = [describe_values.bind(*items), describe_values.bind(items[0])]
        result = call_function.bind(
            str, select(select(call_function.bind(list, [node]), 0), keys[0])
        )
        return [*outputs, result, describe_values.bind(node)] if has_whole_reader else outputs

    function, keys = CONTAINERS[name]
    expected = client.submit(build_outputs(get_item.bind)).result(TIMEOUT_S)
    assert client.submit(build_outputs(operator.getitem)).result(TIMEOUT_S) == expected


@pytest.mark.parametrize(
    ("name", "key"),
    [("list", 4), ("list", "red"), ("dict", "absent"), ("small", 0), ("frame", "z")],
)
def test_absent_item_fails_like_an_explicit_task(client, name, key):
    errors = []
    for select in get_item.bind, operator.getitem:
        item = select(call_function.bind(CONTAINERS[name][0]), key)
        run = client.submit(describe_values.options(retries=3).bind(item))
        with pytest.raises(Exception) as error:
            run.result(TIMEOUT_S)
        failure = run.get_info().failure
        errors.append(
            (error.type, failure.task_name, failure.attempt_count, failure.failure.message)
        )
    assert errors[0] == errors[1]


def build_shared_items():
    grid, metadata = np.zeros((100, 100)), {"crs": 4326}
    return {"core": grid, "edge": grid[:2], "first": [metadata], "second": [metadata]}


def test_items_are_separate_copies_and_a_whole_output_keeps_its_sharing(client):
    def change_items(core, edge, first, second):
        core += 1
        first[0].clear()
        return edge.sum(), second

    def change_whole(value):
        return change_items(*value.values())

    node = call_function.bind(build_shared_items)
    items = call_function.bind(change_items, *map(node.__getitem__, build_shared_items()))
    first_run = client.submit(items)
    assert first_run.result(TIMEOUT_S) == (0, [{"crs": 4326}])
    # The parts of the first run lack that sharing, so a reader of the whole cannot take them.
    for reuse in None, first_run:
        run = client.submit([items, call_function.bind(change_whole, node)], reuse=reuse)
        assert run.result(TIMEOUT_S) == [(0, [{"crs": 4326}]), (200, [{}])]


def test_two_keys_of_one_part_give_two_arrays(client):
    def change_first(first, second):
        first[0] += 1
        return second[0].sum()

    node = split_scene.bind(0, 2, 200_000)
    outputs = [
        call_function.bind(change_first, [node[0]], [other]) for other in (node[-2], node[0])
    ]
    outputs.append(call_function.bind(change_first, [node[-2]], node))
    assert client.submit(outputs).result(TIMEOUT_S) == caravel.run_sequential(outputs)


def test_seeds_follow_the_positions_of_a_graph_with_a_task_for_each_item(client):
    def build_sampler():
        class Sampler:
            def __getitem__(self, index):
                return index + random.random()

        return Sampler()

    def draw_number(*values):
        return values, random.random()

    def build_graph(*_):
        pairs = [call_function.bind(draw_number) for _ in range(3)]
        sampler = call_function.bind(build_sampler)
        return [call_function.bind(draw_number, pair[1], sampler[0]) for pair in pairs]

    outputs = [build_graph(), call_function.bind(build_graph, np.arange(LENGTH))]
    state = random.getstate()
    result = client.submit(outputs).result(TIMEOUT_S)
    random.setstate(state)
    assert result == caravel.run_sequential(outputs)


def test_returned_graph_has_item_edges_and_its_result_has_parts(client):
    def split_later(index, count, length):
        return split_scene.bind(index, count, length)

    exchange = call_function.bind(lambda: build_exchange(20, 20, 100, caravel.task(split_later))[0])
    run = client.submit(exchange)
    assert run.result(TIMEOUT_S) == build_exchange(20, 20, 1)[1]
    assert run.get_info().task_count == 1 + 3 * 20 + 1


@pytest.mark.parametrize("count", [2, 20])
def test_returned_graph_takes_an_unchanged_item_from_its_producer(client, count):
    def delegate_pieces(pieces):
        pieces[0] += 1000
        return list_first_values.map([[piece] for piece in pieces])

    scenes = split_scene.map(range(count), count=4, length=20_000)
    outputs = [
        call_function.bind(delegate_pieces, [x[column] for x in scenes]) for column in range(4)
    ]
    run = client.submit(outputs)
    expected = np.arange(4 * count).reshape(count, 4).T[..., None]
    expected[:, 0] += 1000
    assert run.result(TIMEOUT_S) == expected.tolist()
    readers = [task for task in run.list_tasks() if task.name == "list_first_values"]
    assert sum(len({*x.inputs} - {x.parent_index}) for x in readers) == 4 * (count - 1)


def test_reuse_compares_keys_and_replay_takes_the_items(client):
    def build_outputs(columns):
        scenes = split_scene.map(range(3), count=4, length=LENGTH)
        return [list_first_values.bind([scene[column] for scene in scenes]) for column in columns]

    first_run = client.submit(build_outputs([0, 1]))
    first_run.result(TIMEOUT_S)
    run = client.submit(build_outputs([2, 1]), reuse=first_run)
    assert run.result(TIMEOUT_S) == [[2, 6, 10], [1, 5, 9]]
    readers = [task for task in run.list_tasks() if task.name == "list_first_values"]
    assert [task.is_reused for task in readers] == [False, True]
    assert run.replay_task(readers[0].index) == [2, 6, 10]


def test_result_and_checkpoint_in_parts_load_whole(client):
    node = call_function.options(checkpoint=True).bind(build_mixed_dict)
    run = client.submit([node, describe_values.bind(node["red"], node[DAY])])
    value, descriptions = run.result(TIMEOUT_S)
    assert list(value) == list(expected := build_mixed_dict())
    assert describe_values(*value.values()) == describe_values(
        *caravel.run_sequential(node).values()
    )
    assert descriptions == describe_values(expected["red"], expected[DAY])


def test_exchange_of_three_times_the_memory_reads_parts_of_spill_files():
    memory_limit, count = 16 << 20, 24
    with (
        caravel.LocalCluster(workers=2, slots=1, replicas=1, memory_limit=memory_limit) as cluster,
        cluster.connect() as client,
    ):
        total_size = 3 * 2 * memory_limit
        outputs, expected = build_exchange(count, count, total_size // 4 // count**2)
        assert client.submit(outputs).result(TIMEOUT_S) == expected
        assert sum_metric(cluster, "spilled_bytes_total") > total_size / 2
        assert sum_metric(cluster, "received_bytes_total") < 1.5 * total_size
        wait_until_released(cluster)


@pytest.mark.filterwarnings("ignore:run .* failed with allow_failure")
def test_item_of_an_allowed_failure_is_that_failure(client):
    node = call_function.options(allow_failure=True).bind(operator.truediv, 1, 0)
    items = [node["red"], node[call_function.bind(str, "nir")], node[0][1], node[1:]]
    results, first_result = client.submit([call_function.bind(list, items), node[2]]).result(
        TIMEOUT_S
    )
    assert [item.error_type for item in (*results, first_result)] == ["ZeroDivisionError"] * 5


def test_allowed_failure_of_a_reader_does_not_cover_an_absent_item(client):
    reader = describe_values.options(allow_failure=True).bind(call_function.bind(dict)["red"])
    with pytest.raises(caravel.RunFailedError, match="KeyError"):
        client.submit(reader).result(TIMEOUT_S)
