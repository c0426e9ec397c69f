"""Shards that 0.2.1 stopped, whose logs have nonces but no membership."""

import pytest

from caravel.raft.messages import Entry, HardState, SnapshotMetadata, Trust, WriteBatch
from caravel.raft.storage import RaftStorage
from caravel.raft.wal import WriteAheadLog
from tests.simulation.raft_scenario import CONVERGENCE_TIMEOUT_S, ChecksumApplication
from tests.simulation.shard import Shard


def restart_shard_and_wait_for_leader(nonces):
    """Return whether a leader is elected after the replicas have stopped with `nonces`."""
    shard = Shard(0, lambda replica: ChecksumApplication(replica, {}))
    shard.create_replicas(3)
    shard.network.stop_faults()
    shard.checker.check_replica = lambda replica: None
    entries = [Entry(1, None, index, 10 + index) for index in range(3)]
    later_entries = [Entry(1, None, index, 20 + index) for index in (1, 2)]
    for index, replica in enumerate(shard.replicas):
        # Replica 0 has logged later nonces: of these two replicas, or of their successors.
        nonce = nonces[index]
        log = entries if index else entries + later_entries
        wal = WriteAheadLog(replica.disk.wal_files)
        wal.recover()
        batch = WriteBatch(HardState(1, 0, nonce, Trust.UNVERIFIED), 3, 1, log, SnapshotMetadata())
        RaftStorage(wal, replica.marker, shard.clock.random).write(batch)
        replica.start()
        replica.lose_power()
    shard.start_replicas()
    return bool(shard.clock.run_until(shard.get_leaders, CONVERGENCE_TIMEOUT_S))


@pytest.mark.parametrize("are_superseded", [False, True])
def test_replicas_whose_logs_lack_their_last_nonces_count_unless_superseded(are_superseded):
    nonces = [10, 11, 12] if are_superseded else [10, 21, 22]
    assert restart_shard_and_wait_for_leader(nonces) != are_superseded


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K45: their nonces are in no log")
def test_replicas_that_restarted_again_before_they_caught_up_count():
    assert restart_shard_and_wait_for_leader([10, 31, 32])
