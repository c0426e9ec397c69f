"""Tells a worker whose tasks wait for slots about peers that would start them sooner.

A request waits here until a peer reports such a slot. Under overload none does, so nothing is sent
and no task moves.
"""

import heapq
import itertools
import time
from collections import defaultdict

from caravel.protocol.limits import LOAD_SAMPLE_SIZE
from caravel.protocol.placement import Load, MoveRequest
from caravel.protocol.slot_times import estimate_slot_times
from caravel.protocol.suspensions import project_suspensions
from caravel.protocol.worker_messages import PeerLoads
from caravel.store.leader.sessions import WorkerGroup, WorkerSession

# Tasks that would wait longer may move to a slow worker, so a large batch uses all capacity. In a
# short overload slow workers are the only idle ones, and would get the tasks that end a run.
MAX_WAIT_FOR_FAST_WORKER_S = 5.0
# Tasks that would wait longer may move to a worker outside the subset, whose load may be outdated.
MAX_WAIT_FOR_SUBSET_S = 3.0


def _project_load(load: Load, request: MoveRequest) -> Load:
    if load.suspension_offers and request.suspension_request:
        return project_suspensions(load, request.suspension_request)
    return load


class WaitingWorkers:
    def __init__(self) -> None:
        # By urgency key. An entry is obsolete once its sequence number is not the session's.
        self._heaps: defaultdict[WorkerGroup, list[tuple[float, int, WorkerSession]]] = defaultdict(
            list
        )
        self._sequence_numbers: dict[WorkerSession, int] = {}
        self._counter = itertools.count()

    def handle_load(self, session: WorkerSession) -> None:
        was_waiting = self._sequence_numbers.pop(session, None) is not None
        heap = self._heaps[session.group]
        if heap and session.is_available and not session.load.is_slow:
            self._answer_first_request(heap, session)
        if request := session.load.move_request:
            peers = session.group.list_spare_sessions(LOAD_SAMPLE_SIZE)
            if request.max_wait_s > MAX_WAIT_FOR_FAST_WORKER_S:
                peers += itertools.islice(session.group.slow_spare_sessions, LOAD_SAMPLE_SIZE)
            if not was_waiting:  # Later reports of these peers are compared as they arrive.
                peers += session.group.sample_fast_sessions(LOAD_SAMPLE_SIZE)
            if request.max_wait_s > MAX_WAIT_FOR_SUBSET_S:
                peers += session.group.list_borrowable_sessions(LOAD_SAMPLE_SIZE)
            if not self._send_peers(session, request, peers):
                self._add_request(heap, session, request)

    def _add_request(
        self,
        heap: list[tuple[float, int, WorkerSession]],
        session: WorkerSession,
        request: MoveRequest,
    ) -> None:
        numbers = self._sequence_numbers
        numbers[session] = next(self._counter)
        heapq.heappush(heap, (request.urgency_key, numbers[session], session))
        if len(heap) > 2 * len(numbers):
            heap[:] = sorted([entry for entry in heap if numbers.get(entry[2]) == entry[1]])

    def _answer_first_request(
        self, heap: list[tuple[float, int, WorkerSession]], peer: WorkerSession
    ) -> None:
        now = time.monotonic()
        while heap:
            _, sequence_number, session = heap[0]
            if self._sequence_numbers.get(session) == sequence_number:
                request = session.load.move_request
                if request and session.is_available and now < session.load_at + request.max_wait_s:
                    if self._send_peers(session, request, [peer]):
                        del self._sequence_numbers[session]
                    return
                del self._sequence_numbers[session]
            heapq.heappop(heap)

    def _send_peers(
        self, session: WorkerSession, request: MoveRequest, peers: list[WorkerSession]
    ) -> bool:
        """Send those of `peers` that meet `request`, and return whether there were any."""
        key, loads = request.urgency_key, []
        max_wait_s = session.load_at + request.max_wait_s - time.monotonic()
        for peer in dict.fromkeys(peers):
            if session.load.is_slow or _project_load(peer.load, request).has_no_urgent_backlog(key):
                for load in session.list_peer_loads([peer]):
                    if (
                        estimate_slot_times(_project_load(load, request), key, False)[0]
                        < max_wait_s
                    ):
                        loads.append(load)
                        session.group.mark_sampled(peer)
                if len(loads) >= request.task_count:
                    break
        if loads:
            session.connection.send(PeerLoads(loads))
        return bool(loads)
