"""Takes a task from its spec to its output: fetch, pin, execute, store, upload."""

import asyncio
import functools
import itertools
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.errors import GraphError, StorageFullError
from caravel.protocol.executor_messages import TaskSucceeded
from caravel.protocol.identifiers import (
    RunId,
    WorkerId,
    get_shard_index,
)
from caravel.protocol.limits import (
    MAX_HEAP_OBJECT_SIZE,
    MAX_TASK_BATCH_COUNT,
    MAX_TASK_BATCH_SIZE,
    MIB,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import (
    DISK_HUNG_TYPE_NAME,
    OutputReference,
    TaskFailure,
    TaskOutput,
    TaskSpec,
)
from caravel.store.blobs.client import BlobClient
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener
from caravel.worker.data.arena import round_to_pages
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.plane import DataPlane
from caravel.worker.data.spill import DiskHungError
from caravel.worker.execution.blob_cache import BlobCache
from caravel.worker.execution.blob_faults import (
    BlobFaultDetector,
    BlobFaultError,
    may_report_upload_fault,
)
from caravel.worker.execution.blob_retries import retry_blob_transfer
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.execution_builder import (
    ExecutionBuilder,
    PinnedExecution,
    get_file_range,
)
from caravel.worker.execution.executor_pool import ExecutorPool
from caravel.worker.execution.installed_packages import InstalledPackages
from caravel.worker.execution.output_upload import attempt_upload, prepare_upload
from caravel.worker.execution.returned_graphs import decode_returned_graph, has_new_blobs
from caravel.worker.execution.secret_links import SecretLinks
from caravel.worker.scheduling.runner import RunnerListener

# No task waits for the outputs of a draining worker, so they rank with a large run's inputs.
HAND_OVER_URGENCY_KEY = 8.0
# A longer task would hold a larger extent only to save a negligible `AllocateOutput` round trip.
_MAX_LARGE_PREALLOCATION_DURATION_S = 0.02
_MAX_SMALL_PREALLOCATION_SIZE = 4 * MIB

_FetchResult = tuple[list[OutputReference], StorageFullError | None]

_FetchStart = tuple[float, int | None]  # The time, and the shard's period.


class TaskRunner:
    """Implements `Runner`. Construct it in the event loop, after the listener has started."""

    events: RunnerListener

    def __init__(
        self,
        settings: WorkerSettings,
        worker_id: WorkerId,
        credentials: Credentials,
        listener: Listener,
        blob_client: BlobClient,
    ) -> None:
        self.data_plane = DataPlane(
            listener, credentials, worker_id, settings.memory_limit, settings.directory, blob_client
        )
        self._store = self.data_plane.store
        self._store.spill.threads.can_fail = lambda: self.events.has_peers()
        self._blob_client = blob_client
        self._worker_id = worker_id
        self._faults = BlobFaultDetector(blob_client, lambda x: self.events.get_shard_period(x))
        self.blobs = BlobCache(blob_client, self._store, self._faults)
        self._builder = ExecutionBuilder(self._store, self.blobs)
        self._pool: ExecutorPool[PinnedExecution] = ExecutorPool(
            settings, self._store.arena.descriptor, self, self._get_loadable_code
        )
        self.clear_suspicion = self.data_plane.fetcher.sources.clear_loss
        self.export_outputs = self._store.export_outputs
        self.list_running_logs = self._pool.list_running_logs
        self._packages = InstalledPackages()
        self._secret_links = SecretLinks()
        self._coroutines = CoroutineGroups()
        self._fetch_durations: defaultdict[RunId, dict[int, float]] = defaultdict(dict)
        self._upload_sizes = Counter[int]()  # Of the unfinished uploads, by shard index.
        self._slot_held_s = self._function_s = 0.0  # Of the successful tasks outside batches.

    async def start(self) -> None:
        await self._pool.start()

    def close(self) -> None:
        self._coroutines.cancel_all()
        self._pool.close()
        self.data_plane.close()

    def fetch_inputs(self, spec: TaskSpec, urgency_key: float) -> bool:
        start = time.monotonic(), self.events.get_shard_period(spec.run_id)
        self._pool.expect_task(spec)
        if not self.blobs.has_blobs(spec):
            fetch = self._start_fetch(spec.run_id, spec.inputs, urgency_key, spec.relay)
            self._start_coroutine(spec, self._complete_fetch(spec, fetch, start))
            return False
        on_done = functools.partial(self._handle_fetch_end, spec, start)
        return self.data_plane.fetcher.fetch_inputs(
            spec.run_id, spec.inputs, urgency_key, on_done, spec.task_index, spec.relay
        )

    def _check_template(self, template: TaskTemplate) -> TaskFailure | None:
        """Return the failure with which this worker declines its tasks."""
        if template.requires_isolation and (failure := self._secret_links.check_targets()):
            return failure
        return self._packages.check_versions(template.package_versions)

    def _get_loadable_code(self, template: TaskTemplate) -> tuple[bytes, bytes | None] | None:
        if self._check_template(template):
            return None
        return self.blobs.get_template_code(template)

    def prefetch_outputs(
        self, run_id: RunId, references: list[OutputReference], urgency_key: float
    ) -> None:
        self.data_plane.fetcher.prefetch_outputs(run_id, references, urgency_key)

    def release_inputs(self, spec: TaskSpec) -> None:
        self._pool.upcoming_tasks.remove_task(spec)
        self.data_plane.fetcher.release_inputs(spec.run_id, spec.inputs, spec.task_index)
        self.blobs.release_literals(spec)

    def execute_task(self, spec: TaskSpec) -> None:
        self._pool.upcoming_tasks.remove_task(spec)
        if failure := self._check_template(spec.template):
            self._start_coroutine(spec, self._report_failure(spec, failure))
            return
        execution = self._builder.build_heap_execution(spec) or self._builder.pin_execution(spec)
        if execution is None:
            self._start_coroutine(spec, self._report_interruption(spec))
            return
        if spec.is_durable:
            prepare_upload(self._blob_client, spec)
        execution.submitted_at = time.monotonic()
        if execution.pinned_objects and any(item.is_spilled for item in execution.pinned_objects):
            self._verify_and_submit(execution)
        else:
            if spec.estimate.output_size > MAX_HEAP_OBJECT_SIZE:
                self._preallocate_output(execution)
            self._pool.submit_execution(execution)

    def _preallocate_output(self, execution: PinnedExecution) -> None:
        """The extent has no margin: truncating it would leave a gap that no equal extent fits."""
        memory, estimate = self._store.memory, execution.spec.estimate
        size = round_to_pages(round(estimate.output_size))
        is_long = estimate.duration_s > _MAX_LARGE_PREALLOCATION_DURATION_S
        if is_long and size > _MAX_SMALL_PREALLOCATION_SIZE:
            return
        if memory.has_unused_memory(size) and (buffer := memory.try_allocate(size)):
            execution.output_buffer, execution.destination = buffer, get_file_range(buffer)

    def execute_batch(self, specs: Iterator[TaskSpec]) -> int:
        def build_executions() -> Iterator[PinnedExecution]:
            batch_size = 0
            for spec in itertools.islice(specs, MAX_TASK_BATCH_COUNT):
                batch_size += len(spec.arguments)
                for reference in spec.inputs:
                    batch_size += reference.size
                if batch_size > MAX_TASK_BATCH_SIZE or spec.template.timeout_s is not None:
                    return
                if self._check_template(spec.template):
                    return
                if (execution := self._builder.build_heap_execution(spec)) is None:
                    return
                self._pool.upcoming_tasks.remove_task(spec)
                yield execution

        return self._pool.submit_batch(build_executions())

    def confirm_run(self, execution: PinnedExecution, on_confirmed: Callable[[], None]) -> None:
        def handle_answer(is_owner: bool) -> None:
            if execution.executor is None:
                return
            if is_owner:
                on_confirmed()
            else:
                failure = TaskFailure("cancelled", "CancelledError", "the task has another owner")
                self._pool.abort_execution(execution, failure)

        self.events.confirm_run(execution.spec, handle_answer)

    def release_slot(self, execution: PinnedExecution, stall_reason: str | None, pool: str) -> None:
        self.events.handle_run_wait(execution.spec, stall_reason, pool)

    def handle_batch_end(self, last_execution: PinnedExecution) -> None:
        self.events.handle_slot_transferred(last_execution.spec)

    def handle_execution_revoked(self, execution: PinnedExecution) -> None:
        self.events.handle_task_interrupted(execution.spec)

    def upload_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        sizes = {get_shard_index(spec.run_id): output.size}
        self._upload_sizes.update(sizes)
        upload = self._start_coroutine(spec, self._upload_output(spec, output))
        upload.add_done_callback(lambda _: self._upload_sizes.subtract(sizes))

    async def copy_outputs(
        self, run_id: RunId, references: list[OutputReference]
    ) -> list[OutputReference]:
        """Fetch another worker's outputs, and return those now held here as primary copies."""
        if fetch := self._start_fetch(run_id, references, HAND_OVER_URGENCY_KEY):

            async def wait_for_fetch() -> None:
                await fetch

            # Releasing the run cancels the inner task, which ends the wait without an error.
            await asyncio.wait([self._coroutines.start_coroutine(run_id, wait_for_fetch())])
        return self.retain_outputs(run_id, references)

    def retain_outputs(
        self, run_id: RunId, references: list[OutputReference]
    ) -> list[OutputReference]:
        return [
            reference
            for reference in references
            if self._store.mark_primary((run_id, reference.task_index, reference.digest))
        ]

    def discard_output(self, run_id: RunId, task_index: int, digest: bytes) -> None:
        self._store.discard_object((run_id, task_index, digest))

    def mark_consumed(self, run_id: RunId, task_indices: list[int]) -> None:
        self._store.mark_consumed(run_id, task_indices)

    def release_run(self, run_id: RunId) -> None:
        self._coroutines.cancel_group(run_id)
        self.blobs.cancel_reads(run_id)
        self._pool.cancel_run(run_id)
        self.data_plane.release_run(run_id)
        self._fetch_durations.pop(run_id, None)

    def is_memory_scarce(self) -> bool:
        return self._store.memory.is_memory_scarce()

    def get_link_rate(self) -> float:
        return self.data_plane.fetcher.direct_meter.rate

    def get_recent_link_rate(self, now: float) -> int:
        return self.data_plane.fetcher.direct_meter.get_recent_rate(now)

    def get_metrics(self) -> dict[str, float]:
        return {
            **self._pool.get_metrics(),
            "worker_slot_held_seconds_total": self._slot_held_s,
            "worker_function_seconds_total": self._function_s,
            **self.data_plane.get_metrics(),
        }

    def get_memory_size(self) -> int:
        return self._store.memory.used_size

    def allocate_output(self, execution: PinnedExecution, size: int) -> None:
        execution.release_output_buffer()
        if buffer := self._store.memory.try_allocate(size):
            self._assign_output_buffer(execution, buffer)
        else:
            self._start_coroutine(execution.spec, self._allocate_spill_file(execution, size))

    def handle_execution_success(
        self, execution: PinnedExecution, reply: TaskSucceeded, log_text: str
    ) -> None:
        if execution.disk_monitor is not None:
            execution.disk_monitor.cancel()
        if execution.pinned_objects:
            self._store.unpin_objects(execution.pinned_objects)
        if execution.submitted_at:
            self._slot_held_s += time.monotonic() - execution.submitted_at
            self._function_s += reply.duration_s
        spec, data = execution.spec, reply.data
        if (buffer := execution.output_buffer) is not None:
            if data is not None:
                execution.release_output_buffer()
            elif reply.size < buffer.size:
                self._store.memory.truncate_extent(buffer, reply.size)
        output = self._build_output(spec, reply, log_text)
        if reply.is_graph:
            if not self._read_returned_graph(execution, output, data):
                return
        elif reply.size <= spec.max_inline_size and spec.expected_digest is None:
            output.inline_data = data
            self.events.handle_task_success(spec, output)
            return
        spec.is_durable |= reply.needs_checkpoint
        if not (reply.is_stable or reply.is_graph or spec.is_durable):
            spec.is_durable = self._reserve_upload(spec, output)
        key = (spec.run_id, spec.task_index, reply.digest)
        # Once it is uploaded, the local copy of a durable output is only a cache.
        is_primary = not _needs_upload(spec, output)
        if data is None:
            assert execution.output_buffer is not None
            self._store.add_buffer(key, execution.output_buffer, is_primary)
        elif not self._store.add_bytes(key, data, is_primary):
            self._start_coroutine(spec, self._spill_output(spec, output, data))
            return
        self._publish_output(spec, output)

    def _read_returned_graph(
        self, execution: PinnedExecution, output: TaskOutput, data: bytes | None
    ) -> bool:
        """Return True if the graph has blobs to upload. Otherwise report the task's end."""
        spec, buffer = execution.spec, execution.output_buffer
        try:
            graph = decode_returned_graph(spec, buffer.map_view() if buffer else data or b"")
        except GraphError as error:
            failure = TaskFailure("serialization", type(error).__name__, str(error))
            self.events.handle_task_failure(spec, failure)
        else:
            output.returned_graph, output.size = graph, 0  # No worker holds a value for it.
            if has_new_blobs(spec, graph):
                return True
            self.events.handle_task_success(spec, output)
        if buffer is not None:
            buffer.release()
        return False

    def handle_execution_failure(self, execution: PinnedExecution, failure: TaskFailure) -> None:
        if execution.disk_monitor is not None:
            execution.disk_monitor.cancel()
        self._store.unpin_objects(execution.pinned_objects)
        execution.release_output_buffer()
        if failure.kind != "cancelled":
            if execution.submitted_at:
                failure.duration_s = time.monotonic() - execution.submitted_at
            self.events.handle_task_failure(execution.spec, failure)

    def _build_output(self, spec: TaskSpec, result: TaskSucceeded, log_text: str) -> TaskOutput:
        output = TaskOutput(
            result.digest, result.size, None, result.started_at, result.duration_s, None, log_text
        )
        output.drawn_mask, output.has_globals = result.drawn_mask, result.has_globals
        output.is_unverified = not result.is_stable
        output.needs_checkpoint = result.needs_checkpoint
        if required_text := spec.template.package_versions:
            output.package_versions = self._packages.describe_unpinned_versions(required_text)
        if fetch_durations := self._fetch_durations.get(spec.run_id):
            output.fetch_s = fetch_durations.pop(spec.task_index, 0.0)
        return output

    def _start_coroutine(
        self, spec: TaskSpec, coroutine: Coroutine[Any, Any, None]
    ) -> asyncio.Task[None]:
        return self._coroutines.start_coroutine(spec.run_id, coroutine)

    def _start_fetch(
        self,
        run_id: RunId,
        references: list[OutputReference],
        urgency_key: float,
        relay: WorkerId | None = None,
    ) -> asyncio.Future[_FetchResult] | None:
        """Return None if all `references` are local."""

        def set_result(missing: list[OutputReference], error: StorageFullError | None) -> None:
            if not fetch.done():
                fetch.set_result((missing, error))

        if self.data_plane.fetcher.fetch_inputs(
            run_id, references, urgency_key, set_result, relay=relay
        ):
            return None
        fetch: asyncio.Future[_FetchResult] = asyncio.get_running_loop().create_future()
        return fetch

    async def _complete_fetch(
        self, spec: TaskSpec, fetch: asyncio.Future[_FetchResult] | None, start: _FetchStart
    ) -> None:
        try:
            await self.blobs.fetch_blobs(spec)
        except StorageFullError as error:
            self._handle_fetch_end(spec, start, [], error)
            return
        except BlobFaultError as error:
            self.events.handle_task_failure(spec, error.failure)
            return
        self._pool.schedule_preparation()
        missing, fetch_error = ([], None) if fetch is None else await fetch
        self._handle_fetch_end(spec, start, missing, fetch_error)

    def _handle_fetch_end(
        self,
        spec: TaskSpec,
        start: _FetchStart,
        missing: list[OutputReference],
        error: StorageFullError | None,
    ) -> None:
        if error is not None:
            self.events.handle_task_failure(spec, _build_storage_failure(error))
            return
        self._fetch_durations[spec.run_id][spec.task_index] = time.monotonic() - start[0]
        if not self.data_plane.fetcher.fetch_count:
            self.events.handle_link_idle()
        if missing and any(reference.is_stored for reference in missing):
            self._start_coroutine(spec, self._report_missing_blobs(spec, start[1], missing))
        else:
            self.events.handle_inputs_fetched(spec, missing)

    async def _report_missing_blobs(
        self, spec: TaskSpec, period: int | None, missing: list[OutputReference]
    ) -> None:
        blob_id = next(item for item in missing if item.is_stored).get_blob_id(spec.run_id)
        try:
            await self._faults.check_read(spec.run_id, period, blob_id)
        except BlobFaultError as error:
            self.events.handle_task_failure(spec, error.failure)
        else:
            self.events.handle_inputs_fetched(spec, missing)

    def _verify_and_submit(self, execution: PinnedExecution) -> None:
        async def verify_inputs() -> None:
            try:
                is_intact = await self._store.verify_spilled(execution.pinned_objects)
            except TimeoutError as error:
                self._store.unpin_objects(execution.pinned_objects)
                message = f"the task needs a spill file, and its disk hangs: {error.strerror}"
                failure = TaskFailure("worker_fault", DISK_HUNG_TYPE_NAME, message)
                self.events.handle_task_failure(execution.spec, failure)
                return
            if is_intact:
                self._monitor_disk(execution)
                self._pool.submit_execution(execution)
            else:
                self._store.unpin_objects(execution.pinned_objects)
                self.events.handle_task_interrupted(execution.spec)

        def unpin_if_cancelled(task: asyncio.Task[None]) -> None:
            # A `finally` would not run if the task is cancelled before its first step.
            if task.cancelled():
                self._store.unpin_objects(execution.pinned_objects)

        self._start_coroutine(execution.spec, verify_inputs()).add_done_callback(unpin_if_cancelled)

    def _monitor_disk(self, execution: PinnedExecution) -> None:
        """An executor that is blocked on a spill file may outlive SIGKILL, so it keeps its pins."""

        async def report_hang() -> None:
            while True:
                error = await self._store.spill.wait_for_hang()
                if execution.executor is not None and execution.abort_failure is None:
                    break
            message = f"the task uses a spill file, and its worker's disk hangs: {error.strerror}"
            self._pool.abort_execution(execution, TaskFailure("cancelled", "TimeoutError", message))
            failure = TaskFailure("worker_fault", DISK_HUNG_TYPE_NAME, message)
            self.events.handle_task_failure(execution.spec, failure)

        if execution.disk_monitor is None:
            execution.disk_monitor = self._start_coroutine(execution.spec, report_hang())

    async def _report_failure(self, spec: TaskSpec, failure: TaskFailure) -> None:
        self.events.handle_task_failure(spec, failure)

    async def _report_interruption(self, spec: TaskSpec) -> None:
        self.events.handle_task_interrupted(spec)

    def _assign_output_buffer(self, execution: PinnedExecution, buffer: Buffer) -> None:
        if execution.executor is None:  # The executor died during the allocation.
            buffer.release()
        else:
            execution.output_buffer = buffer
            if buffer.path is not None:
                self._monitor_disk(execution)
            self._pool.send_destination(execution, get_file_range(buffer))

    async def _allocate_spill_file(self, execution: PinnedExecution, size: int) -> None:
        try:
            self._assign_output_buffer(execution, await self._store.allocate_buffer(size))
        except StorageFullError as error:
            self._pool.abort_execution(execution, _build_storage_failure(error))

    async def _spill_output(self, spec: TaskSpec, output: TaskOutput, data: bytes) -> None:
        key = (spec.run_id, spec.task_index, output.digest)
        try:
            await self._store.add_data(key, data, is_primary=not _needs_upload(spec, output))
        except StorageFullError as error:
            self.events.handle_task_failure(spec, _build_storage_failure(error))
        else:
            self._publish_output(spec, output)

    def _publish_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        if _needs_upload(spec, output):
            self.upload_output(spec, output)
            self.events.handle_slot_released(spec)
        elif output.is_unverified and self._request_upload(spec, output):
            self.events.handle_slot_released(spec)
        else:
            self.events.handle_task_success(spec, output)

    def _reserve_upload(self, spec: TaskSpec, output: TaskOutput) -> bool:
        queued_size = self._upload_sizes[get_shard_index(spec.run_id)]
        return self.events.reserve_upload(spec.run_id, output.size, queued_size)

    def _request_upload(self, spec: TaskSpec, output: TaskOutput) -> bool:
        """The output exceeds this worker's share. It is a primary object until the answer."""

        def handle_answer() -> None:
            if self._reserve_upload(spec, output):
                spec.is_durable = True
                self._store.mark_consumed(spec.run_id, [spec.task_index])
                self._store.mark_awaited((spec.run_id, spec.task_index, output.digest))
                self.upload_output(spec, output)
            else:
                self.events.handle_task_success(spec, output)

        size = output.size + self._upload_sizes[get_shard_index(spec.run_id)]
        return self.events.request_upload(spec, size, handle_answer)

    async def _upload_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        attempt = functools.partial(attempt_upload, self._store, self._blob_client, spec, output)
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
            self.discard_output(spec.run_id, spec.task_index, output.digest)
            self.events.handle_task_failure(spec, error.failure)
            return
        if is_uploaded:
            self.events.handle_task_success(spec, output)
        else:
            self.events.handle_task_interrupted(spec)


def _needs_upload(spec: TaskSpec, output: TaskOutput) -> bool:
    return spec.is_durable or output.returned_graph is not None


def _build_storage_failure(error: StorageFullError) -> TaskFailure:
    type_name = DISK_HUNG_TYPE_NAME if isinstance(error, DiskHungError) else type(error).__name__
    return TaskFailure("worker_fault", type_name, str(error))
