"""Checks a plan before it is logged, so that applying it can neither fail nor hang."""

import itertools
import math
import operator
from array import array
from collections.abc import Iterable, Sequence

from caravel.protocol import edge_sets, limits
from caravel.protocol.errors import GraphError, GraphTooLargeError, InvalidArgumentError
from caravel.protocol.identifiers import compute_content_blob_id, is_content_blob
from caravel.protocol.literal_lists import MAX_LISTED_LITERAL_COUNT, decode_literal_list
from caravel.protocol.plan import RANDOM_SEEDS_SIZE, Plan, TaskTemplate, unpack_indices
from caravel.protocol.resources import parse_pool_name, parse_resources
from caravel.protocol.time_slices import (
    iterate_in_slices,
)

_REMEDIES = {"output_count": "combine the outputs, for example with caravel.reduce"}


def validate_plan(plan: Plan) -> None:
    check_limit("task_count", plan.task_count, limits.MAX_TASK_COUNT)
    check_stored_sizes(plan)
    _require(not plan.column_sizes, "column_sizes")
    _require(len(plan.seed_positions) in (0, 4 * plan.task_count), "seed_positions")
    template_indices = _unpack_field(plan, "template_indices", len(plan.templates))
    _require(len(template_indices) == plan.task_count, "template_indices")
    group_indices = _unpack_field(plan, "group_indices", plan.task_count)
    _require(len(group_indices) in (0, plan.task_count), "group_indices")
    literal_indices = _unpack_field(plan, "literal_indices", len(plan.literal_blob_ids))
    _check_offsets(plan, "literal_offsets", len(literal_indices))
    _check_offsets(plan, "argument_offsets", len(plan.arguments))
    _require(len(plan.random_seeds) in (0, RANDOM_SEEDS_SIZE), "random_seeds")
    _validate_edges(plan)
    _validate_blobs(plan)
    for template in plan.templates:
        _require(
            len(template.name) <= limits.MAX_NAME_LENGTH
            and 0 <= template.retries <= limits.MAX_RETRY_COUNT
            and 0 <= (template.retry_delay_s or 0) <= limits.MAX_TASK_RETRY_DELAY_S
            and 1 <= template.cpu_count <= limits.MAX_TASK_CPU_COUNT
            and 0 <= template.memory_size <= limits.MAX_TASK_MEMORY_SIZE
            and (template.timeout_s is None or 0 < template.timeout_s < math.inf),
            "templates",
        )
        if template.pool is not None or template.resources:
            _require(_has_valid_need(template), "templates")
        if item := template.concurrency_limit:
            is_valid = item.max_concurrency >= 1 and len(item.function) <= limits.MAX_NAME_LENGTH
            _require(is_valid and template.is_checkpoint, "templates")


def check_stored_sizes(plan: Plan) -> None:
    check_limit("output_count", len(plan.output_indices) // 4, limits.MAX_OUTPUT_COUNT)
    edge_count = max(len(plan.input_indices), len(plan.successor_indices)) // 4
    check_limit("edge_count", edge_count, limits.MAX_EDGE_COUNT)


def _has_valid_need(template: TaskTemplate) -> bool:
    try:
        parse_pool_name(template.pool)
        return parse_resources(dict(template.resources)) == template.resources
    except InvalidArgumentError:
        return False


def check_limit(name: str, value: int, limit: int) -> None:
    if value > limit:
        remedy = _REMEDIES.get(name, "split the graph into several runs")
        raise GraphTooLargeError(f"{name}={value} exceeds max_{name}={limit}; {remedy}")


def _validate_edges(plan: Plan) -> None:
    inputs = _unpack_field(plan, "input_indices", plan.task_count)
    successors = _unpack_field(plan, "successor_indices", plan.task_count)
    _check_offsets(plan, "input_offsets", len(inputs))
    _check_offsets(plan, "successor_offsets", len(successors))
    for name in ("input_owner_indices", "successor_owner_indices"):
        _require(len(_unpack_field(plan, name, plan.task_count)) in (0, plan.task_count), name)
    edge_count = edge_sets.count_edges(plan)
    check_limit("expanded_edge_count", edge_count, limits.MAX_EXPANDED_EDGE_COUNT)
    successor_bounds = edge_sets.get_successor_bounds(plan)
    _require(sum(edge_sets.iterate_lengths(successor_bounds)) == edge_count, "successor_indices")
    outputs = _unpack_field(plan, "output_indices", plan.task_count)
    output_set = set(iterate_in_slices(outputs))
    _require(len(output_set) == len(outputs), "output_indices")

    are_sinks = map(operator.not_, edge_sets.iterate_lengths(successor_bounds))
    sink_indices = itertools.compress(itertools.count(), are_sinks)
    _require(output_set.issuperset(sink_indices), "output_indices")
    cursors, stops = array("I", iterate_in_slices(successor_bounds[0])), successor_bounds[1]
    rows = zip(*edge_sets.get_input_bounds(plan), strict=True) if inputs else ()
    for task_index, (start, stop) in enumerate(iterate_in_slices(rows)):
        row: Iterable[int] = inputs[start:stop]
        if stop - start > limits.MAX_NARROW_DEGREE:
            row = iterate_in_slices(row)
        for input_index in row:
            cursor = cursors[input_index]
            if (
                input_index >= task_index
                or cursor == stops[input_index]
                or successors[cursor] != task_index
            ):
                raise GraphError(f"plan has an invalid edge from {input_index=} to {task_index=}")
            cursors[input_index] = cursor + 1


def _validate_blobs(plan: Plan) -> None:
    for blob_id, data in plan.inline_blobs.items():
        _require(blob_id == compute_content_blob_id(data), "inline_blobs")
    # No peer answers a read of a malformed ID, so a replica could never finish its repair.
    _require(all(map(is_content_blob, plan.stored_blob_ids)), "stored_blob_ids")
    blob_ids = {None, *plan.inline_blobs, *plan.stored_blob_ids}
    _require(blob_ids.issuperset(plan.literal_blob_ids), "literal_blob_ids")
    for template in plan.templates:
        _require({template.function_blob_id, template.environment_blob_id} <= blob_ids, "templates")
    for list_id in {template.literal_list_id for template in plan.templates}:
        if list_id is not None:
            listed_ids = decode_literal_list(plan.inline_blobs.get(list_id, b""))
            is_valid = 0 < len(listed_ids) <= MAX_LISTED_LITERAL_COUNT
            _require(is_valid and blob_ids.issuperset(listed_ids), "templates")


def _unpack_field(plan: Plan, field_name: str, upper_bound: int) -> Sequence[int]:
    data = getattr(plan, field_name)
    _require(len(data) % 4 == 0, field_name)
    values = unpack_indices(data)
    _require(max(iterate_in_slices(values), default=-1) < upper_bound, field_name)
    return values


def _check_offsets(plan: Plan, field_name: str, item_count: int) -> None:
    data = getattr(plan, field_name)
    _require(len(data) == 4 * (plan.task_count + 1), field_name)
    offsets = unpack_indices(data)
    is_sorted = all(iterate_in_slices(map(operator.le, offsets, offsets[1:])))
    _require(offsets[0] == 0 and offsets[-1] == item_count and is_sorted, field_name)


def _require(is_valid: bool, field_name: str) -> None:
    if not is_valid:
        raise GraphError(f"plan field {field_name} is invalid or contradicts another field")
