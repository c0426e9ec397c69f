"""Classes that a task defines, and that the tasks of its returned graph use."""

import collections
import dataclasses
import enum
import operator

import pytest

import caravel
from caravel.serialization.values import serialize_value
from tests.support import run_caravel

ROW_OFFSET = 100


@caravel.task
def build_tiles(factor, cpus):
    class Cover(enum.Enum):
        WATER = 1

    window_class = collections.namedtuple("Window", "row column")

    @dataclasses.dataclass
    class Tile:
        cover: Cover
        window: tuple

        def scale_row(self):
            return self.window.row * factor + ROW_OFFSET

    def create_tile():
        return Tile(Cover.WATER, window_class(2, 3))

    def check_tile(tile):
        return type(tile) is Tile, tile.cover is Cover.WATER, type(tile.window) is window_class

    tile = caravel.task(create_tile, cpus=cpus).bind()
    return {"tile": tile, "checks": caravel.task(check_tile).bind(tile)}


def scale_rows(results):
    return [result["tile"].scale_row() for result in results]


# Another value of `cpus` selects another executor than the one that defined the classes.
@pytest.mark.parametrize("cpus", [1, 2])
def test_classes_keep_their_identity_and_closures(client, cpus):
    nodes = [build_tiles.bind(factor, cpus) for factor in range(12)]
    outputs = nodes, caravel.task(scale_rows).bind(nodes)
    for results, rows in client.submit(outputs).result(60), caravel.run_sequential(outputs):
        assert set(map(operator.itemgetter("checks"), results)) == {(True, True, True)}
        assert rows == scale_rows(results) == list(range(100, 124, 2))


def test_task_reads_its_own_class_from_a_nested_run(cluster, client, tmp_path):
    def check_nested_result(cluster_file):
        cover_class = enum.Enum("Cover", "WATER")
        with caravel.connect(cluster_file) as nested_client:
            run = nested_client.submit(caravel.task(lambda: cover_class.WATER).bind())
            return run.result(60) is cover_class.WATER

    user_file = str(tmp_path / "ada.toml")
    arguments = "user", "issue", "ada", "--output", user_file
    run_caravel(*arguments, "--cluster", str(cluster.cluster_file))
    assert client.submit(caravel.task(check_nested_result).bind(user_file)).result(60)


@caravel.task
def create_pairs(factor, returns_graph):
    class Cover(enum.Enum):
        WATER = 1

    @dataclasses.dataclass
    class Tile:
        row: int

        def scale_row(self):
            return self.row * factor

    def create_pair():
        return Cover.WATER, Tile(2)

    return [caravel.task(create_pair).bind() if returns_graph else create_pair() for _ in range(2)]


@caravel.task
def forward_through_graph(pair):
    return caravel.task(tuple).bind(pair)


@pytest.mark.parametrize("returns_graph", [False, True])
def test_inputs_and_outputs_share_a_class(client, returns_graph):
    pairs = create_pairs.bind(3, returns_graph)
    first, second = (caravel.task(operator.getitem).bind(pairs, index) for index in range(2))
    third = forward_through_graph.bind(second)
    checks = [caravel.task(operator.eq).bind(first, other) for other in (second, third)]
    *outputs, results = client.submit([first, second, third, checks]).result(60)
    assert results == [True, True]
    assert outputs[0] == outputs[1] == outputs[2]


@pytest.mark.parametrize("returns_graph", [False, True])
def test_classes_with_different_closures_are_not_merged(client, returns_graph):
    scale = caravel.task(lambda outputs: [pairs[0][1].scale_row() for pairs in outputs])
    node = scale.bind([create_pairs.bind(factor, returns_graph) for factor in range(3)])
    assert client.submit(node).result(60) == [0, 2, 4]


def test_classes_that_successors_change_differently_are_not_merged(client):
    @caravel.task
    def create_settings():
        class Settings:
            scale = 1
            offsets = []

        return Settings()

    @caravel.task
    def change_settings(settings, scale, offset):
        type(settings).scale = scale
        settings.offsets.append(offset)
        return settings

    read_settings = caravel.task(lambda items: [(item.scale, *item.offsets) for item in items])
    expected = [(2, 0), (3, 0), (1, 4), (1, 5)]
    nodes = [change_settings.bind(create_settings.bind(), *values) for values in expected]
    assert client.submit(read_settings.bind(nodes)).result(60) == expected


def test_equal_executions_give_equal_bytes():
    def serialize_member():
        return b"".join(serialize_value(enum.Enum("Cover", "WATER").WATER))

    assert serialize_member() == serialize_member()


def test_defining_executor_gives_the_bytes_of_other_executors(client):
    def build_graph():
        window_class = collections.namedtuple("Window", "row")
        tile_class = dataclasses.make_dataclass("Tile", ["window"])

        def serialize_tile():
            return b"".join(serialize_value(tile_class(window_class(1))))

        return [caravel.task(serialize_tile, cpus=cpus).bind() for cpus in (1, 1, 1, 2)]

    assert len(set(client.submit(caravel.task(build_graph).bind()).result(60))) == 1
