"""Serializes the functions of a graph."""

import collections
import functools
import types
from collections.abc import Hashable
from typing import Any

from caravel.graph.nodes import Task
from caravel.graph.traversal import OrderedGraph, serialize_to_bytes
from caravel.serialization.generators import call_and_check_generators
from caravel.serialization.modules.environment_spec import ShippedModule
from caravel.serialization.modules.source_scan import list_seeded_generators
from caravel.serialization.pickler import CodeReferences


class FunctionTable:
    """Serializes each function once, also if several tasks wrap it."""

    def __init__(self, graph: OrderedGraph, references: CodeReferences) -> None:
        self._graph = graph
        self._references = references
        self.node_tasks = [node.task for node in graph.nodes]
        self._keys = {item: _get_key(item.function) for item in dict.fromkeys(self.node_tasks)}
        self._tasks = {key: item for item, key in self._keys.items()}
        self._data: dict[Hashable, bytes] = {}
        self._generators: dict[Hashable, dict[int, object]] = {}
        for key, item in self._tasks.items():
            self._serialize_function(key, item.get_portable_function())

    def list_functions(self) -> list[tuple[Task[..., Any], bytes]]:
        return [(item, self._data[key]) for item, key in self._keys.items()]

    def add_generator_checks(self, modules: dict[str, ShippedModule]) -> None:
        """Call this after the classes are serialized, since they may hold generators too."""
        graph = self._graph
        global_names = list_seeded_generators(modules)
        is_global = bool(self._references.take_generators() or global_names)
        if len(graph.nodes) == 1 or not any(
            [is_global, graph.generators, *self._generators.values()]
        ):
            return
        task_counts = collections.Counter[int]()
        ids_by_function = collections.defaultdict[Hashable, set[int]](set)
        for node in graph.nodes:
            key = self._keys[node.task]
            generator_ids = {*self._generators[key], *graph.generators.get(node, ())}
            task_counts.update(generator_ids)
            ids_by_function[key] |= generator_ids
        for key, generator_ids in ids_by_function.items():
            shared_ids = frozenset(item for item in generator_ids if task_counts[item] > 1)
            if shared_ids or is_global:
                arguments = self._tasks[key].get_portable_function(), shared_ids, global_names
                self._serialize_function(
                    key, functools.partial(call_and_check_generators, *arguments)
                )

    def _serialize_function(self, key: Hashable, function: object) -> None:
        subject = f"the function of {self._tasks[key]!r}, or a variable that it uses"
        self._data[key] = serialize_to_bytes(function, self._references, subject)
        self._generators[key] = self._references.take_generators()


def _get_key(function: object) -> Hashable:
    """Each access to a method creates a new object, but its instance is serialized only once."""
    if type(function) is types.MethodType:
        return id(function.__func__), id(function.__self__)
    return id(function)
