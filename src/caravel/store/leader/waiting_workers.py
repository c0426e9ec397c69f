"""Tells a worker whose tasks wait for slots about peers that have nothing as urgent queued.

Under overload there is no such peer, so nothing is sent and no task moves.
"""

import dataclasses
import time

from caravel.protocol.worker_messages import CommandResult, PeerLoads
from caravel.store.leader.sessions import WorkerSession

SCANNED_PEER_COUNT = 24
MAX_SENT_PEER_COUNT = 6
# Between two samples for one worker. The interval doubles while the worker moves no task.
MIN_INTERVAL_S = 0.05
MAX_INTERVAL_S = 1.0
# A sample waits this long for a result whose write it can share.
MAX_DELAY_S = 0.03


@dataclasses.dataclass(slots=True)
class _Request:
    urgency_key: float
    due_at: float
    interval_s: float


class WaitingWorkers:
    def __init__(self) -> None:
        self._requests: dict[WorkerSession, _Request] = {}

    def handle_load(self, session: WorkerSession) -> None:
        if (urgency_key := session.load.waiting_key) is None:
            self._requests.pop(session, None)
        else:
            self._add_request(session, urgency_key)

    def handle_result(self, session: WorkerSession, result: CommandResult) -> None:
        if (request := self._requests.get(session)) is not None:
            if request.due_at <= time.monotonic():
                self._send_sample(session, request)
        elif result.summary and not session.load.is_vacant(result.summary.urgency_key):
            # The new tasks may wait, and the worker may send no load until they have run.
            self._add_request(session, result.summary.urgency_key)

    def reset_backoff(self, session: WorkerSession) -> None:
        if request := self._requests.get(session):
            request.interval_s = MIN_INTERVAL_S
            request.due_at = min(request.due_at, time.monotonic() + MIN_INTERVAL_S)

    def send_overdue_samples(self) -> None:
        due_before = time.monotonic() - MAX_DELAY_S
        for session, request in list(self._requests.items()):
            if not session.is_available:
                del self._requests[session]
            elif request.due_at <= due_before:
                self._send_sample(session, request)

    def _add_request(self, session: WorkerSession, urgency_key: float) -> None:
        if request := self._requests.get(session):
            request.urgency_key = urgency_key
        else:
            self._requests[session] = _Request(urgency_key, time.monotonic(), MIN_INTERVAL_S)

    def _send_sample(self, session: WorkerSession, request: _Request) -> None:
        request.due_at = time.monotonic() + request.interval_s
        request.interval_s = min(2 * request.interval_s, MAX_INTERVAL_S)
        peers = []
        for peer in session.group.sample_sessions(SCANNED_PEER_COUNT):
            if peer.load.is_vacant(request.urgency_key):
                peers.append(peer)
                if len(peers) == MAX_SENT_PEER_COUNT:
                    break
        if loads := session.list_peer_loads(peers):
            session.connection.send(PeerLoads(loads))
