"""Raft alone: proposals and linearizable reads under faults, then convergence."""

import itertools
import zlib

from tests.simulation.replica_faults import ReplicaFaults
from tests.simulation.shard import Shard

FAULT_DURATION_S = 10
CONVERGENCE_TIMEOUT_S = 30


class ChecksumApplication:
    """A state machine whose state depends on every applied entry and on their order."""

    def __init__(self, replica, expected_checksums):
        self._clock = replica.clock
        self._expected_checksums = expected_checksums
        self._checksum = 0
        self._completion_rate = self._clock.random.choice([1, 1, 1, 0.15])

    def apply_entry(self, index, payload):
        self._checksum = zlib.crc32(payload, self._checksum)
        expected = self._expected_checksums.setdefault(index, self._checksum)
        assert self._checksum == expected, f"safety: states diverge at {index=}"

    def apply_nonce(self, index, replica_index, nonce):
        self.apply_entry(index, b"%d %d" % (replica_index, nonce))

    def save_snapshot(self):
        return self._checksum

    def load_snapshot(self, data):
        self._checksum = data

    def is_complete(self):
        return self._clock.draw_boolean(self._completion_rate)

    def handle_leadership(self, is_leader):
        pass


def simulate_raft(seed):
    """Run one seed and return its counters. A violation raises AssertionError."""
    checksums = {}
    shard = Shard(seed, lambda replica: ChecksumApplication(replica, checksums))
    clock, committed_entries = shard.clock, shard.checker.committed_entries
    request_rate = clock.random.choice([3, 15, 40])
    payloads = (b"%d" % number for number in itertools.count())

    def check_read(leader, required_index):
        assert leader.applied_index >= required_index, "safety: stale read"
        shard.counters["reads"] += 1

    def handle_request(leader):
        required_index = len(committed_entries)
        if clock.draw_boolean(0.7):
            leader.core.propose(next(payloads))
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
    assert clock.run_until(
        lambda: shard.has_converged(target_index) and shard.counters["reads"] > read_count,
        CONVERGENCE_TIMEOUT_S,
    ), f"liveness: no convergence: {[replica.core.state for replica in shard.replicas]}"
    shard.counters.update({"steps": clock.step_count, "entries": len(committed_entries)})
    return shard.counters
