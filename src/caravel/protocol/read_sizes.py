"""The bytes that a task reads of its inputs, as placement prices them."""

from collections import Counter

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.item_selections import has_selections, read_selections
from caravel.protocol.placement import InputSummary
from caravel.protocol.tasks import OutputReference, TaskSpec

MAX_SAMPLED_PART_COUNT = 128


def get_read_inputs(spec: TaskSpec) -> list[OutputReference]:
    """Return `list_read_inputs` of `spec`, which keeps the result."""
    if spec.read_inputs is not None:
        return spec.read_inputs
    if not has_selections(spec.arguments):
        return spec.inputs
    spec.read_inputs = list_read_inputs(spec.task_index, spec.arguments, spec.inputs)
    return spec.read_inputs


def renumber_parts(inputs: list[InputSummary], task_index: int) -> list[InputSummary]:
    """Return the summaries of another task that reads as many bytes from the same holders."""
    first_index = -(task_index + 1) * MAX_SAMPLED_PART_COUNT
    return [
        replace(item, task_index=first_index - offset) if item.task_index < 0 else item
        for offset, item in enumerate(inputs)
    ]


def list_read_inputs(
    task_index: int, arguments: bytes, inputs: list[OutputReference]
) -> list[OutputReference]:
    """Return the inputs that a task reads whole, and one reference for its parts on each holder.

    The latter cannot be fetched. They have negative indices, which no other task's inputs have.
    """
    if (selections := read_selections(arguments, len(inputs))) is None:
        return inputs
    positions, _, key_ids = selections
    whole_positions = {index for index, output in enumerate(inputs) if output.parts is None}
    whole_positions.update(selections.list_whole_positions())
    sizes = Counter[WorkerId | None]()
    step = -(-len(positions) // MAX_SAMPLED_PART_COUNT) | 1  # Holders often alternate evenly.
    for position, key_id in zip(positions[::step], key_ids[::step], strict=True):
        output = inputs[position]
        if position not in whole_positions and output.parts is not None:
            sizes[output.holder] += step * output.parts.estimate_size(key_id, output.size)
    first_index = -(task_index + 1) * MAX_SAMPLED_PART_COUNT
    return [inputs[position] for position in sorted(whole_positions)] + [
        OutputReference(first_index - offset, b"", size, holder, 0, None, False)
        for offset, (holder, size) in enumerate(sizes.items())
    ]
