"""Finds a graph's tasks, in depth-first topological order, and encodes their arguments."""

from collections.abc import Collection, Iterable, Iterator
from typing import Any

from caravel.graph.nodes import Node
from caravel.protocol.errors import GraphError, GraphTooLargeError, SerializationError
from caravel.protocol.limits import MAX_EDGE_COUNT, MAX_TASK_COUNT
from caravel.serialization.arguments.encoder import ArgumentEncoder, InputBinder
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import serialize_value

_IN_PROGRESS = -1
_MAX_REPORTED_CYCLE_LENGTH = 10

_EncodedCall = tuple[bytes, Collection[Node[Any]], Collection[int]]


class OrderedGraph:
    """The ancestors of `output_nodes`. Each list but `literal_blobs` has one item for each task."""

    def __init__(
        self,
        output_nodes: Iterable[Node[Any]],
        references: ReferenceCollector,
        bind_input: InputBinder | None = None,
    ) -> None:
        self._encoder = ArgumentEncoder(references, bind_input)
        self._references = references
        self.generators: dict[Node[Any], dict[int, int]] = {}  # In arguments: keys by `id`.
        self.task_indices: dict[Node[Any], int] = {}
        self.nodes: list[Node[Any]] = []
        self.arguments: list[bytes] = []
        self.input_indices: list[list[int]] = []
        self.literal_indices: list[tuple[int, ...]] = []
        self.literal_blobs = self._encoder.literal_table.blobs
        for node in output_nodes:
            if node not in self.task_indices:
                self.add_ancestors(node)
        check_limit("task_count", len(self.nodes), MAX_TASK_COUNT)
        check_limit("edge_count", sum(map(len, self.input_indices)), MAX_EDGE_COUNT)

    def prepend_argument(self, task_index: int, value: object) -> None:
        """Give a task another first argument, which must contain no node."""
        node = self.nodes[task_index]
        self.arguments[task_index], _, literal_indices = self._encoder.encode_arguments(
            (value, *node.arguments), node.keyword_names
        )
        self.literal_indices[task_index] = tuple(literal_indices)

    def add_ancestors(self, output_node: Node[Any]) -> None:
        task_indices = self.task_indices
        stack = [self._enter_node(output_node)]
        while stack:
            for input_node in stack[-1][2]:
                input_index = task_indices.get(input_node)
                if input_index is None:
                    stack.append(self._enter_node(input_node))
                    break
                if input_index == _IN_PROGRESS:
                    raise _build_cycle_error([frame[0] for frame in stack], input_node)
            else:
                node, (arguments, input_nodes, literal_indices), _ = stack.pop()
                task_indices[node] = len(self.nodes)
                self.nodes.append(node)
                self.arguments.append(arguments)
                self.input_indices.append([task_indices[item] for item in input_nodes])
                self.literal_indices.append(tuple(literal_indices) if literal_indices else ())

    def _enter_node(self, node: Node[Any]) -> tuple[Node[Any], _EncodedCall, Iterator[Node[Any]]]:
        self.task_indices[node] = _IN_PROGRESS
        try:
            call = self._encoder.encode_arguments(node.arguments, node.keyword_names)
        except Exception as error:
            raise build_serialization_error(f"an argument of {node!r}", error) from error
        if self._references.generators:
            self.generators[node] = self._references.take_generators()
        return node, call, iter(call[1])


def check_limit(name: str, value: int, limit: int) -> None:
    if value > limit:
        raise GraphTooLargeError(
            f"{name}={value} exceeds max_{name}={limit}; split the graph into several runs"
        )


def serialize_to_bytes(value: object, references: ReferenceCollector, subject: str) -> bytes:
    return b"".join(serialize_to_segments(value, references, subject))


def serialize_to_segments(
    value: object, references: ReferenceCollector, subject: str
) -> list[bytes | memoryview]:
    """Serialize `value`, or raise an error that names it as `subject`."""
    try:
        return serialize_value(value, references)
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
