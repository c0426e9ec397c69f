"""Classes that a task defines, and that the tasks of its returned graph use."""

import collections
import dataclasses
import enum
import operator

import pytest

import caravel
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
