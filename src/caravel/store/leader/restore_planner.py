"""Asks the workers of a run which outputs they still store, and logs one plan for its restores.

Workers evict without telling the shard, so a run without losses pays nothing for this knowledge.
"""

import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import MAX_HANDED_OVER_OUTPUT_COUNT
from caravel.protocol.recovery_messages import (
    ListOutputs,
    StoredOutputs,
    compute_fingerprint,
    unpack_fingerprints,
)
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import AdoptOutputs, HandOver
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.leader.silence_limit import LATE_TICK_COUNT
from caravel.store.runs.holders import is_output_lost
from caravel.store.runs.restore_plans import PlanRestores
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.table import RunTable

T = TypeVar("T")

# A later answer still cancels the restores that have not started.
SURVEY_TIMEOUT_TICK_COUNT = 5
MAX_COMMAND_ITEM_COUNT = 50_000


def _split_items(items: list[T]) -> Iterator[list[T]]:
    for start in range(0, len(items), MAX_COMMAND_ITEM_COUNT):
        yield items[start : start + MAX_COMMAND_ITEM_COUNT]


def _list_generations(outputs: Iterable[OutputReference]) -> list[tuple[int, int]]:
    return [(output.task_index, output.generation) for output in outputs]


@dataclasses.dataclass(slots=True)
class Survey:
    """What the workers of one run have answered."""

    outputs: list[OutputReference | None]  # At its start. A later commit may follow an answer.
    fingerprints: dict[WorkerId, set[int]] = dataclasses.field(default_factory=dict)
    unanswered_ids: set[WorkerId] = dataclasses.field(default_factory=set)

    def is_unchanged(self, run: ActiveRun, task_index: int) -> bool:
        outputs = self.outputs
        return task_index < len(outputs) and outputs[task_index] is run.record.outputs[task_index]


@dataclasses.dataclass(slots=True)
class RestorePlan:
    """The commands and messages that follow from a survey."""

    tasks: list[tuple[int, int]]
    commands: list[AdoptOutputs | PlanRestores]
    hand_overs: list[HandOver]  # They keep the restores' inputs from eviction.


def build_restore_plan(run: ActiveRun, survey: Survey) -> RestorePlan:
    """Walk back from the unplanned restores to the outputs that some worker still stores.

    Of several workers with a copy, the last in `survey.fingerprints` is chosen.
    """
    record = run.record
    root_indices = [
        x for x in sorted(run.ownership.unplanned_indices) if survey.is_unchanged(run, x)
    ]
    sources: dict[int, WorkerId] = {}
    for worker_id, fingerprints in survey.fingerprints.items():
        sources.update(zip(fingerprints, itertools.repeat(worker_id)))
    retained_outputs = defaultdict[WorkerId, list[OutputReference]](list)
    adopted_outputs = defaultdict[WorkerId, list[OutputReference]](list)
    evicted_outputs = []
    pending_indices, visited_indices = root_indices.copy(), set(root_indices)
    while pending_indices:
        output = record.outputs[task_index := pending_indices.pop()]
        assignment = record.assignments.get(task_index)
        if output is None or output.is_durable or (assignment and not assignment.is_unplanned):
            continue
        holder, is_lost = output.holder or "", is_output_lost(run, output)
        fingerprint = compute_fingerprint(task_index, output.digest)
        is_on_holder = fingerprint in survey.fingerprints.get(holder, ())
        is_hidden = is_on_holder and not is_lost and assignment and assignment.waiters
        source = holder if is_on_holder else sources.get(fingerprint)
        if source and not is_hidden:
            retained_outputs[source].append(output)
            if source != holder or is_lost or assignment:
                adopted_outputs[source].append(output)
            continue
        if holder in survey.fingerprints and not source and survey.is_unchanged(run, task_index):
            evicted_outputs.append(output)
        elif not (assignment or is_lost) and (
            holder in survey.fingerprints or holder in survey.unanswered_ids
        ):
            continue  # Its holder probably stores it.
        input_indices = [x for x in run.get_inputs(task_index) if x not in visited_indices]
        visited_indices.update(input_indices)
        pending_indices += input_indices
    run_id, unsurveyed_ids = run.run_id, sorted(survey.unanswered_ids)
    tasks = [(index, record.epochs[index]) for index in root_indices]
    commands: list[AdoptOutputs | PlanRestores] = [
        AdoptOutputs(worker_id, -1, run_id, items)
        for worker_id, outputs in adopted_outputs.items()
        for items in _split_items(_list_generations(outputs))
    ]
    for items in _split_items(_list_generations(evicted_outputs)):
        commands.append(PlanRestores(run_id, items, [], unsurveyed_ids))
    commands += [PlanRestores(run_id, [], items, unsurveyed_ids) for items in _split_items(tasks)]
    hand_overs = [
        HandOver(run_id, worker_id, outputs[:MAX_HANDED_OVER_OUTPUT_COUNT])
        for worker_id, outputs in retained_outputs.items()
    ]
    return RestorePlan(tasks, commands, hand_overs)


@dataclasses.dataclass(slots=True)
class _RunState:
    survey: Survey | None = None
    request_id: int = -1
    start_tick: int = -1  # Of the latest survey.
    awaited_ids: set[WorkerId] = dataclasses.field(default_factory=set)
    last_task: tuple[int, int] | None = None  # Of a plan, until the log has applied it.
    late_answers: dict[WorkerId, bytes] = dataclasses.field(default_factory=dict)


class RestorePlanner:
    """A run has one survey at a time, and at most one per tick."""

    def __init__(
        self,
        table: RunTable,
        registry: WorkerRegistry,
        add_command: Callable[[AdoptOutputs | PlanRestores], None],
    ) -> None:
        self._table = table
        self._sessions = registry.sessions
        self._add_command = add_command
        self._request_ids = itertools.count()
        self._tick_count = 0
        self._states = defaultdict[RunId, _RunState](_RunState)
        self.add_runs(table.runs)

    def add_runs(self, run_ids: Iterable[RunId]) -> None:
        """Plan the unplanned restores of `run_ids`."""
        for run_id in dict.fromkeys(run_ids):
            if (run := self._table.runs.get(run_id)) and run.ownership.unplanned_indices:
                self._advance_run(run, self._states[run_id])

    def handle_tick(self) -> None:
        self._tick_count += 1
        for run_id, state in list(self._states.items()):
            if run := self._table.runs.get(run_id):
                self._advance_run(run, state)
            if run is None or not (run.ownership.unplanned_indices or state.late_answers):
                del self._states[run_id]

    def handle_answer(self, worker_id: WorkerId, answer: StoredOutputs) -> None:
        if (run := self._table.runs.get(answer.run_id)) is None:
            return
        state = self._states[answer.run_id]
        if state.survey and answer.request_id == state.request_id:
            state.survey.fingerprints[worker_id] = set(unpack_fingerprints(answer.fingerprints))
            state.survey.unanswered_ids.discard(worker_id)
            state.awaited_ids.discard(worker_id)
            if not state.awaited_ids:
                self._finish_survey(run, state, state.survey)
        else:
            state.late_answers[worker_id] = answer.fingerprints

    def _advance_run(self, run: ActiveRun, state: _RunState) -> None:
        unplanned_indices = run.ownership.unplanned_indices
        if state.survey:
            state.awaited_ids.intersection_update(self._sessions)
            is_overdue = self._tick_count >= state.start_tick + SURVEY_TIMEOUT_TICK_COUNT
            if is_overdue or not state.awaited_ids:
                self._finish_survey(run, state, state.survey)
            return
        if state.last_task:
            task_index, epoch = state.last_task
            if task_index in unplanned_indices and run.record.epochs[task_index] == epoch:
                return
            state.last_task = None
        while state.late_answers:
            self._request_adoption(run, *state.late_answers.popitem())
        # A participant without a connection is about to return, with its copies, or be released.
        absent_ids = self._table.worker_ids.difference(self._sessions)
        is_due = unplanned_indices and state.start_tick < self._tick_count
        if is_due and not any(map(run.ownership.is_participant, absent_ids)):
            self._start_survey(run, state)

    def _start_survey(self, run: ActiveRun, state: _RunState) -> None:
        survey = state.survey = Survey(run.record.outputs.copy())
        state.request_id, state.start_tick = next(self._request_ids), self._tick_count
        state.awaited_ids, request = set(), ListOutputs(run.run_id, state.request_id)
        for worker_id, session in self._sessions.items():
            may_have_run = run.run_id in session.run_ids or not session.heartbeat_at
            if may_have_run or run.ownership.is_participant(worker_id):
                session.connection.send(request)
                survey.unanswered_ids.add(worker_id)
                if not _is_unresponsive(session):
                    state.awaited_ids.add(worker_id)
        if not state.awaited_ids:
            self._finish_survey(run, state, survey)

    def _finish_survey(self, run: ActiveRun, state: _RunState, survey: Survey) -> None:
        sessions = self._sessions
        survey.unanswered_ids.intersection_update(sessions)
        for worker_id in survey.unanswered_ids:  # Samples omit it until it sends something.
            sessions[worker_id].mark_probed()
        worker_ids = filter(sessions.__contains__, survey.fingerprints)
        survey.fingerprints = {
            worker_id: survey.fingerprints[worker_id]
            for worker_id in sorted(worker_ids, key=lambda item: sessions[item].is_available)
        }
        plan = build_restore_plan(run, survey)
        state.survey, state.last_task = None, plan.tasks[-1] if plan.tasks else None
        for command in plan.commands:
            self._add_command(command)
        for hand_over in plan.hand_overs:
            sessions[hand_over.recipient].connection.send(hand_over)

    def _request_adoption(self, run: ActiveRun, worker_id: WorkerId, data: bytes) -> None:
        fingerprints = set(unpack_fingerprints(data))
        outputs = [
            output
            for output in filter(None, map(run.record.outputs.__getitem__, run.record.assignments))
            if compute_fingerprint(output.task_index, output.digest) in fingerprints
            and is_output_lost(run, output)
        ]
        if outputs and (session := self._sessions.get(worker_id)):
            del outputs[MAX_HANDED_OVER_OUTPUT_COUNT:]
            session.connection.send(HandOver(run.run_id, worker_id, outputs))


def _is_unresponsive(session: WorkerSession) -> bool:
    silent_tick_count = min(session.silent_tick_count, session.overdue_tick_count)
    return silent_tick_count >= LATE_TICK_COUNT or (
        session.is_probed and session.silent_tick_count >= SURVEY_TIMEOUT_TICK_COUNT
    )
