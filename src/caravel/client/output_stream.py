"""Downloads a run's outputs in the order in which they commit."""

import collections
from typing import Any, Protocol

from caravel.client.deadline import Deadline
from caravel.client.results import DownloadedResult, explain_deserialization_error
from caravel.graph.metadata import create_run_scope, iterate_leaves, load_result_shape
from caravel.protocol.client_messages import RunResult
from caravel.protocol.identifiers import RunId
from caravel.protocol.run_data_limits import MAX_STREAMED_OUTPUT_SIZE
from caravel.protocol.tasks import OutputReference
from caravel.serialization.user_classes.class_scope import ClassScope

OutputPath = tuple[Any, ...]


class OutputSource(Protocol):
    id: RunId

    async def watch_outputs(self, start: int, deadline: Deadline) -> RunResult: ...

    async def download_outputs(
        self, result: RunResult, outputs: list[OutputReference], deadline: Deadline
    ) -> DownloadedResult: ...


class OutputStream:
    """`download_batch` runs on the event loop, and `load_batch`, which unpickles, off it."""

    def __init__(self, run: OutputSource, deadline: Deadline) -> None:
        self.is_finished = False
        self._run = run
        self._deadline = deadline
        self._result: RunResult | None = None
        self._metadata = b""
        self._position = 0
        self._class_scope: ClassScope | None = None
        self._seen_indices: set[int] = set()
        self._pending_outputs = collections.deque[OutputReference]()
        self._paths = collections.defaultdict[int, list[OutputPath]](list)

    async def download_batch(self) -> DownloadedResult:
        if self._result is None or not self._pending_outputs:
            self._result = await self._run.watch_outputs(self._position, self._deadline)
            self._metadata = self._metadata or self._result.metadata
            self._position += len(self._result.outputs)
            for output in self._result.outputs:
                if output.task_index not in self._seen_indices:
                    self._seen_indices.add(output.task_index)
                    self._pending_outputs.append(output)
        outputs, size = [], 0
        while self._pending_outputs and size < MAX_STREAMED_OUTPUT_SIZE:
            outputs.append(self._pending_outputs.popleft())
            size += outputs[-1].size
        self.is_finished = self._result.info.status.is_final and not self._pending_outputs
        return await self._run.download_outputs(self._result, outputs, self._deadline)

    def load_batch(self, batch: DownloadedResult) -> list[tuple[OutputPath, Any]]:
        if not batch.serialized_outputs:
            return []
        load_value = batch.loader.load_value
        if self._class_scope is None:
            self._metadata = batch.loader.restrict_metadata(self._metadata)
            self._class_scope = create_run_scope(self._metadata)
        with explain_deserialization_error(self._run.id), self._class_scope:
            if not self._paths:
                shape = load_result_shape(self._metadata, load_value)
                for path, task_index in iterate_leaves(shape):
                    self._paths[task_index].append(path)
            values = {key: load_value(data) for key, data in batch.serialized_outputs.items()}
        return [
            (path, value)
            for task_index, value in values.items()
            for path in self._paths[task_index]
        ]
