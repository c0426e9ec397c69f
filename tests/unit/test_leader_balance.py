"""Which replicas become leaders, and when."""

import itertools
from unittest.mock import Mock

import pytest

from caravel.cluster.inspection import ReplicaReport
from caravel.cluster.leader_balance import TransferSchedule, choose_leaders


def build_ring_reports(leader_indices, unverified_host_index=None):
    """Return reports for as many hosts as shards, with shard N on hosts N, N + 1 and N + 2."""
    reports = []
    for shard_index, leader_index in enumerate(leader_indices):
        for replica_index in range(3):
            host_index = (shard_index + replica_index) % len(leader_indices)
            is_verified = host_index != unverified_host_index
            status = Mock(
                term=1, is_leader=replica_index == leader_index, is_log_verified=is_verified
            )
            status.is_disk_full = False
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


@pytest.mark.parametrize("fields", [{"is_disk_full": True}, {"leader_index": None}])
def test_replica_with_a_full_disk_or_no_leader_is_not_chosen(fields):
    reports = build_ring_reports([0, 2, 1])
    for report in reports:
        if report.host == "host-1":
            report.status.configure_mock(**fields)
    assert {leader.host for leader in choose_leaders(reports)} == {"host-0", "host-2"}


def test_no_transfer_is_due_during_a_rolling_restart():
    schedule = TransferSchedule()
    for host_index in [0, None, None, 1, None, None, 2, None, None, None]:
        assert not schedule.select_due_targets(build_ring_reports([0, 2, 1], host_index))
    assert len(schedule.select_due_targets(build_ring_reports([0, 2, 1]))) == 2


def test_transfers_without_effect_back_off():
    schedule, reports = TransferSchedule(), build_ring_reports([0, 2, 1])
    due_indices = [index for index in range(100) if schedule.select_due_targets(reports)]
    assert due_indices == [3, 9, 21, 45, 93]
