"""The asyncio handle of a saved run."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator, Callable
from typing import TYPE_CHECKING, Any

from caravel.client.deadline import Deadline
from caravel.client.log_stream import POLL_INTERVAL_S, LogStream
from caravel.client.options import SUBMIT_TIMEOUT_S, validate_idempotency_key, validate_integer
from caravel.client.progress import ProgressCallback, open_progress_display
from caravel.client.router import REQUEST_TIMEOUT_S, ShardRouter
from caravel.client.trust import (
    ValueLoader,
    create_value_loader,
    delegated_run_ids,
    require_readable_output,
)
from caravel.protocol.client_messages import (
    CancelRun,
    DeleteRun,
    FailurePage,
    GetLogs,
    ListRunningTasks,
    ListTasks,
    LogPage,
    RequestBody,
    RetryRun,
    RunFailure,
    RunInfo,
    RunningTask,
    RunResult,
    RunStatus,
    TaskInfo,
    TaskLog,
    WatchRun,
)
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, RunTimeoutError
from caravel.protocol.identifiers import (
    RunId,
    generate_retry_run_id,
    get_shard_index,
)
from caravel.protocol.limits import (
    MAX_CONCURRENT_OUTPUT_READS,
    MAX_RETURNED_TASK_COUNT,
    MAX_TABLE_BLOB_SIZE,
    MAX_TASK_COUNT,
)
from caravel.protocol.pages import is_page_full
from caravel.protocol.run_data_limits import MAX_DESCRIBED_FAILURE_COUNT
from caravel.protocol.run_data_messages import FollowLogs, ListFailures, WatchOutputs
from caravel.protocol.tasks import OutputReference
from caravel.task_io.listing_caches import invalidate_listings
from caravel.task_io.task_hooks import task_hooks

if TYPE_CHECKING:
    from caravel.client.output_nodes import OutputNodes
    from caravel.client.output_stream import OutputPath
    from caravel.client.replay import TaskReplay
    from caravel.client.results import DownloadedResult
    from caravel.client.reuse_summary import FunctionReuse
    from caravel.client.run_analysis import RunAnalysis
    from caravel.client.time_report import TimeReport
    from caravel.graph.nodes import Node

WATCH_DURATION_S = 30.0
PROGRESS_INTERVAL_S = 0.25
NESTED_WATCH_DURATION_S = 1.0  # Inside a task, which may have the slot that the run needs.
# Time for the reply to a watch that ends at the caller's deadline, so that `timeout=0` works.
WATCH_REPLY_TIME_S = 1.0
TASK_PAGE_SIZE = 2000


class AsyncRun:
    """The asyncio form of `Run`, which documents the methods."""

    def __init__(self, router: ShardRouter, run_id: RunId, is_repeat: bool = False) -> None:
        self.id = run_id
        self.is_repeat = is_repeat
        self._router = router
        self._read_tokens: dict[int, bytes] = {}  # By task index.
        self._output_nodes: OutputNodes | None = None

    def __repr__(self) -> str:
        return f"AsyncRun(id={self.id!r})"

    async def get_info(self, timeout: float | None = REQUEST_TIMEOUT_S) -> RunInfo:
        timeout_s = Deadline(timeout).remaining_s
        return (await self.read_state(0.0, timeout_s, include_outputs=False)).info

    async def read_state(
        self, wait_s: float, timeout_s: float, *, include_outputs: bool
    ) -> RunResult:
        """Return when the run is final or after `wait_s`. `read_outputs` can then follow."""
        request = WatchRun(self.id, wait_s, include_outputs)
        result: RunResult = await self._call(request, RunResult, timeout_s)
        self._read_tokens.update(result.read_tokens)
        return result

    async def get_status(self) -> RunStatus:
        return (await self.get_info()).status

    async def wait(self, timeout: float | None = None, progress: bool = False) -> RunStatus:
        with open_progress_display(progress) as on_progress:
            return (await self.watch_until_final(Deadline(timeout), on_progress)).info.status

    async def result(self, timeout: float | None = None, progress: bool = False) -> Any:
        with open_progress_display(progress) as on_progress:
            download = await self.download_result(Deadline(timeout), on_progress)
        return await asyncio.to_thread(download.build_value)

    async def get_partial_result(self, timeout: float | None = None, default: object = None) -> Any:
        download = await self.download_result(Deadline(timeout), is_partial=True)
        return await asyncio.to_thread(download.build_partial_value, default)

    async def iter_completed(
        self, timeout: float | None = None
    ) -> "AsyncIterator[tuple[OutputPath, Any]]":
        from caravel.client.output_stream import OutputStream

        stream = OutputStream(self, Deadline(timeout))
        while not stream.is_finished:
            batch = await stream.download_batch()
            for item in await asyncio.to_thread(stream.load_batch, batch):
                yield item
        batch.require_success()

    async def get_output(self, *path: Any) -> "Node[Any]":
        if self._output_nodes is None:
            self._output_nodes = await self.read_output_nodes()
        return self._output_nodes.get_node(path)

    async def replay_task(self, index: int, timeout: float | None = None) -> Any:
        replay = await self.prepare_replay(index, timeout)
        return await asyncio.to_thread(replay.call_task)

    async def list_failures(self, limit: int | None = None) -> list[RunFailure]:
        from caravel.client.results import add_upstream_calls

        limit = sys.maxsize if limit is None else limit
        validate_integer("limit", limit, 1, sys.maxsize)
        failures: list[RunFailure] = []
        while len(failures) < limit:
            page = await self._call(ListFailures(self.id, len(failures), limit), FailurePage)
            failures += await asyncio.to_thread(add_upstream_calls, page)
            limit = min(limit, page.failure_count)
        return failures

    async def list_tasks(self) -> list[TaskInfo]:
        return await self._list_tasks((await self.get_info()).task_count)

    async def _list_tasks(self, task_count: int) -> list[TaskInfo]:
        tasks: list[TaskInfo] = []
        # Sequential pages bound both the frame size and the time that the leader spends at once.
        for start in range(0, task_count, TASK_PAGE_SIZE):
            stop = min(start + TASK_PAGE_SIZE, task_count)
            tasks += await self._call(ListTasks(self.id, start, stop), list[TaskInfo])
        for task in tasks:  # A graph that a task has returned since is not in the list.
            task.inputs = [index for index in task.inputs if index < task_count]
            if (task.result_index or 0) >= task_count:
                task.result_index = None
        return tasks

    async def explain_reuse(self) -> "list[FunctionReuse]":
        from caravel.client.reuse_summary import summarize_reuse

        return summarize_reuse(await self.get_info(), await self.list_tasks())

    async def explain_time(self) -> "TimeReport":
        return (await self.analyze_tasks()).report

    async def analyze_tasks(self) -> "RunAnalysis":
        from caravel.client.run_analysis import analyze_run

        info = await self.get_info()
        # In this order, a task that commits meanwhile is not taken for one that waits.
        running_tasks = [] if info.status.is_final else await self.list_running_tasks()
        tasks = await self._list_tasks(info.task_count)
        return await analyze_run(self._router, info, tasks, running_tasks)

    async def list_running_tasks(
        self, timeout: float | None = REQUEST_TIMEOUT_S
    ) -> list[RunningTask]:
        request, timeout_s = ListRunningTasks(self.id), Deadline(timeout).remaining_s
        tasks: list[RunningTask] = await self._call(request, list[RunningTask], timeout_s)
        return tasks

    async def get_logs(self) -> list[TaskLog]:
        logs: list[TaskLog] = []
        while True:
            logs += (page := await self._call(GetLogs(self.id, len(logs)), list[TaskLog]))
            if not is_page_full(page):
                return logs

    async def iter_logs(self) -> AsyncIterator[TaskLog]:
        stream = LogStream()
        while not stream.is_finished:
            for log in await self.read_new_logs(stream):
                yield log

    async def cancel(self) -> None:
        await self._call(CancelRun(self.id), None)

    async def retry(
        self, timeout: float | None = SUBMIT_TIMEOUT_S, *, idempotency_key: str | None = None
    ) -> "AsyncRun":
        from caravel.client.submission import send_until_admitted

        key = validate_idempotency_key(idempotency_key)
        request = RetryRun(self.id, generate_retry_run_id(self.id), idempotency_key=key)
        run_id = await send_until_admitted(self._router, request, Deadline(timeout))
        if self.id in delegated_run_ids:
            delegated_run_ids.add(run_id)
        return AsyncRun(self._router, run_id, is_repeat=run_id != request.new_run_id)

    async def delete(self) -> None:
        await self._call(DeleteRun(self.id), None)

    async def read_output_nodes(self) -> "OutputNodes":
        from caravel.client.output_nodes import OutputNodes

        request = WatchRun(self.id, timeout_s=0.0, include_outputs=True)
        nodes = OutputNodes(self._router, await self._call(request, RunResult))
        await nodes.read_unlisted_code()
        return nodes

    async def prepare_replay(self, index: int, timeout: float | None) -> "TaskReplay":
        from caravel.client.replay import TaskReplay
        from caravel.client.stored_tasks import StoredTasks

        validate_integer("index", index, 0, MAX_TASK_COUNT + MAX_RETURNED_TASK_COUNT)
        replay = TaskReplay(StoredTasks(self._router, self.id, Deadline(timeout)), index)
        await replay.download_inputs()
        return replay

    async def read_new_logs(self, stream: LogStream) -> list[TaskLog]:
        await asyncio.sleep(stream.poll_delay_s)
        stream.poll_delay_s = POLL_INTERVAL_S
        return stream.select_new_logs(
            await self._call(FollowLogs(self.id, stream.position), LogPage)
        )

    async def watch_outputs(
        self, start: int, deadline: Deadline, on_progress: ProgressCallback | None = None
    ) -> RunResult:
        """Wait until the run is final, or more than `start` of its outputs have committed."""
        return await self._watch_run(
            lambda timeout_s: WatchOutputs(self.id, start, timeout_s), deadline, on_progress
        )

    async def watch_until_final(
        self,
        deadline: Deadline,
        on_progress: ProgressCallback | None = None,
        *,
        include_outputs: bool = False,
    ) -> RunResult:
        return await self._watch_run(
            lambda timeout_s: WatchRun(self.id, timeout_s, include_outputs), deadline, on_progress
        )

    async def _watch_run(
        self,
        build_request: Callable[[float], RequestBody],
        deadline: Deadline,
        on_progress: ProgressCallback | None,
    ) -> RunResult:
        interval_s = WATCH_DURATION_S if on_progress is None else PROGRESS_INTERVAL_S
        if task_hooks.release_slot is not None:
            interval_s = min(interval_s, NESTED_WATCH_DURATION_S)
        while True:
            remaining_s = deadline.remaining_s
            request = build_request(min(remaining_s, interval_s))
            try:
                result: RunResult = await self._call(
                    request, RunResult, remaining_s + WATCH_REPLY_TIME_S
                )
            except ClusterUnavailableError as error:
                if self._router.is_closed:
                    raise
                raise self._build_timeout_error(deadline, f"is unknown ({error})") from None
            self._read_tokens.update(result.read_tokens)
            info = result.info
            if on_progress is not None:
                on_progress(info)
            if info.status.is_final or result.outputs:
                invalidate_listings()  # The tasks may have written files.
                return result
            if task_hooks.release_slot is not None:
                task_hooks.release_slot(info.stall_reason, info.pool)
            if deadline.is_expired:
                detail = info.stall_reason or f"{info.committed_count}/{info.task_count} tasks"
                raise self._build_timeout_error(deadline, f"is {info.status} ({detail})")

    async def download_result(
        self,
        deadline: Deadline,
        on_progress: ProgressCallback | None = None,
        *,
        is_partial: bool = False,
    ) -> "DownloadedResult":
        """Wait for the run. A failed run's outputs are downloaded only with `is_partial`."""
        result = await self.watch_until_final(deadline, on_progress, include_outputs=True)
        outputs = result.outputs if is_partial or result.info.failure is None else []
        return await self.download_outputs(result, outputs, deadline)

    async def download_outputs(
        self, result: RunResult, outputs: list[OutputReference], deadline: Deadline
    ) -> "DownloadedResult":
        from caravel.client.results import DownloadedResult

        failures = (
            [result.info.failure] if result.info.failure and result.info.status.is_final else []
        )
        if failures:
            # An outage of the store must not hide the failure that is already known.
            with contextlib.suppress(CaravelError, TimeoutError):
                async with asyncio.timeout(deadline.remaining_s + WATCH_REPLY_TIME_S):
                    failures = await self.list_failures(MAX_DESCRIBED_FAILURE_COUNT)
        loader = self.create_loader(result.info)
        return DownloadedResult(
            result, await self.read_outputs(outputs, deadline), failures, loader
        )

    def create_loader(self, info: RunInfo) -> ValueLoader:
        return create_value_loader(self._router, info)

    async def read_outputs(
        self, outputs: list[OutputReference], deadline: Deadline
    ) -> dict[int, bytes | memoryview]:
        serialized_outputs: dict[int, bytes | memoryview] = {
            output.task_index: output.inline_data
            for output in outputs
            if output.inline_data is not None
        }
        stored_outputs = [output for output in outputs if output.inline_data is None]
        for output in stored_outputs:
            require_readable_output(self.id, output)

        async def read_remaining_outputs() -> None:
            while stored_outputs:
                output = stored_outputs.pop()
                serialized_outputs[output.task_index] = await self._read_output(output, deadline)

        # Small outputs are bound by round trips, so more of them are read at once.
        are_all_small = all(output.size <= MAX_TABLE_BLOB_SIZE for output in stored_outputs)
        max_reader_count = MAX_CONCURRENT_OUTPUT_READS * (4 if are_all_small else 1)
        reader_count = min(len(stored_outputs), max_reader_count)
        readers = [asyncio.create_task(read_remaining_outputs()) for _ in range(reader_count)]
        try:
            if readers:
                async with self._router.interrupt_on_deletion(self.id):
                    await asyncio.gather(*readers)
        finally:
            for reader in readers:
                reader.cancel()
        return serialized_outputs

    async def _read_output(self, output: OutputReference, deadline: Deadline) -> memoryview:
        blob_id = output.get_blob_id(self.id)
        timeout_s = REQUEST_TIMEOUT_S
        while True:
            try:
                return await self._router.blob_client.read_blob(
                    self.id,
                    blob_id,
                    timeout_s,
                    read_token=self._read_tokens.get(output.task_index, b""),
                )
            except ClusterUnavailableError:
                if deadline.is_expired:
                    raise
            # Raises if the client was closed during the read.
            await self.get_info(deadline.remaining_s)
            timeout_s *= 2

    async def _call(
        self, body: RequestBody, result_type: Any, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> Any:
        return await self._router.call(get_shard_index(self.id), body, result_type, timeout_s)

    def _build_timeout_error(self, deadline: Deadline, description: str) -> RunTimeoutError:
        return RunTimeoutError(
            f"after timeout={deadline.timeout_s:g} s the status of run {self.id} {description}; "
            "the run is not cancelled, so wait again or cancel it"
        )
