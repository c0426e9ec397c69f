"""Runs a graph in this process: the reference for the results of a cluster."""

import collections
import contextlib
import functools
import itertools
from collections.abc import Callable, Collection
from typing import Any, TypeVar, overload

from caravel.graph.compiler import list_output_nodes
from caravel.graph.functions import FunctionTable
from caravel.graph.metadata import map_leaves
from caravel.graph.nodes import Node
from caravel.graph.returned_graphs import bind_result
from caravel.graph.run_outputs import get_output
from caravel.graph.traversal import OrderedGraph, serialize_to_bytes
from caravel.protocol.errors import GraphError, SerializationError, SharedGeneratorError
from caravel.protocol.failure_values import TaskFailure
from caravel.protocol.limits import MIN_CACHED_FUNCTION_COUNT
from caravel.protocol.plan import build_task_seed
from caravel.serialization.arguments.decoder import describe_arguments, load_arguments
from caravel.serialization.context.task_modes import suspend_modes
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.randomness.generators import call_task_function
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.shared_state import isolate_shared_state
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.constants import ConstantTable
from caravel.serialization.task_state.deferred_setups import run_setups_locally
from caravel.serialization.task_state.live_state import (
    excluded_threads,
    get_active_state,
    isolate_state,
)
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.user_classes.class_scope import ClassScope
from caravel.serialization.values import deserialize_value

R = TypeVar("R")

_DYNAMIC_STORE_NAMES = frozenset(
    {"__dict__", "__globals__", "delattr", "exec", "f_globals", "globals", "patch", "reload"}
    | {"setattr", "vars"}
)


@overload
def run_sequential(outputs: Node[R]) -> R: ...
@overload
def run_sequential(outputs: object) -> Any: ...
def run_sequential(outputs: Any) -> Any:
    """Compute `outputs` one task at a time, and return a result of the same shape.

    As on a cluster, each task receives private copies of its arguments and globals as they were at
    `bind`. The first exception propagates with its frames, unless its task has `allow_failure`.
    No other task option applies.
    """
    root = _SequentialGraph(list_output_nodes(outputs))
    create_function = functools.lru_cache(MIN_CACHED_FUNCTION_COUNT)(_create_function)
    # Each entry is a graph, and the graph and the task that wait for its result.
    stack = [(root, root, -1)]
    while stack:
        graph, parent, parent_index = stack.pop()
        returned_graph = None
        while graph.next_index < len(graph.nodes) and returned_graph is None:
            returned_graph = graph.run_next_task(create_function)
        last_index = graph.next_index - 1
        if returned_graph is None:
            if graph is not root:
                parent.outputs[parent_index] = graph.outputs[last_index]
        elif graph is root or graph.next_index < len(graph.nodes):
            stack += (graph, parent, parent_index), (returned_graph, graph, last_index)
        else:  # The next round of a loop frees this one.
            stack.append((returned_graph, parent, parent_index))
    with ClassScope(constants=root.create_constant_table()):
        values = {index: deserialize_value(data) for index, data in root.outputs.items()}
    create_function.cache_clear()  # The finalizer guard must see that Caravel drops these copies.
    return map_leaves(lambda node: values[root.task_indices[node]], outputs)


class _SequentialGraph(OrderedGraph):
    def __init__(self, output_nodes: list[Node[Any]]) -> None:
        super().__init__(output_nodes, ReferenceCollector(), has_item_edges=False)
        self.next_index = 0
        self.outputs: dict[int, bytes] = {}
        self._functions = FunctionTable(self, self._references)
        _require_bound_setup_values(self._functions.data)
        self._literals = [memoryview(blob).toreadonly() for blob in self.literal_blobs]
        output_indices = [self.task_indices[node] for node in output_nodes]
        self._seeds = task_seeder.draw_seeds()
        self._input_counts = collections.Counter(itertools.chain(*self.input_indices))
        self._reader_counts = collections.Counter(
            itertools.chain(output_indices, *self.input_indices)
        )

    def create_constant_table(self) -> ConstantTable:
        return ConstantTable(self._functions.merge_constants())

    def run_next_task(
        self, create_function: Callable[[bytes, FunctionCapture], PrivateFunction]
    ) -> "_SequentialGraph | None":
        """Store the task's output, or return the graph that computes it."""
        task_index, node = self.next_index, self.nodes[self.next_index]
        self.next_index += 1
        if node.task is get_output:
            self.outputs[task_index] = node.source.download_data()
            return None
        seed = build_task_seed(self._seeds, task_index)
        with isolate_shared_state(), task_seeder.seed_temporarily(seed):
            return self._run_task(task_index, create_function)

    def _load_inputs(self, task_index: int) -> list[Any]:
        inputs = []
        for input_index in self.input_indices[task_index]:
            is_shared = self._input_counts[input_index] > 1
            inputs.append(deserialize_value(self.outputs[input_index], is_shared))
            self._reader_counts[input_index] -= 1
            if not self._reader_counts[input_index]:
                del self.outputs[input_index]
        return inputs

    def _run_task(
        self, task_index: int, create_function: Callable[[bytes, FunctionCapture], PrivateFunction]
    ) -> "_SequentialGraph | None":
        node = self.nodes[task_index]
        literals = [self._literals[index] for index in self.literal_indices[task_index]]
        capture = self._functions.bindings[task_index].capture
        with isolate_state() as publish_state:
            with suspend_modes():
                function = create_function(self._functions.data[capture], capture).prepare_call()
                if excluded_threads and not self._references.has_code:
                    get_active_state().stored_names = _collect_stored_names(capture)
                publish_state()
            inputs = self._load_inputs(task_index)  # They may refer to the function's state.
            value = _call_task(node, function, self.arguments[task_index], inputs, literals)
            with contextlib.suppress(GraphError):  # A node refuses to be pickled.
                subject = f"the output of {node!r}"
                data = serialize_to_bytes(value, self._references, subject, is_output=True)
                self.outputs[task_index] = data
                return None
            return _SequentialGraph([bind_result(value)])


def _require_bound_setup_values(captures: Collection[FunctionCapture]) -> None:
    """A bind before a setup value's first change took no copy, so only executors have its state."""
    for key, monitor in setups.monitors.items():
        if (
            any(key in item.collector.setup_keys for item in captures)
            and any(key in item.collector.global_values for item in captures)
            and not monitor.is_unchanged()
        ):
            raise SerializationError(
                f"{key[1]} changed between binds, and run_sequential no longer has the value that "
                "its setup function assigned; assign a copy of it before the first bind"
            )


def _collect_stored_names(capture: FunctionCapture) -> set[str] | None:
    """Return the globals that the task's code may assign, or None if it may assign any."""
    programs = capture.collector.code_paths
    if any(not _DYNAMIC_STORE_NAMES.isdisjoint(item.names) for item in programs):
        return None
    return set[str]().union(*(item.stored_names | item.stored_globals for item in programs))


def _create_function(data: bytes, capture: FunctionCapture) -> PrivateFunction:
    function = PrivateFunction(data)
    function.set_literals([item.data for item in capture.literals])
    run_setups_locally(setups.entries.values(), function)
    return function


def _call_task(
    node: Node[Any],
    function: Callable[..., Any],
    arguments: bytes,
    inputs: list[Any],
    literals: list[memoryview],
) -> Any:
    with suspend_modes():
        positional, keywords = load_arguments(arguments, inputs, literals)
    try:
        return call_task_function(function, positional, keywords)
    except Exception as error:
        is_refusal = isinstance(error, SerializationError | SharedGeneratorError)
        if node.task.task_options.allow_failure and not is_refusal:
            return TaskFailure(node.task.name, type(error).__name__, str(error))
        arguments_text = describe_arguments(arguments, len(inputs), literals)
        error.add_note(f"in task {node.task.name}({arguments_text})")
        raise
