"""Values that pickling or message encoding would change behave as they do in the client."""

import dataclasses
import enum
import random

import numpy as np
import pytest

import caravel


@pytest.mark.parametrize("draw_number", [random.random, np.random.rand])
def test_tasks_do_not_share_the_state_of_a_global_generator(client, draw_number):
    draw_from_closure = caravel.task(lambda: draw_number())
    draw_from_argument = caravel.task(lambda function: function())
    nodes = [[draw_from_closure.bind(), draw_from_argument.bind(draw_number)] for _ in range(20)]
    assert len(np.unique(client.submit(nodes).result())) == 40


@pytest.mark.parametrize("generator_type", [random.Random, np.random.RandomState])
def test_seeded_generator_keeps_its_state(client, generator_type):
    node = caravel.task(generator_type(7).random).bind()
    assert client.submit(node).result() == generator_type(7).random()


def test_enum_keeps_member_attributes_and_aliases(client):
    class Band(enum.Enum):
        RED = "B04", 10
        SWIR = "B11", 20
        DEFAULT = RED

        def __init__(self, code, resolution):
            self.resolution = resolution

    class Quality(enum.IntFlag):
        CLEAR = 0
        CLOUD = 1
        SHADOW = 2
        INVALID = 3

    def read_members(band):
        return band.resolution, Band["DEFAULT"], Quality["INVALID"], Quality(0).name, list(Quality)

    node = caravel.task(read_members).bind(Band.SWIR)
    assert client.submit(node).result() == read_members(Band.SWIR)


def test_dataclass_field_still_has_no_default(client):
    tile_type = dataclasses.make_dataclass("Tile", ["path"])
    node = caravel.task(lambda: dataclasses.fields(tile_type)[0].default is dataclasses.MISSING)
    assert client.submit(node.bind()).result()


@pytest.mark.parametrize("text", [np.str_("red"), enum.Enum("Band", {"RED": "red"}, type=str).RED])
def test_subclass_of_str_is_accepted_as_text(cluster, text):
    node = caravel.task(dict, name=text).bind(**{text: 1})
    with cluster.connect(text) as client:
        options = {"name": text, "user": text, "environment_variables": {text: text}, "timeout": 3}
        run = client.submit(node, **options)
        assert run.result() == {"red": 1}
        assert run.list_tasks()[0].name == "red"
        assert client.list_runs(1, user=text, name_prefix=text)[0].id == run.id
        assert client.submit(node, idempotency_key=text).result() == {"red": 1}
