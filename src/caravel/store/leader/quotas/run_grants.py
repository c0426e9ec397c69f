"""The slots that each worker holds and requests for one run."""

import dataclasses
import itertools
import math
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from caravel.protocol.quotas import SlotDemand, SlotGrant, SlotRequest
from caravel.store.leader.quotas.allocation import divide_slots
from caravel.store.leader.sessions import WorkerSession


@dataclasses.dataclass(slots=True)
class _WorkerGrant:
    demand: SlotDemand
    sequence_number: int = 0  # Of the last `SlotGrant`.
    granted_count: int = 0
    held_count: int = 0  # A lowered grant counts until the worker confirms it, and its tasks end.


class RunGrants:
    def __init__(self, request: SlotRequest, is_pool_allowed: Callable[[str], bool]) -> None:
        self.workers: dict[WorkerSession, _WorkerGrant] = {}
        self.excluded_pool: str | None = None  # Tasks wait there, and a quota does not allow it.
        self.request = request  # It is replaced and never modified, since reports share it.
        self.is_outdated = False  # `update_request` is due.
        self._is_pool_allowed = is_pool_allowed
        self._demands: dict[WorkerSession, SlotDemand] = {}  # Those in allowed pools.
        self._settled_count: int | None = None  # The target that the grants have reached.

    def record_demand(self, session: WorkerSession, demand: SlotDemand) -> None:
        worker = self.workers.setdefault(session, _WorkerGrant(demand))
        worker.demand, self.is_outdated = demand, True
        if demand.sequence_number >= worker.sequence_number:
            worker.granted_count = worker.held_count = demand.granted_count
        worker.held_count = max(worker.held_count, demand.running_count)
        if not (worker.held_count or demand.slot_counts):
            del self.workers[session]

    def remove_worker(self, session: WorkerSession) -> None:
        self.is_outdated |= self.workers.pop(session, None) is not None

    def update_request(self) -> None:
        pools = {session.registration.pool for session in self.workers}
        excluded_pools = set(itertools.filterfalse(self._is_pool_allowed, pools))
        self.excluded_pool = min(excluded_pools, default=None)
        self._demands = {
            session: worker.demand
            for session, worker in self.workers.items()
            if session.registration.pool not in excluded_pools
        }
        slot_counts = [count for item in self._demands.values() for count in item.slot_counts]
        self.request = replace(
            self.request,
            held_count=sum([worker.held_count for worker in self.workers.values()]),
            startable_count=sum([item.startable_count for item in self._demands.values()]),
            requested_count=sum(slot_counts),
            unit_count=math.gcd(*slot_counts) or 1,
        )
        self.is_outdated, self._settled_count = False, None

    def adjust_grants(
        self, target_count: int, free_count: int, sequence_numbers: Iterator[int]
    ) -> int:
        """Move the grants toward `target_count`. Return how many of `free_count` that took."""
        if target_count == self._settled_count:
            return 0
        self._settled_count, taken_count = target_count, 0
        sessions = sorted(self._demands, key=lambda item: -self.workers[item].held_count)
        counts = divide_slots(target_count, [self._demands[session] for session in sessions])
        targets = dict(zip(sessions, counts, strict=True))
        for session, worker in self.workers.items():
            count = targets.get(session, 0)
            if count > (max_count := worker.held_count + free_count - taken_count):
                totals = itertools.accumulate(worker.demand.slot_counts, initial=0)
                count, self._settled_count = max(x for x in totals if x <= max_count), None
            if count != worker.granted_count:
                taken_count += max(count - worker.held_count, 0)
                worker.granted_count, worker.held_count = count, max(count, worker.held_count)
                worker.sequence_number = next(sequence_numbers)
                session.connection.send(
                    SlotGrant(self.request.run_id, worker.sequence_number, count)
                )
        self.request = replace(self.request, held_count=self.request.held_count + taken_count)
        return taken_count
