"""Collects the code and inputs of a task, and pins those that an executor maps."""

import asyncio
from collections.abc import Sequence

from caravel.protocol.executor_messages import DataSource, FileRange
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.tasks import TaskSpec
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey, StoredObject, build_blob_key
from caravel.worker.data.part_fetcher import PartFetcher
from caravel.worker.execution.blob_cache import BlobCache
from caravel.worker.execution.executions import Execution
from caravel.worker.execution.function_literal_pins import PinnedLiterals


class PinnedExecution(Execution):
    """An execution, and the storage that must not be recycled until it ends."""

    pinned_objects: Sequence[StoredObject] = ()
    shared_pins: PinnedLiterals | None = None
    output_buffer: Buffer | None = None
    submitted_at: float = 0.0
    disk_monitor: asyncio.Task[None] | None = None  # Set if it uses a spill file.

    def release_output_buffer(self) -> None:
        if self.output_buffer is not None:
            self.output_buffer.release()
            self.output_buffer = None


class ExecutionBuilder:
    def __init__(self, store: ObjectStore, blobs: BlobCache, parts: PartFetcher) -> None:
        self._parts = parts
        self._store = store
        self._blobs = blobs

    def build_heap_execution(self, spec: TaskSpec) -> PinnedExecution | None:
        """Handle the common case: all that `spec` reads is on the heap, and so needs no pin."""
        code = self._blobs.get_template_code(spec.template)
        if code is None or spec.literal_blob_ids or spec.template.literal_list_id:
            return None
        if (parts := self._parts.get_parts(spec)) and parts.bundles:
            return None
        inputs = self._store.read_heap_inputs(spec.run_id, spec.inputs)
        if inputs is None:
            return None
        if parts:
            self._parts.release_inputs(spec)
        return PinnedExecution(spec, code[0], code[1], inputs)

    def pin_execution(self, spec: TaskSpec) -> PinnedExecution | None:
        """Pin all that `spec` reads from the object store, or nothing if some of it is absent."""
        run_id, template = spec.run_id, spec.template
        sources: list[DataSource] = []
        stored_keys = {}  # By index in `sources`.
        parts = self._parts.get_parts(spec)
        bundles = parts.bundles if parts else {}
        for position, reference in enumerate(spec.inputs):
            if reference.inline_data is None and (not parts or position in parts.whole_positions):
                stored_keys[len(sources)] = (run_id, reference.task_index, reference.digest)
            sources.append(reference.inline_data or b"")
        for key in bundles:
            stored_keys[len(sources)] = key
            sources.append(b"")
        blob_ids = [*spec.literal_blob_ids, template.function_blob_id]
        if template.environment_blob_id is not None:
            blob_ids.append(template.environment_blob_id)
        pinned_objects = self._pin_sources(run_id, blob_ids, sources, stored_keys)
        if pinned_objects is None:
            return None
        self._parts.remove_parts(spec)
        part_bundles = [(sources.pop(len(spec.inputs)), indices) for indices in bundles.values()]
        environment = None if template.environment_blob_id is None else sources.pop()
        execution = PinnedExecution(spec, sources.pop(), environment, sources)
        execution.pinned_objects, execution.part_bundles = pinned_objects, part_bundles
        if template.literal_list_id and not self._pin_listed_literals(execution):
            self.unpin_execution(execution)
            return None
        return execution

    def unpin_execution(self, execution: PinnedExecution) -> None:
        self._store.unpin_objects(execution.pinned_objects)
        if execution.shared_pins:
            self._blobs.literal_pins.remove_execution(execution.shared_pins)

    def _pin_listed_literals(self, execution: PinnedExecution) -> bool:
        spec, pins = execution.spec, self._blobs.literal_pins
        key = spec.run_id, spec.template.literal_list_id
        if (literals := pins.by_key.get(key)) is None:
            blob_ids, sources = self._blobs.list_function_literals(spec), list[DataSource]()
            if not blob_ids or (
                (objects := self._pin_sources(spec.run_id, blob_ids, sources, {})) is None
            ):
                return False
            literals = PinnedLiterals(key, objects, sources)
        execution.listed_literals = literals.sources
        if key not in pins.by_key and any(item.is_spilled for item in literals.objects):
            # Each execution verifies its spill files, and watches their disk.
            execution.pinned_objects = [*execution.pinned_objects, *literals.objects]
        else:
            execution.shared_pins = literals
            pins.add_execution(literals)
        return True

    def _pin_sources(
        self,
        run_id: RunId,
        blob_ids: list[BlobId],
        sources: list[DataSource],
        stored_keys: dict[int, ObjectKey],
    ) -> list[StoredObject] | None:
        """Append the blobs to `sources`, and fill in those at the indices of `stored_keys`."""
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
        return pinned_objects


def get_file_range(buffer: Buffer) -> FileRange:
    return FileRange(buffer.path, buffer.offset, buffer.size)
