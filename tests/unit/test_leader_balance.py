"""The leaders that `caravel shard balance` chooses."""

import itertools
from unittest.mock import Mock

from caravel.cluster.inspection import ReplicaReport
from caravel.cluster.leader_balance import choose_leaders


def build_ring_reports(leader_indices, unverified_host_index=None):
    """Return reports for as many hosts as shards, with shard N on hosts N, N + 1 and N + 2."""
    reports = []
    for shard_index, leader_index in enumerate(leader_indices):
        for replica_index in range(3):
            host_index = (shard_index + replica_index) % len(leader_indices)
            is_verified = host_index != unverified_host_index
            status = Mock(term=1, is_leader=replica_index == leader_index, is_verified=is_verified)
            address = f"host-{host_index}:{7400 + shard_index}"
            reports.append(ReplicaReport(shard_index, replica_index, address, status, None))
    return reports


def test_every_host_of_a_ring_gets_one_leader():
    for leader_indices in itertools.product(range(3), repeat=4):
        leaders = choose_leaders(build_ring_reports(leader_indices))
        assert [leader.shard_index for leader in leaders] == [0, 1, 2, 3]
        assert len({leader.host for leader in leaders}) == 4


def test_balanced_leaders_stay():
    leaders = choose_leaders(build_ring_reports([2, 2, 2, 2]))
    assert [leader.replica_index for leader in leaders] == [2, 2, 2, 2]


def test_unverified_replica_is_not_chosen():
    leaders = choose_leaders(build_ring_reports([0, 2, 1], unverified_host_index=1))
    assert {leader.host for leader in leaders} == {"host-0", "host-2"}
