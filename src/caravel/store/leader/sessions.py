"""The workers that are connected to the leader."""

import dataclasses
import random
from collections import Counter, defaultdict

from caravel.protocol.client_messages import WorkerInfo
from caravel.protocol.identifiers import BlobId, WorkerId
from caravel.protocol.limits import MAX_SENT_CODE_BLOB_COUNT
from caravel.protocol.plan import Plan, TaskTemplate
from caravel.protocol.worker_messages import CodeBlobs, Heartbeat, Register
from caravel.transport.connection import Connection

PEER_SAMPLE_SIZE = 32


def get_minor_version(python_version: str) -> str:
    return ".".join(python_version.split(".")[:2])


@dataclasses.dataclass(slots=True)
class WorkerSession:
    connection: Connection
    registration: Register
    heartbeat: Heartbeat = dataclasses.field(
        default_factory=lambda: Heartbeat([], 0, 0, 0, needs_peers=False, is_draining=False)
    )
    heartbeat_at: float = 0.0
    silent_tick_count: int = 0
    announced_worker_count: int = 0
    known_blob_ids: set[BlobId | None] = dataclasses.field(default_factory=set)

    def send_code(self, template: TaskTemplate, inline_blobs: dict[BlobId, bytes]) -> None:
        """Send the inline code that is new to the worker, which reads any other code itself."""
        if len(self.known_blob_ids) >= MAX_SENT_CODE_BLOB_COUNT:
            self.known_blob_ids.clear()
        blobs = {}
        for blob_id in (template.function_blob_id, template.environment_blob_id):
            if blob_id not in self.known_blob_ids and blob_id in inline_blobs:
                blobs[blob_id] = inline_blobs[blob_id]
            self.known_blob_ids.add(blob_id)
        if blobs:
            self.connection.send(CodeBlobs(blobs))

    def build_info(self) -> WorkerInfo:
        registration, heartbeat = self.registration, self.heartbeat
        return WorkerInfo(
            id=registration.worker_id,
            name=registration.name,
            slot_count=registration.slot_count,
            busy_slot_count=heartbeat.busy_slot_count,
            queued_task_count=heartbeat.queued_task_count,
            memory_size=heartbeat.memory_size,
            is_draining=heartbeat.is_draining,
            reported_at=self.heartbeat_at,
        )


class WorkerRegistry:
    def __init__(self) -> None:
        self.sessions: dict[WorkerId, WorkerSession] = {}
        # Workers that are not draining, by Python version. Pickled code loads under one version
        # only, so each version's workers form an overlay of their own.
        self.available_ids: defaultdict[str, list[WorkerId]] = defaultdict(list)
        self.slot_count = 0
        self.python_versions: Counter[str] = Counter()
        self.previous_worker_count = 0  # Of the previous leader, until its workers have returned.

    def estimate_worker_count(self, python_version: str) -> int:
        return max(len(self.available_ids[python_version]), self.previous_worker_count)

    def estimate_slot_count(self) -> int:
        if not (session_count := len(self.sessions)):
            return self.previous_worker_count  # A resent submission can precede every worker.
        return self.slot_count * max(self.previous_worker_count, session_count) // session_count

    def add_session(self, session: WorkerSession) -> None:
        registration = session.registration
        self.sessions[registration.worker_id] = session
        self.available_ids[registration.python_version].append(registration.worker_id)
        self.slot_count += registration.slot_count
        self.python_versions[registration.python_version] += 1

    def remove_session(self, worker_id: WorkerId) -> WorkerSession:
        session = self.sessions.pop(worker_id)
        self.mark_unavailable(worker_id)
        self.slot_count -= session.registration.slot_count
        self.python_versions -= Counter([session.registration.python_version])
        return session

    def mark_unavailable(self, worker_id: WorkerId) -> None:
        for worker_ids in self.available_ids.values():
            if worker_id in worker_ids:
                worker_ids.remove(worker_id)

    def get_compatible_ids(self, plan: Plan) -> list[WorkerId]:
        """Return the available workers that can load the code of `plan`."""
        if plan.python_version is None:
            return max(self.available_ids.values(), key=len, default=[])
        return self.available_ids[plan.python_version]

    def sample_peers(self, worker_id: WorkerId) -> list[WorkerId]:
        peer_ids = self.available_ids[self.sessions[worker_id].registration.python_version]
        sample = random.sample(peer_ids, min(PEER_SAMPLE_SIZE + 1, len(peer_ids)))
        return [peer_id for peer_id in sample if peer_id != worker_id][:PEER_SAMPLE_SIZE]

    def choose_session(self, worker_ids: list[WorkerId]) -> WorkerSession:
        """Return the more recently heard of two random workers of `worker_ids`."""
        sessions = map(self.sessions.__getitem__, random.choices(worker_ids, k=2))
        return min(sessions, key=lambda session: session.silent_tick_count)
