"""Finds a graph's tasks, in depth-first topological order, and encodes their arguments."""

import functools
import itertools
import operator
from collections.abc import Collection, Iterator
from typing import Any

from caravel.graph.item_edges import ItemEdges
from caravel.graph.nodes import NODE_TYPES, Node
from caravel.graph.task_order import MIN_DEPTH_DIFFERENCE, is_unbalanced, sort_deepest_first
from caravel.protocol.errors import GraphError, GraphTooLargeError, SerializationError
from caravel.protocol.limits import (
    MAX_EXPANDED_EDGE_COUNT,
    MAX_NARROW_DEGREE,
    MAX_TASK_COUNT,
)
from caravel.protocol.output_forms import OUTPUT_FORMAT_VERSION, ItemReaders
from caravel.protocol.plan_validation import check_limit
from caravel.serialization.arguments.encoder import ArgumentEncoder, InputBinder
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import serialize_value

_IN_PROGRESS = -1
_MAX_REPORTED_CYCLE_LENGTH = 10
# From this many nodes on, a graph is counted before the rest of it is compiled.
_MIN_COUNTED_NODE_COUNT = 100_000

_get_container = operator.attrgetter("container")

_EncodedCall = tuple[bytes, Collection[Node[Any]], Collection[int]]


class OrderedGraph:
    """The ancestors of `output_nodes`. Each list but `literal_blobs` has one item for each task."""

    def __init__(
        self,
        output_nodes: Collection[Node[Any]],
        references: ReferenceCollector,
        bind_input: InputBinder | None = None,
        has_item_edges: bool = True,
    ) -> None:
        """Without `has_item_edges`, each `node[key]` is a task."""
        # `run_sequential` passes values instead. A task's position selects its seed, so these
        # placeholders must not change the order of the others.
        self._placeholders: set[Node[Any]] = set()

        def bind_placeholder(position: int) -> Any:
            assert bind_input is not None
            node: Any = bind_input(position)
            self._placeholders.update([node] if node.container is None else [node, node.container])
            return node

        self._encoder = ArgumentEncoder(references, bind_input and bind_placeholder)
        self._references = references
        self.generators: dict[Node[Any], dict[int, tuple[int, object]]] = {}  # In arguments.
        self.task_indices: dict[Node[Any], int] = {}
        self.nodes: list[Node[Any]] = []
        self.arguments: list[bytes] = []
        self.input_indices: list[list[int]] = []
        self.literal_indices: list[tuple[int, ...]] = []
        self.literal_blobs = self._encoder.literal_table.blobs
        self._is_deep = False  # Shallow graphs skip the cost of computing depths.
        self.seed_positions: list[int] = []  # See `Plan`.
        self.item_readers: dict[Node[Any], ItemReaders] = {}
        # By container, its `node[key]` with literal keys, also those that are no tasks.
        self.item_nodes: dict[Node[Any], list[Node[Any]]] = {}
        self.selecting_nodes: list[Node[Any]] = []  # They take items for which no task exists.
        # By the index of a reader in an exchange, its items. They would precede it in the lists,
        # but have no entries, and its row has their containers. See journal/item-edges.md.
        self._implicit_items: dict[int, list[Node[Any]]] = {}
        self._implicit_nodes: set[Node[Any]] = set()
        self._exchange_row: list[int] = []  # Consecutive readers of an exchange share one list.
        self._get_single_row = functools.cache(lambda index: [index])
        self._defers_items = has_item_edges  # Most items need no arguments of their own.
        self.add_ancestors(output_nodes)
        self._defers_items = False
        self._implicit_nodes.clear()
        has_items = bool(self._implicit_items) or (
            Node.was_indexed and any(node.key_id is not None for node in self.nodes)
        )
        if not has_items:
            self._check_size()
        if self._is_deep:
            self._sort_tasks(output_nodes)
        if has_items and has_item_edges:
            self._replace_item_tasks(output_nodes)
            self._check_size()

    def _sort_tasks(self, output_nodes: Collection[Node[Any]]) -> None:
        if self._implicit_items:
            if not (self._placeholders or is_unbalanced(self.input_indices, self._implicit_items)):
                return
            self._expand_implicit_items()
        output_indices = [self.task_indices[node] for node in output_nodes]
        rows = self.input_indices
        if skipped := {self.task_indices[node] for node in self._placeholders}:
            rows = [[item for item in row if item not in skipped] for row in rows]
        if old_indices := sort_deepest_first(rows, output_indices):
            self._reorder_tasks([*sorted(skipped), *old_indices])

    def _check_size(self) -> None:
        check_task_count(len(self.nodes))
        edge_count = sum(map(len, self.input_indices))
        check_limit("expanded_edge_count", edge_count, MAX_EXPANDED_EDGE_COUNT)

    def _replace_item_tasks(self, output_nodes: Collection[Node[Any]]) -> None:
        output_indices = {self.task_indices[node] for node in output_nodes}
        edges = ItemEdges(self.nodes, self.input_indices, output_indices, self._implicit_items)
        if edges.keeps_implicit_items():
            self._expand_implicit_items()
            self._replace_item_tasks(output_nodes)
            return
        input_indices, arguments, literal_indices = [], [], []
        for index in edges.kept_indices:
            data, literals = self.arguments[index], self.literal_indices[index]
            if not data:
                data, _, blob_indices = self._encode_call(self.nodes[index])
                literals = tuple(blob_indices)
            row, data = edges.rewrite_task(index, data)
            input_indices.append(row)
            arguments.append(data)
            literal_indices.append(literals)
        self.item_readers, self.item_nodes = edges.describe_readers(), edges.group_item_nodes()
        self.selecting_nodes = edges.list_selecting_nodes()
        if len(edges.kept_indices) < len(self.nodes) or self._implicit_items:
            self.seed_positions = edges.list_seed_positions()
        self.nodes = list(map(self.nodes.__getitem__, edges.kept_indices))
        self.task_indices = {node: index for index, node in enumerate(self.nodes)}
        self.input_indices, self.arguments = input_indices, arguments
        self.literal_indices, self._implicit_items = literal_indices, {}

    def _encode_call(self, node: Node[Any]) -> _EncodedCall:
        try:
            return self._encoder.encode_arguments(node.arguments, node.keyword_names)
        except Exception as error:
            raise build_serialization_error(f"an argument of {node!r}", error) from error

    def _reorder_tasks(self, old_indices: list[int]) -> None:
        new_indices = {old_index: index for index, old_index in enumerate(old_indices)}
        self.nodes = [self.nodes[index] for index in old_indices]
        self.task_indices = {node: index for index, node in enumerate(self.nodes)}
        self.arguments = [self.arguments[index] for index in old_indices]
        self.literal_indices = [self.literal_indices[index] for index in old_indices]
        self.input_indices = [
            [new_indices[item] for item in self.input_indices[index]] for index in old_indices
        ]

    def add_ancestors(self, output_nodes: Collection[Node[Any]]) -> None:
        task_indices, nodes, references = self.task_indices, self.nodes, self._references
        # A frame has a node, its call, and the unvisited inputs of the node below it.
        stack: list[tuple[Node[Any], _EncodedCall, Iterator[Node[Any]]]] = []
        pending_nodes, is_counted, implicit_nodes = iter(output_nodes), False, self._implicit_nodes
        while (node := next(pending_nodes, None)) is not None or stack:
            row = None
            if node is None:
                node, call, pending_nodes = stack.pop()
            elif node in task_indices:
                if task_indices[node] == _IN_PROGRESS:
                    raise _build_cycle_error([frame[0] for frame in stack], node)
                continue
            elif implicit_nodes and node in implicit_nodes:  # It has a second use.
                self._expand_implicit_items()
                continue
            else:
                if not is_counted and (
                    len(task_indices) + len(implicit_nodes) >= _MIN_COUNTED_NODE_COUNT
                ):
                    _check_ancestor_count(output_nodes)
                    is_counted = True
                if node.container is not None and self._defers_items:
                    call = b"", (node.container,), ()
                else:
                    call = self._encode_call(node)
                if references.generators:
                    self.generators[node] = references.take_generators()
                if call[1]:
                    task_indices[node] = _IN_PROGRESS
                    stack.append((node, call, pending_nodes))
                    if len(stack) == MIN_DEPTH_DIFFERENCE:
                        self._is_deep |= not self._placeholders.issuperset(call[1])
                    # Otherwise the frame of an item would show that the graph is deep.
                    may_skip = len(call[1]) > MAX_NARROW_DEGREE and (
                        self._is_deep or len(stack) + 1 != MIN_DEPTH_DIFFERENCE
                    )
                    if not (may_skip and (row := self._add_implicit_items(call[1]))):
                        pending_nodes = iter(call[1])
                        continue
                    stack.pop()
            arguments, input_nodes, literal_indices = call
            task_indices[node] = len(nodes)
            nodes.append(node)
            if self.seed_positions:
                self.seed_positions.append(self.seed_positions[-1] + 1)
            self.arguments.append(arguments)
            self.input_indices.append(
                row or (list(map(task_indices.__getitem__, input_nodes)) if input_nodes else [])
            )
            self.literal_indices.append(tuple(literal_indices) if literal_indices else ())

    def _add_implicit_items(self, nodes: Collection[Node[Any]]) -> list[int] | None:
        """Return the containers' indices if all `nodes` are new items of known tasks."""
        if not self._defers_items or _get_container(next(iter(nodes))) is None:
            return None
        row: list[Any] = list(map(self.task_indices.get, map(_get_container, nodes)))
        if row != self._exchange_row:
            if None in row or _IN_PROGRESS in row:
                return None
            self._exchange_row = row
        if not (
            self._implicit_nodes.isdisjoint(nodes) and self.task_indices.keys().isdisjoint(nodes)
        ):
            return None
        self._implicit_nodes.update(nodes)
        self._implicit_items[len(self.nodes)] = list(nodes)
        return self._exchange_row

    def _expand_implicit_items(self) -> None:
        """Give each implicit item its entries, which moves the tasks from the first reader on."""
        start, new_indices = min(self._implicit_items), dict[int, int]()
        columns: list[list[Any]] = [
            self.nodes,
            self.arguments,
            self.input_indices,
            self.literal_indices,
        ]
        entries = zip(*[column[start:] for column in columns], strict=True)
        for column in columns:
            del column[start:]
        for old_index, (node, arguments, old_row, literal_indices) in enumerate(entries, start):
            row: list[Any] = list(map(new_indices.get, old_row, old_row))
            if items := self._implicit_items.pop(old_index, None):
                self.input_indices += map(self._get_single_row, row)
                row = list(range(len(self.nodes), len(self.nodes) + len(items)))
                self.task_indices.update(zip(items, row, strict=True))
                self.nodes += items
                self.arguments += [b""] * len(items)
                self.literal_indices += [()] * len(items)
            new_indices[old_index] = self.task_indices[node] = len(self.nodes)
            for column, value in zip(columns, (node, arguments, row, literal_indices), strict=True):
                column.append(value)
        self._implicit_nodes.clear()


def _check_ancestor_count(output_nodes: Collection[Node[Any]]) -> None:
    """Refuse a graph that is far too large, at a tenth of the time and memory of its compilation.

    This follows only nodes and lists of nodes, and counts no item as a task.
    """
    visited_nodes, item_count = set[Node[Any]](), 0
    pending_values: list[Any] = list(output_nodes)
    while pending_values and len(visited_nodes) <= MAX_TASK_COUNT:
        if type(value := pending_values.pop()) is list:
            names, defaults = itertools.repeat("container"), itertools.repeat(None)
            if None in (containers := set(map(getattr, value, names, defaults))):
                pending_values += value
            else:
                pending_values += containers - visited_nodes
                item_count += len(value)
                check_limit("expanded_edge_count", item_count, MAX_EXPANDED_EDGE_COUNT)
        elif type(value) in NODE_TYPES and value not in visited_nodes:
            if value.key_id is None:
                visited_nodes.add(value)
            pending_values += value.arguments
    if len(visited_nodes) > MAX_TASK_COUNT:
        raise GraphTooLargeError(
            f"the graph's task_count exceeds max_task_count={MAX_TASK_COUNT}; split it into "
            "several runs"
        )


def check_task_count(task_count: int) -> None:
    check_limit("task_count", task_count, MAX_TASK_COUNT)


def serialize_to_bytes(
    value: object, references: ReferenceCollector, subject: str, is_output: bool = False
) -> bytes:
    return b"".join(serialize_to_segments(value, references, subject, is_output))


def serialize_to_segments(
    value: object, references: ReferenceCollector, subject: str, is_output: bool = False
) -> list[bytes | memoryview]:
    """Serialize `value`, or raise an error that names it as `subject`."""
    try:
        return serialize_value(
            value, references, is_output, OUTPUT_FORMAT_VERSION if is_output else 0
        )
    except Exception as error:
        raise build_serialization_error(subject, error) from error


def build_serialization_error(subject: str, cause: Exception) -> Exception:
    if isinstance(cause, GraphError | SerializationError):
        return type(cause)(f"in {subject}: {cause}")
    return SerializationError(
        f"cannot serialize {subject}: {type(cause).__name__}: {cause}; create files, datasets, "
        "connections and locks inside the task that uses them"
    )


def _build_cycle_error(path: list[Node[Any]], repeated_node: Node[Any]) -> GraphError:
    cycle = path[path.index(repeated_node) :]
    text = " -> ".join(map(repr, [*cycle, repeated_node][:_MAX_REPORTED_CYCLE_LENGTH]))
    return GraphError(f"the graph has a cycle of length {len(cycle)}: {text}")
