"""The asyncio driver: connects the Raft core to its disk, its peers and its state machine."""

import asyncio
import logging
import os
import time
import zlib
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from random import Random

from caravel.protocol.limits import MAX_RAFT_PAYLOAD_SIZE
from caravel.protocol.membership import MemberChange, Membership, get_replica_index
from caravel.raft.applier import Applier
from caravel.raft.background import BackgroundTasks, WalWriter, abort_process
from caravel.raft.compaction import SnapshotManager, restore_state_machine
from caravel.raft.core import BlobCheck, RaftCore
from caravel.raft.directory import RaftDirectory, TmpfsMarker, initialize_raft_directory
from caravel.raft.directory_origin import claim_directory
from caravel.raft.election import ELECTION_TIMEOUT_S
from caravel.raft.erasure import LogEraser
from caravel.raft.membership import create_founding_membership, describe_pending_change
from caravel.raft.messages import AppendRequest, Message, SnapshotRequest, Trust, WriteBatch
from caravel.raft.peers import PeerCallbacks, PeerNetwork
from caravel.raft.quorum import Quorum
from caravel.raft.snapshots import SnapshotStore
from caravel.raft.state_machine import StateMachine
from caravel.raft.storage import RaftStorage
from caravel.raft.wire import CHANNEL, WireMessage
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener

__all__ = ["RaftNode", "initialize_raft_directory"]

logger = logging.getLogger(__name__)

TIMER_RESOLUTION_S = 0.001
TRANSFER_POLL_INTERVAL_S = 0.005
MAX_HEARTBEAT_INTERVAL_S = 0.1


class RaftNode:
    """One replica of the shard `identity`, at `addresses[replica_index]`.

    `addresses` and both versions are those of the cluster file. The log's addresses take
    precedence, unless `address_version` is higher than the log's.
    """

    def __init__(
        self,
        identity: str,
        directory: Path,
        replica_index: int,
        addresses: list[str],
        credentials: Credentials,
        listener: Listener,
        state_machine: StateMachine,
        address_version: int = 0,
        min_membership_version: int = 0,
    ) -> None:
        self.address = addresses[replica_index]
        self._configured_membership = create_founding_membership(addresses, address_version)
        self._configured_min_version = min_membership_version
        self._identity = identity
        self._path = directory
        self._replica_index = replica_index
        # While this returns True for the next payload, a follower applies no entry. It still
        # acknowledges entries, which it could not while that one blocked its event loop.
        self.must_defer_entry: Callable[[bytes], bool] = lambda payload: False
        self._state_machine = state_machine
        self._tasks = BackgroundTasks()
        self._is_running = self._is_step_pending = self._is_checking_blobs = False
        self._heartbeat_deadline = 0.0
        callbacks = PeerCallbacks(
            self._handle_message,
            self._handle_connect,
            self._handle_disconnect,
            lambda connection: self._snapshots.accept_transfer(connection),
        )
        self.credentials = credentials
        self._network: PeerNetwork = PeerNetwork(identity, credentials, callbacks)
        listener.add_channel(CHANNEL, WireMessage, self._network.accept_connection)

    async def start(self) -> None:
        """Recover from the directory and join the shard. This does not wait for a leader."""
        self._loop = asyncio.get_running_loop()
        self._directory = RaftDirectory(self._path, self._identity)
        claim_directory(self._path)
        self._marker = TmpfsMarker(self._identity, self._replica_index, self._path)
        store = self._snapshot_store = SnapshotStore(self._directory.snapshot_root)
        storage = self._storage = RaftStorage(self._directory.wal, self._marker, Random())
        recovered = storage.recover(
            partial(restore_state_machine, self._state_machine, store, storage)
        )
        logger.info("recovered directory=%s with %r", self._path, recovered.hard_state)
        founding_membership = self._build_founding_membership(recovered)
        self._core = RaftCore(
            self._replica_index,
            self.address,
            founding_membership,
            recovered,
            Random(),
            time.monotonic(),
            # Spreads the leaders of different shards over the machines.
            preferred_leader_index=zlib.crc32(self._identity.encode()),
        )
        self._core.raise_min_membership_version(self._configured_min_version)
        self._snapshots: SnapshotManager = SnapshotManager(
            store, self._core, self._state_machine, self._network, self._tasks, self._handle_message
        )
        self._applier = Applier(self._core, self._state_machine, self._snapshots)
        self._writer = WalWriter(storage, self._handle_write_complete)
        self._eraser = LogEraser(self._path, self._core, self._snapshots, self._writer)
        self._tasks.start(self._eraser.erase_continuously())
        self._timer = self._loop.call_later(TIMER_RESOLUTION_S, self._handle_timer)
        self._is_running = True
        self._network.start(self._core, self._tasks)

    def _build_founding_membership(self, recovered: WriteBatch) -> Membership:
        """Under 0.2.1, a replica's cluster file could still name a machine that was replaced."""
        if self._configured_membership.address_version == 0:
            payloads = [entry.payload for entry in recovered.entries if entry.payload is not None]
            addresses = self._state_machine.find_published_addresses(payloads)
            if addresses and len(addresses) == len(self._configured_membership.members):
                return create_founding_membership(addresses)
        return self._configured_membership

    async def stop(self) -> None:
        """Transfer leadership if possible, then release every resource."""
        if not self._is_running:
            return
        deadline = time.monotonic() + ELECTION_TIMEOUT_S
        if self.transfer_leadership(None):
            # The successor may need this replica's vote.
            while (
                self._core.leader_id in (None, self.member_id)
                and self._network.get_reachable_voters()
                and time.monotonic() < deadline
            ):
                await asyncio.sleep(TRANSFER_POLL_INTERVAL_S)
        self._is_running = False
        self._applier.set_leadership(False)
        self._network.close()
        await self._tasks.cancel_all()
        await self._writer.stop()
        self._timer.cancel()
        self._storage.record_stop()
        self._marker.close()
        self._directory.close()

    @property
    def is_leader(self) -> bool:
        return self._is_running and self._applier.is_leader

    @property
    def leader_index(self) -> int | None:
        return None if self._core.leader_id is None else get_replica_index(self._core.leader_id)

    @property
    def leader_address(self) -> str | None:
        """The address of the leader, unless it is this replica and does not serve yet."""
        leader_id = self._core.leader_id
        if leader_id is None or (leader_id == self.member_id and not self.is_leader):
            return None
        leader = self._core.log.membership.find_member(leader_id)
        return None if leader is None else leader.address

    @property
    def member_id(self) -> int:
        return self._core.member_id

    @property
    def is_verified(self) -> bool:
        return self._core.voter.trust is self._core.state.trust is Trust.VERIFIED

    @property
    def nonce(self) -> int:
        return self._core.state.nonce

    @property
    def term(self) -> int:
        return self._core.state.term

    @property
    def applied_index(self) -> int:
        return self._applier.applied_index

    @property
    def durable_index(self) -> int:
        """The last entry that is synced to this replica's disk."""
        return self._core.log.durable_index

    def is_wal_intact(self) -> bool:
        """Read the write-ahead log back. This blocks, and any thread may call it."""
        return self._directory.wal.is_intact()

    @property
    def durable_snapshot_index(self) -> int:
        return self._snapshots.durable_index

    @property
    def snapshot_directory(self) -> Path | None:
        index = self._core.log.snapshot.index
        return self._snapshot_store.get_path(index) if index else None

    @property
    def snapshot_problem(self) -> str | None:
        """Why this replica could not take the last snapshot that it was sent."""
        return self._snapshots.receive_problem

    @property
    def open_files(self) -> dict[Path, os.stat_result]:
        return self._directory.open_files

    @property
    def membership(self) -> Membership:
        """The applied membership."""
        return self._applier.membership

    @property
    def latest_membership(self) -> Membership:
        """The last membership in the log, which may be uncommitted."""
        return self._core.log.membership

    def delay_unverified_votes(self) -> None:
        self._core.delay_unverified_votes(time.monotonic())

    def request_erasure(self) -> None:
        """Remove the applied entries from the disk soon: they hold data that is now deleted."""
        self._eraser.request_erasure(self._core.log.applied_index)

    def request_change(self, change: MemberChange) -> None:
        """Start `change` if this replica can. The caller repeats it until `membership` has it."""
        self._core.request_change(change, time.monotonic())
        self._schedule_step()

    def propose(self, payload: bytes) -> bool:
        """Append `payload` if this is the leader. It is applied unless leadership ends first."""
        if len(payload) > MAX_RAFT_PAYLOAD_SIZE:
            raise ValueError(
                f"payload_size={len(payload)} exceeds max_payload_size={MAX_RAFT_PAYLOAD_SIZE}; "
                "split it into several entries"
            )
        if not (self.is_leader and self._core.propose(payload)):
            return False
        if not self._is_step_pending:
            self._flush_effects()
            if self._core.replication is None:  # The flush has completed a leadership transfer.
                self._schedule_step()
        return True

    async def confirm_read(self) -> None:
        """Return once the state includes every commit before the call, or raise NotLeaderError."""
        self._schedule_step()
        await self._applier.confirm_read()

    def transfer_leadership(self, replica_index: int | None) -> bool:
        """Start a transfer, to the best follower if None. It expires if the target lags."""
        self._schedule_step()
        if replica_index is None:
            return self._core.transfer_leadership(None, time.monotonic())
        return any(
            self._core.transfer_leadership(voter.member_id, time.monotonic())
            for voter in reversed(self.latest_membership.list_voters())
            if voter.replica_index == replica_index
        )

    def transfer_leadership_avoiding(self, excluded_indices: Collection[int]) -> bool:
        """Start a transfer to the best follower of another replica index, if there is one."""
        replication = self._core.replication
        if (
            replication is None
            or (member_id := replication.find_successor(excluded_indices)) is None
        ):
            return False
        return self.transfer_leadership(get_replica_index(member_id))

    def send_overdue_heartbeats(self) -> None:
        """Call this during work that can delay the loop's timers beyond the election timeout."""
        if (now := time.monotonic()) > self._heartbeat_deadline and self._core.replication:
            self._heartbeat_deadline = now + MAX_HEARTBEAT_INTERVAL_S
            self._core.replication.request_heartbeats()
            self._flush_effects()
            self._schedule_step()

    def describe_stall(self) -> str | None:
        """Explain why the shard has no leader, or return None if this replica knows one."""
        core, refusal = self._core, self._network.refusal
        if core.state.is_forked:
            return (
                "this replica's log has forked from the leader's, as after `caravel shard "
                "force-verify` of another replica; stop it, and start it on an empty directory"
            )
        if core.leader_id is not None:
            return None
        if refusal is None and core.is_member:
            if core.is_fenced and core.log.last_index:
                return (
                    f"membership_version={self.latest_membership.version} is older than "
                    f"min_membership_version={core.state.min_membership_version}; if this machine "
                    "was replaced, stop it; otherwise start the replicas that have the newer log; "
                    "if they are lost, the last resort is `caravel shard force-verify`"
                )
            voters = [core.voter, *self._network.get_reachable_voters()]
            return Quorum(core.declarations.build_membership()).describe_absence(voters)
        addresses = self.latest_membership.list_addresses()
        if refusal is not None:
            addresses[self._replica_index] = refusal.address
        if self.address in addresses:
            return "no leader has contacted this new member yet"
        return (
            f"address={self.address} is not a member of the shard at addresses={addresses}; if "
            "it was replaced, stop it; otherwise run `caravel shard replace` for this address"
        )

    def describe_pending_change(self) -> str | None:
        """Explain why this replica is not the only voter of its replica index, or return None."""
        if self._network.refusal is not None or not self._core.is_member:
            return self.describe_stall() or "the new member has not received the log yet"
        return describe_pending_change(self.membership, self.member_id)

    def _handle_message(self, message: Message) -> None:
        try:
            self._core.handle_message(message, time.monotonic())
        except Exception as error:
            abort_process(error)
        # Applying earlier entries now would keep the GIL from the thread that syncs the new ones.
        self._run_step(can_defer=type(message) is AppendRequest and bool(message.entries))

    def _handle_write_complete(self, batch: WriteBatch) -> None:
        self._core.handle_write_complete(time.monotonic())
        if batch.snapshot is not None and self._is_running:
            if batch.snapshot.index > self._applier.applied_index:  # It may cover a deletion.
                self._eraser.request_erasure(batch.snapshot.index)
            self._snapshots.handle_snapshot_durable(batch.snapshot)
        self._run_step(can_defer=not self._applier.has_full_backlog())

    def _handle_connect(self) -> None:
        self._core.handle_peer_connected(time.monotonic())
        self._schedule_timer()

    def _handle_disconnect(self, member_id: int) -> None:
        self._core.handle_peer_disconnected(member_id, time.monotonic())
        self._schedule_timer()

    def _handle_timer(self) -> None:
        now = time.monotonic()
        self._heartbeat_deadline = now + MAX_HEARTBEAT_INTERVAL_S
        self._core.handle_timer(now)
        self._network.update_peers()
        self._schedule_timer()
        self._run_step()
        self._start_blob_check()

    def _schedule_timer(self) -> None:
        self._timer.cancel()
        if self._is_running:
            delay = max(self._core.get_timer_deadline() - time.monotonic(), TIMER_RESOLUTION_S)
            self._timer = self._loop.call_later(delay, self._handle_timer)

    def _schedule_step(self) -> None:
        if not self._is_step_pending:
            self._is_step_pending = True
            self._loop.call_soon(self._run_step)

    def _run_step(self, can_defer: bool = False) -> None:
        """With `can_defer`, a verified follower applies no entry. Its next timer tick will."""
        if not self._is_running:
            return
        core = self._core
        is_follower = core.replication is None and not self._applier.is_leader
        # Proposals made while entries are applied leave with the second flush.
        self._is_step_pending = True
        try:
            self._flush_effects()
            # Loading a received snapshot replaces files that a restart on the older one needs.
            is_snapshot_unsynced = core.log.snapshot.index > max(
                self._applier.applied_index, self._snapshots.durable_index
            )
            if is_follower and (is_snapshot_unsynced or (can_defer and self.is_verified)):
                self._is_step_pending = False
                return
            if self._applier.has_work():
                self._applier.apply_entries(self.must_defer_entry)
                self._flush_effects()
        except Exception as error:
            abort_process(error)
        self._is_step_pending = False
        if core.log.applied_index < core.log.commit_index or core.is_serving != self.is_leader:
            self._schedule_step()
        if core.is_awaiting_verification:
            self._start_blob_check()

    def _flush_effects(self) -> None:
        for replica_index, message in self._core.take_messages():
            if isinstance(message, SnapshotRequest):
                self._snapshots.start_transfer(replica_index, message)
            else:
                self._network.send(replica_index, message)
        if (batch := self._core.take_write()) is not None:
            self._writer.submit(batch)

    def _start_blob_check(self) -> None:
        if (
            self._is_running
            and not self._is_checking_blobs
            and (check := self._core.get_due_blob_check())
        ):
            self._is_checking_blobs = True
            self._tasks.start(self._check_blobs(check))

    async def _check_blobs(self, check: BlobCheck) -> None:
        await self._state_machine.wait_until_complete()
        self._is_checking_blobs = False
        self._core.handle_blob_check(check)
        self._run_step()
