"""Asks workers about their running tasks. It costs nothing while no client asks."""

import asyncio
import itertools
import time
from collections.abc import Container

from caravel.protocol.client_messages import RunningTask, TaskLog
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_RUN_LOG_SIZE
from caravel.protocol.run_data_limits import MAX_RUNNING_LOGS_SIZE, RUNNING_LOGS_TIMEOUT_S
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.worker_messages import ReadRunningTasks, Register, RunningTasks
from caravel.store.commands import CancelActiveRun
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import FaultCounts
from caravel.store.runs.run import ActiveRun

IDLE_QUERY_TIMEOUT_S = 0.1  # A status request waits for it.

_Reply = tuple[Register, RunningTasks, float]  # With the Unix time of the request.


class RunningTaskReader:
    def __init__(self, registry: WorkerRegistry) -> None:
        self._registry = registry
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[RunningTasks]] = {}

    async def list_tasks(
        self, run: ActiveRun, worker_ids: Container[WorkerId] | None = None
    ) -> list[RunningTask]:
        return _list_tasks(run, await self._query_owners(run, False, worker_ids))

    async def is_idle(self, run: ActiveRun, owner_ids: set[WorkerId]) -> bool:
        """Return whether all `owner_ids` say at once that they execute no task of `run`."""
        replies = await self._query_owners(run, False, owner_ids, IDLE_QUERY_TIMEOUT_S)
        return len(replies) == len(owner_ids) and not any(x.elapsed_times for _, x, _ in replies)

    async def read_logs(self, run: ActiveRun) -> list[TaskLog]:
        return _list_logs(run, await self._query_owners(run, True), MAX_RUNNING_LOGS_SIZE)

    async def build_cancellation(self, run: ActiveRun, user: str) -> CancelActiveRun:
        """The workers discard what they know of an attempt once its run has ended."""
        replies = await self._query_owners(run, True)
        logs = _list_logs(run, replies, MAX_RUN_LOG_SIZE)
        return CancelActiveRun(run.run_id, user, logs, attempts=_list_attempts(run, replies))

    async def list_attempts(self, run: ActiveRun, timeout_s: float) -> list[Attempt]:
        return _list_attempts(run, await self._query_owners(run, False, None, timeout_s))

    def handle_reply(self, reply: RunningTasks) -> None:
        if future := self._replies.pop(reply.request_id, None):
            future.set_result(reply)

    async def _query_owners(
        self,
        run: ActiveRun,
        includes_logs: bool,
        worker_ids: Container[WorkerId] | None = None,
        timeout_s: float = RUNNING_LOGS_TIMEOUT_S,
    ) -> list[_Reply]:
        replies, workers, request_time = {}, {}, time.time()
        owners = {assignment.owner for assignment in run.record.assignments.values()}
        for owner in owners | {first.worker_id for first in run.ownership.first_attempts.values()}:
            is_selected = worker_ids is None or owner in worker_ids
            if is_selected and (session := self._registry.sessions.get(owner or "")):
                replies[request_id := next(self._request_ids)] = asyncio.Future[RunningTasks]()
                workers[replies[request_id]] = session.registration
                session.connection.send(ReadRunningTasks(request_id, run.run_id, includes_logs))
        if not replies:
            return []
        self._replies.update(replies)
        try:
            done, _ = await asyncio.wait(replies.values(), timeout=timeout_s)
        finally:
            for request_id in replies:
                self._replies.pop(request_id, None)
        return [(workers[reply], reply.result(), request_time) for reply in done]


def _list_tasks(run: ActiveRun, replies: list[_Reply]) -> list[RunningTask]:
    tasks, no_faults = [], FaultCounts()
    for worker, reply, request_time in replies:
        for task_index, epoch, elapsed_s in reply.elapsed_times:
            if run.ownership.is_current_execution(worker.worker_id, task_index, epoch):
                faults = run.record.fault_counts.get(task_index, no_faults)
                task = RunningTask(
                    task_index,
                    run.get_template(task_index).name,
                    worker.worker_id,
                    worker.name,
                    request_time - elapsed_s,
                    elapsed_s,
                    faults.failure_count + faults.crash_count + 1,
                    faults.last_error,
                )
                task.suspended_s, task.is_suspended = reply.suspensions.get(
                    task_index, (0.0, False)
                )
                tasks.append(task)
    return sorted(tasks, key=lambda task: task.started_at)


def _list_attempts(run: ActiveRun, replies: list[_Reply]) -> list[Attempt]:
    tasks = _list_tasks(run, replies)
    return [Attempt(x.index, x.started_at, max(x.elapsed_s - x.suspended_s, 0.0)) for x in tasks]


def _list_logs(run: ActiveRun, replies: list[_Reply], max_size: int) -> list[TaskLog]:
    logs, total_size = [], 0
    items = [(*item, worker.worker_id) for worker, reply, _ in replies for item in reply.logs]
    for task_index, epoch, text, worker_id in sorted(items):
        total_size += len(text.encode())
        # The record has the log of an attempt that has ended meanwhile.
        if _is_logged_attempt(run, worker_id, task_index, epoch) and total_size <= max_size:
            logs.append(TaskLog(task_index, run.get_template(task_index).name, text))
    return logs


def _is_logged_attempt(run: ActiveRun, worker_id: WorkerId, task_index: int, epoch: int) -> bool:
    """A reader follows one log per task. Of two attempts, that stays the first one's."""
    first = run.ownership.first_attempts.get(task_index)
    is_second = first is not None and first.worker_id != worker_id
    return not is_second and run.ownership.is_current_execution(worker_id, task_index, epoch)
