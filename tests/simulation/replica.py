"""Drives the production Raft core, WAL and recovery on the fake environment, as RaftNode does."""

from contextlib import suppress

from caravel.raft.core import RaftCore
from caravel.raft.election import RETIREMENT_NOTICE_INTERVAL_S
from caravel.raft.membership import create_founding_membership, select_receipt_issuers
from caravel.raft.messages import NO_NONCE, Reply, SnapshotRequest, Trust
from caravel.raft.storage import RaftStorage, initialize_wal
from caravel.raft.wal import WriteAheadLog
from tests.simulation.environment import CrashError, CrashPoint, FakeDisk, FakeMarker, Process


class Replica:
    """The machine `shard.machines[index]`. `core` is None while its process is down."""

    def __init__(self, shard, index, replica_index, configured_addresses, is_initial_member):
        self.shard, self.index, self.clock = shard, index, shard.clock
        self.replica_index, self.address = replica_index, str(index)
        self.configured_membership = create_founding_membership(configured_addresses)
        # No machine ever receives a newer cluster file than its first.
        self.configured_min_version = shard.membership.version
        self.crash_point = CrashPoint()
        self.disk = FakeDisk(self.crash_point)
        self.marker = FakeMarker(self.crash_point)
        self.has_lost_state = self.is_destroyed = False
        # After a loss of files, until the audit ends: the newest GC epoch of its receipts.
        self.unrevoked_epoch = None
        self.received_blob_ids = set()  # Including those that a fault has deleted since.
        self.core = self.application = None
        self.process = Process(self.clock)
        self.process.is_alive = False
        if is_initial_member:
            initialize_wal(self._open_wal())

    def _open_wal(self):
        return WriteAheadLog(self.disk.wal_files, preallocation_size=256)

    def _recover(self):
        self.process = Process(self.clock, self._flush_effects)
        self.application = self.shard.create_application(self)
        self._storage = RaftStorage(self._open_wal(), self.marker, self.clock.random)
        recovered = self._storage.recover(self._load_snapshot)
        self.shard.checker.record_sync(self, recovered)
        return recovered

    def _load_snapshot(self, snapshot):
        self.applied_index = 0
        if snapshot.index in self.disk.snapshots:
            self.application.load_snapshot(self.disk.snapshots[snapshot.index])
            self.applied_index = snapshot.index
        return self.applied_index == snapshot.index

    def start(self):
        if self.core is not None or self.is_destroyed:
            return
        self.core = RaftCore(
            self.replica_index,
            self.address,
            self.configured_membership,
            self._recover(),
            self.clock.random,
            self.clock.now,
            limits=self.shard.flow_limits,
        )
        self.core.raise_min_membership_version(self.configured_min_version)
        if len(self.shard.membership.retired_addresses) < 2:
            # No ended membership can have a quorum, and the delay would hide races of lost votes.
            self.core.damaged_vote_time = self.clock.now
        else:
            self.core.delay_unverified_votes(self.clock.now)
        self.is_leader = self._is_saving = self._is_checking_blobs = False
        self._batch_in_flight = self._timer_deadline = None
        self._reads = []
        self._requesters = {}  # By member ID.
        self._apply_membership()
        self.process.call_later(0.1, self._audit_blobs)
        self._send_retirement_notices()
        self.process.run_step(self.core.handle_peer_connected, self.clock.now)

    def _run_until_crash(self, operation, *arguments):
        self.crash_point.remaining_count = self.clock.random.randrange(5)
        with suppress(CrashError):
            operation(*arguments)
        self.crash_point.remaining_count = None

    def crash(self):
        """Kill the process in the middle of its write or, if it is down, of a recovery."""
        if self.core is None:
            self._run_until_crash(self._recover)
        elif self._batch_in_flight is not None:
            self._run_until_crash(self._storage.write, self._batch_in_flight)
            self.shard.counters["crashes during a write"] += 1
        self.process.is_alive = False
        self.core = self.application = None

    def lose_power(self):
        self.crash()
        self.marker.remove()
        for file in self.disk.wal_files:
            file.lose_power(self.clock.random)

    def confirm_read(self, on_confirmed):
        """Call `on_confirmed` once a read is linearizable, unless leadership ends first."""
        self._reads.append((self.core.replication.start_read(), on_confirmed))

    def fetch_blobs(self, blob_ids):
        """Copy `blob_ids` from the reachable members, and return whether the disk has them all."""
        missing_ids = set(blob_ids) - self.disk.blob_ids
        for peer in map(self.shard.get_machine, self.core.list_peers()):
            if peer.core and (peer.index, self.index) not in self.shard.network.blocked_links:
                self.disk.blob_ids |= missing_ids & peer.disk.blob_ids
        return missing_ids <= self.disk.blob_ids

    def receive_message(self, *arguments):
        self.process.run_step(self._handle_message, *arguments)

    def receive_disconnect(self, member_id):
        self.process.run_step(lambda: self.core.handle_peer_disconnected(member_id, self.clock.now))

    def receive_retirement_notice(self, version):
        self.process.run_step(lambda: self.core.raise_min_membership_version(version))

    def _send_retirement_notices(self):
        membership = self.core.log.get_committed_membership()
        for address, version in membership.get_retirement_versions().items():
            deliver = self.shard.machines[int(address)].receive_retirement_notice
            self.shard.network.send(self.index, int(address), deliver, version)
        self.process.call_later(RETIREMENT_NOTICE_INTERVAL_S, self._send_retirement_notices)

    def _handle_message(self, sender, recipient_id, message, snapshot_data):
        if not isinstance(message, Reply):
            address_version = sender.configured_membership.address_version
            if self.core.is_peer_retired(message.sender_id, sender.address, address_version):
                self.shard.counters["refused requests of retired machines"] += 1
                return
            if not self.core.accept_recipient_id(recipient_id):
                return
            self._requesters[message.sender_id] = sender
        if snapshot_data is not None and message.snapshot.index > self.core.log.commit_index:
            self.disk.snapshots[message.snapshot.index] = snapshot_data
        self.core.handle_message(message, self.clock.now)

    def _handle_timer(self, deadline):
        if deadline == self._timer_deadline:
            self._timer_deadline = None
            self.core.handle_timer(self.clock.now)

    def _complete_write(self):
        batch, self._batch_in_flight = self._batch_in_flight, None
        self._storage.write(batch)
        self.shard.checker.record_sync(self, batch)
        if self.core.voter.trust < batch.hard_state.trust is Trust.VERIFIED:
            self.has_lost_state = False
        if self.core.voter.nonce != batch.hard_state.nonce:
            self.shard.counters["superseded nonces"] += 1
        if batch.snapshot is not None:
            snapshots = self.disk.snapshots.items()
            self.disk.snapshots = {
                index: data for index, data in snapshots if index >= batch.snapshot.index
            }
        self.core.handle_write_complete(self.clock.now)

    def _flush_effects(self):
        core, shard = self.core, self.shard
        shard.checker.check_replica(self)
        if core.replication is not None and core.log.commit_index > core.log.applied_index:
            shard.on_commit(self)
        self._apply_entries()
        for member_id, message in core.take_messages():
            self._send_message(member_id, message)
        self._update_leadership()
        deadline = core.get_timer_deadline()
        if self._timer_deadline is None or deadline < self._timer_deadline:
            self._timer_deadline = deadline
            self.clock.call_at(deadline, self.process.run_step, self._handle_timer, deadline)
        if not self._is_checking_blobs and (check := core.get_due_blob_check()):
            self._is_checking_blobs = True
            self.process.call_later(shard.draw_disk_latency(), self._check_blobs, check)
        if (batch := core.take_write()) is not None:
            self._batch_in_flight = batch
            self.process.call_later(shard.draw_disk_latency(), self._complete_write)
            shard.on_write_start(self)

    def _send_message(self, member_id, message):
        if isinstance(message, Reply):
            recipient = self._requesters[member_id]
        elif member := self.core.log.membership.find_member(member_id):
            recipient = self.shard.get_machine(member)
        else:
            return
        is_snapshot = isinstance(message, SnapshotRequest)
        data = self.disk.snapshots[message.snapshot.index] if is_snapshot else None
        self.shard.network.send(
            self.index, recipient.index, recipient.receive_message, self, member_id, message, data
        )

    def _check_blobs(self, check):
        if self.application.is_complete():
            self._is_checking_blobs = False
            self.core.handle_blob_check(check)
        else:
            self.process.call_later(0.1, self._check_blobs, check)

    def _audit_blobs(self):
        """Model the blob service's audit, which ends before the replica reports health."""
        if self.unrevoked_epoch is None:
            return
        self.process.call_later(0.1, self._audit_blobs)
        if self.application.ledger.min_gc_epoch <= self.unrevoked_epoch:
            is_member = self in self.shard.list_member_machines()
            for leader in self.shard.get_leaders() if is_member else []:
                leader.process.call_later(0, leader.application.revoke_receipts)
        elif self.core.voter.trust is Trust.VERIFIED and self.application.is_complete():
            self.unrevoked_epoch = None

    def _apply_membership(self):
        log = self.core.log
        membership = log.get_membership(self.applied_index)
        nonces = log.get_nonces(self.applied_index)
        self.application.apply_membership(*select_receipt_issuers(membership, nonces))

    def _update_leadership(self):
        if self.is_leader != self.core.is_serving:
            self.is_leader, self._reads = self.core.is_serving, []
            self.application.handle_leadership(self.is_leader)

    def _apply_entries(self):
        log, application = self.core.log, self.application
        self._update_leadership()
        if log.snapshot.index > self.applied_index:
            assert self._load_snapshot(log.snapshot)
            self._apply_membership()
            self.shard.counters["installed snapshots"] += 1
        while (entry := log.take_committed_entry()) is not None:
            self.applied_index = log.applied_index
            if entry.payload is not None:
                application.apply_entry(log.applied_index, entry.payload)
            elif entry.nonce != NO_NONCE or entry.membership is not None:
                self._apply_membership()
        self._update_leadership()
        while self._reads and self.core.replication.can_read(self._reads[0][0]):
            self._reads.pop(0)[1]()
        if (
            not self._is_saving
            and log.applied_index - log.snapshot.index >= self.shard.snapshot_interval
        ):
            self._is_saving = True
            snapshot = log.describe_applied_state(), application.save_snapshot()
            self.process.call_later(
                3 * self.shard.draw_disk_latency(), self._publish_snapshot, *snapshot
            )

    def _publish_snapshot(self, snapshot, data):
        self._is_saving = False
        self.disk.snapshots[snapshot.index] = data
        self.core.log.compact(snapshot, self.shard.retained_bytes)
