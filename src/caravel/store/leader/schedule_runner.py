"""Submits the runs of the schedules that are due."""

import asyncio
import logging

from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.pipeline_messages import PIPELINE_SHARD_INDEX
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.submissions import RunSubmissions
from caravel.store.pipelines.arguments import encode_arguments
from caravel.store.pipelines.commands import AdvanceSchedule
from caravel.store.pipelines.replica_clocks import ReplicaClocks
from caravel.store.pipelines.runs import build_source, build_submission
from caravel.store.pipelines.schedule_queue import ScheduleQueue, build_schedule_step
from caravel.store.pipelines.table import Pipeline, PipelineTable
from caravel.transport.credentials import Principal

logger = logging.getLogger(__name__)

# Thousands of schedules can be due at once. With this limit they take turns with other requests.
MAX_CONCURRENT_FIRING_COUNT = 8
RETRY_DELAY_S = 10.0


class ScheduleRunner:
    def __init__(
        self,
        table: PipelineTable,
        clocks: ReplicaClocks,
        batcher: CommandBatcher,
        submissions: RunSubmissions,
    ) -> None:
        self.clocks = clocks
        self.refusals: dict[str, str] = {}  # By pipeline, why its due run was last refused.
        self._table = table
        self._batcher = batcher
        self._submissions = submissions
        self._queue = ScheduleQueue(table)
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    def update_pipeline(self, name: str) -> None:
        self.refusals.pop(name, None)
        self._queue.update_pipeline(name)

    def get_time(self) -> float | None:
        """Without a schedule, the leader asks no replica for its clock."""
        return self.clocks.get_time() if self._queue and not self._is_closed else None

    def start_due_firings(self) -> None:
        if (now := self.get_time()) is None:
            return
        while len(self._tasks) < MAX_CONCURRENT_FIRING_COUNT and (
            pipeline := self._queue.take_due_pipeline(now)
        ):
            task = asyncio.create_task(self._fire_schedule(pipeline.definition.name, now))
            self._tasks.add(task)
            task.add_done_callback(self._handle_done)

    def close(self) -> None:
        self._is_closed = True
        self.clocks.close()
        for task in self._tasks:
            task.cancel()

    def _handle_done(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        self.start_due_firings()

    async def _fire_schedule(self, name: str, now: float) -> None:
        """`now` stays fixed, so that skipping ends with a run however slow the log is."""
        retry_time = 0.0
        try:
            while (pipeline := self._table.find_due_pipeline(name, now)) is not None:
                step = build_schedule_step(pipeline, now)
                if not step.missed_times:
                    await self._submit_run(pipeline, step)
                    break
                await self._batcher.execute_operation(step)
            self.refusals.pop(name, None)
        except Exception as error:
            if not isinstance(error, CaravelError):
                logger.exception("the schedule of pipeline=%s failed", name)
            self.refusals[name], retry_time = str(error), now + RETRY_DELAY_S
        self._queue.release_pipeline(name, retry_time)

    async def _submit_run(self, pipeline: Pipeline, step: AdvanceSchedule) -> None:
        definition = pipeline.definition
        arguments = encode_arguments(definition, {}, step.due_at, is_scheduled=True)
        request = build_submission(definition, generate_run_id(PIPELINE_SHARD_INDEX), arguments)
        owner = Principal(definition.user, "user", pipeline.credential_id)
        try:
            await self._submissions.submit_run(owner, request, bytes, build_source(pipeline, step))
        except CaravelError:
            if self._table.is_step_current(step):  # Otherwise the pipeline has just changed.
                raise
