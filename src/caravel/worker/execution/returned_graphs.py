"""Reads the output of a task that returned a graph: a `ReturnedGraph`, then its stored blobs."""

import msgspec

from caravel.protocol.errors import GraphError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_RETURNED_PLAN_SIZE, MIB
from caravel.protocol.plan import ReturnedGraph, pack_indices
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.tasks import TaskSpec

_decode_parts = msgspec.msgpack.Decoder(tuple[msgspec.Raw, dict[BlobId, memoryview]]).decode
_decode_graph = msgspec.msgpack.Decoder(ReturnedGraph).decode


def decode_returned_graph(spec: TaskSpec, data: bytes | memoryview) -> ReturnedGraph:
    """User code can write any `data`, and replicas apply the result, so this validates it."""
    try:
        encoded_graph, blobs = _decode_parts(data)
        graph = _decode_graph(encoded_graph)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise GraphError(f"the returned graph is malformed: {error}") from None
    plan, last_index = graph.plan, graph.plan.task_count - 1
    validate_plan(plan)
    if (
        len(encoded_graph) > MAX_RETURNED_PLAN_SIZE + MIB
        or last_index < 0
        or not all(0 <= index < last_index for index in graph.input_positions)
        or plan.output_indices != pack_indices([last_index])
        or len(set(plan.stored_blob_ids)) < len(plan.stored_blob_ids)
        or not _list_referenced_blobs(spec).union(blobs).issuperset(plan.stored_blob_ids)
    ):
        raise GraphError("the returned graph does not have one output and all of its blobs")
    return graph


def select_new_blobs(spec: TaskSpec, data: bytes | memoryview) -> dict[BlobId, bytes | memoryview]:
    """Leave out the literals and code that the task itself received: its run has stored those."""
    known_ids = _list_referenced_blobs(spec)
    return {key: blob for key, blob in _decode_parts(data)[1].items() if key not in known_ids}


def has_new_blobs(spec: TaskSpec, graph: ReturnedGraph) -> bool:
    return not _list_referenced_blobs(spec).issuperset(graph.plan.stored_blob_ids)


def _list_referenced_blobs(spec: TaskSpec) -> set[BlobId | None]:
    template = spec.template
    return {*spec.literal_blob_ids, template.function_blob_id, template.environment_blob_id}
