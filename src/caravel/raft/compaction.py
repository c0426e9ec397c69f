"""Takes, sends, receives and loads snapshots for the driver."""

import asyncio
import logging
import shutil
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path

from caravel.protocol.errors import CorruptStateError
from caravel.protocol.limits import (
    MAX_RAFT_LOG_BYTES,
    MIN_FREE_LOG_DISK_SIZE,
    RAFT_RETAINED_LOG_BYTES,
    RAFT_SNAPSHOT_INTERVAL_BYTES,
)
from caravel.raft.background import BackgroundTasks
from caravel.raft.core import RaftCore
from caravel.raft.election import TICK_INTERVAL_S
from caravel.raft.log import get_entry_size
from caravel.raft.messages import SnapshotMetadata, SnapshotRequest
from caravel.raft.peers import PeerNetwork
from caravel.raft.snapshot_transfer import (
    TRANSFER_TIMEOUT_S,
    Inbox,
    SnapshotRejectedError,
    receive_snapshot,
    send_snapshot,
)
from caravel.raft.snapshots import (
    SnapshotStore,
    get_directory_size,
    verify_manifest,
    write_manifest,
)
from caravel.raft.state_machine import StateMachine
from caravel.raft.storage import RaftStorage
from caravel.raft.wire import SnapshotAcknowledgement
from caravel.system.file_system import require_free_space
from caravel.transport.connection import CONNECT_ERRORS, Connection

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 1.0
REPLICATION_TIMEOUT_S = 1.0
MAX_HANDOVER_COUNT = 5  # After these, the other replicas are down or corrupt as well.


def restore_state_machine(
    state_machine: StateMachine,
    store: SnapshotStore,
    storage: RaftStorage,
    snapshot: SnapshotMetadata,
) -> bool:
    """Load `snapshot` at startup. If that fails, reset the state machine and return False."""
    if snapshot.index > 0:
        try:
            verify_manifest(store.get_path(snapshot.index))
            state_machine.load_snapshot(store.get_path(snapshot.index))
            return True
        except CorruptStateError as error:
            logger.error("starting empty and unverified: %s", error)
    state_machine.reset(keeps_files=snapshot.index > 0 or storage.has_lost_records)
    return snapshot.index == 0


@contextmanager
def _log_failure(operation: str) -> Iterator[None]:
    try:
        yield
    except (*CONNECT_ERRORS, CorruptStateError) as error:
        logger.warning("cannot %s: %r", operation, error)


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
        self.receive_problem: str | None = None  # Why the last incoming snapshot has failed.
        self._store = store
        self._core = core
        self._state_machine = state_machine
        self._network = network
        self._tasks = tasks
        self._deliver_request = deliver_request
        # Held while the set of published snapshots changes.
        self._lock = asyncio.Lock()
        self._recipients: set[int] = set()
        # By member ID: the last entry of a snapshot's recipient, and when that last advanced.
        self._catch_ups: dict[int, tuple[int, float]] = {}
        self._handover_count: int | None = None  # Since this replica found its state corrupt.
        self._is_saving = False
        self._applied_bytes = self._snapshot_size = 0

    def record_applied_bytes(self, byte_count: int) -> None:
        """Count applied log bytes, and start a snapshot when they exceed the interval."""
        self._applied_bytes += byte_count
        # Scaling with the state bounds the snapshot cost per log byte.
        interval = max(RAFT_SNAPSHOT_INTERVAL_BYTES, self._snapshot_size)
        if self._applied_bytes >= min(interval, MAX_RAFT_LOG_BYTES) and not self._is_saving:
            self._is_saving = True
            self._tasks.start(self._save_snapshot(is_optional=False))

    async def save_optional_snapshot(self) -> None:
        """Take a snapshot unless one is in progress. Discard it if a member lacks an entry of it.

        After a restart of this replica, that member would need the whole state, and room for it.
        """
        if not self._is_saving:
            self._is_saving = True
            await self._save_snapshot(is_optional=True)

    def load_installed_snapshot(self) -> None:
        self._state_machine.load_snapshot(self._store.get_path(self._core.log.snapshot.index))
        self._applied_bytes, self._handover_count = 0, None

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
    async def _open_staging_directory(self) -> AsyncIterator[Path]:
        staging = self._store.create_staging_directory()
        try:
            yield staging
        finally:
            await asyncio.to_thread(shutil.rmtree, staging, ignore_errors=True)

    async def _save_snapshot(self, is_optional: bool) -> None:
        log = self._core.log
        is_saved = False
        with _log_failure("save a snapshot"):
            async with self._lock, self._open_staging_directory() as staging:
                snapshot, covered_bytes = log.describe_applied_state(), self._applied_bytes
                if snapshot.index > log.snapshot.index:
                    await self._state_machine.save_snapshot(staging)
                    self._snapshot_size = get_directory_size(staging)
                    if is_optional:
                        await self._wait_until_replicated(snapshot.index)
                    # The log's next base record repeats the entries since the capture.
                    copied_size = self._applied_bytes - covered_bytes
                    require_free_space(staging, copied_size + MIN_FREE_LOG_DISK_SIZE)
                    await asyncio.to_thread(write_manifest, staging)
                    await asyncio.to_thread(self._store.publish, staging, snapshot.index)
                    log.compact(snapshot, self._compute_retained_bytes(snapshot.index))
                self._applied_bytes -= covered_bytes
                is_saved = True
        if not is_saved:
            await asyncio.sleep(RETRY_INTERVAL_S)
        self._is_saving = False

    async def _wait_until_replicated(self, index: int) -> None:
        async with asyncio.timeout(REPLICATION_TIMEOUT_S):
            while self._core.log.replicated_index < index:
                await asyncio.sleep(TICK_INTERVAL_S)

    def _compute_retained_bytes(self, snapshot_index: int) -> int:
        """Keep the entries that a snapshot's recipient needs next, for as long as it advances."""
        log, now = self._core.log, time.monotonic()
        followers = self._core.replication.followers if self._core.replication else {}
        retained_bytes = RAFT_RETAINED_LOG_BYTES
        for member_id, (index, advanced_at) in list(self._catch_ups.items()):
            del self._catch_ups[member_id]
            if (progress := followers.get(member_id)) is None:
                continue
            if progress.match_index > index or member_id in self._recipients:
                index, advanced_at = max(index, progress.match_index), now
            if log.base_index <= index < snapshot_index and now < advanced_at + TRANSFER_TIMEOUT_S:
                entries = map(log.get_entry, range(index + 1, snapshot_index + 1))
                if (needed_bytes := sum(map(get_entry_size, entries))) <= MAX_RAFT_LOG_BYTES:
                    retained_bytes = max(retained_bytes, needed_bytes)
                    self._catch_ups[member_id] = index, advanced_at
        return retained_bytes

    async def _remove_snapshots(self, durable_index: int) -> None:
        with _log_failure("remove an old snapshot"):
            async with self._lock:
                await asyncio.to_thread(self._store.remove_older_than, durable_index)

    async def _send_snapshot(self, member_id: int, request: SnapshotRequest) -> None:
        self._catch_ups[member_id] = request.snapshot.index, time.monotonic()
        with _log_failure(f"send a snapshot to {member_id=}"):
            async with self._open_staging_directory() as staging:
                await self._link_snapshot(request.snapshot.index, staging)
                if not self._try_handover():
                    await self._transfer_snapshot(member_id, staging, request)
        # Rejections that predate the installation must not start a second transfer.
        await asyncio.sleep(RETRY_INTERVAL_S)
        self._recipients.remove(member_id)
        if member_id in self._catch_ups:
            self._catch_ups[member_id] = self._catch_ups[member_id][0], time.monotonic()

    async def _transfer_snapshot(
        self, member_id: int, staging: Path, request: SnapshotRequest
    ) -> None:
        accepts_loss = self._handover_count is not None
        try:
            await send_snapshot(
                self._network, member_id, staging, self._state_machine, request, accepts_loss
            )
        except SnapshotRejectedError:
            if not accepts_loss:
                await self._verify_own_state()
            raise
        self._handover_count = None

    async def _verify_own_state(self) -> None:
        try:
            await self._state_machine.verify_exported_state()
        except CorruptStateError as error:
            # Discarding it now could leave a majority empty, since the recipient lacks data too.
            logger.error(
                "%s; once the other replicas are healthy, start this one on an empty directory",
                error,
            )
            self._handover_count = 0

    def _try_handover(self) -> bool:
        """Let a replica whose state may be intact send the snapshot. Return whether one may."""
        if self._handover_count is None or self._handover_count >= MAX_HANDOVER_COUNT:
            return False
        self._handover_count += 1
        self._core.transfer_leadership(None, time.monotonic())
        return True

    async def _link_snapshot(self, index: int, staging: Path) -> None:
        try:
            self._store.link_files(index, staging)
            await asyncio.to_thread(verify_manifest, staging)
        except (CorruptStateError, FileNotFoundError):
            # The state in memory is intact: make the next entry trigger a new snapshot.
            self._applied_bytes = MAX_RAFT_LOG_BYTES
            self._core.propose(None)
            raise

    async def _receive_snapshot(self, connection: Connection, inbox: Inbox) -> None:
        try:
            async with self._open_staging_directory() as staging:
                request = await receive_snapshot(connection, inbox, staging, self._state_machine)
                async with self._lock:
                    if request.snapshot.index > self._core.log.commit_index:
                        await asyncio.to_thread(
                            self._store.publish, staging, request.snapshot.index
                        )
                    self._deliver_request(request)
                connection.send(SnapshotAcknowledgement())
            self.receive_problem = None
        except (*CONNECT_ERRORS, CorruptStateError) as error:
            self.receive_problem = f"cannot receive a snapshot: {error!r}"
            logger.warning("%s", self.receive_problem)
        finally:
            connection.close()
