"""Offers the unowned tasks of each run to a random worker until they are claimed."""

import dataclasses
import random
import time
from collections.abc import Callable, Container

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.placement import TaskHandle, list_task_epochs
from caravel.protocol.resources import Need
from caravel.store.commands import DisownTasks
from caravel.store.leader.sessions import (
    MIN_PROBED_SILENCE_TICK_COUNT,
    WorkerRegistry,
    WorkerSession,
)
from caravel.store.runs.needs import find_need, group_handles, is_mixed
from caravel.store.runs.table import RunTable

FIRST_BACKOFF_S = 0.4
MAX_BACKOFF_S = 2.0
MIN_JITTER_FACTOR = 0.75
PLACEMENT_TIME_PER_TASK_S = 2e-5


@dataclasses.dataclass(slots=True)
class _Offer:
    due_at: float  # Of its repeat.
    backoff_s: float
    epochs: dict[int, int] = dataclasses.field(default_factory=dict)  # By task index.
    recipient_ids: set[WorkerId] = dataclasses.field(default_factory=set)


class TaskOffers:
    def __init__(
        self,
        table: RunTable,
        registry: WorkerRegistry,
        send_offer: Callable[[WorkerSession, RunId, list[TaskHandle]], None],
    ) -> None:
        self._send_offer = send_offer
        self._table = table
        self._registry = registry
        self._offers: dict[RunId, _Offer] = {}
        self._unmet_needs: set[Need] = set()  # Of the unowned tasks of mixed runs.

    def handle_registration(self, session: WorkerSession) -> None:
        if len(session.group.sessions) == 1 or any(map(session.meets_need, self._unmet_needs)):
            self.offer_all_runs()

    def handle_disowned_tasks(self, command: DisownTasks) -> None:
        """A worker that meets their needs may have registered while `command` was logged."""
        if run := self._table.runs.get(command.run_id):
            needs = {find_need(run, task_index) for task_index, _ in command.tasks}
            self._unmet_needs |= needs
            if any(self._registry.find_capable_group(x, run.record.plan).sessions for x in needs):
                self.offer_run(command.run_id)

    def offer_run(self, run_id: RunId, backoff_s: float = FIRST_BACKOFF_S) -> None:
        """Without a worker this does nothing: the first to register triggers `offer_all_runs`."""
        self._offers.pop(run_id, None)
        offer = _Offer(time.monotonic(), min(2 * backoff_s, MAX_BACKOFF_S))
        if self._extend_offer(run_id, offer):
            offer.due_at += backoff_s * random.uniform(MIN_JITTER_FACTOR, 1)
            offer.due_at += PLACEMENT_TIME_PER_TASK_S * len(offer.epochs)
            self._offers[run_id] = offer

    def offer_all_runs(self) -> None:
        """Offer the unowned tasks that are not on offer to a connected worker."""
        self._unmet_needs.clear()
        for run_id in self._table.runs:
            offer = self._offers.get(run_id)
            if offer and offer.recipient_ids <= self._registry.sessions.keys():
                self._extend_offer(run_id, offer)
            else:
                self.offer_run(run_id)

    def repeat_due_offers(self, delay_s: float, claimed_run_ids: Container[RunId]) -> None:
        """Claims for `claimed_run_ids` are being logged, so their offers are not repeated yet."""
        due_before = time.monotonic() - delay_s
        due_offers = {
            run_id: offer
            for run_id, offer in self._offers.items()
            if offer.due_at <= due_before and run_id not in claimed_run_ids
        }
        self._registry.probe_hosts(
            worker_id
            for run_id, offer in due_offers.items()
            for worker_id in offer.recipient_ids
            if self._is_silent(worker_id) and self._has_unowned_tasks(run_id)
        )
        for run_id, offer in due_offers.items():
            self.offer_run(run_id, offer.backoff_s)

    def _is_silent(self, worker_id: WorkerId) -> bool:
        session = self._registry.sessions.get(worker_id)
        if session is None or session.is_probed:
            return False
        return session.silent_tick_count >= MIN_PROBED_SILENCE_TICK_COUNT

    def _has_unowned_tasks(self, run_id: RunId) -> bool:
        return run_id in self._table.runs and bool(self._table.list_unowned_handles(run_id))

    def _extend_offer(self, run_id: RunId, offer: _Offer) -> bool:
        """Send the unowned handles that `offer` lacks, and return whether there were any."""
        if (run := self._table.runs.get(run_id)) is None:
            return False
        plan, run_need = run.record.plan, Need(run.record.header.pool)
        has_needs = is_mixed(run.templates)
        if not (has_needs or self._registry.find_capable_group(run_need, plan).sessions):
            return False
        all_handles = [
            handle
            for handle in self._table.list_unowned_handles(run_id)
            if offer.epochs.get(handle.task_index) != handle.epoch
        ]
        groups = group_handles(run, all_handles) if has_needs else {run_need: all_handles}
        was_sent = False
        for need, handles in groups.items() if all_handles else ():
            if (group := self._registry.find_capable_group(need, plan)).sessions:
                session, was_sent = group.choose_session(), True
                self._send_offer(session, run_id, handles)
                offer.recipient_ids.add(session.registration.worker_id)
                offer.epochs.update(list_task_epochs(handles))
            else:
                self._unmet_needs.add(need)
        return was_sent
