"""One call of `Client.get` or `Client.persist`. Importing this module requires Dask."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

from caravel.client.append_receipts import AppendReceipts
from caravel.client.async_client import AsyncClient
from caravel.client.async_run import AsyncRun
from caravel.client.dask_errors import combine_errors
from caravel.client.deadline import Deadline
from caravel.client.options import split_options
from caravel.client.ordered_outputs import OrderedOutputs, OutputsReplacedError
from caravel.client.output_nodes import OutputNodes
from caravel.client.persisted_runs import PersistedRun, PersistedRuns
from caravel.client.progress import ProgressCallback, open_progress_display
from caravel.client.results import DownloadedResult
from caravel.client.retention import RunRetention
from caravel.client.run import CoroutineRunner
from caravel.graph.dask_adapter.client_steps import ClientSteps
from caravel.graph.dask_adapter.compiler import compile_dask_graph
from caravel.graph.dask_adapter.directories import remove_markers
from caravel.graph.dask_adapter.partitions import PartitionTask, PersistedPartition
from caravel.graph.metadata import load_result_shape
from caravel.graph.sent_generators import SentGenerators, record_sent_generators
from caravel.protocol import limits
from caravel.protocol.dask_limits import RELEASE_TIMEOUT_S
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, RunFailedError
from caravel.task_io.listing_caches import invalidate_listings

_PERSISTED_RUN_NAME = "dask-persist"

_Waiter = Callable[[AsyncRun, ProgressCallback | None], Awaitable[DownloadedResult]]


class DaskComputation:
    _run: AsyncRun

    def __init__(
        self,
        client: AsyncClient,
        run_coroutine: CoroutineRunner,
        retention: RunRetention,
        persisted_runs: PersistedRuns | None,
        options: dict[str, Any],
    ) -> None:
        """With `persisted_runs`, the results are Dask tasks that refer to the run's outputs."""
        self._client = client
        self._run_coroutine = run_coroutine
        self._retention = retention
        self._persisted_runs = persisted_runs
        self._options, self._compile_options = split_options(options)
        self._is_temporary = self._options.name is None and self._options.idempotency_key is None
        self._on_progress: ProgressCallback | None = None
        self._stream_task: asyncio.Task[DownloadedResult] | None = None
        self._marker_paths: list[str] = []
        self._file_systems: list[Any] = []

    def compute_keys(self, dsk: Any, keys: Any, progress: bool) -> Any:
        try:
            with (
                open_progress_display(progress) as self._on_progress,
                record_sent_generators(self._options.reuse is not None) as generators,
            ):
                return self._compute_once(dsk, keys, generators)
        except RunFailedError as error:
            combined_error = combine_errors(error, cause := error.__cause__)
            raise combined_error from (None if combined_error is cause else cause)
        finally:
            invalidate_listings(self._file_systems)
            if self._is_temporary:  # Any other run can continue, or be retried.
                remove_markers(self._marker_paths)

    def _compute_once(self, dsk: Any, keys: Any, generators: SentGenerators | None) -> Any:
        self._graph = compile_dask_graph(
            dsk,
            keys,
            # Others may read the result of a run that is kept.
            concatenates_in_client=self._is_temporary and self._persisted_runs is None,
            sent_generators=generators,
            **self._compile_options,
        )
        self._marker_paths += self._graph.marker_paths
        self._file_systems += self._graph.file_systems
        self._options.bind_key(lambda: self._graph.outputs)
        size = len(self._graph.plan.arguments) + sum(map(len, self._graph.stored_blobs.values()))
        if any(item.reference.is_stored for item in self._graph.referenced_outputs.values()):
            size += limits.MAX_RETAINED_DASK_RUN_SIZE  # It would hold the persisted partitions.
        if steps := self._graph.client_steps:
            result, download = self._run_client_steps(steps, keys)
        elif self._persisted_runs is not None:
            return self._persist_keys(self._persisted_runs, keys)
        else:
            download = self._run_coroutine(self._execute_graph(_download_result))
            result = download.build_value()
        if self._is_temporary:
            sizes = {output.task_index: output.size for output in download.result.outputs}
            if size + sum(sizes.values()) <= limits.MAX_RETAINED_DASK_RUN_SIZE:
                with contextlib.suppress(CaravelError):  # The caller has its result.
                    tasks = self._run_coroutine(self._run.list_tasks())
                    sizes |= {task.index: task.size or 0 for task in tasks if task.is_stored}
            size += sum(sizes.values())
            self._run_coroutine(self._retention.add_run(self._run, size))
        return result

    def _persist_keys(self, persisted_runs: PersistedRuns, keys: list[Any]) -> list[Any]:
        self._options.name = self._options.name or _PERSISTED_RUN_NAME
        download = self._run_coroutine(self._execute_graph(_wait_for_result))
        download.require_success()
        nodes = OutputNodes(self._client.router, download.result)
        owner = PersistedRun(self._run.id, nodes, self._run_coroutine)
        if self._is_temporary:
            self._run_coroutine(persisted_runs.add_run(self._run, owner))
        return [
            PartitionTask(key, PersistedPartition(owner, index)) for index, key in enumerate(keys)
        ]

    def _run_client_steps(self, steps: ClientSteps, keys: Any) -> tuple[Any, DownloadedResult]:
        task_indices = load_result_shape(self._graph.plan.metadata) if steps.input_keys else ()
        # A failed run must not leave some of its rows appended.
        outputs = OrderedOutputs(list(task_indices), waits_for_success=steps.has_appends)

        def iterate_inputs() -> Iterator[Any]:
            while batch := self._run_coroutine(outputs.take_batch()):
                batch.reverse()
                while batch:
                    yield outputs.loader.load_value(batch.pop())
            self._run_coroutine(self._finish_stream()).require_success()

        def start_appends() -> bool:
            if receipts is None:
                return True
            return self._run_coroutine(receipts.start_appends())

        has_receipts = steps.has_appends and self._options.idempotency_key is not None
        receipts = AppendReceipts(self._client, self._options) if has_receipts else None
        try:
            self._run_coroutine(self._start_stream(outputs))
            while True:
                with contextlib.suppress(OutputsReplacedError):
                    result = steps.compute_outputs(keys, iterate_inputs(), start_appends)
                    if receipts is not None:
                        self._run_coroutine(receipts.finish_appends())
                    self._run_coroutine(outputs.take_batch())  # Waits for the end, or a retry.
                    break
            download = self._run_coroutine(self._finish_stream())
        except RunFailedError:
            raise
        except BaseException:
            with contextlib.suppress(ClusterUnavailableError):
                self._run_coroutine(self._discard_run())
            raise
        download.require_success()
        return result, download

    async def _start_stream(self, outputs: OrderedOutputs) -> None:
        self._stream_task = asyncio.create_task(self._execute_graph(outputs.download_outputs))
        self._stream_task.add_done_callback(outputs.end_batches)

    async def _finish_stream(self) -> DownloadedResult:
        assert self._stream_task is not None
        return await self._stream_task

    async def _discard_run(self) -> None:
        if self._stream_task is not None:
            self._stream_task.cancel()
            await asyncio.gather(self._stream_task, return_exceptions=True)
        if self._is_temporary and hasattr(self, "_run"):
            with contextlib.suppress(CaravelError, TimeoutError):
                await asyncio.wait_for(self._run.delete(), RELEASE_TIMEOUT_S)

    async def _execute_graph(self, wait_for_run: _Waiter) -> DownloadedResult:
        """Submit and wait in one coroutine, so that no interrupt falls between the two."""
        run_id, key = None, self._options.idempotency_key
        try:
            self._run = await self._client.submit_compiled(self._graph, self._options)
            run_id = self._run.id
            del self._graph  # Frees the serialized literals during the wait.
            download = await wait_for_run(self._run, self._on_progress)
            failure = download.result.info.failure
            if failure and failure.failure.kind == "digest_mismatch":
                # The caller has no run to retry. The retry checkpoints the function.
                self._run = await self._run.retry(idempotency_key=key and run_id)
                run_id = self._run.id
                download = await wait_for_run(self._run, self._on_progress)
            return download
        except BaseException as error:
            if isinstance(error, ClusterUnavailableError):
                run_id = run_id or error.run_id
            if run_id is not None and key is None:
                await self._client.router.abandoned_runs.cancel_run(run_id)
            raise


async def _download_result(run: AsyncRun, on_progress: ProgressCallback | None) -> DownloadedResult:
    return await run.download_result(Deadline(None), on_progress)


async def _wait_for_result(run: AsyncRun, on_progress: ProgressCallback | None) -> DownloadedResult:
    result = await run.watch_until_final(Deadline(None), on_progress, include_outputs=True)
    return await run.download_outputs(result, [], Deadline(None))
