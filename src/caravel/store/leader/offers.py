"""Offers the unowned tasks of each run to a random worker until they are claimed."""

import random
import time
from typing import NamedTuple

from caravel.protocol.identifiers import RunId
from caravel.protocol.worker_messages import Delegate
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.table import RunTable

FIRST_BACKOFF_S = 0.4
MAX_BACKOFF_S = 2.0
MIN_JITTER_FACTOR = 0.75


class _Repeat(NamedTuple):
    due_at: float
    backoff_s: float


class TaskOffers:
    def __init__(self, table: RunTable, registry: WorkerRegistry) -> None:
        self._table = table
        self._registry = registry
        self._repeats: dict[RunId, _Repeat] = {}

    def offer_run(self, run_id: RunId, backoff_s: float = FIRST_BACKOFF_S) -> None:
        """Without a worker this does nothing: the first to register triggers `offer_all_runs`."""
        self._repeats.pop(run_id, None)
        run = self._table.runs.get(run_id)
        worker_ids = self._registry.get_compatible_ids(run.record.plan) if run else []
        if worker_ids and (tickets := self._table.list_unowned_tickets(run_id)):
            self._registry.choose_session(worker_ids).connection.send(Delegate(run_id, tickets))
            due_at = time.monotonic() + backoff_s * random.uniform(MIN_JITTER_FACTOR, 1)
            self._repeats[run_id] = _Repeat(due_at, min(2 * backoff_s, MAX_BACKOFF_S))

    def offer_all_runs(self) -> None:
        for run_id in self._table.runs:
            self.offer_run(run_id)

    def repeat_due_offers(self) -> None:
        now = time.monotonic()
        for run_id, repeat in list(self._repeats.items()):
            if repeat.due_at <= now:
                self.offer_run(run_id, repeat.backoff_s)
