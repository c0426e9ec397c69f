"""Takes, sends, receives and loads snapshots for the driver."""

import asyncio
import logging
import shutil
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from caravel.protocol.errors import CorruptStateError
from caravel.protocol.limits import (
    MAX_RAFT_LOG_BYTES,
    RAFT_RETAINED_LOG_BYTES,
    RAFT_SNAPSHOT_INTERVAL_BYTES,
)
from caravel.raft.background import BackgroundTasks
from caravel.raft.core import RaftCore
from caravel.raft.messages import SnapshotMetadata, SnapshotRequest
from caravel.raft.peers import PeerNetwork
from caravel.raft.snapshot_transfer import Inbox, receive_directory, send_directory
from caravel.raft.snapshots import (
    SnapshotStore,
    get_directory_size,
    verify_manifest,
    write_manifest,
)
from caravel.raft.state_machine import StateMachine
from caravel.raft.wire import SnapshotAcknowledgement
from caravel.transport.connection import CONNECT_ERRORS, Connection

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 1.0


def restore_state_machine(
    state_machine: StateMachine, store: SnapshotStore, snapshot: SnapshotMetadata
) -> bool:
    """Load `snapshot` at startup. If that fails, reset the state machine and return False."""
    if snapshot.index > 0:
        try:
            verify_manifest(store.get_path(snapshot.index))
            state_machine.load_snapshot(store.get_path(snapshot.index))
            return True
        except CorruptStateError as error:
            logger.error("starting empty and unverified: %s", error)
    state_machine.reset()
    return snapshot.index == 0


class SnapshotManager:
    """File operations run on threads. One that fails leaves the log intact and is retried."""

    def __init__(
        self,
        store: SnapshotStore,
        core: RaftCore,
        state_machine: StateMachine,
        network: PeerNetwork,
        tasks: BackgroundTasks,
        deliver_request: Callable[[SnapshotRequest], None],
    ) -> None:
        self.durable_index = 0  # No restart loads an older snapshot.
        self._store = store
        self._core = core
        self._state_machine = state_machine
        self._network = network
        self._tasks = tasks
        self._deliver_request = deliver_request
        # Held while the set of published snapshots changes.
        self._lock = asyncio.Lock()
        self._recipients: set[int] = set()
        self._is_saving = False
        self._applied_bytes = self._snapshot_size = 0

    def record_applied_bytes(self, byte_count: int) -> None:
        """Count applied log bytes, and start a snapshot when they exceed the interval."""
        self._applied_bytes += byte_count
        # Scaling with the state bounds the snapshot cost per log byte.
        interval = max(RAFT_SNAPSHOT_INTERVAL_BYTES, self._snapshot_size)
        if self._recipients or interval > MAX_RAFT_LOG_BYTES:
            interval = MAX_RAFT_LOG_BYTES
        if self._applied_bytes >= interval and not self._is_saving:
            self._is_saving = True
            self._tasks.start(self._save_snapshot())

    def load_installed_snapshot(self) -> None:
        self._state_machine.load_snapshot(self._store.get_path(self._core.log.snapshot.index))
        self._applied_bytes = 0

    def handle_snapshot_durable(self, snapshot: SnapshotMetadata) -> None:
        """Remove older snapshots, now that the WAL refers to `snapshot`."""
        self.durable_index = snapshot.index
        self._tasks.start(self._remove_snapshots(snapshot.index))

    def start_transfer(self, member_id: int, request: SnapshotRequest) -> None:
        """Send a snapshot, unless one is on its way. The core repeats `request` as needed."""
        if member_id not in self._recipients:
            self._recipients.add(member_id)
            self._tasks.start(self._send_snapshot(member_id, request))

    def accept_transfer(self, connection: Connection) -> None:
        inbox = Inbox()
        connection.on_message, connection.on_close = inbox.handle_message, inbox.handle_close
        self._tasks.start(self._receive_snapshot(connection, inbox))

    @asynccontextmanager
    async def _open_staging_directory(self, operation: str) -> AsyncIterator[Path]:
        staging = self._store.create_staging_directory()
        try:
            yield staging
        except (*CONNECT_ERRORS, CorruptStateError) as error:
            logger.warning("cannot %s: %r", operation, error)
        finally:
            await asyncio.to_thread(shutil.rmtree, staging, ignore_errors=True)

    async def _save_snapshot(self) -> None:
        log = self._core.log
        is_saved = False
        async with self._lock, self._open_staging_directory("save a snapshot") as staging:
            snapshot, covered_bytes = log.describe_applied_state(), self._applied_bytes
            if snapshot.index > log.snapshot.index:
                await self._state_machine.save_snapshot(staging)
                self._snapshot_size = get_directory_size(staging)
                await asyncio.to_thread(write_manifest, staging)
                await asyncio.to_thread(self._store.publish, staging, snapshot.index)
                log.compact(snapshot, RAFT_RETAINED_LOG_BYTES)
            self._applied_bytes -= covered_bytes
            is_saved = True
        if not is_saved:
            await asyncio.sleep(RETRY_INTERVAL_S)
        self._is_saving = False

    async def _remove_snapshots(self, durable_index: int) -> None:
        async with self._lock:
            await asyncio.to_thread(self._store.remove_older_than, durable_index)

    async def _send_snapshot(self, member_id: int, request: SnapshotRequest) -> None:
        async with self._open_staging_directory(f"send a snapshot to {member_id=}") as staging:
            self._store.link_files(request.snapshot.index, staging)
            try:
                await asyncio.to_thread(verify_manifest, staging)
            except CorruptStateError:
                # The state in memory is intact: make the next entry trigger a new snapshot.
                self._applied_bytes = MAX_RAFT_LOG_BYTES
                self._core.propose(None)
                raise
            await self._state_machine.export_files(staging)
            await send_directory(self._network, member_id, staging, request)
        # Rejections that predate the installation must not start a second transfer.
        await asyncio.sleep(RETRY_INTERVAL_S)
        self._recipients.remove(member_id)

    async def _receive_snapshot(self, connection: Connection, inbox: Inbox) -> None:
        try:
            async with self._open_staging_directory("receive a snapshot") as staging:
                request = await receive_directory(connection, inbox, staging)
                async with self._lock:
                    if request.snapshot.index > self._core.log.commit_index:
                        await asyncio.to_thread(
                            self._store.publish, staging, request.snapshot.index
                        )
                    self._deliver_request(request)
                connection.send(SnapshotAcknowledgement())
        finally:
            connection.close()
