"""Adds a run's other running attempts to the failure that may end it, since its end stops them."""

import asyncio
import time
from collections.abc import Callable

from caravel.protocol.identifiers import RunId
from caravel.protocol.usage_messages import Attempt
from caravel.protocol.worker_messages import FailAttempt
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.attempts import may_end_run
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.table import RunTable

QUERY_TIMEOUT_S = 0.25  # A silent worker delays the failure by this much.


class FinalFailures:
    """The failures of one run share one query, so the workers get no request for each."""

    def __init__(
        self,
        table: RunTable,
        registry: WorkerRegistry,
        running_tasks: RunningTaskReader,
        add_command: Callable[[FailAttempt], None],
    ) -> None:
        self._table = table
        self._registry = registry
        self._running_tasks = running_tasks
        self._add_command = add_command
        self._queries: dict[RunId, tuple[asyncio.Task[None], list[FailAttempt]]] = {}

    def add_failure(self, command: FailAttempt) -> None:
        command.running_attempts = []
        run = self._table.runs.get(command.run_id)
        if run is None or len(run.record.assignments) < 2 or not may_end_run(run, command):
            self._add_command(command)
            return
        if run.run_id not in self._queries:
            self._queries[run.run_id] = asyncio.create_task(self._query_attempts(run)), []
        self._queries[run.run_id][1].append(command)

    async def _query_attempts(self, run: ActiveRun) -> None:
        attempts = await self._running_tasks.list_attempts(run, QUERY_TIMEOUT_S)
        _, commands = self._queries.pop(run.run_id)
        # No command may follow its worker's release. A worker that reconnects sends it again.
        commands = [item for item in commands if item.worker_id in self._registry.sessions]
        if commands:
            # The run will ignore the later commands. Their attempts may also be in the replies.
            attempts_by_index = {item.task_index: item for item in attempts}
            for command in commands[1:]:
                duration_s = command.failure.duration_s
                attempt = Attempt(command.task_index, time.time() - duration_s, duration_s)
                attempts_by_index.setdefault(command.task_index, attempt)
            commands[0].running_attempts = list(attempts_by_index.values())
        for command in commands:
            self._add_command(command)

    def close(self) -> None:
        for query, _ in self._queries.values():
            query.cancel()
