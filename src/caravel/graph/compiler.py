"""Compiles a graph to a `Plan` and its blobs."""

import contextlib
import dataclasses
import functools
import gc
import itertools
from collections.abc import Iterator, Mapping, Sequence, Sized
from typing import Any

import msgspec

from caravel.graph.functions import FunctionTable
from caravel.graph.keyed import convert_keyed_graph, return_value
from caravel.graph.metadata import (
    RunMetadata,
    compress_task_keys,
    encode_metadata,
    list_leaves,
    map_leaves,
)
from caravel.graph.nodes import Node, Task, task
from caravel.graph.options import validate_environment_variables
from caravel.graph.traversal import (
    OrderedGraph,
    build_serialization_error,
    check_limit,
    serialize_to_bytes,
)
from caravel.protocol import limits
from caravel.protocol.errors import GraphError
from caravel.protocol.identifiers import BlobId, compute_content_blob_id
from caravel.protocol.plan import Plan, TaskTemplate, pack_indices
from caravel.serialization.modules.environment_spec import EnvironmentSpec, serialize_environment
from caravel.serialization.modules.local_modules import collect_local_modules
from caravel.serialization.modules.module_values import ModuleValueCollector
from caravel.serialization.modules.source_scan import are_modules_stateless
from caravel.serialization.pickler import CodeReferences, serialize_classes


@dataclasses.dataclass(frozen=True, slots=True)
class CompiledGraph:
    plan: Plan
    stored_blobs: dict[BlobId, bytes]
    module_names: frozenset[str] = frozenset()  # Those that the tasks refer to or import.


@contextlib.contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """A compilation's objects form no cycles, yet would trigger collections of the whole heap."""
    was_enabled = gc.isenabled()
    if was_enabled:
        gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@pause_garbage_collection()
def compile_outputs(
    outputs: Any, environment_variables: Mapping[str, str] | None = None
) -> CompiledGraph:
    """Compile the ancestors of `outputs`: a node, or nested lists, tuples and dicts of nodes."""
    variables = validate_environment_variables(environment_variables)
    if not (output_nodes := list_output_nodes(outputs)):
        # A run has at least one task, so that task returns the empty result.
        outputs = task(return_value).bind(outputs)
        output_nodes = [outputs]
    references = CodeReferences()
    graph = OrderedGraph(output_nodes, references)
    shape = map_leaves(graph.task_indices.__getitem__, outputs)
    result_shape = serialize_to_bytes(shape, references, "a dict key in outputs")

    blobs = _BlobTable()
    functions = FunctionTable(graph, references)
    spec = _build_environment(references, variables)
    functions.add_generator_checks(spec.modules)
    functions.share_repeated_buffers()
    add_blob = functools.cache(blobs.add_blob)
    function_blob_ids = {item: add_blob(data) for item, data in functions.list_functions()}
    class_definitions = spec.class_definitions
    is_empty = not (spec.modules or class_definitions or variables)
    environment_blob_id = None if is_empty else blobs.add_blob(serialize_environment(spec))
    templates, template_indices = _build_templates(function_blob_ids, environment_blob_id)
    literal_blob_ids = [blobs.add_blob(bytes(blob)) for blob in graph.literal_blobs]

    class_tokens = list(references.class_tokens.values())
    metadata = RunMetadata(result_shape, class_tokens, class_definitions, _encode_keys(graph))
    successor_indices = _list_successors(graph.input_indices)
    plan = Plan(
        task_count=len(graph.nodes),
        templates=templates,
        template_indices=pack_indices(
            list(map(template_indices.__getitem__, functions.node_tasks))
        ),
        input_offsets=_pack_offsets(graph.input_indices),
        input_indices=_pack_rows(graph.input_indices),
        successor_offsets=_pack_offsets(successor_indices),
        successor_indices=_pack_rows(successor_indices),
        argument_offsets=_pack_offsets(graph.arguments),
        arguments=b"".join(graph.arguments),
        literal_offsets=_pack_offsets(graph.literal_indices),
        literal_indices=_pack_rows(graph.literal_indices),
        literal_blob_ids=literal_blob_ids,
        output_indices=pack_indices(sorted({graph.task_indices[node] for node in output_nodes})),
        inline_blobs=blobs.inline_blobs,
        stored_blob_ids=list(blobs.stored_blobs),
        metadata=encode_metadata(metadata),
    )
    check_limit("plan_size", len(msgspec.msgpack.encode(plan)), limits.MAX_PLAN_SIZE)
    return CompiledGraph(plan, blobs.stored_blobs, module_names=frozenset(references.module_names))


@pause_garbage_collection()
def compile_keyed_graph(
    graph: Mapping[Any, Any],
    keys: Any,
    environment_variables: Mapping[str, str] | None = None,
    **task_options: Any,
) -> CompiledGraph:
    return compile_outputs(convert_keyed_graph(graph, keys, task_options), environment_variables)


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


class _BlobTable:
    """Small blobs travel in the plan, which saves the round trip of an upload."""

    def __init__(self) -> None:
        self.inline_blobs: dict[BlobId, bytes] = {}
        self.stored_blobs: dict[BlobId, bytes] = {}
        self._free_inline_size = limits.MAX_TOTAL_INLINE_BLOB_SIZE

    def add_blob(self, data: bytes) -> BlobId:
        blob_id = compute_content_blob_id(data)
        if blob_id not in self.inline_blobs:
            if len(data) <= min(limits.MAX_INLINE_BLOB_SIZE, self._free_inline_size):
                self.inline_blobs[blob_id] = data
                self._free_inline_size -= len(data)
            else:
                self.stored_blobs[blob_id] = data
        return blob_id


def _build_environment(references: CodeReferences, variables: dict[str, str]) -> EnvironmentSpec:
    """The objects of a module may need further code, so this repeats until they add none."""
    while True:
        class_definitions = serialize_run_classes(references)
        spec = EnvironmentSpec(collect_local_modules(references), class_definitions, variables)
        reference_count = references.count_references()
        if spec.modules:
            collector = ModuleValueCollector(spec.modules, references)
            for module_name in spec.modules:
                if values := collector.collect_module(module_name):
                    spec.module_values[module_name] = values
                if deleted_names := collector.list_deleted_names(module_name):
                    spec.deleted_names[module_name] = deleted_names
            spec.module_objects = collector.serialize_objects()
            has_objects = spec.module_objects is not None or collector.has_mutable_values
            spec.is_stateless = not has_objects and are_modules_stateless(spec.modules, references)
        if references.count_references() == reference_count:
            return spec


def serialize_run_classes(references: CodeReferences) -> bytes:
    try:
        return serialize_classes(references)
    except Exception as error:
        names = [cls.__qualname__ for cls in references.class_tokens]
        raise build_serialization_error(f"one of the classes {names}", error) from error


def _build_templates(
    function_blob_ids: dict[Task[..., Any], BlobId], environment_blob_id: BlobId | None
) -> tuple[list[TaskTemplate], dict[Task[..., Any], int]]:
    """Return the distinct templates, and the index of each task's template."""
    templates: dict[TaskTemplate, int] = {}
    template_indices = {}
    for item, blob_id in function_blob_ids.items():
        options = item.task_options
        timeout_s = None if options.timeout is None else float(options.timeout)
        template = TaskTemplate(
            item.name,
            blob_id,
            environment_blob_id,
            options.retries,
            timeout_s,
            options.checkpoint,
            cpu_count=options.cpus,
            memory_size=options.parse_memory_size(),
            retry_delay_s=None if options.retry_delay is None else float(options.retry_delay),
        )
        template_indices[item] = templates.setdefault(template, len(templates))
    return list(templates), template_indices


def _encode_keys(graph: OrderedGraph) -> bytes | None:
    if graph.nodes[-1].key is None:
        return None
    keys = [str(node.key)[: limits.MAX_NAME_LENGTH] for node in graph.nodes]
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
