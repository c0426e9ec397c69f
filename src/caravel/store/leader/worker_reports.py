"""The connected workers, and those that have disconnected from this leader."""

import collections
import time

from msgspec.structs import replace

from caravel.protocol.client_messages import WorkerDisconnect, WorkerInfo
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession

MAX_DISCONNECT_COUNT = 200


class WorkerReports:
    def __init__(self, registry: WorkerRegistry) -> None:
        self.disconnects = collections.deque[WorkerDisconnect](maxlen=MAX_DISCONNECT_COUNT)
        self._registry = registry

    def list_workers(self) -> list[WorkerInfo]:
        return [
            replace(session.build_info(), lifetime=session.registration.lifetime)
            for session in self._registry.sessions.values()
        ]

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
