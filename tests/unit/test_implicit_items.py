"""The compiler gives an exchange's items no entries, and its plan equals the one with them."""

import pytest

import caravel
from caravel.graph.compiler import compile_outputs
from caravel.graph.item_edges import ItemEdges
from caravel.graph.nodes import create_item_node
from caravel.graph.traversal import OrderedGraph
from caravel.protocol.limits import MAX_NARROW_DEGREE

WIDTH = MAX_NARROW_DEGREE + 2


@caravel.task
def list_values(*values):
    return values


def bind_chain(node, length):
    for _ in range(length):
        node = list_values.bind(node)
    return node


def bind_exchange(get_item=lambda tile, row, column: tile[column], tiles=None, reader_count=6):
    tiles = tiles or list_values.map(range(WIDTH))
    columns = [
        [get_item(tile, row, column) for row, tile in enumerate(tiles)]
        for column in range(reader_count)
    ]
    return [bind_chain(column, 2) for column in columns], columns, tiles


def create_unpositioned_item(tile, row, column):
    node = create_item_node(tile, column, None)
    node.has_position = row % 2 == 0
    return node


def bind_later_use(bind_use):
    readers, columns, tiles = bind_exchange()
    return [*readers[:4], bind_use(columns[2], tiles), *readers[4:]]


def bind_uneven_exchange(depth, reader_depth=0):
    """Without its items, the last task's inputs differ in depth by one less."""
    tiles = list_values.map(range(WIDTH))
    tiles[-1] = bind_chain(tiles[-1], depth)
    readers, _, _ = bind_exchange(tiles=tiles)
    last_node = list_values.bind(list_values.bind(), bind_chain(readers[-1], reader_depth))
    return [bind_chain(readers[:-1], 9), last_node] if depth else [*readers[:-1], last_node]


GRAPH_BUILDERS = {
    "string keys": lambda: bind_exchange(lambda tile, row, column: tile[f"band {column}"])[0],
    "rotated keys": lambda: bind_exchange(lambda tile, row, column: tile[(row + column) % 6])[0],
    "no positions": lambda: bind_exchange(create_unpositioned_item)[0],
    "two stages": lambda: bind_exchange(tiles=bind_exchange(reader_count=WIDTH)[0])[0],
    "few items": lambda: bind_exchange(reader_count=3)[0],
    "second reader": lambda: bind_later_use(lambda column, tiles: list_values.bind(column)),
    "item is an output": lambda: bind_later_use(lambda column, tiles: column[3]),
    "item of an item": lambda: bind_later_use(lambda column, tiles: column[3][0]),
    "whole reader": lambda: bind_later_use(lambda column, tiles: list_values.bind(tiles[1])),
    "narrow reader": lambda: bind_later_use(
        lambda _, tiles: list_values.bind(tiles[1][9], tiles[2])
    ),
    "slice": lambda: bind_later_use(lambda column, tiles: tiles[1][:2]),
    "deep producer": lambda: bind_uneven_exchange(9),
    "depth at the threshold": lambda: bind_uneven_exchange(0, reader_depth=4),
    "depth over the threshold": lambda: bind_uneven_exchange(0, reader_depth=5),
}


@pytest.mark.parametrize("name", GRAPH_BUILDERS)
def test_plan_equals_that_with_an_entry_for_each_item(monkeypatch, name):
    outputs = GRAPH_BUILDERS[name]()
    plan = compile_outputs(outputs).plan
    monkeypatch.setattr(OrderedGraph, "_add_implicit_items", lambda graph, nodes: None)
    expected_plan = compile_outputs(outputs).plan
    # Each compilation captures the context, which another thread's import can extend.
    for field_name in plan.__struct_fields__:
        if field_name.endswith(("indices", "offsets", "positions", "arguments")):
            assert getattr(plan, field_name) == getattr(expected_plan, field_name), field_name
    assert [(item.function_blob_id, item.item_readers) for item in plan.templates] == [
        (item.function_blob_id, item.item_readers) for item in expected_plan.templates
    ]


@pytest.mark.parametrize("depth", range(10))
def test_only_the_first_reader_has_entries_for_its_items(monkeypatch, depth):
    entry_counts, initialize_edges = [], ItemEdges.__post_init__
    monkeypatch.setattr(
        ItemEdges,
        "__post_init__",
        lambda edges: entry_counts.append(len(edges.nodes)) or initialize_edges(edges),
    )
    readers, _, _ = bind_exchange()
    plan = compile_outputs([bind_chain(reader, depth) for reader in readers]).plan
    assert entry_counts == [plan.task_count + WIDTH]
