"""Serves the workers' connections and detects their failures."""

import logging
import math
import time
from collections.abc import Callable

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_QUEUED_COMMAND_COUNT, POLLED_SHARD_COUNT
from caravel.protocol.worker_messages import (
    CommandResult,
    Heartbeat,
    Membership,
    Register,
    StoreToWorker,
    WorkerToStore,
)
from caravel.store.commands import ReleaseWorker
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.offers import TaskOffers
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.state import ShardState
from caravel.transport.connection import Connection

logger = logging.getLogger(__name__)

# Silence is counted in ticks. A stall of the leader is one tick, so it causes no suspicion.
TICK_INTERVAL_S = 0.1
ACTIVE_SILENCE_TICK_COUNT = 20
IDLE_SILENCE_TICK_COUNT = 240
# Each release scans the active runs, so a mass failure is spread over several ticks.
MAX_PENDING_RELEASE_COUNT = 16
# After an election, workers get one silence timeout to find the leader, and longer while they are
# still arriving.
RETURN_INTERVAL_TICK_COUNT = 5
MAX_RETURN_TICK_COUNT = 100
# On an overloaded shard, the claim of an offer is probably among the queued commands.
OVERLOAD_OFFER_DELAY_S = 4.0
# Workers divide a fan-out by the worker count, so it is sent again beyond this relative error.
WORKER_COUNT_TOLERANCE = 0.2


class WorkerGateway:
    def __init__(
        self, state: ShardState, batcher: CommandBatcher, get_shards: Callable[[], list[list[str]]]
    ) -> None:
        self.registry = WorkerRegistry()
        self.registry.previous_worker_count = len(state.table.worker_ids)
        self.offers = TaskOffers(state.table, self.registry)
        self.suspicion_count = 0
        self.on_activity: Callable[[], None] = lambda: None
        self._state = state
        self._batcher = batcher
        self._get_shards = get_shards
        self._shards = get_shards()
        self._worker_counts: dict[str, int] = {}  # By Python version, at the last tick.
        self._releasing_ids: set[WorkerId] = set()
        self._tick_count = 0
        self._last_return_tick = ACTIVE_SILENCE_TICK_COUNT

    def accept_connection(self, connection: Connection) -> None:
        def handle_first_message(message: WorkerToStore) -> None:
            if isinstance(message, Register):
                self._start_session(WorkerSession(connection, message))
            else:
                connection.close()

        connection.on_message = handle_first_message

    def send_messages(self, outbox: list[tuple[WorkerId, StoreToWorker]]) -> None:
        sessions = self.registry.sessions
        for worker_id, message in outbox:
            if (session := sessions.get(worker_id)) is None:
                continue
            if type(message) is CommandResult:
                known_ids = session.known_blob_ids
                for spec in message.specs:
                    template = spec.template
                    if (
                        template.function_blob_id not in known_ids
                        or template.environment_blob_id not in known_ids
                    ) and (run := self._state.table.runs.get(spec.run_id)):
                        session.send_code(template, run.record.plan.inline_blobs)
            session.connection.send(message)

    def handle_releases(self, worker_ids: list[WorkerId]) -> None:
        self._releasing_ids.difference_update(worker_ids)
        self.offers.offer_all_runs()

    def handle_tick(self) -> None:
        self._tick_count += 1
        self._close_silent_connections()
        if self._tick_count > self._last_return_tick:
            self.registry.previous_worker_count = 0
            self._release_absent_workers()
        offer_delay_s = OVERLOAD_OFFER_DELAY_S if self._batcher.is_overloaded() else 0.0
        self.offers.repeat_due_offers(offer_delay_s)
        self._update_memberships()

    def _update_memberships(self) -> None:
        previous_shards, self._shards = self._shards, self._get_shards()
        has_new_shards = self._shards != previous_shards
        previous_counts = self._worker_counts
        worker_counts = self._worker_counts = {
            version: self.registry.estimate_worker_count(version)
            for version in self.registry.python_versions
        }
        if worker_counts == previous_counts and not has_new_shards:
            return
        for session in self.registry.sessions.values():
            worker_count = worker_counts[session.registration.python_version]
            max_error = WORKER_COUNT_TOLERANCE * worker_count
            if has_new_shards or abs(worker_count - session.announced_worker_count) > max_error:
                self._send_membership(session)

    def _start_session(self, session: WorkerSession) -> None:
        worker_id, connection = session.registration.worker_id, session.connection
        add_command, queue = self._batcher.add_command, self._batcher.queued_commands

        def handle_message(message: WorkerToStore) -> None:
            session.silent_tick_count = 0
            self.on_activity()
            if isinstance(message, Heartbeat):
                self._answer_heartbeat(session, message)
            elif isinstance(message, Register) or len(queue) >= MAX_QUEUED_COMMAND_COUNT:
                connection.close()
            else:
                add_command(message)

        def handle_close() -> None:
            if self.registry.sessions.get(worker_id) is session:
                self.registry.remove_session(worker_id)
                if len(self._releasing_ids) < MAX_PENDING_RELEASE_COUNT:
                    self._release_worker(worker_id)

        if self._tick_count <= self._last_return_tick and worker_id in self._state.table.worker_ids:
            tick = min(self._tick_count + RETURN_INTERVAL_TICK_COUNT, MAX_RETURN_TICK_COUNT)
            self._last_return_tick = max(self._last_return_tick, tick)
        if worker_id in self.registry.sessions:
            self.registry.remove_session(worker_id).connection.close()
        self.registry.add_session(session)
        connection.on_message, connection.on_close = handle_message, handle_close
        self._send_membership(session)
        if len(self.registry.available_ids[session.registration.python_version]) == 1:
            self.offers.offer_all_runs()

    def _answer_heartbeat(self, session: WorkerSession, heartbeat: Heartbeat) -> None:
        worker_id = session.registration.worker_id
        session.heartbeat, session.heartbeat_at = heartbeat, time.time()
        if heartbeat.is_draining:
            self.registry.mark_unavailable(worker_id)
        ownership = self._state.table.get_ownership(worker_id, heartbeat)
        # A deposed leader does not know the newer runs, and must not report them as finished.
        ownership.finished_run_ids = list(
            filter(self._state.is_finished, ownership.finished_run_ids)
        )
        session.connection.send(ownership)
        if heartbeat.needs_peers:
            self._send_membership(session)

    def _send_membership(self, session: WorkerSession) -> None:
        peer_ids = self.registry.sample_peers(session.registration.worker_id)
        worker_count = self.registry.estimate_worker_count(session.registration.python_version)
        session.announced_worker_count = worker_count
        session.connection.send(Membership(peer_ids, worker_count, self._shards))

    def _close_silent_connections(self) -> None:
        for worker_id, session in self.registry.sessions.items():
            session.silent_tick_count += 1
            if session.silent_tick_count % ACTIVE_SILENCE_TICK_COUNT == 0 and self._is_overdue(
                worker_id, session.silent_tick_count
            ):
                self.suspicion_count += 1
                silence_s = session.silent_tick_count * TICK_INTERVAL_S
                logger.warning("suspecting worker_id=%s after silence_s=%.0f", worker_id, silence_s)
                session.connection.close()

    def _is_overdue(self, worker_id: WorkerId, silent_tick_count: int) -> bool:
        if silent_tick_count >= IDLE_SILENCE_TICK_COUNT:
            return True
        # A worker that only holds outputs polls the shards in turn.
        turn_count = math.ceil(len(self._shards) / POLLED_SHARD_COUNT)
        if silent_tick_count >= turn_count * ACTIVE_SILENCE_TICK_COUNT:
            return self._state.table.is_participant(worker_id)
        return self._state.table.is_owner(worker_id)

    def _release_absent_workers(self) -> None:
        if (release_count := MAX_PENDING_RELEASE_COUNT - len(self._releasing_ids)) <= 0:
            return
        table = self._state.table
        absent_ids = table.worker_ids.difference(self.registry.sessions, self._releasing_ids)
        participants_first = sorted(sorted(absent_ids), key=table.is_participant, reverse=True)
        for worker_id in participants_first[:release_count]:
            self._release_worker(worker_id)

    def _release_worker(self, worker_id: WorkerId) -> None:
        if worker_id in self._state.table.worker_ids:
            self._releasing_ids.add(worker_id)
            self._batcher.add_command(ReleaseWorker(worker_id))
