"""Asks workers what their running tasks have written. It costs nothing while nobody follows."""

import asyncio
import itertools

from caravel.protocol.client_messages import TaskLog
from caravel.protocol.run_data_limits import MAX_RUNNING_LOGS_SIZE, RUNNING_LOGS_TIMEOUT_S
from caravel.protocol.worker_messages import ReadRunningLogs, RunningLogs
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.run import ActiveRun


class RunningLogReader:
    def __init__(self, registry: WorkerRegistry) -> None:
        self._registry = registry
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[RunningLogs]] = {}

    async def read_logs(self, run: ActiveRun) -> list[TaskLog]:
        replies = {}
        for owner in {assignment.owner for assignment in run.record.assignments.values()}:
            if session := self._registry.sessions.get(owner or ""):
                replies[request_id := next(self._request_ids)] = asyncio.Future[RunningLogs]()
                session.connection.send(ReadRunningLogs(request_id, run.run_id))
        if not replies:
            return []
        self._replies.update(replies)
        try:
            done, _ = await asyncio.wait(replies.values(), timeout=RUNNING_LOGS_TIMEOUT_S)
        finally:
            for request_id in replies:
                self._replies.pop(request_id, None)
        record, logs, total_size = run.record, [], 0
        for task_index, epoch, text in sorted(
            item for reply in done for item in reply.result().logs
        ):
            total_size += len(text.encode())
            # The record has the log of an attempt that has ended meanwhile.
            is_running = task_index in record.assignments and record.epochs[task_index] == epoch
            if is_running and total_size <= MAX_RUNNING_LOGS_SIZE:
                logs.append(TaskLog(task_index, run.get_template(task_index).name, text))
        return logs

    def handle_reply(self, reply: RunningLogs) -> None:
        if future := self._replies.pop(reply.request_id, None):
            future.set_result(reply)
