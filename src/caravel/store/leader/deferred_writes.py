"""Decides which messages to a worker share a later packet. A write costs as much as a commit."""

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.worker_messages import (
    HoldersSuspected,
    OutputsConsumed,
    Ownership,
    StoreToWorker,
    TaskCommand,
)
from caravel.store.commands import Command
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.table import RunTable
from caravel.transport.connection import Connection

# Unread outputs below this share of a worker's memory limit delay no task and cause no spill.
NEGLIGIBLE_STORED_SHARE = 1 / 8


class DeferredWrites:
    """A worker that takes part in a run polls its shard, so a deferred message always leaves."""

    def __init__(self, queued_commands: list[Command]) -> None:
        self._queued_commands = queued_commands
        self._polling_connections: list[Connection] = []

    def send_notice(self, session: WorkerSession, message: StoreToWorker) -> None:
        load = session.load
        if (
            type(message) is OutputsConsumed
            and load.stored_size < NEGLIGIBLE_STORED_SHARE * load.memory_limit
        ):
            session.connection.defer_message(message)
        else:
            session.connection.send(message)

    def send_ownership(self, session: WorkerSession, ownership: Ownership) -> None:
        """The reply to a heartbeat that follows a command leaves with that command's result."""
        match self._queued_commands:
            case [*_, TaskCommand(worker_id=session.registration.worker_id)]:
                session.connection.defer_message(ownership)
                self._polling_connections.append(session.connection)
            case _:
                session.connection.send(ownership)

    def flush_replies(self) -> None:
        """Call it at each tick: a worker sends no heartbeat while it waits for a reply."""
        while self._polling_connections:
            self._polling_connections.pop().flush()


def announce_lost_workers(
    table: RunTable, registry: WorkerRegistry, lost_ids: list[WorkerId]
) -> None:
    """Only the owner of a task in one of their runs can be waiting for their outputs."""
    message = HoldersSuspected(lost_ids)
    ownerships = [run.ownership for run in table.runs.values()]
    ownerships = [item for item in ownerships if any(map(item.is_participant, lost_ids))]
    for worker_id, session in registry.sessions.items():
        if session.run_ids:
            session.connection.defer_message(message)
            if any(ownership.is_owner(worker_id) for ownership in ownerships):
                session.connection.flush()
