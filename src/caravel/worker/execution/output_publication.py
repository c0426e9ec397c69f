"""Adds the output of a task to the object store, and uploads it if it must be durable."""

import functools
import itertools
import time
from collections import Counter

from caravel.protocol import failure_values
from caravel.protocol.errors import GraphError, StorageFullError
from caravel.protocol.executor_messages import TaskSucceeded
from caravel.protocol.identifiers import (
    WorkerId,
    compute_digest,
    get_shard_index,
)
from caravel.protocol.tasks import (
    AttemptFailure,
    TaskOutput,
    TaskSpec,
)
from caravel.store_client.blobs.client import BlobClient
from caravel.worker.data.local_store import LocalStore
from caravel.worker.execution.blob_faults import (
    BlobFaultDetector,
    BlobFaultError,
    may_report_upload_fault,
)
from caravel.worker.execution.blob_retries import retry_blob_transfer
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.execution_builder import (
    PinnedExecution,
)
from caravel.worker.execution.output_saving import OutputSaver
from caravel.worker.execution.output_spreading import OutputSpreader
from caravel.worker.execution.output_upload import OutputUploader
from caravel.worker.execution.returned_graphs import decode_returned_graph, has_new_blobs
from caravel.worker.execution.storage_failures import build_storage_failure
from caravel.worker.scheduling.runner import RunnerListener


class OutputPublisher:
    events: RunnerListener

    def __init__(
        self,
        worker_id: WorkerId,
        store: LocalStore,
        blob_client: BlobClient,
        faults: BlobFaultDetector,
        coroutines: CoroutineGroups,
        spreader: OutputSpreader | None,
    ) -> None:
        self._worker_id = worker_id
        self._store = store
        self._uploader = OutputUploader(store, blob_client, spreader)
        self.prepare_upload = self._uploader.prepare_upload
        self.save_outputs = OutputSaver(
            self._uploader, faults, coroutines, lambda x: self.events.get_shard_period(x)
        ).save_outputs
        self._faults = faults
        self._coroutines = coroutines
        self._upload_sizes = Counter[int]()  # Of the unfinished uploads, by shard index.

    def publish_output(
        self, execution: PinnedExecution, reply: TaskSucceeded, output: TaskOutput
    ) -> None:
        """Take over the execution's output buffer. The task's success or failure follows."""
        spec, data = execution.spec, reply.data
        if (buffer := execution.output_buffer) is not None:
            if data is not None:
                execution.release_output_buffer()
            elif reply.size < buffer.size:
                self._store.memory.truncate_extent(buffer, reply.size)
        if reply.is_graph:
            if not self._read_returned_graph(execution, output, data):
                return
        elif reply.size <= spec.max_inline_size and spec.expected_digest is None:
            output.inline_data = data
            self.events.handle_task_success(spec, output)
            return
        spec.is_durable |= reply.needs_checkpoint
        if spec.is_durable:
            output.remainder = None
        elif _needs_storage(output):
            spec.is_durable = self._reserve_upload(spec, output)
        key = (spec.run_id, spec.task_index, reply.digest)
        # Once it is uploaded, the local copy of a durable output is only a cache.
        is_primary = not _needs_upload(spec, output)
        if data is None:
            assert execution.output_buffer is not None
            self._store.add_buffer(key, execution.output_buffer, is_primary)
        elif not self._store.add_bytes(key, data, is_primary):
            self._coroutines.start_coroutine(spec.run_id, self._spill_output(spec, output, data))
            return
        self._upload_or_report(spec, output)

    async def publish_failure(self, spec: TaskSpec) -> None:
        """Report `spec.allowed_failure` as the task's output."""
        assert spec.allowed_failure is not None
        value = failure_values.TaskFailure(spec.template.name, *spec.allowed_failure)
        data = failure_values.encode_failure_value(value, spec.max_inline_size)
        output = TaskOutput(compute_digest(data), len(data), data, time.time(), 0.0)
        self.events.handle_task_success(spec, output)

    def upload_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        """The shard has refused the commit of `output`, for its receipts or its remainder."""
        if output.remainder is None:
            self._start_upload(spec, output)
            return
        output.remainder, output.value_digest = None, b""
        if not (self._upload_primary(spec, output) or self._request_upload(spec, output)):
            self.events.handle_task_success(spec, output)

    def _start_upload(self, spec: TaskSpec, output: TaskOutput) -> None:
        sizes = {get_shard_index(spec.run_id): output.size}
        self._upload_sizes.update(sizes)
        upload = self._coroutines.start_coroutine(spec.run_id, self._upload_output(spec, output))
        upload.add_done_callback(lambda _: self._upload_sizes.subtract(sizes))

    def _read_returned_graph(
        self, execution: PinnedExecution, output: TaskOutput, data: bytes | None
    ) -> bool:
        """Return True if the graph has blobs to upload. Otherwise report the task's end."""
        spec, buffer = execution.spec, execution.output_buffer
        try:
            graph = decode_returned_graph(spec, buffer.map_view() if buffer else data or b"")
        except GraphError as error:
            failure = AttemptFailure("serialization", type(error).__name__, str(error))
            self.events.handle_task_failure(spec, failure)
        else:
            output.returned_graph, output.size = graph, 0  # No worker holds a value for it.
            if has_new_blobs(spec, graph):
                return True
            self.events.handle_task_success(spec, output)
        if buffer is not None:
            buffer.release()
        return False

    async def _spill_output(self, spec: TaskSpec, output: TaskOutput, data: bytes) -> None:
        key = (spec.run_id, spec.task_index, output.digest)
        try:
            await self._store.add_data(key, data, is_primary=not _needs_upload(spec, output))
        except StorageFullError as error:
            self.events.handle_task_failure(spec, build_storage_failure(error))
        else:
            self._upload_or_report(spec, output)

    def _upload_or_report(self, spec: TaskSpec, output: TaskOutput) -> None:
        if _needs_upload(spec, output):
            self._start_upload(spec, output)
            self.events.handle_slot_released(spec)
        elif _needs_storage(output) and self._request_upload(spec, output):
            self.events.handle_slot_released(spec)
        else:
            self.events.handle_task_success(spec, output)

    def _reserve_upload(self, spec: TaskSpec, output: TaskOutput) -> bool:
        queued_size = self._upload_sizes[get_shard_index(spec.run_id)]
        return self.events.reserve_upload(spec.run_id, output.size, queued_size)

    def _upload_primary(self, spec: TaskSpec, output: TaskOutput) -> bool:
        """Upload a primary object, or return False if it exceeds this worker's share."""
        if has_room := self._reserve_upload(spec, output):
            spec.is_durable = True
            self._store.mark_consumed(spec.run_id, [spec.task_index])
            self._store.mark_awaited((spec.run_id, spec.task_index, output.digest))
            self._start_upload(spec, output)
        return has_room

    def _request_upload(self, spec: TaskSpec, output: TaskOutput) -> bool:
        """The output exceeds this worker's share. It is a primary object until the answer."""

        def handle_answer() -> None:
            if not self._upload_primary(spec, output):
                self.events.handle_task_success(spec, output)

        size = output.size + self._upload_sizes[get_shard_index(spec.run_id)]
        return self.events.request_upload(spec, size, handle_answer)

    async def _upload_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        attempt = functools.partial(self._uploader.attempt_upload, spec, output)
        attempt_indices = itertools.count()

        async def check_fault(period: int | None) -> None:
            has_peers = self.events.has_peers()
            if may_report_upload_fault(spec, self._worker_id, has_peers, next(attempt_indices)):
                await self._faults.check_upload(spec.run_id, period)

        try:
            is_uploaded = await retry_blob_transfer(
                spec.run_id, attempt, self.events.get_shard_period, check_fault
            )
        except BlobFaultError as error:
            self._store.discard_object((spec.run_id, spec.task_index, output.digest))
            self.events.handle_task_failure(spec, error.failure)
            return
        if is_uploaded:
            self.events.handle_task_success(spec, output)
        else:
            self.events.handle_task_interrupted(spec)


def _needs_storage(output: TaskOutput) -> bool:
    """Return whether a recomputation may give other bytes. A full store takes no such output."""
    return output.is_unverified and output.remainder is None


def _needs_upload(spec: TaskSpec, output: TaskOutput) -> bool:
    return spec.is_durable or output.returned_graph is not None
