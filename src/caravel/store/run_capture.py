"""A copy-on-write capture of the active runs, so that a snapshot does not stall the event loop."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

from caravel.protocol.identifiers import RunId
from caravel.protocol.time_slices import (
    SlicedCall,
)
from caravel.protocol.worker_messages import TaskCommand
from caravel.store.commands import (
    AbandonDeclinedTask,
    Batch,
    CancelActiveRun,
    ClientCommand,
    DisownTasks,
    ReleaseConsumedOutputs,
    ReleaseWorker,
)
from caravel.store.runs.deferred_tasks import AdvanceRun
from caravel.store.runs.record import RecordCapture, encode_record, is_segmented
from caravel.store.runs.restore_plans import PlanRestores
from caravel.store.runs.table import RunTable

ENCODE_SLICE_S = 0.002


class RunCapture:
    """Encodes each run in the background, or just before a command changes a small one."""

    def __init__(self, table: RunTable, start_call: Callable[[SlicedCall[Any]], object]) -> None:
        self._pending_records = {run_id: run.record for run_id, run in table.runs.items()}
        self._encoded_records = dict.fromkeys(table.runs, b"")  # Keeps the order of the table.
        self._calls: dict[RunId, SlicedCall[bytes]] = {}
        for run_id, run in table.runs.items():
            if is_segmented(run.record):
                del self._pending_records[run_id]
                self._calls[run_id] = SlicedCall(RecordCapture(run.record).encode)
                start_call(self._calls[run_id])

    def encode_affected_runs(self, batch: Batch) -> None:
        for command in batch.commands:
            match command:
                case (
                    TaskCommand(run_id=run_id)
                    | AbandonDeclinedTask(run_id)
                    | DisownTasks(run_id)
                    | AdvanceRun(run_id)
                    | PlanRestores(run_id)
                    | ReleaseConsumedOutputs(run_id)
                    | ClientCommand(operation=CancelActiveRun(run_id))
                ):
                    self._encode_run(run_id)
                case ReleaseWorker():
                    for run_id in list(self._pending_records):
                        self._encode_run(run_id)

    async def encode_all_runs(self) -> list[bytes]:
        deadline = 0.0
        for run_id in list(self._pending_records):
            if time.monotonic() > deadline:
                await asyncio.sleep(0)
                deadline = time.monotonic() + ENCODE_SLICE_S
            self._encode_run(run_id)
        for run_id, call in self._calls.items():
            self._encoded_records[run_id] = await call.wait()
        return list(self._encoded_records.values())

    def _encode_run(self, run_id: RunId) -> None:
        if (record := self._pending_records.pop(run_id, None)) is not None:
            self._encoded_records[run_id] = encode_record(record)
