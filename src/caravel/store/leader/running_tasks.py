"""Asks workers about their running tasks. It costs nothing while no client asks."""

import asyncio
import itertools
import time

from caravel.protocol.client_messages import RunningTask, TaskLog
from caravel.protocol.run_data_limits import MAX_RUNNING_LOGS_SIZE, RUNNING_LOGS_TIMEOUT_S
from caravel.protocol.worker_messages import ReadRunningTasks, Register, RunningTasks
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.run import ActiveRun


class RunningTaskReader:
    def __init__(self, registry: WorkerRegistry) -> None:
        self._registry = registry
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[RunningTasks]] = {}

    async def list_tasks(self, run: ActiveRun) -> list[RunningTask]:
        now = time.time()
        tasks = [
            RunningTask(
                task_index,
                run.get_template(task_index).name,
                worker.worker_id,
                worker.name,
                now - elapsed_s,
                elapsed_s,
            )
            for worker, reply in await self._query_owners(run, includes_logs=False)
            for task_index, epoch, elapsed_s in reply.elapsed_times
            if _is_current_attempt(run, task_index, epoch)
        ]
        return sorted(tasks, key=lambda task: task.started_at)

    async def read_logs(self, run: ActiveRun) -> list[TaskLog]:
        replies = await self._query_owners(run, includes_logs=True)
        logs, total_size = [], 0
        for task_index, epoch, text in sorted(item for _, reply in replies for item in reply.logs):
            total_size += len(text.encode())
            # The record has the log of an attempt that has ended meanwhile.
            if _is_current_attempt(run, task_index, epoch) and total_size <= MAX_RUNNING_LOGS_SIZE:
                logs.append(TaskLog(task_index, run.get_template(task_index).name, text))
        return logs

    def handle_reply(self, reply: RunningTasks) -> None:
        if future := self._replies.pop(reply.request_id, None):
            future.set_result(reply)

    async def _query_owners(
        self, run: ActiveRun, includes_logs: bool
    ) -> list[tuple[Register, RunningTasks]]:
        replies, workers = {}, {}
        for owner in {assignment.owner for assignment in run.record.assignments.values()}:
            if session := self._registry.sessions.get(owner or ""):
                replies[request_id := next(self._request_ids)] = asyncio.Future[RunningTasks]()
                workers[replies[request_id]] = session.registration
                session.connection.send(ReadRunningTasks(request_id, run.run_id, includes_logs))
        if not replies:
            return []
        self._replies.update(replies)
        try:
            done, _ = await asyncio.wait(replies.values(), timeout=RUNNING_LOGS_TIMEOUT_S)
        finally:
            for request_id in replies:
                self._replies.pop(request_id, None)
        return [(workers[reply], reply.result()) for reply in done]


def _is_current_attempt(run: ActiveRun, task_index: int, epoch: int) -> bool:
    return task_index in run.record.assignments and run.record.epochs[task_index] == epoch
