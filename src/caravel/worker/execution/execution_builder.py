"""Collects the code and inputs of a task, and pins those that an executor maps."""

import asyncio
from collections.abc import Sequence

from caravel.protocol.executor_messages import DataSource, FileRange
from caravel.protocol.tasks import TaskSpec
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import StoredObject, build_blob_key
from caravel.worker.execution.blob_cache import BlobCache
from caravel.worker.execution.executions import Execution


class PinnedExecution(Execution):
    """An execution, and the storage that must not be recycled until it ends."""

    pinned_objects: Sequence[StoredObject] = ()
    output_buffer: Buffer | None = None
    submitted_at: float = 0.0
    disk_monitor: asyncio.Task[None] | None = None  # Set if it uses a spill file.

    def release_output_buffer(self) -> None:
        if self.output_buffer is not None:
            self.output_buffer.release()
            self.output_buffer = None


class ExecutionBuilder:
    def __init__(self, store: ObjectStore, blobs: BlobCache) -> None:
        self._store = store
        self._blobs = blobs

    def build_heap_execution(self, spec: TaskSpec) -> PinnedExecution | None:
        """Handle the common case: all that `spec` reads is on the heap, and so needs no pin."""
        code = self._blobs.get_template_code(spec.template)
        if code is None or spec.literal_blob_ids:
            return None
        inputs = self._store.read_heap_inputs(spec.run_id, spec.inputs)
        if inputs is None:
            return None
        return PinnedExecution(spec, code[0], code[1], inputs)

    def pin_execution(self, spec: TaskSpec) -> PinnedExecution | None:
        """Pin all that `spec` reads from the object store, or nothing if some of it is absent."""
        run_id, template = spec.run_id, spec.template
        sources: list[DataSource] = []
        stored_keys = {}  # By index in `sources`.
        for reference in spec.inputs:
            if reference.inline_data is None:
                stored_keys[len(sources)] = (run_id, reference.task_index, reference.digest)
            sources.append(reference.inline_data or b"")
        blob_ids = [*spec.literal_blob_ids, template.function_blob_id]
        if template.environment_blob_id is not None:
            blob_ids.append(template.environment_blob_id)
        for blob_id in blob_ids:
            data = self._blobs.get_code(blob_id)
            if data is None:
                stored_keys[len(sources)] = build_blob_key(run_id, blob_id)
            sources.append(data or b"")
        pinned_objects = self._store.pin_objects(stored_keys.values()) if stored_keys else []
        if pinned_objects is None:
            return None
        for object_index, source_index in enumerate(stored_keys):
            content = pinned_objects[object_index].content
            sources[source_index] = (
                content if isinstance(content, bytes) else get_file_range(content)
            )
        environment = None if template.environment_blob_id is None else sources.pop()
        execution = PinnedExecution(spec, sources.pop(), environment, sources)
        execution.pinned_objects = pinned_objects
        return execution


def get_file_range(buffer: Buffer) -> FileRange:
    return FileRange(buffer.path, buffer.offset, buffer.size)
