"""Loads the inputs of a task that takes items of them."""

from collections.abc import Callable

from caravel.executor.failures import build_failure, select_failure_kind, set_arguments_text
from caravel.executor.inputs import InputReader
from caravel.protocol.executor_messages import DataSource, ExecuteTask
from caravel.protocol.item_selections import Selections
from caravel.protocol.output_parts import list_bundle_parts
from caravel.protocol.tasks import TaskFailure
from caravel.serialization.parts.loading import ItemLoader


def load_selected_inputs(
    task: ExecuteTask,
    selections: Selections,
    loader: ItemLoader,
    reader: InputReader,
    load_input: Callable[[int, DataSource], object],
) -> tuple[list[object], list[object]]:
    """Return each input, or None unless the task reads it whole, and then each selection."""
    sources: list[DataSource] = task.inputs  # type: ignore[assignment]
    whole_values = {x: load_input(x, sources[x]) for x in selections.list_whole_positions()}
    parts: dict[int, memoryview] = {}
    for source, indices in task.part_bundles:
        views = list_bundle_parts(reader.read_input(source), len(indices))
        parts.update(zip(indices, views, strict=True))
    parts.pop(-1, None)
    values = loader.load_selections(
        whole_values,
        parts,
        lambda position: reader.read_input(sources[position]),
        task.shared_input_positions.__contains__,
    )
    inputs: list[object] = [None] * len(sources)
    digests, task.input_digests = task.input_digests, [b""] * len(sources)
    for position, value in whole_values.items():
        inputs[position], task.input_digests[position] = value, digests[position]
    return inputs, values


def build_item_failure(error: BaseException, key: object) -> TaskFailure:
    """Describe the error as that of a task for `node[key]`."""
    failure = build_failure(select_failure_kind(error, ""), error, "")
    failure.is_of_item = True
    set_arguments_text(failure, f"<input>, {key!r}")
    return failure
