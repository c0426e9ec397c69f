"""The function of each task of a graph, with its state."""

import collections
import operator
from collections.abc import Hashable
from typing import Any

from caravel.graph.deferred_readers import narrow_deferred_keys
from caravel.graph.nodes import Binding, Node, copied_keys
from caravel.graph.sent_generators import SentGenerators
from caravel.graph.traversal import OrderedGraph, build_serialization_error
from caravel.serialization.modules.code_paths import GlobalPath
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.randomness.item_generators import (
    ItemKey,
    encode_item_key,
    get_slice_bounds,
    is_storable_key,
)
from caravel.serialization.shared_state import shared_state
from caravel.serialization.task_state.capture import FunctionCapture, intern_roots
from caravel.serialization.task_state.constant_names import merge_constants, omit_ambiguous_names
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.stored_function import decode_function, encode_function


class FunctionTable:
    """Captures the functions of the nodes that `bind` did not create, and verifies them all."""

    def __init__(
        self,
        graph: OrderedGraph,
        references: ReferenceCollector,
        sent_generators: SentGenerators | None = None,
    ) -> None:
        self._graph = graph
        bindings = [node.binding for node in graph.nodes]
        if None in bindings:
            bindings = self._bind_remaining_nodes(references)
        self.bindings: list[Binding] = bindings  # type: ignore[assignment]  # By task index.
        self.distinct_bindings = list(dict.fromkeys(self.bindings))
        self.data: dict[FunctionCapture, bytes] = {}
        for binding in self.distinct_bindings:
            try:
                binding.capture.verify_content()
            except Exception as error:
                subject = f"the function of {binding.task!r}, or a variable that it uses"
                raise build_serialization_error(subject, error) from error
            self.data[binding.capture] = binding.capture.data
        if graph.generators or any(capture.collector.generators for capture in self.data):
            self._add_generator_checks(sent_generators)
        self._add_item_keys()
        if any(capture.collector.deferred_keys for capture in self.data):
            narrow_deferred_keys(graph.nodes, self.bindings, self.data)
            self.distinct_bindings = list(dict.fromkeys(self.bindings))

    def merge_constants(self) -> dict[str, object]:
        """Return by name the constants that the graph's outputs may hold."""
        constant_sets = filter(None, (item.collector.constant_set for item in self.data))
        return omit_ambiguous_names(merge_constants(constant_sets))

    def list_returned_paths(self) -> list[tuple[str, tuple[str, ...]]]:
        """Return the globals of local modules that the graph's outputs may refer to."""
        root_sets = dict.fromkeys(filter(None, (item.output_roots for item in self.data)))
        roots = dict.fromkeys(root for item in root_sets for root in item.roots)
        return [
            (root.module_name, root.names)
            for root in roots
            if isinstance(root, GlobalPath)
            and get_module_kind(root.module_name) is ModuleKind.LOCAL
        ]

    def list_reachable_names(self) -> set[str]:
        """Return the names of the tasks' functions, and all the names in the code that is sent."""
        names = {getattr(capture.function, "__name__", "") for capture in self.data}
        return names.union(*(item.names for key in self.data for item in key.collector.code_paths))

    def _bind_remaining_nodes(self, references: ReferenceCollector) -> list[Binding | None]:
        """Each gets the code of all arguments and of all results, since any may reach it."""
        nodes = self._graph.nodes
        tasks = dict.fromkeys(node.task for node in nodes if node.binding is None)
        captures = [node.binding.capture for node in nodes if node.binding is not None]
        captures += [item.create_binding(()).capture for item in tasks]
        root_sets = [intern_roots(references.roots), *(item.output_roots for item in captures)]
        distinct_sets = tuple(filter(None, dict.fromkeys(root_sets)))
        bindings = {item: item.create_binding(distinct_sets) for item in tasks}
        return [node.binding or bindings[node.task] for node in nodes]

    def _add_generator_checks(self, sent_generators: SentGenerators | None) -> None:
        task_counts = collections.Counter[int]()
        argument_generators = collections.defaultdict[FunctionCapture, set[tuple[int, int]]](set)
        for node, binding in zip(self._graph.nodes, self.bindings, strict=True):
            collector = binding.capture.collector
            arguments = self._graph.generators.get(node, {})
            argument_generators[binding.capture] |= {
                (item_id, key) for item_id, (key, _) in arguments.items()
            }
            all_generators = arguments | {
                id(item): (collector.generator_keys[index], item)
                for index, item in collector.generators
            }
            for item_id, (key, item) in all_generators.items():
                was_sent = sent_generators and sent_generators.add_generator(node, item, key)
                task_counts[item_id] += 2 if was_sent else 1
        for capture, generators in argument_generators.items():
            keys = sorted({key for item_id, key in generators if task_counts[item_id] > 1})
            items = capture.collector.generators
            indices = [
                index
                for index, item in items
                if task_counts[id(item)] > 1 or id(item) in shared_state.generators
            ]
            if (keys or indices) and (stored := decode_function(capture.data)):
                stored.shared_generator_keys, stored.shared_generator_indices = keys, indices
                self.data[capture] = encode_function(stored)

    def _add_item_keys(self) -> None:
        """A generator is shared if it is in several of the items that tasks take."""
        graph = self._graph
        captures = {self.bindings[graph.task_indices[x]].capture for x in graph.selecting_nodes}
        items = {id(container): nodes for container, nodes in graph.item_nodes.items()}
        other_items: dict[int, list[Node[Any]]] = {}
        for node, binding in zip(graph.nodes, self.bindings, strict=True):
            if node.task.function is operator.getitem and len(node.arguments) == 2:
                captures.add(binding.capture)
                if node.key_id is None or not graph.item_nodes:
                    other_items.setdefault(id(node.arguments[0]), []).append(node)
        items |= {key: items.get(key, []) + nodes for key, nodes in other_items.items()}
        rows: dict[Hashable, list[ItemKey]] = {}  # The outputs of an exchange have equal keys.
        for nodes in items.values():
            key_ids = tuple(map(operator.attrgetter("key_id"), nodes))
            if len(nodes) > 1 and key_ids not in rows:
                keys = list(map(_get_item_key, nodes))
                rows[(None, *keys) if None in key_ids else key_ids] = keys
        for capture in captures if rows else ():
            if stored := decode_function(self.data[capture]):
                stored.item_keys = list(rows.values())
                self.data[capture] = encode_function(stored)


def _get_item_key(node: Node[Any]) -> ItemKey:
    if is_storable_key(key := node.arguments[1]):
        return key  # type: ignore[no-any-return]
    if node.container is not None:
        return encode_item_key(key)
    return copied_keys.get(node, get_slice_bounds(key) if type(key) is slice else None)
