"""Compiles a return value that contains nodes, so that its graph can join the task's run."""

import functools
from typing import Any

import msgspec

from caravel.graph.call_keys import compute_call_keys
from caravel.graph.compiler import BlobTable, build_plan
from caravel.graph.functions import FunctionTable
from caravel.graph.identity.calls import CallHasher
from caravel.graph.keyed import return_value
from caravel.graph.nodes import Node, create_item_node, task
from caravel.graph.traversal import OrderedGraph
from caravel.protocol import limits
from caravel.protocol.identifiers import BlobId
from caravel.protocol.output_forms import ItemReaders
from caravel.protocol.plan import ReturnedGraph
from caravel.protocol.plan_packing import measure_plan_size
from caravel.protocol.plan_validation import check_limit
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.record import ClientContext
from caravel.serialization.modules.stored_environment import EnvironmentSpec, serialize_environment
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.system.garbage_collection import pause_garbage_collection

_OWN_ENVIRONMENT_ID = b"environment"
_collect_results = task(return_value, name="collect_results")


def bind_result(value: object) -> Node[Any]:
    """Return the node that computes `value` with each node in it replaced by its output."""
    return value if isinstance(value, Node) else _collect_results.bind(value)


@pause_garbage_collection()
def serialize_returned_graph(
    value: object, environment: EnvironmentSpec, item_readers: ItemReaders | None = None
) -> bytes:
    """Return what `worker.execution.returned_graphs` reads. The others are the task's own."""
    result_node, blobs, references = bind_result(value), BlobTable(), ReferenceCollector()
    input_nodes: dict[int, Node[Any]] = {}  # By position. The store replaces them with edges.

    @functools.cache
    def bind_input(index: int) -> Node[Any]:
        selected_inputs = running_task.selected_inputs
        position, keys = selected_inputs.get_source(index) if selected_inputs else (index, ())
        node = input_nodes.setdefault(
            position, Node(result_node.task, (), binding=result_node.binding)
        )
        for key in keys:
            node = create_item_node(node, key, None)
            node.has_position = False
        return node

    @functools.cache
    def add_environment(context: ClientContext) -> BlobId | None:
        if context == environment.context:
            return None  # The new task inherits the environment, and so reuses the executors.
        spec = msgspec.structs.replace(environment, context=context)
        return blobs.add_blob(serialize_environment(spec))

    graph = OrderedGraph([result_node], references, bind_input)
    check_limit("task_count", len(graph.nodes), limits.MAX_RETURNED_TASK_COUNT)
    if item_readers is not None:
        graph.item_readers[result_node] = item_readers
    plan = build_plan(
        graph, FunctionTable(graph, references), [result_node], blobs, add_environment
    )
    check_limit("plan_size", measure_plan_size(plan), limits.MAX_RETURNED_PLAN_SIZE)
    plan.random_seeds = task_seeder.draw_seeds()
    positions = {graph.task_indices[node]: position for position, node in input_nodes.items()}
    returned_graph = ReturnedGraph(plan, positions)
    if environment.computes_call_keys:
        own_blobs = {_OWN_ENVIRONMENT_ID: serialize_environment(environment)}
        hasher = CallHasher(blobs.inline_blobs | blobs.stored_blobs | own_blobs)
        returned_graph.call_keys = compute_call_keys(plan, hasher, _OWN_ENVIRONMENT_ID)
    return msgspec.msgpack.encode((returned_graph, blobs.stored_blobs))
