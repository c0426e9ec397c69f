"""The connected workers, and those that have disconnected from this leader."""

import collections
import time

from msgspec.structs import replace

from caravel.protocol.client_messages import WorkerDisconnect, WorkerInfo
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.worker_messages import Register
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession

MAX_DISCONNECT_COUNT = 200


class WorkerReports:
    def __init__(self, registry: WorkerRegistry) -> None:
        self.disconnects = collections.deque[WorkerDisconnect](maxlen=MAX_DISCONNECT_COUNT)
        self._registry = registry
        self._unconfirmed_ids: dict[tuple[str, float], WorkerId] = {}  # By name and start time.

    def list_workers(self) -> list[WorkerInfo]:
        return [
            replace(session.build_info(), lifetime=session.registration.lifetime)
            for session in self._registry.sessions.values()
        ]

    def record_unconfirmed_exit(self, registration: Register) -> None:
        """Record a worker whose connection ended without an end of file, so it may be alive."""
        key = registration.name, registration.lifetime.started_at
        self._unconfirmed_ids[key] = registration.worker_id
        if len(self._unconfirmed_ids) > MAX_DISCONNECT_COUNT:
            del self._unconfirmed_ids[next(iter(self._unconfirmed_ids))]

    def pop_confirmed_exit(self, registration: Register) -> WorkerId | None:
        """Return the recorded worker that a launcher has restarted as `registration`."""
        if not (exits := registration.lifetime.exits):
            return None
        return self._unconfirmed_ids.pop((registration.name, exits[-1].started_at), None)

    def record_disconnect(self, session: WorkerSession) -> None:
        """Call it while `session` is in the registry, where only a drain makes it unavailable."""
        registration = session.registration
        self.disconnects.append(
            WorkerDisconnect(
                registration.worker_id,
                registration.name,
                registration.lifetime.started_at,
                disconnected_at=time.time(),
                was_draining=not session.is_available,
                was_silent=session.is_suspected,
            )
        )
