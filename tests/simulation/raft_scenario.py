"""Raft alone: proposals, their blobs and linearizable reads under faults, then convergence."""

import itertools
import zlib

from msgspec import msgpack

from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from tests.simulation.replica_faults import ReplicaFaults
from tests.simulation.shard import Shard

FAULT_DURATION_S = 10
CONVERGENCE_TIMEOUT_S = 30
REVOCATION = b"revocation"


class ChecksumApplication:
    """A state machine whose state depends on every applied entry and on their order."""

    def __init__(self, replica, expected_checksums):
        self._replica, self._clock = replica, replica.clock
        self.ledger = BlobLedger(len(replica.shard.replicas))
        self._blob_ids = set()
        self._expected_checksums = expected_checksums
        self._checksum = 0
        self._completion_rate = self._clock.random.choice([1, 1, 1, 0.15])

    def apply_entry(self, index, payload):
        self._checksum = zlib.crc32(payload, self._checksum)
        expected = self._expected_checksums.setdefault(index, self._checksum)
        assert self._checksum == expected, f"safety: states diverge at {index=}"
        if payload == REVOCATION:
            self.ledger.apply_collection(CollectBlobs([], revocation_id=1), ())
            return
        blob_id, receipts = msgpack.decode(payload, type=tuple[bytes, list[BlobReceipt]])
        if self.ledger.are_receipts_current(receipts, [blob_id]):
            self._blob_ids.add(blob_id)
            self._checksum ^= 1

    def apply_membership(self, nonces, replica_count):
        self.ledger.apply_membership(nonces, replica_count)
        log, index = self._replica.core.log, self._replica.applied_index
        if index > log.snapshot.index and index not in self._expected_checksums:
            self._expected_checksums[index] = None
            voters = log.get_membership(index).list_voters()
            if len(voters) < len(log.get_membership(index - 1).list_voters()):
                self._check_removal(voters)

    def _check_removal(self, voters):
        machines = list(map(self._replica.shard.get_machine, voters))
        for blob_id in self._blob_ids:
            copy_count = sum(blob_id in machine.received_blob_ids for machine in machines)
            assert copy_count > len(voters) // 2, "safety: a removal left a blob on a minority"

    def store_blob(self, blob_id):
        """Return a receipt, or None if it would not count."""
        replica, nonce = self._replica, self._replica.core.state.nonce
        if nonce != self.ledger.get_logged_nonce(replica.replica_index):
            return None
        self._record_copies({blob_id})
        return BlobReceipt(replica.replica_index, nonce, self.ledger.gc_epoch)

    def _record_copies(self, blob_ids):
        disk = self._replica.disk
        disk.blob_ids |= blob_ids
        disk.swept_epoch = max(disk.swept_epoch, self.ledger.gc_epoch)
        self._replica.received_blob_ids |= blob_ids

    def revoke_receipts(self):
        self._replica.core.propose(REVOCATION)

    def save_snapshot(self):
        return self._checksum, self.ledger.encode_snapshot(), frozenset(self._blob_ids)

    def load_snapshot(self, data):
        self._checksum, self._blob_ids = data[0], set(data[2])
        self.ledger.restore_snapshot(data[1])

    def fetch_blobs(self):
        if is_complete := self._replica.fetch_blobs(self._blob_ids):
            self._record_copies(self._blob_ids)
        return is_complete

    def is_complete(self):
        return self._clock.draw_boolean(self._completion_rate) and self.fetch_blobs()

    def handle_leadership(self, is_leader):
        pass


def simulate_raft(seed):
    """Run one seed and return its counters. A violation raises AssertionError."""
    checksums = {}
    shard = Shard(seed, lambda replica: ChecksumApplication(replica, checksums))
    clock, committed_entries = shard.clock, shard.checker.committed_entries
    request_rate = clock.random.choice([3, 15, 40])
    blob_ids = (b"%d" % number for number in itertools.count())

    def upload_blob():
        """Return a payload that references a new blob, stored on at most a bare majority."""
        blob_id, replicas = next(blob_ids), clock.random.sample(shard.replicas, len(shard.replicas))
        receipts = (replica.application.store_blob(blob_id) for replica in replicas if replica.core)
        majority = itertools.islice(filter(None, receipts), len(replicas) // 2 + 1)
        return msgpack.encode((blob_id, list(majority)))

    def check_read(leader, required_index):
        assert leader.applied_index >= required_index, "safety: stale read"
        shard.counters["reads"] += 1

    def handle_request(leader):
        required_index = len(committed_entries)
        if clock.draw_boolean(0.7):
            leader.core.propose(upload_blob())
        elif leader.is_leader:
            leader.confirm_read(lambda: check_read(leader, required_index))

    def send_requests():
        for leader in shard.get_leaders():
            leader.process.run_step(handle_request, leader)
        clock.call_later(clock.random.expovariate(request_rate), send_requests)

    faults = ReplicaFaults(shard)
    shard.start_replicas()
    send_requests()
    clock.run_for(FAULT_DURATION_S)
    faults.stop()
    target_index, read_count = len(committed_entries) + 3, shard.counters["reads"]

    def has_converged():
        return shard.has_converged(target_index) and shard.counters["reads"] > read_count

    assert clock.run_until(has_converged, CONVERGENCE_TIMEOUT_S), (
        f"liveness: no convergence: {shard.membership}"
    )
    assert all(replica.application.fetch_blobs() for replica in shard.replicas), (
        "safety: a blob is lost"
    )
    shard.counters.update({"steps": clock.step_count, "entries": len(committed_entries)})
    return shard.counters
