"""Serializes the functions of a graph."""

import collections
import functools
import itertools
import operator
import types
from collections.abc import Hashable
from typing import Any

from caravel.graph.nodes import Task
from caravel.graph.traversal import OrderedGraph, serialize_to_segments
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import MIB
from caravel.serialization.generators import call_and_check_generators
from caravel.serialization.modules.environment_spec import ShippedModule
from caravel.serialization.modules.source_scan import list_seeded_generators
from caravel.serialization.pickler import CodeReferences
from caravel.serialization.values import deserialize_value

_MAX_REPEATED_BUFFER_SIZE = 16 * MIB


class _DeferredCall:
    """Loads as `function(*arguments)`."""

    def __init__(self, function: object, *arguments: object) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


class FunctionTable:
    """Serializes each function once, also if several tasks wrap it."""

    def __init__(self, graph: OrderedGraph, references: CodeReferences) -> None:
        self._graph = graph
        self._references = references
        self.node_tasks = [node.task for node in graph.nodes]
        self._keys = {item: _get_key(item.function) for item in dict.fromkeys(self.node_tasks)}
        self._tasks = {key: item for item, key in self._keys.items()}
        self._segment_digests: dict[Hashable, tuple[bytes, ...]] = {}
        self._segments: dict[bytes, bytes | memoryview] = {}  # By digest.
        self._generators: dict[Hashable, dict[int, object]] = {}
        for key, item in self._tasks.items():
            self._serialize_function(key, item.get_portable_function())

    def list_functions(self) -> list[tuple[Task[..., Any], bytes]]:
        data = {
            digests: b"".join(map(self._segments.__getitem__, digests))
            for digests in set(self._segment_digests.values())
        }
        return [(item, data[self._segment_digests[key]]) for item, key in self._keys.items()]

    def share_repeated_buffers(self) -> None:
        """Store an array once, also if each task has its own closure or partial that holds it.

        Such a function becomes an argument of `operator.call`, since arguments share their parts.
        """
        if all(len(digests) == 1 for digests in self._segment_digests.values()):
            return
        keys = [self._keys[item] for item in self.node_tasks]
        call_counts = collections.Counter(map(self._segment_digests.__getitem__, keys))
        digests_by_task_index = {
            task_index: digests
            for task_index, digests in enumerate(map(self._segment_digests.__getitem__, keys))
            if len(digests) > 1 and call_counts[digests] == 1
        }
        counts = collections.Counter(itertools.chain(*digests_by_task_index.values()))
        repeated_size = sum(len(self._segments[item]) * (counts[item] - 1) for item in counts)
        if repeated_size <= _MAX_REPEATED_BUFFER_SIZE:
            return
        segments = {digest: bytes(self._segments[digest]) for digest in counts}
        for task_index, digests in digests_by_task_index.items():
            # A long list would be pickled as one part.
            parts = collections.deque(map(segments.__getitem__, digests))
            data = _DeferredCall(bytearray.join, bytearray(), parts)
            self._graph.prepend_argument(task_index, _DeferredCall(deserialize_value, data))
            self._serialize_function(keys[task_index], operator.call)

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
        segments = serialize_to_segments(function, self._references, subject)
        digests = self._segment_digests[key] = tuple(map(compute_digest, segments))
        self._segments.update(zip(digests, segments, strict=True))
        self._generators[key] = self._references.take_generators()


def _get_key(function: object) -> Hashable:
    """Each access to a method creates a new object, but its instance is serialized only once."""
    if type(function) is types.MethodType:
        return id(function.__func__), id(function.__self__)
    return id(function)
