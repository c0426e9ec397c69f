"""Executes a task, between the staging of its inputs and the publication of its output."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterator

from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.errors import StorageFullError
from caravel.protocol.executor_messages import TaskSucceeded
from caravel.protocol.identifiers import (
    RunId,
    WorkerId,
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
    AttemptFailure,
    TaskOutput,
    TaskSpec,
)
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener
from caravel.worker.data.arena import round_to_pages
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.plane import DataPlane
from caravel.worker.execution.blob_cache import BlobCache
from caravel.worker.execution.blob_faults import (
    BlobFaultDetector,
)
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.execution_builder import (
    ExecutionBuilder,
    PinnedExecution,
    get_file_range,
)
from caravel.worker.execution.executor_pool import ExecutorPool
from caravel.worker.execution.executor_suspensions import measure_suspended_s
from caravel.worker.execution.input_staging import InputStager
from caravel.worker.execution.installed_packages import InstalledPackages
from caravel.worker.execution.output_publication import OutputPublisher
from caravel.worker.execution.output_spreading import OutputSpreader
from caravel.worker.execution.secret_links import SecretLinks
from caravel.worker.execution.storage_failures import build_storage_failure
from caravel.worker.packages.installer import PackageInstaller
from caravel.worker.scheduling.runner import RunnerListener

# A longer task would hold a larger extent only to save a negligible `AllocateOutput` round trip.
_MAX_LARGE_PREALLOCATION_DURATION_S = 0.02
_MAX_SMALL_PREALLOCATION_SIZE = 4 * MIB
_MIN_REPORTED_DELAY_S = 0.001  # A shorter time is mostly that of the executor's wakeup.


class TaskRunner:
    """Implements `Runner`. Construct it in the event loop, after the listener has started."""

    _events: RunnerListener

    def __init__(
        self,
        settings: WorkerSettings,
        worker_id: WorkerId,
        credentials: Credentials,
        listener: Listener,
        blob_client: BlobClient,
        spreader: OutputSpreader | None = None,
    ) -> None:
        self.data_plane = DataPlane(
            listener, credentials, worker_id, settings.memory_limit, settings.directory, blob_client
        )
        self._store = self.data_plane.store
        self._store.spill.threads.can_fail = lambda: self._events.has_peers()
        faults = BlobFaultDetector(blob_client, lambda x: self._events.get_shard_period(x))
        self.blobs = BlobCache(blob_client, self._store, faults)
        self._builder = ExecutionBuilder(self._store, self.blobs, self.data_plane.parts)
        self._pool: ExecutorPool[PinnedExecution] = ExecutorPool(
            settings, self._store.arena.descriptor, self, self._get_loadable_code
        )
        self.clear_suspicion = self.data_plane.fetcher.sources.clear_loss
        self.mark_lineage_copies = self._store.mark_lineage_copies
        self.list_fingerprints = self._store.list_fingerprints
        self.export_outputs = self._store.export_outputs
        self.is_awaiting_executor = self._pool.is_awaiting_executor
        self.cancel_start = self._pool.cancel_start
        self.get_function_time_s = self._pool.get_function_time_s
        self.stop_task = self._pool.stop_task
        self.list_running_logs = self._pool.list_running_logs
        self._packages = InstalledPackages()
        cache = settings.package_cache
        self.installer = PackageInstaller(cache, self._packages) if cache else None
        self._secret_links = SecretLinks()
        self._coroutines = CoroutineGroups()
        self._stager = InputStager(
            self.data_plane, self.blobs, faults, self._pool, self._coroutines
        )
        self.fetch_inputs = self._stager.fetch_inputs
        self.prefetch_outputs = self._stager.prefetch_outputs
        self.release_inputs = self._stager.release_inputs
        self.copy_outputs = self._stager.copy_outputs
        self.retain_outputs = self._stager.retain_outputs
        self._publisher = OutputPublisher(
            worker_id, self._store, blob_client, faults, self._coroutines, spreader
        )
        self.upload_output = self._publisher.upload_output
        self.save_outputs = self._publisher.save_outputs
        self._slot_held_s = self._function_s = 0.0  # Of the successful tasks outside batches.

    @property
    def events(self) -> RunnerListener:
        return self._events

    @events.setter
    def events(self, events: RunnerListener) -> None:
        self._events = self._stager.events = self._publisher.events = events

    async def start(self) -> None:
        await self._pool.start()

    def close(self) -> None:
        self._coroutines.cancel_all()
        self._pool.close()
        if self.installer:
            self.installer.close()
        self.data_plane.close()

    def _check_template(self, template: TaskTemplate) -> AttemptFailure | None:
        """Return the failure with which this worker declines its tasks."""
        if template.requires_isolation and (failure := self._secret_links.check_targets()):
            return failure
        return self._packages.check_template(template)

    def _get_loadable_code(self, template: TaskTemplate) -> tuple[bytes, bytes | None] | None:
        if self._check_template(template):
            return None
        return self.blobs.get_template_code(template)

    def execute_task(self, spec: TaskSpec) -> None:
        self._pool.upcoming_tasks.remove_task(spec)
        if failure := self._check_template(spec.template):
            self._coroutines.start_coroutine(spec.run_id, self._report_failure(spec, failure))
            return
        if spec.allowed_failure:
            self._coroutines.start_coroutine(spec.run_id, self._publisher.publish_failure(spec))
            return
        execution = self._builder.build_heap_execution(spec) or self._builder.pin_execution(spec)
        if execution is None:
            self._coroutines.start_coroutine(spec.run_id, self._report_interruption(spec))
            return
        if spec.is_durable:
            self._publisher.prepare_upload(spec)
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
                batch_size += len(spec.arguments) + len(spec.remainder_base)
                if spec.committed_form and spec.committed_form.remainder:
                    batch_size += len(spec.committed_form.remainder.data)
                for reference in spec.inputs:
                    batch_size += reference.size
                if batch_size > MAX_TASK_BATCH_SIZE or spec.template.timeout_s is not None:
                    return
                if spec.allowed_failure or self._check_template(spec.template):
                    return
                if (execution := self._builder.build_heap_execution(spec)) is None:
                    return
                self._pool.upcoming_tasks.remove_task(spec)
                yield execution

        return self._pool.submit_batch(build_executions())

    def suspend_task(self, spec: TaskSpec) -> None:
        if execution := self._pool.find_execution(spec):
            self._pool.suspensions.suspend_execution(execution)
        else:
            asyncio.get_running_loop().call_soon(self._events.handle_suspension, spec, False)

    def resume_task(self, spec: TaskSpec) -> None:
        if execution := self._pool.find_execution(spec):
            self._pool.suspensions.resume_execution(execution)

    def handle_suspension(self, execution: PinnedExecution, is_suspended: bool) -> None:
        self._events.handle_suspension(execution.spec, is_suspended)

    def confirm_run(self, execution: PinnedExecution, on_confirmed: Callable[[], None]) -> None:
        def handle_answer(is_owner: bool) -> None:
            if execution.executor is None:
                return
            if is_owner:
                on_confirmed()
            else:
                failure = AttemptFailure(
                    "cancelled", "CancelledError", "the task has another owner"
                )
                self._pool.abort_execution(execution, failure)

        self._events.confirm_run(execution.spec, handle_answer)

    def release_slot(self, execution: PinnedExecution, stall_reason: str | None, pool: str) -> None:
        self._events.handle_run_wait(execution.spec, stall_reason, pool)

    def handle_batch_end(self, last_execution: PinnedExecution) -> None:
        self._events.handle_slot_transferred(last_execution.spec)

    def handle_execution_revoked(self, execution: PinnedExecution) -> None:
        self._events.handle_task_interrupted(execution.spec)

    def discard_output(self, run_id: RunId, task_index: int, digest: bytes) -> None:
        self._store.discard_object((run_id, task_index, digest))

    def mark_consumed(self, run_id: RunId, task_indices: list[int]) -> None:
        self._store.mark_consumed(run_id, task_indices)

    def release_run(self, run_id: RunId) -> None:
        self._coroutines.cancel_group(run_id)
        self.blobs.cancel_reads(run_id)
        self._pool.cancel_run(run_id)
        self.data_plane.release_run(run_id)
        self._stager.release_run(run_id)
        if self.installer:
            self.installer.release_run(run_id)

    def is_memory_scarce(self) -> bool:
        return self._store.memory.is_memory_scarce()

    def get_link_rate(self) -> float:
        return self.data_plane.fetcher.direct_meter.rate

    def get_metrics(self) -> dict[str, float]:
        return {
            **self._pool.get_metrics(),
            "worker_slot_held_seconds_total": self._slot_held_s,
            "worker_function_seconds_total": self._function_s,
            **self.data_plane.get_metrics(),
            **(self.installer.get_metrics() if self.installer else {}),
        }

    def get_memory_size(self) -> int:
        return self._store.memory.used_size - self._store.shared.idle_size

    def allocate_output(self, execution: PinnedExecution, size: int) -> None:
        execution.release_output_buffer()
        if buffer := self._store.memory.try_allocate(size):
            self._assign_output_buffer(execution, buffer)
        else:
            self._coroutines.start_coroutine(
                execution.spec.run_id, self._allocate_spill_file(execution, size)
            )

    def handle_execution_success(
        self, execution: PinnedExecution, reply: TaskSucceeded, log_text: str
    ) -> None:
        if execution.disk_monitor is not None:
            execution.disk_monitor.cancel()
        if execution.pinned_objects or execution.shared_pins:
            self._builder.unpin_execution(execution)
        output = self._build_output(execution.spec, reply, log_text)
        if execution.suspensions:
            end_time = output.started_at + output.duration_s
            suspended_s = measure_suspended_s(execution, output.started_at, end_time)
            output.suspended_s = min(suspended_s, output.duration_s)
            output.duration_s -= output.suspended_s
        if execution.submitted_at:
            held_s = time.monotonic() - execution.submitted_at
            self._slot_held_s += held_s - measure_suspended_s(execution)
            self._function_s += output.duration_s
            if (wait_s := held_s - (time.time() - execution.sent_at)) >= _MIN_REPORTED_DELAY_S:
                output.executor_wait_s = wait_s
        if (load_s := reply.started_at - execution.sent_at) >= _MIN_REPORTED_DELAY_S:
            output.load_s = load_s
        self._publisher.publish_output(execution, reply, output)

    def handle_execution_failure(self, execution: PinnedExecution, failure: AttemptFailure) -> None:
        if execution.disk_monitor is not None:
            execution.disk_monitor.cancel()
        self._builder.unpin_execution(execution)
        execution.release_output_buffer()
        if failure.kind != "cancelled":
            if execution.submitted_at:
                held_s = time.monotonic() - execution.submitted_at
                failure.duration_s = max(held_s - measure_suspended_s(execution), 0.0)
            self._events.handle_task_failure(execution.spec, failure)

    def _build_output(self, spec: TaskSpec, result: TaskSucceeded, log_text: str) -> TaskOutput:
        output = TaskOutput(
            result.digest, result.size, None, result.started_at, result.duration_s, None, log_text
        )
        output.drawn_mask, output.has_globals = result.drawn_mask, result.has_globals
        output.format_version, output.value_digest = result.format_version, result.value_digest
        if result.unverified_name:
            output.is_unverified, output.unverified_name = True, result.unverified_name
            output.remainder = result.remainder
        output.needs_checkpoint, output.parts = result.needs_checkpoint, result.parts
        if required_text := spec.template.package_versions:
            output.package_versions = self._packages.describe_unpinned_versions(required_text)
        output.fetch_s = self._stager.take_fetch_duration(spec)
        return output

    def _verify_and_submit(self, execution: PinnedExecution) -> None:
        async def verify_inputs() -> None:
            try:
                is_intact = await self._store.verify_spilled(execution.pinned_objects)
            except TimeoutError as error:
                self._builder.unpin_execution(execution)
                message = f"the task needs a spill file, and its disk hangs: {error.strerror}"
                failure = AttemptFailure("worker_fault", DISK_HUNG_TYPE_NAME, message)
                self._events.handle_task_failure(execution.spec, failure)
                return
            if is_intact:
                self._monitor_disk(execution)
                self._pool.submit_execution(execution)
            else:
                self._builder.unpin_execution(execution)
                self._events.handle_task_interrupted(execution.spec)

        def unpin_if_cancelled(task: asyncio.Task[None]) -> None:
            # A `finally` would not run if the task is cancelled before its first step.
            if task.cancelled():
                self._builder.unpin_execution(execution)

        self._coroutines.start_coroutine(execution.spec.run_id, verify_inputs()).add_done_callback(
            unpin_if_cancelled
        )

    def _monitor_disk(self, execution: PinnedExecution) -> None:
        """An executor that is blocked on a spill file may outlive SIGKILL, so it keeps its pins."""

        async def report_hang() -> None:
            while True:
                error = await self._store.spill.wait_for_hang()
                if execution.executor is not None and execution.abort_failure is None:
                    break
            message = f"the task uses a spill file, and its worker's disk hangs: {error.strerror}"
            self._pool.abort_execution(
                execution, AttemptFailure("cancelled", "TimeoutError", message)
            )
            failure = AttemptFailure("worker_fault", DISK_HUNG_TYPE_NAME, message)
            self._events.handle_task_failure(execution.spec, failure)

        if execution.disk_monitor is None:
            execution.disk_monitor = self._coroutines.start_coroutine(
                execution.spec.run_id, report_hang()
            )

    async def _report_failure(self, spec: TaskSpec, failure: AttemptFailure) -> None:
        self._events.handle_task_failure(spec, failure)

    async def _report_interruption(self, spec: TaskSpec) -> None:
        self._events.handle_task_interrupted(spec)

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
            self._pool.abort_execution(execution, build_storage_failure(error))
