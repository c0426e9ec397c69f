"""The map pipeline of `examples/` as a keyed graph, for Dask and Ray."""

import uuid
from typing import Any

import map_steps
from dask.sizeof import sizeof

import caravel
from benchmarks.workloads.workflow import Graph

# Dask places tasks by input size, and would otherwise count a tile as a few bytes.
sizeof.register(map_steps.Tile, lambda tile: tile.data.nbytes)


def call_step(name: str, list_index: int | None, *arguments: Any) -> map_steps.Tile:
    """Call the step `name`, with the arguments from `list_index` onward collected in a list."""
    if list_index is not None:
        arguments = *arguments[:list_index], list(arguments[list_index:])
    return getattr(map_steps, name)(*arguments)


def convert_nodes(output: caravel.Node[Any]) -> Graph:
    """Flatten each trailing list of nodes, because Ray resolves only top-level arguments."""
    graph: Graph = {}
    keys = {}
    name = f"tile-{uuid.uuid4().hex}"

    def convert_argument(value: Any) -> Any:
        if not isinstance(value, caravel.Node):
            return list(value) if type(value) is tuple else value  # A tuple would be a key.
        if value not in keys:
            arguments, list_index = list(value.arguments), None
            if isinstance(arguments[-1], list):
                list_index = len(arguments) - 1
                arguments[-1:] = arguments[-1]
            call = call_step, value.task.name, list_index, *map(convert_argument, arguments)
            keys[value] = name, len(graph)
            graph[keys[value]] = call
        return keys[value]

    convert_argument(output)
    return graph
