"""One replica: joins the shard state to Raft and to the blob service."""

import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.blob_pins import is_pin_id
from caravel.protocol.client_messages import RunStatus, SetShardAddresses
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.membership import Role
from caravel.protocol.shard_map import ShardMap
from caravel.protocol.time_slices import (
    SlicedCall,
)
from caravel.raft.background import BackgroundTasks
from caravel.raft.node import RaftNode
from caravel.raft.state_machine import ExportedFile
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.blobs.process.messages import BlobsReferenced, BlobsReleased, SnapshotLoaded
from caravel.store.blobs.process.parent import BlobProcess
from caravel.store.commands import ClientCommand, decode_batch
from caravel.store.file_checks import FileChecker
from caravel.store.history.run_history import RunHistory
from caravel.store.identity import build_shard_identity
from caravel.store.leader.service import LeaderService
from caravel.store.pipelines.metrics import RUN_LATENCY_BOUNDS_S
from caravel.store.snapshot_files import (
    HISTORY_FILE_NAME,
    read_snapshot,
    verify_snapshot,
    write_snapshot,
)
from caravel.store.state import ShardSnapshot, ShardState
from caravel.transport.listener import Listener
from caravel.transport.metrics import LatencyHistogram
from caravel.transport.shared_reader import SharedReader


class Replica:
    """Implements Raft's `StateMachine`. `leader` is set while this replica leads."""

    def __init__(
        self,
        config: ClusterConfig,
        shard_index: int,
        replica_index: int,
        directory: Path,
        listener: Listener,
        blobs: BlobProcess,
    ) -> None:
        self.shard_index = shard_index
        self.replica_index = replica_index
        self.directory = directory
        self.leader: LeaderService | None = None
        self.on_leadership_loss: Callable[[], None] = lambda: None
        self.on_leadership_gain: Callable[[], None] = lambda: None
        self.leader_commit_count = self.leader_round_count = 0  # Over all terms of this process.
        self.run_latencies = LatencyHistogram(
            "run_latency_seconds", {"shard": str(shard_index)}, bounds_s=RUN_LATENCY_BOUNDS_S
        )
        self.worker_reader = SharedReader()
        self._config = config
        self._listener = listener
        self._tasks = BackgroundTasks()
        addresses = config.shards[shard_index]
        ledger = BlobLedger(len(addresses))
        self.state = ShardState(RunHistory(directory / HISTORY_FILE_NAME), ledger, SlicedCall.start)
        self._empty_snapshot = ShardSnapshot(ledger.encode_snapshot())
        self._has_just_loaded_state = True
        self._last_snapshot_indices = (0, 0)  # Its log index and its change index.
        identity = build_shard_identity(config, shard_index)
        self.raft: RaftNode = RaftNode(
            identity,
            directory,
            replica_index,
            addresses,
            config.credentials,
            listener,
            self,
            config.address_version,
            config.get_min_membership_version(shard_index),
        )
        self.raft.must_defer_entry = self.state.must_wait_for_call
        self.blobs = blobs
        self.file_checker = FileChecker(self.raft, self.state.history)

    async def start(self) -> None:
        await self.raft.start()
        state = self.state
        self.blobs.start_service(self._listener, _BlobHost(self), state.ledger, state.is_revoked)
        self._tasks.start(self.state.history.write_periodically())
        self._tasks.start(state.history.scrub_continuously())

    async def stop(self) -> None:
        await self.raft.stop()
        await self._tasks.cancel_all()

    @property
    def is_added(self) -> bool:
        """False from `caravel shard init` of this shard until `caravel shard add`."""
        index = self.shard_index
        return index not in self._config.unadded_shards or index in self.state.shard_entries

    def build_shard_map(self) -> ShardMap:
        """Return the newest addresses of the added shards, from the log and the cluster file."""
        config, membership = self._config, self.raft.membership
        shard_map = ShardMap([], [])
        for index in itertools.count():
            entries = []
            if (logged_entry := self.state.shard_entries.get(index)) is not None:
                entries.append((logged_entry.version, logged_entry.addresses))
            if index < len(config.shards) and (entries or index not in config.unadded_shards):
                entries.append((config.get_shard_version(index), config.shards[index]))
            if index == self.shard_index and self.is_added:
                # Uploads wait for a majority of this list, so a replica index enters as a voter.
                addresses = membership.list_addresses()[: membership.count_replicas()]
                entries = [(membership.shard_version, addresses)]
            if not entries:
                break
            version, addresses = max(entries, key=lambda entry: entry[0])
            shard_map.shards.append(addresses)
            shard_map.versions.append(version)
        return shard_map

    def apply_entry(self, index: int, payload: bytes) -> None:
        if self.leader is None:
            effects = self.state.apply_batch(index, decode_batch(payload), is_leader=False)
        else:
            # A serving leader applies only its own proposals, so it need not decode them.
            batch = self.leader.batcher.proposed_batches.popleft()
            previous_count = self.state.table.committed_task_count
            effects = self.state.apply_batch(index, batch, is_leader=True)
            self.leader_commit_count += self.state.table.committed_task_count - previous_count
            self.leader_round_count += 1
            self.leader.handle_effects(effects)
            for result in effects.final_results:
                if result.info.status is RunStatus.COMPLETED:
                    latency_s = batch.proposed_at - result.info.submitted_at
                    self.run_latencies.add_sample(max(latency_s, 0.0))
        if effects.has_deleted_run:
            self.raft.request_erasure()
        for collection in effects.collections:
            self.blobs.send_event(collection)
        if blob_ids := list(itertools.filterfalse(is_pin_id, effects.referenced_blob_ids)):
            self.blobs.send_event(BlobsReferenced(blob_ids))
        if blob_ids := list(itertools.filterfalse(is_pin_id, effects.released_blob_ids)):
            self.blobs.send_event(BlobsReleased(blob_ids))

    def apply_membership(self, nonces: dict[int, int], replica_count: int) -> None:
        self.state.ledger.apply_membership(nonces, replica_count)
        # After `force-verify` or a restore, the log can lack entries that the history has. Its new
        # entries then start with a nonce or a membership, and the history must not skip them.
        if not self._has_just_loaded_state:
            self.state.history.roll_back(self.state.change_index)
        self._has_just_loaded_state = False

    def find_published_addresses(self, payloads: list[bytes]) -> list[str] | None:
        tag = SetShardAddresses.__name__.encode()
        for batch in (decode_batch(payload) for payload in reversed(payloads) if tag in payload):
            for command in reversed(batch.commands):
                match command:
                    case ClientCommand(operation=SetShardAddresses(self.shard_index, addresses)):
                        return addresses
        entry = self.state.shard_entries.get(self.shard_index)
        return entry.addresses if entry else None

    async def wait_until_complete(self) -> None:
        member = self.raft.latest_membership.find_member(self.raft.member_id)
        await self.blobs.wait_until_complete(
            is_learner=bool(member and member.role is Role.LEARNER)
        )

    def save_snapshot(self, directory: Path) -> Awaitable[None]:
        # Pruning lags by one snapshot, so a transfer of the one before has exported the history.
        log_index, change_index = self._last_snapshot_indices
        if log_index <= self.raft.durable_snapshot_index:
            self.state.history.prune_references(change_index)
        self._last_snapshot_indices = (self.raft.applied_index, self.state.change_index)
        return write_snapshot(directory, self.state.capture_snapshot(), self.state.history)

    @contextlib.asynccontextmanager
    async def export_files(self) -> AsyncIterator[list[ExportedFile]]:
        async with self.state.history.export_file() as file:
            yield [file]

    async def verify_received_snapshot(self, directory: Path, accepts_loss: bool) -> None:
        await verify_snapshot(directory, self.state.history, accepts_loss)

    async def verify_exported_state(self) -> None:
        await self.state.history.verify_file()

    def load_snapshot(self, directory: Path) -> None:
        is_only_copy = len(self._config.shards[self.shard_index]) == 1
        self.state.restore_snapshot(read_snapshot(directory, self.state.history, is_only_copy))
        self._has_just_loaded_state = True
        self.blobs.send_event(SnapshotLoaded())

    def reset(self, keeps_files: bool = False) -> None:
        if keeps_files:
            self.state.history.keep_unusable_file()
        self.state.history.replace_file(None)
        self.state.history.open(min_index=0)
        self.state.restore_snapshot(self._empty_snapshot)

    def remove_kept_files(self) -> None:
        self.state.history.remove_unusable_file()

    def handle_leadership(self, is_leader: bool) -> None:
        if is_leader:
            self.leader = LeaderService(
                self.shard_index,
                self.directory,
                self.state,
                self.raft,
                self.build_shard_map,
                uses_bucket=self._config.object_storage is not None,
            )
            self.leader.batcher.pause_reads = self.worker_reader.pause_reads
            self.on_leadership_gain()
        elif self.leader is not None:
            self.leader.close()
            self.leader = None
            self.on_leadership_loss()


class _BlobHost:
    """Implements `BlobHost`."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    def find_referenced_blobs(self, blob_ids: Sequence[BlobId]) -> set[BlobId]:
        return self._replica.state.find_referenced_blobs(blob_ids)

    def list_referenced_blobs(self, after_id: BlobId, limit: int) -> list[BlobId]:
        return self._replica.state.list_referenced_blobs(after_id, limit)

    def get_inline_blob(self, run_id: RunId, blob_id: BlobId) -> bytes | None:
        run = self._replica.state.table.runs.get(run_id)
        return run.record.plan.inline_blobs.get(blob_id) if run else None

    def propose_collection(self, command: CollectBlobs) -> bool:
        if (leader := self._replica.leader) is not None:
            leader.batcher.add_command(command)
        # A retired replica has no leader and applies no entry, so it would repeat its request to
        # the others forever, and each GC epoch would invalidate new uploads of those blobs.
        return leader is not None or self._replica.raft.leader_index is None

    def get_nonce(self) -> int:
        return self._replica.raft.nonce

    def get_replica_addresses(self) -> list[str]:
        raft = self._replica.raft
        addresses = [
            member.address
            for member in raft.latest_membership.members
            if member.member_id != raft.member_id and member.role is not Role.LOST
        ]
        addresses.insert(self._replica.replica_index, raft.address)
        return addresses

    def get_voter_indices(self) -> list[int]:
        voters = self._replica.raft.latest_membership.list_voters()
        return sorted({member.replica_index for member in voters})
