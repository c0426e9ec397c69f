"""Runs a graph in this process: the reference for the results of a cluster."""

import collections
import functools
import itertools
from collections.abc import Callable
from typing import Any, TypeVar, overload

from caravel.graph.compiler import list_output_nodes, serialize_run_classes
from caravel.graph.functions import FunctionTable
from caravel.graph.metadata import map_leaves
from caravel.graph.nodes import Node, Task
from caravel.graph.traversal import OrderedGraph, serialize_to_bytes
from caravel.serialization.arguments.decoder import describe_arguments, load_arguments
from caravel.serialization.generators import generator_tracker
from caravel.serialization.modules.local_modules import collect_local_modules
from caravel.serialization.pickler import CodeReferences
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.values import deserialize_value

R = TypeVar("R")


@overload
def run_sequential(outputs: Node[R]) -> R: ...
@overload
def run_sequential(outputs: object) -> Any: ...
def run_sequential(outputs: Any) -> Any:
    """Compute `outputs` one task at a time, and return a result of the same shape.

    As on a cluster, each task receives private copies of its arguments and of the data that its
    function captures. Task options do not apply: the first exception propagates with its frames.
    """
    references = CodeReferences()
    output_nodes = list_output_nodes(outputs)
    graph = OrderedGraph(output_nodes, references)
    functions, class_generators = _load_functions(graph, references)
    literals = [memoryview(blob).toreadonly() for blob in graph.literal_blobs]
    output_indices = [graph.task_indices[node] for node in output_nodes]
    reader_counts = collections.Counter(itertools.chain(output_indices, *graph.input_indices))
    stored_outputs: dict[int, bytes] = {}
    for task_index, node in enumerate(graph.nodes):
        inputs = []
        for input_index in graph.input_indices[task_index]:
            inputs.append(deserialize_value(stored_outputs[input_index]))
            reader_counts[input_index] -= 1
            if not reader_counts[input_index]:
                del stored_outputs[input_index]
        task_literals = [literals[index] for index in graph.literal_indices[task_index]]
        function = functions[node.task].prepare_call()
        generator_tracker.run_generators = class_generators
        value = _call_task(node, function, graph.arguments[task_index], inputs, task_literals)
        stored_outputs[task_index] = serialize_to_bytes(value, references, f"the output of {node}")
    values = {index: deserialize_value(data) for index, data in stored_outputs.items()}
    return map_leaves(lambda node: values[graph.task_indices[node]], outputs)


def _load_functions(
    graph: OrderedGraph, references: CodeReferences
) -> tuple[dict[Task[..., Any], PrivateFunction], list[object]]:
    """Return the function of each task, and the random generators that script classes hold."""
    table = FunctionTable(graph, references)
    serialize_run_classes(references)
    class_generators = references.generators.copy()
    table.add_generator_checks(collect_local_modules(references))

    @functools.cache
    def load_function(data: bytes) -> PrivateFunction:
        return PrivateFunction(functools.partial(deserialize_value, data))

    return {item: load_function(data) for item, data in table.list_functions()}, class_generators


def _call_task(
    node: Node[Any],
    function: Callable[..., Any],
    arguments: bytes,
    inputs: list[Any],
    literals: list[memoryview],
) -> Any:
    positional, keywords = load_arguments(arguments, inputs, literals)
    try:
        return function(*positional, **keywords)
    except Exception as error:
        arguments_text = describe_arguments(arguments, len(inputs), literals)
        error.add_note(f"in task {node.task.name}({arguments_text})")
        raise
