"""Compiles a graph to a `Plan` and its blobs."""

import dataclasses
import functools
import itertools
import re
from collections.abc import Callable, Mapping, Sequence, Sized
from typing import Any

import msgspec

from caravel.graph.configuration_calls import check_configuration_calls
from caravel.graph.environments import build_environment
from caravel.graph.functions import FunctionTable
from caravel.graph.keyed import bind_keyed_graph, return_value
from caravel.graph.metadata import (
    compress_task_keys,
    list_leaves,
    map_leaves,
)
from caravel.graph.nodes import NODE_TEXT_SUFFIX, Binding, Node, task
from caravel.graph.options import validate_environment_variables
from caravel.graph.partition.needs import partition_by_need
from caravel.graph.plan_literals import build_literal_lists, select_relaying_tasks
from caravel.graph.run_outputs import find_output_sources
from caravel.graph.sent_generators import SentGenerators
from caravel.graph.traversal import (
    OrderedGraph,
    serialize_to_bytes,
)
from caravel.protocol import limits
from caravel.protocol.edge_sets import share_rows
from caravel.protocol.errors import GraphError
from caravel.protocol.identifiers import BlobId, compute_digest
from caravel.protocol.output_forms import ItemReaders
from caravel.protocol.plan import Plan, TaskTemplate, pack_indices
from caravel.protocol.plan_packing import measure_plan_size
from caravel.protocol.plan_validation import check_limit, check_stored_sizes
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.protocol.run_metadata import RunMetadata, encode_metadata
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.capture import get_extended_context, override_variables
from caravel.serialization.context.record import ClientContext
from caravel.serialization.literals.literal_ids import compute_literal_id, compute_literal_ids
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.stored_environment import serialize_environment
from caravel.serialization.pickling.pickler import is_class_pickled_by_value
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.constants import register_constants
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.user_classes.classes import register_class
from caravel.serialization.user_classes.result_classes import serialize_classes
from caravel.system.garbage_collection import pause_garbage_collection

_CACHED_DEFINITIONS_COUNT = 16
# Dask's key for a callable instance is its `repr` and a token.
_CALLABLE_STATE = re.compile(r"(?<=\w)\(.*(?=-[0-9a-f]{8})")
_ARRAY_MODULE_NAME = b"caravel.serialization.arrays"
_save_output = task(return_value, name="save_output")


@dataclasses.dataclass(frozen=True, slots=True)
class CompiledGraph:
    plan: Plan
    stored_blobs: dict[BlobId, bytes]
    module_names: frozenset[str] = frozenset()  # Those that the tasks refer to or import.
    referenced_outputs: dict[int, ImportedOutput] = dataclasses.field(default_factory=dict)
    # Compiles the same outputs with `copied_indices` and `computes_call_keys`.
    recompile: Callable[[Sequence[int], bool], "CompiledGraph"] | None = None


@pause_garbage_collection()
def compile_outputs(
    outputs: Any,
    environment_variables: Mapping[str, str] | None = None,
    copied_indices: Sequence[int] = (),
    computes_call_keys: bool = False,
    sent_generators: SentGenerators | None = None,
) -> CompiledGraph:
    """Compile the ancestors of `outputs`: a node, or nested lists, tuples and dicts of nodes.

    The output tasks `copied_indices` keep their indices, and each passes its value to a new one.
    """
    variables = validate_environment_variables(environment_variables)
    if not (output_nodes := list_output_nodes(outputs)):
        # A run has at least one task, so that task returns the empty result.
        outputs = task(return_value).bind(outputs)
        output_nodes = [outputs]
    if len(output_nodes) > limits.MAX_OUTPUT_COUNT:  # Before the compilation takes its time.
        check_limit("output_count", len(set(output_nodes)), limits.MAX_OUTPUT_COUNT)
    references = ReferenceCollector()
    graph = OrderedGraph(output_nodes, references)
    if copies := {
        graph.nodes[item]: _save_output.bind(graph.nodes[item]) for item in copied_indices
    }:
        graph.add_ancestors(copies.values())
        outputs = map_leaves(lambda node: copies.get(node, node), outputs)
        output_nodes = list_leaves(outputs)
    shape = map_leaves(graph.task_indices.__getitem__, outputs)
    result_shape = serialize_to_bytes(shape, references, "a dict key in outputs")

    blobs = BlobTable()
    functions = FunctionTable(graph, references, sent_generators)
    module_names = _list_module_names(graph, functions)
    if running_task.capture_context is None:  # Otherwise the client has checked its code.
        check_configuration_calls(module_names, functions.list_reachable_names)
    spec = build_environment(functions.data)
    spec.computes_call_keys = computes_call_keys

    @functools.cache
    def add_environment(context: ClientContext) -> BlobId:
        spec.context = override_variables(get_extended_context(context), variables)
        return blobs.add_blob(serialize_environment(spec))

    roots = itertools.chain(references.roots, *(item.collector.roots for item in functions.data))
    has_setup_values = any(item.collector.setup_keys for item in functions.data)
    roots = itertools.chain(roots, setups.list_classes() if has_setup_values else ())
    classes = [root for root in dict.fromkeys(roots) if isinstance(root, type)]
    definitions = _serialize_result_classes(
        tuple(classes), tuple(item.blob_id for item in functions.data)
    )
    metadata = RunMetadata(result_shape, *definitions, _encode_keys(graph))
    local_classes = itertools.filterfalse(is_class_pickled_by_value, classes)
    metadata.local_class_names = [f"{cls.__module__}:{cls.__qualname__}" for cls in local_classes]
    metadata.local_paths = functions.list_returned_paths()
    if constants := functions.merge_constants():
        metadata.constant_names = list(constants)
        metadata.constants_key = compute_digest(b"".join(item.blob_id for item in functions.data))
        register_constants(metadata.constants_key, constants)
    plan = build_plan(
        graph, functions, output_nodes, blobs, add_environment, encode_metadata(metadata)
    )
    sources = find_output_sources(graph.nodes, functions.distinct_bindings)
    return CompiledGraph(
        plan,
        blobs.stored_blobs,
        module_names=module_names,
        referenced_outputs={index: source.output for index, source in sources.items()},
        recompile=functools.partial(compile_outputs, outputs, variables),
    )


@pause_garbage_collection()
def compile_keyed_graph(
    graph: Mapping[Any, Any],
    keys: Any,
    environment_variables: Mapping[str, str] | None = None,
    sent_generators: SentGenerators | None = None,
    **task_options: Any,
) -> CompiledGraph:
    try:
        outputs = bind_keyed_graph(graph, keys, task_options)
    except RecursionError:
        raise GraphError("a list in graph or keys is nested too deeply") from None
    return compile_outputs(outputs, environment_variables, sent_generators=sent_generators)


def list_output_nodes(outputs: Any) -> list[Node[Any]]:
    try:
        nodes = list_leaves(outputs)
    except RecursionError:
        raise GraphError("outputs contains itself, or is nested too deeply") from None
    for node in nodes:
        if not isinstance(node, Node):
            raise GraphError(
                f"outputs must be a node, or a list, tuple or dict of nodes, but it has the "
                f"{type(node).__name__} {node!r:.80}; create nodes with function.bind(...)"
            )
    return nodes


class BlobTable:
    """Small blobs are sent in the plan, which saves the round trip of an upload."""

    def __init__(self) -> None:
        self.inline_blobs: dict[BlobId, bytes] = {}
        self.stored_blobs: dict[BlobId, bytes] = {}
        self._free_inline_size = limits.MAX_TOTAL_INLINE_BLOB_SIZE

    def add_blob(self, data: bytes, blob_id: BlobId | None = None) -> BlobId:
        blob_id = blob_id or compute_literal_id(data)
        if blob_id not in self.inline_blobs:
            if len(data) <= min(limits.MAX_INLINE_BLOB_SIZE, self._free_inline_size):
                self.inline_blobs[blob_id] = data
                self._free_inline_size -= len(data)
            else:
                self.stored_blobs[blob_id] = data
        return blob_id


def _list_module_names(graph: OrderedGraph, functions: FunctionTable) -> frozenset[str]:
    names = {name for capture in functions.data for name in capture.collector.module_names}
    # An array's pickle names no class of NumPy, but this module, near its start.
    pickles = (b"".join(graph.arguments), *functions.data.values(), *graph.literal_blobs)
    if any(data.find(_ARRAY_MODULE_NAME, 0, limits.LITERAL_PACK_SIZE) >= 0 for data in pickles):
        names.add("numpy")
    return frozenset(names)


def _refuse_node_texts(graph: OrderedGraph, functions: FunctionTable) -> None:
    suffix = NODE_TEXT_SUFFIX.encode()
    for data in (b"".join(graph.arguments), *functions.data.values(), *graph.literal_blobs):
        if (stop := data.find(suffix)) >= 0 and (start := data.rfind(b"<Node ", 0, stop)) >= 0:
            text = data[start : stop + len(suffix)].decode(errors="replace")
            raise GraphError(
                f"an argument or a global contains {text!r:.200}, the result of str(node), and not "
                "the node's value; pass the node itself to a task that formats the value"
            )


def build_plan(
    graph: OrderedGraph,
    functions: FunctionTable,
    output_nodes: list[Node[Any]],
    blobs: BlobTable,
    add_environment: Callable[[ClientContext], BlobId | None],
    metadata: bytes = b"",
) -> Plan:
    if Node.was_converted_to_str:
        _refuse_node_texts(graph, functions)
    list_ids = _add_literal_lists(functions, blobs)
    templates, template_indices = _build_templates(functions, add_environment, blobs, list_ids)
    literals = list(map(bytes, graph.literal_blobs))
    literal_blob_ids = list(map(blobs.add_blob, literals, compute_literal_ids(literals)))
    _add_function_literals(graph, functions, literal_blob_ids, blobs, list_ids)
    successor_indices = _list_successors(graph.input_indices)
    task_template_indices = list(map(template_indices.__getitem__, functions.bindings))
    _add_item_readers(graph, templates, task_template_indices)
    literal_sizes = [len(blobs.stored_blobs.get(item, b"")) for item in literal_blob_ids]
    relaying_indices = select_relaying_tasks(literal_sizes, graph.literal_indices)
    for index in set(map(task_template_indices.__getitem__, relaying_indices)):
        templates[index] = msgspec.structs.replace(templates[index], relays_literals=True)
    group_indices = partition_by_need(
        graph.input_indices, successor_indices, templates, task_template_indices
    )
    input_rows, input_owner_indices = share_rows(graph.input_indices)
    successor_rows, successor_owner_indices = share_rows(successor_indices)
    plan = Plan(
        task_count=len(graph.nodes),
        templates=templates,
        template_indices=pack_indices(task_template_indices),
        input_offsets=_pack_offsets(input_rows),
        input_indices=_pack_rows(input_rows),
        successor_offsets=_pack_offsets(successor_rows),
        successor_indices=_pack_rows(successor_rows),
        argument_offsets=_pack_offsets(graph.arguments),
        arguments=b"".join(graph.arguments),
        literal_offsets=_pack_offsets(graph.literal_indices),
        literal_indices=_pack_rows(graph.literal_indices),
        literal_blob_ids=literal_blob_ids,
        output_indices=pack_indices(sorted({graph.task_indices[node] for node in output_nodes})),
        inline_blobs=blobs.inline_blobs,
        stored_blob_ids=list(blobs.stored_blobs),
        metadata=metadata,
        group_indices=pack_indices(group_indices),
        seed_positions=pack_indices(graph.seed_positions),
        input_owner_indices=pack_indices(input_owner_indices),
        successor_owner_indices=pack_indices(successor_owner_indices),
    )
    check_stored_sizes(plan)
    check_limit("plan_size", measure_plan_size(plan), limits.MAX_PLAN_SIZE)
    return plan


def _add_literal_lists(functions: FunctionTable, blobs: BlobTable) -> dict[FunctionCapture, BlobId]:
    """A list is always inline, since the leader must check that the plan has the listed blobs."""
    list_ids = {}
    for capture, data in build_literal_lists(functions).items():
        for item in capture.literals:
            blobs.add_blob(item.data, item.blob_id)
        list_id = list_ids[capture] = compute_literal_id(data)
        blobs.inline_blobs[list_id] = data
    return list_ids


def _add_item_readers(
    graph: OrderedGraph, templates: list[TaskTemplate], template_indices: list[int]
) -> None:
    """Give each task of which items are taken a template that splits its output."""
    new_indices: dict[tuple[int, ItemReaders], int] = {}
    for node, readers in graph.item_readers.items():
        task_index = graph.task_indices[node]
        key = template_indices[task_index], readers
        template_indices[task_index] = new_indices.setdefault(key, len(templates))
        if template_indices[task_index] == len(templates):
            templates.append(msgspec.structs.replace(templates[key[0]], item_readers=readers))


def _add_function_literals(
    graph: OrderedGraph,
    functions: FunctionTable,
    literal_blob_ids: list[BlobId],
    blobs: BlobTable,
    list_ids: dict[FunctionCapture, BlobId],
) -> None:
    """Append the large arrays of each function without a list to the literals of its tasks."""
    captures = [capture for capture in functions.data if capture not in list_ids]
    literals = {item: None for capture in captures for item in capture.literals}
    indices = {item: index for index, item in enumerate(literals, len(literal_blob_ids))}
    literal_blob_ids += [blobs.add_blob(item.data, item.blob_id) for item in literals]
    rows = {item: tuple(map(indices.__getitem__, item.literals)) for item in captures}
    for task_index, binding in enumerate(functions.bindings) if literals else ():
        graph.literal_indices[task_index] += rows.get(binding.capture, ())


@functools.lru_cache(_CACHED_DEFINITIONS_COUNT)
def _serialize_result_classes(
    classes: tuple[type, ...], function_ids: tuple[BlobId, ...]
) -> tuple[list[str], bytes]:
    """Return the tokens and definitions of those `classes` that are sent by value.

    `function_ids` is part of the cache key, since those functions hold the state of the classes.
    """
    copied_classes = list(filter(is_class_pickled_by_value, classes))
    definitions = serialize_classes(copied_classes) if copied_classes else b""
    return list(map(register_class, copied_classes)), definitions


def _build_templates(
    functions: FunctionTable,
    add_environment: Callable[[ClientContext], BlobId | None],
    blobs: BlobTable,
    list_ids: dict[FunctionCapture, BlobId],
) -> tuple[list[TaskTemplate], dict[Binding, int]]:
    """Return the distinct templates, and the index of each binding's template."""
    templates: dict[TaskTemplate, int] = {}
    template_indices = {}
    for binding in functions.distinct_bindings:
        item, capture = binding.task, binding.capture
        environment_blob_id = add_environment(binding.context)
        data = functions.data[capture]
        blob_id = blobs.add_blob(data, capture.blob_id if data is capture.data else None)
        options = item.task_options
        timeout_s = None if options.timeout is None else float(options.timeout)
        template = TaskTemplate(
            item.name,
            blob_id,
            environment_blob_id,
            options.retries,
            timeout_s,
            options.checkpoint or options.max_concurrency is not None,
            cpu_count=options.cpus,
            memory_size=options.parse_memory_size(),
            retry_delay_s=None if options.retry_delay is None else float(options.retry_delay),
            concurrency_limit=item.build_concurrency_limit(),
            literal_list_id=list_ids.get(capture),
            relays_literals=capture in list_ids,
            pool=options.pool,
            resources=options.resources,
            allows_failure=options.allow_failure,
            is_speculative=options.speculative,
            is_preemptible=options.preemptible,
        )
        template_indices[binding] = templates.setdefault(template, len(templates))
    return list(templates), template_indices


def _encode_keys(graph: OrderedGraph) -> bytes | None:
    if graph.nodes[-1].key is None:
        return None
    texts = (_CALLABLE_STATE.sub("", str(node.key)) for node in graph.nodes)
    keys = [text[: limits.MAX_NAME_LENGTH] for text in texts]
    return compress_task_keys([key if key.isprintable() else ascii(key) for key in keys])


def _list_successors(input_indices: Sequence[Sequence[int]]) -> list[list[int]]:
    successor_indices: list[list[int]] = [[] for _ in input_indices]
    for task_index, row in enumerate(input_indices):
        for input_index in row:
            successor_indices[input_index].append(task_index)
    return successor_indices


def _pack_offsets(rows: Sequence[Sized]) -> bytes:
    return pack_indices(list(itertools.accumulate(map(len, rows), initial=0)))


def _pack_rows(rows: Sequence[Sequence[int]]) -> bytes:
    return pack_indices(list(itertools.chain.from_iterable(rows)))
