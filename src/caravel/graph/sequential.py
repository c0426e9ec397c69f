"""Runs a graph in this process: the reference for the results of a cluster."""

import collections
import functools
import itertools
from collections.abc import Callable
from typing import Any, TypeVar, overload

from caravel.graph.compiler import list_output_nodes
from caravel.graph.functions import FunctionTable
from caravel.graph.metadata import map_leaves
from caravel.graph.nodes import Node
from caravel.graph.traversal import OrderedGraph, serialize_to_bytes
from caravel.protocol.limits import MIN_CACHED_FUNCTION_COUNT
from caravel.serialization.arguments.decoder import describe_arguments, load_arguments
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.live_state import isolate_state
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.values import deserialize_value

R = TypeVar("R")


@overload
def run_sequential(outputs: Node[R]) -> R: ...
@overload
def run_sequential(outputs: object) -> Any: ...
def run_sequential(outputs: Any) -> Any:
    """Compute `outputs` one task at a time, and return a result of the same shape.

    As on a cluster, each task receives private copies of its arguments and globals as they were at
    `bind`. Task options do not apply: the first exception propagates with its frames.
    """
    references = ReferenceCollector()
    output_nodes = list_output_nodes(outputs)
    graph = OrderedGraph(output_nodes, references)
    functions = FunctionTable(graph, references)
    create_function = functools.lru_cache(MIN_CACHED_FUNCTION_COUNT)(_create_function)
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
        capture = functions.bindings[task_index].capture
        with isolate_state():
            function = create_function(functions.data[capture], capture).prepare_call()
            value = _call_task(node, function, graph.arguments[task_index], inputs, task_literals)
            stored_outputs[task_index] = serialize_to_bytes(
                value, references, f"the output of {node}"
            )
    values = {index: deserialize_value(data) for index, data in stored_outputs.items()}
    return map_leaves(lambda node: values[graph.task_indices[node]], outputs)


def _create_function(data: bytes, capture: FunctionCapture) -> PrivateFunction:
    function = PrivateFunction(data)
    function.buffer_loaders = [functools.partial(bytearray, item.data) for item in capture.literals]
    return function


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
