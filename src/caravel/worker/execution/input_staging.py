"""Brings the inputs, literals and code of a task to this worker."""

import asyncio
import functools
import time
from collections import defaultdict
from collections.abc import Callable

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import (
    RunId,
)
from caravel.protocol.item_selections import read_selections
from caravel.protocol.tasks import (
    OutputReference,
    TaskSpec,
)
from caravel.worker.data.object_fetch import FetchCallback
from caravel.worker.data.plane import DataPlane
from caravel.worker.execution.blob_cache import BlobCache
from caravel.worker.execution.blob_faults import (
    BlobFaultDetector,
    BlobFaultError,
)
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.execution_builder import (
    PinnedExecution,
)
from caravel.worker.execution.executor_pool import ExecutorPool
from caravel.worker.execution.storage_failures import build_storage_failure
from caravel.worker.scheduling.runner import RunnerListener

# No task waits for the outputs of a draining worker, so they rank with a large run's inputs.
HAND_OVER_URGENCY_KEY = 8.0

_FetchResult = tuple[list[OutputReference], StorageFullError | None]

_FetchStart = tuple[float, int | None]  # The time, and the shard's period.


def _start_fetch(request: Callable[[FetchCallback], bool]) -> asyncio.Future[_FetchResult] | None:
    """Return None if all that `request` asks for is local."""

    def set_result(missing: list[OutputReference], error: StorageFullError | None) -> None:
        if not fetch.done():
            fetch.set_result((missing, error))

    if request(set_result):
        return None
    fetch: asyncio.Future[_FetchResult] = asyncio.get_running_loop().create_future()
    return fetch


class InputStager:
    events: RunnerListener

    def __init__(
        self,
        data_plane: DataPlane,
        blobs: BlobCache,
        faults: BlobFaultDetector,
        pool: ExecutorPool[PinnedExecution],
        coroutines: CoroutineGroups,
    ) -> None:
        self._fetcher, self._store = data_plane.fetcher, data_plane.store
        self._parts = data_plane.parts
        self._blobs = blobs
        self._faults = faults
        self._pool = pool
        self._coroutines = coroutines
        self._fetch_durations: defaultdict[RunId, dict[int, float]] = defaultdict(dict)

    def fetch_inputs(self, spec: TaskSpec, urgency_key: float) -> bool:
        start = time.monotonic(), self.events.get_shard_period(spec.run_id)
        self._pool.expect_task(spec)
        self._blobs.claim_imported_outputs(spec)
        if not self._blobs.has_blobs(spec):
            fetch = _start_fetch(functools.partial(self._request_inputs, spec, urgency_key))
            self._coroutines.start_coroutine(spec.run_id, self._complete_fetch(spec, fetch, start))
            return False
        on_done = functools.partial(self._handle_fetch_end, spec, start)
        return self._request_inputs(spec, urgency_key, on_done)

    def _request_inputs(self, spec: TaskSpec, urgency_key: float, on_done: FetchCallback) -> bool:
        if selections := read_selections(spec.arguments, len(spec.inputs)):
            return self._parts.fetch_inputs(spec, selections, urgency_key, on_done)
        return self._fetcher.fetch_inputs(
            spec.run_id, spec.inputs, urgency_key, on_done, spec.task_index, spec.relay
        )

    def prefetch_outputs(
        self, run_id: RunId, references: list[OutputReference], urgency_key: float
    ) -> None:
        self._fetcher.prefetch_outputs(run_id, references, urgency_key)

    def release_inputs(self, spec: TaskSpec) -> None:
        self._pool.upcoming_tasks.remove_task(spec)
        self._parts.release_inputs(spec)
        self._fetcher.release_inputs(spec.run_id, spec.inputs, spec.task_index)
        self._blobs.release_literals(spec)

    async def copy_outputs(
        self, run_id: RunId, references: list[OutputReference]
    ) -> list[OutputReference]:
        """Fetch another worker's outputs, and return those now held here as primary copies."""
        request = functools.partial(
            self._fetcher.fetch_inputs, run_id, references, HAND_OVER_URGENCY_KEY
        )
        if fetch := _start_fetch(request):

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

    def take_fetch_duration(self, spec: TaskSpec) -> float:
        durations = self._fetch_durations.get(spec.run_id)
        return durations.pop(spec.task_index, 0.0) if durations else 0.0

    def release_run(self, run_id: RunId) -> None:
        self._fetch_durations.pop(run_id, None)

    async def _complete_fetch(
        self, spec: TaskSpec, fetch: asyncio.Future[_FetchResult] | None, start: _FetchStart
    ) -> None:
        try:
            await self._blobs.fetch_blobs(spec)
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
            self.events.handle_task_failure(spec, build_storage_failure(error))
            return
        self._fetch_durations[spec.run_id][spec.task_index] = time.monotonic() - start[0]
        if not self._fetcher.fetch_count:
            self.events.handle_link_idle()
        if missing and any(reference.is_stored for reference in missing):
            self._coroutines.start_coroutine(
                spec.run_id, self._report_missing_blobs(spec, start[1], missing)
            )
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
