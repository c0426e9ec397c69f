"""Converts a graph of the form `{key: (function, *args)}` to nodes."""

import operator
from collections.abc import Hashable, Iterable, Mapping
from typing import Any, TypeVar

from caravel.graph.nodes import Node, Task, task
from caravel.protocol.errors import GraphError, UnknownKeyError

T = TypeVar("T")


def return_value(value: T) -> T:
    return value


def convert_keyed_graph(graph: Mapping[Any, Any], keys: Any, task_options: dict[str, Any]) -> Any:
    """Return the nodes of `keys`: one key, or nested lists of keys."""
    if not isinstance(graph, Mapping):
        raise GraphError(f"graph must be {{key: (function, *args)}}, not {type(graph).__name__}")
    converter = _KeyedGraphConverter(graph, task_options)
    outputs = converter.build_outputs(keys)
    converter.fill_arguments()
    return outputs


def bind_keyed_graph(graph: Mapping[Any, Any], keys: Any, task_options: dict[str, Any]) -> Any:
    """Like `convert_keyed_graph`, and copy the arguments of each node as `bind` does."""
    outputs = convert_keyed_graph(graph, keys, task_options)
    visited_ids: set[int] = set()
    # A node is bound after its inputs, whose code it needs. The compiler reports a cycle.
    stack: list[tuple[Any, bool]] = [(outputs, False)]
    while stack:
        value, has_bound_inputs = stack.pop()
        if has_bound_inputs:
            node = value.task.bind(*value.arguments)
            value.arguments, value.binding = node.arguments, node.binding
            value.output_roots = node.output_roots
        elif id(value) not in visited_ids:
            visited_ids.add(id(value))
            if is_node := type(value) is Node:
                stack.append((value, True))
            items = value.arguments if is_node else value
            stack += [(item, False) for item in reversed(items) if _is_unbound_input(item)]
    return outputs


def _is_unbound_input(value: Any) -> bool:
    return type(value) is list or (type(value) is Node and value.binding is None)


class _KeyedGraphConverter:
    """Creates each node before its arguments, so that it never recurses along dependencies."""

    def __init__(self, graph: Mapping[Any, Any], task_options: dict[str, Any]) -> None:
        self._graph = graph
        self._task_options = task_options
        self._nodes: dict[Hashable, Node[Any]] = {}
        self._unfilled_nodes: list[Node[Any]] = []
        # Each entry holds the original object, so that its `id` is not reused.
        self._tasks: dict[int, tuple[Task[..., Any], object]] = {}
        self._lists: dict[int, tuple[list[Any], object]] = {}

    def build_outputs(self, keys: Any) -> Any:
        """Only lists nest in `keys`: a tuple is a key."""
        if isinstance(keys, list):
            return list(map(self.build_outputs, keys))
        if not _is_key(keys, self._graph):
            raise UnknownKeyError(
                f"key={keys!r:.200} is not in the graph; pass a key or a list of keys"
            )
        return self._get_node(keys)

    def _get_node(self, key: Hashable) -> Node[Any]:
        node = self._nodes.get(key)
        if node is None:
            call = self._graph[key]
            if not (type(call) is tuple and call and callable(call[0])):
                call = return_value, call
            entry = self._tasks.get(id(call[0]))
            if entry is None:
                entry = self._tasks[id(call[0])] = task(call[0], **self._task_options), call[0]
            node = self._nodes[key] = Node(entry[0], call[1:], (), key)
            self._unfilled_nodes.append(node)
        return node

    def fill_arguments(self) -> None:
        while self._unfilled_nodes:
            node = self._unfilled_nodes.pop()
            node.arguments = tuple(self._convert_values(node.arguments))

    def _convert_values(self, values: Iterable[Any]) -> list[Any]:
        graph, items = self._graph, []
        for value in values:
            if type(value) is list:
                value = self._convert_list(value)
            elif _is_key(value, graph):
                value = self._get_node(value)
            items.append(value)
        return items

    def _convert_list(self, value: list[Any]) -> list[Any]:
        if id(value) not in self._lists:
            # A list without keys stays the same object, also while it contains itself.
            self._lists[id(value)] = value, value
            items = self._convert_values(value)
            if any(map(operator.is_not, items, value)):
                self._lists[id(value)] = items, value
        return self._lists[id(value)][0]


def _is_key(value: object, graph: Mapping[Any, Any]) -> bool:
    try:
        return value in graph
    except (TypeError, ValueError):  # Unhashable.
        return False
