"""Decides when the deferred tasks of a large run become ready."""

import dataclasses
from collections.abc import Callable, Iterable

from caravel.protocol import limits
from caravel.protocol.identifiers import RunId
from caravel.store.leader.hints.shard_hints import ShardHints
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.deferred_tasks import AdvanceRun, get_next_index
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.table import RunTable

# A run keeps the higher of these numbers of tasks ready.
MIN_READY_SEGMENT_COUNT = 1
READY_TASKS_PER_SLOT = 32
# Ready tasks may all wait for one pool, so a run with several also advances at this interval.
MIXED_RUN_TICK_COUNT = 10


@dataclasses.dataclass(slots=True)
class _RunState:
    is_advancing: bool = False  # An `AdvanceRun` is in flight.
    tick_count: int = 0  # Since the last one.


class RunAdvancer:
    def __init__(
        self,
        table: RunTable,
        registry: WorkerRegistry,
        hints: ShardHints,
        add_command: Callable[[AdvanceRun], None],
    ) -> None:
        self._table = table
        self._registry = registry
        self._hints = hints
        self._add_command = add_command
        self._states = {run_id: _RunState() for run_id in table.runs}

    def handle_entry(self, deferring_ids: Iterable[RunId], advanced_ids: Iterable[RunId]) -> None:
        for run_id in deferring_ids:
            self._states.setdefault(run_id, _RunState())
        for run_id in advanced_ids:
            self._states[run_id] = _RunState()
        if self._states:
            self._advance_runs(is_tick=False)

    def handle_tick(self) -> None:
        self._advance_runs(is_tick=True)

    def _advance_runs(self, is_tick: bool) -> None:
        for run_id, state in list(self._states.items()):
            state.tick_count += is_tick
            if not ((run := self._table.runs.get(run_id)) and run.record.deferred_tasks):
                del self._states[run_id]
            elif not state.is_advancing and self._is_due(run, state, is_tick):
                state.is_advancing = True
                self._add_command(AdvanceRun(run_id))

    def _is_due(self, run: ActiveRun, state: _RunState, is_tick: bool) -> bool:
        if (hints := self._hints.get_run_hints(run.run_id)) is None:
            return False
        if hints.is_mixed and state.tick_count >= MIXED_RUN_TICK_COUNT:
            return True
        if run.ownership.count_tasks(None):  # The next offer should have the resulting loads.
            return False
        record = run.record
        min_count = max(
            MIN_READY_SEGMENT_COUNT * limits.SEGMENT_TASK_COUNT,
            READY_TASKS_PER_SLOT * self._registry.count_pool_slots(record),
        )
        if len(record.assignments) - len(run.ownership.directed_indices) < min_count:
            return True
        # Tasks run in the order of their indices, or the outputs of later ones would accumulate.
        next_indices = (get_next_index(run, tasks) for tasks in record.deferred_tasks)
        return is_tick and min(next_indices) < max(record.assignments)
