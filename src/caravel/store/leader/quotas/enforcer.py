"""Grants slots to the workers that have tasks of runs with a quota."""

import functools
import itertools
import time
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from caravel.protocol.identifiers import RunId
from caravel.protocol.quotas import QUOTA_WAIT_TEXT, QuotaReport, SlotDemand, SlotRequest
from caravel.protocol.worker_messages import RequestHeartbeat
from caravel.store.leader.quotas.allocation import Allocation, allocate_slots
from caravel.store.leader.quotas.claims import ClaimExchange
from caravel.store.leader.quotas.run_grants import RunGrants
from caravel.store.leader.sessions import WorkerSession
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.runs.run import ActiveRun
from caravel.store.state import ShardState

# Allocations take at most the inverse of this as a share of the leader's time.
ALLOCATION_INTERVAL_FACTOR = 5
MAX_ALLOCATION_DELAY_S = 0.1
ORDER_LIFETIME_S = 0.3
# The workers of runs that have just got a quota report their running tasks within this time.
NEW_QUOTA_DELAY_S = 0.3


class QuotaEnforcer:
    """A grant covers only running tasks, so no task that waits for an input or a restore has one.

    A worker starts one task after another within its grant, without a message.
    """

    def __init__(
        self,
        state: ShardState,
        workers: WorkerGateway,
        claims: ClaimExchange,
        call_later: Callable[[float, Callable[[], None]], object],
    ) -> None:
        self._state = state
        self._registry, self._hints = workers.registry, workers.hints
        self._claims = claims
        self._call_later = call_later
        self._runs: dict[RunId, RunGrants] = {}
        self._allocations: dict[RunId, Allocation] = {}
        self._sequence_numbers = itertools.count(1)
        self._table_digest = state.quotas.digest
        self._find_limits = functools.cache(lambda user: state.quotas.find_slot_limits(user))
        self._is_recovering = True  # The previous leader's claims still stand for its grants.
        self._is_scheduled = False
        self._next_allocation_time = self._next_order_time = self._resume_time = 0.0
        self._hints.get_max_slots = self._get_max_slots
        self._hints.get_team = lambda user: state.quotas.teams.get(user, user)
        self._hints.refresh_max_slots()  # The gateway has already created the hints of large runs.
        workers.on_slot_demand, workers.on_session_end = self._handle_demand, self._remove_session

    def _get_max_slots(self, run: ActiveRun) -> int:
        quotas, header = self._state.quotas, run.record.header
        if not quotas.quotas:
            return 0
        return quotas.compute_max_slots(header.user, header.pool, run.templates)

    def count_used_slots(self, name: str) -> int:
        return self._claims.report.claims.get(name, 0) + self._claims.count_peer_claims(name)

    def describe_wait(self, run_id: RunId) -> str | None:
        """Return which quota keeps ready tasks of the run from starting, or None."""
        if (grants := self._runs.get(run_id)) is None:
            return None
        request, pool = grants.request, grants.excluded_pool
        if pool and (quota := self._state.quotas.find_excluding_quota(request.user, pool)):
            return (
                f"its tasks need {pool=}, but the quota of {quota.name!r} has pools={quota.pools}"
            )
        allocation = self._allocations.get(run_id)
        if not (allocation and allocation.limits) or (
            allocation.claimed_count >= allocation.request.requested_count
        ):
            return None
        name, max_slots = min(
            allocation.limits.items(), key=lambda item: item[1] - self.count_used_slots(item[0])
        )
        if request.held_count:
            return f"it has {request.held_count} of the {max_slots=} in the quota of {name!r}"
        return f"{QUOTA_WAIT_TEXT} {name!r}, whose {max_slots=} other runs hold"

    def handle_report(self, report: QuotaReport) -> None:
        self._claims.handle_report(report)
        is_mismatched = report.table_digest != self._table_digest and not report.answered_id
        if (report.request_id or (is_mismatched and not self._claims.report.shard_index)) and (
            not self._is_recovering
        ):
            self._claims.answer_report(report)
        if self._runs:
            self._schedule_allocation()

    def handle_tick(self) -> None:
        self._is_recovering = self._is_recovering and self._is_awaiting_workers()
        if self._runs and (now := time.monotonic()) >= self._next_order_time:
            self._next_order_time = now + ORDER_LIFETIME_S
            for grants in self._runs.values():
                self._update_order(grants)
        if not self._is_recovering:
            self._allocate_slots()
            self._claims.handle_tick()

    def remove_run(self, run_id: RunId) -> None:
        if self._runs.pop(run_id, None):
            self._schedule_allocation()

    def _is_awaiting_workers(self) -> bool:
        """A worker sends its demands before the first heartbeat of a connection."""
        sessions = self._registry.sessions
        return self._registry.previous_worker_count > 0 and any(
            owner and count and not (owner in sessions and sessions[owner].heartbeat_at)
            for run in self._state.table.runs.values()
            if self._get_max_slots(run)
            for owner, count in run.ownership.count_tasks_by_owner().items()
        )

    def apply_table_change(self) -> None:
        """Call this after each batch. A heartbeat's reply gives a worker the new `max_slots`."""
        if self._table_digest == self._state.quotas.digest:
            return
        self._table_digest = self._state.quotas.digest
        self._find_limits.cache_clear()
        for grants in self._runs.values():
            grants.is_outdated = True
        changed_ids = self._hints.refresh_max_slots()
        if any(changed_ids.values()):
            self._resume_time = time.monotonic() + NEW_QUOTA_DELAY_S
        for session in self._registry.sessions.values() if changed_ids else ():
            if not session.run_ids.isdisjoint(changed_ids):
                session.connection.send(RequestHeartbeat())

    def _handle_demand(self, session: WorkerSession, demand: SlotDemand) -> None:
        if (run := self._state.table.runs.get(demand.run_id)) is None:
            return
        if (grants := self._runs.get(demand.run_id)) is None:
            header = run.record.header
            grants = self._runs[run.run_id] = RunGrants(
                SlotRequest(run.run_id, header.user, header.parent_run_id is not None),
                lambda pool: not self._state.quotas.find_excluding_quota(header.user, pool),
            )
            self._update_order(grants)
        grants.record_demand(session, demand)
        if not grants.workers:
            del self._runs[run.run_id]
        self._schedule_allocation()

    def _remove_session(self, session: WorkerSession) -> None:
        for grants in self._runs.values():
            grants.remove_worker(session)

    def _update_order(self, grants: RunGrants) -> None:
        if hints := self._hints.get_run_hints(grants.request.run_id):
            summary = hints.get_summary()
            grants.request = replace(
                grants.request,
                priority=summary.priority,
                urgency_key=summary.urgency_key,
                own_urgency_key=summary.own_urgency_key,
            )

    def _schedule_allocation(self) -> None:
        if not (self._is_scheduled or self._is_recovering):
            self._is_scheduled = True
            delay_s = max(self._next_allocation_time - time.monotonic(), 0.0)
            self._call_later(min(delay_s, MAX_ALLOCATION_DELAY_S), self._handle_timer)

    def _handle_timer(self) -> None:
        self._is_scheduled, start_time = False, time.monotonic()
        self._allocate_slots()
        duration_s = time.monotonic() - start_time
        self._next_allocation_time = start_time + ALLOCATION_INTERVAL_FACTOR * duration_s

    def _allocate_slots(self) -> None:
        for grants in self._runs.values():
            if grants.is_outdated:
                grants.update_request()
        requests = [grants.request for grants in self._runs.values()]
        if requests:
            requests += self._claims.list_peer_requests()
        self._allocations = allocate_slots(requests, self._find_limits)
        allocations = [
            item
            for run_id, item in self._allocations.items()
            if (item.target_count or item.claimed_count) and run_id in self._runs
        ]
        claims = Counter[str]()
        for item in allocations:
            claims.update(dict.fromkeys(item.limits, item.claimed_count))
        self._claims.publish_claims(self._table_digest, +claims, [x.request for x in allocations])
        self._send_grants(allocations)

    def _send_grants(self, allocations: list[Allocation]) -> None:
        limits = {name: count for item in allocations for name, count in item.limits.items()}
        free_counts = {x: self._claims.count_permitted_slots(x, limits[x]) for x in limits}
        for item in allocations:
            for name in item.limits:
                free_counts[name] -= item.request.held_count
        is_paused = time.monotonic() < self._resume_time
        for item in allocations:
            counts = (
                item.claimed_count - item.request.held_count,
                *map(free_counts.get, item.limits),
            )
            free_count = 0 if is_paused else max(min(count or 0 for count in counts), 0)
            taken_count = self._runs[item.request.run_id].adjust_grants(
                item.target_count, free_count, self._sequence_numbers
            )
            for name in item.limits:
                free_counts[name] -= taken_count
