"""Loads the inputs of a task that takes items of them."""

from collections.abc import Callable
from typing import Any

from caravel.executor.failures import build_failure, select_failure_kind, set_arguments_text
from caravel.executor.inputs import InputReader
from caravel.protocol.executor_messages import DataSource, ExecuteTask
from caravel.protocol.item_selections import WHOLE, Selections
from caravel.protocol.output_parts import find_part, list_bundle_parts
from caravel.protocol.tasks import AttemptFailure
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.parts.loading import ItemLoader
from caravel.serialization.values import compute_segments_digest, deserialize_value, serialize_value


class TaskSelections:
    """Implements `SelectedInputs`, so that a returned graph passes an item on as an edge."""

    def __init__(self, task: ExecuteTask, selections: Selections, reader: InputReader) -> None:
        self.loader = ItemLoader(task.arguments, selections, task.random_seed)
        self._task = task
        self._sources: list[Any] = task.inputs
        self._digests = task.input_digests
        self._selections = selections
        self._reader = reader
        self._item_digests: dict[int, bytes] = {}

    def load_values(self, load_input: Callable[[int, DataSource], object]) -> list[object]:
        """Return the value of each selection, and replace the task's `input_digests` to match."""
        task, sources, reader, selections = (
            self._task,
            self._sources,
            self._reader,
            self._selections,
        )
        whole_values = {x: load_input(x, sources[x]) for x in selections.list_whole_positions()}
        parts: dict[int, memoryview] = {}
        for source, indices in task.part_bundles:
            views = list_bundle_parts(reader.read_input(source), len(indices))
            parts.update(zip(indices, views, strict=True))
        parts.pop(-1, None)
        values = self.loader.load_selections(
            whole_values,
            parts,
            lambda position: reader.read_input(sources[position]),
            task.shared_input_positions.__contains__,
        )
        task.input_digests = list(map(self._digests.__getitem__, selections.input_positions))
        for index in self.loader.partless_indices:
            task.input_digests[index] = b""
        return values

    def compute_digest(self, index: int) -> bytes:
        if self._selections.modes[index] == WHOLE:
            return self._digests[self._selections.input_positions[index]]
        if index not in self._item_digests:
            value = deserialize_value(self._copy_part(index))
            segments = serialize_value(value, format_version=running_task.format_version)
            self._item_digests[index] = compute_segments_digest(segments)
        return self._item_digests[index]

    def get_source(self, index: int) -> tuple[int, tuple[object, ...]]:
        keys = () if self._selections.modes[index] == WHOLE else (self.loader.get_key(index),)
        return self._selections.input_positions[index], keys

    def _copy_part(self, index: int) -> Any:
        """The task may have written to its own view."""
        for source, indices in self._task.part_bundles:
            if index in indices:
                bundle = self._reader.read_original(source)
                return list_bundle_parts(bundle, len(indices))[indices.index(index)]
        output = self._reader.read_original(self._sources[self._selections.input_positions[index]])
        return find_part(output, self._selections.key_ids[index])


def build_item_failure(error: BaseException, key: object) -> AttemptFailure:
    """Describe the error as that of a task for `node[key]`."""
    failure = build_failure(select_failure_kind(error, ""), error, "")
    failure.is_of_item = True
    set_arguments_text(failure, f"<input>, {key!r}")
    return failure
