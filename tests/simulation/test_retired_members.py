"""Machines of an ended membership, of which one has an outdated disk and one an empty disk."""

import itertools

import pytest

from caravel.raft.storage import RaftStorage
from caravel.raft.wal import WriteAheadLog
from tests.simulation.environment import FakeDisk
from tests.simulation.membership_changes import Operator
from tests.simulation.raft_scenario import CONVERGENCE_TIMEOUT_S, ChecksumApplication
from tests.simulation.shard import Shard

OBSERVATION_DURATION_S = 15


@pytest.fixture(params=range(5))
def shard(request):
    """A converged shard of 3 without random faults. The seed varies its latencies and snapshots."""
    checksums = {}
    shard = Shard(request.param, lambda replica: ChecksumApplication(replica, checksums))
    shard.create_replicas(3)
    shard.network.stop_faults()
    shard.slow_sync_rate = 0
    shard.start_replicas()
    wait_until_converged(shard)
    return shard


def wait_until_converged(shard):
    def has_converged():
        return shard.get_leaders() and shard.has_converged(len(shard.checker.committed_entries))

    assert shard.clock.run_until(has_converged, CONVERGENCE_TIMEOUT_S)


def retire_machine(shard, machine, is_lost=False):
    machine.lose_power()
    Operator(shard).replace_machine(machine.replica_index, is_lost)
    wait_until_converged(shard)


def erase_disk(machine):
    machine.lose_power()
    machine.disk = FakeDisk(machine.crash_point)


def end_founding_membership(shard, is_lost=False, retires_empty_machine=True):
    """Return the stopped founders. At most one member was damaged at a time."""
    intact, outdated, empty = founders = list(shard.replicas)
    backup = outdated.disk.copy()
    retire_machine(shard, intact, is_lost)
    outdated.lose_power()
    outdated.disk = backup
    retire_machine(shard, outdated, is_lost)
    erase_disk(empty)
    if retires_empty_machine:
        retire_machine(shard, empty, is_lost)
    return founders


def isolate_machines(shard, machines):
    shard.network.blocked_links = {
        (source.index, destination.index)
        for source, destination in itertools.permutations(shard.machines, 2)
        if (source in machines) != (destination in machines)
    }


def assert_no_election(shard, machines):
    for machine in machines:
        machine.start()
    assert not shard.clock.run_until(
        lambda: any(machine.core.replication for machine in machines), OBSERVATION_DURATION_S
    )


@pytest.mark.parametrize("is_lost", [False, True])
def test_retired_machines_elect_no_leader(shard, is_lost):
    assert_no_election(shard, end_founding_membership(shard, is_lost))


def test_one_current_replica_fences_retired_machines(shard):
    founders = end_founding_membership(shard)
    shard.clock.run_for(1)
    for replica in shard.replicas[1:]:
        replica.lose_power()
    assert_no_election(shard, founders)


@pytest.mark.parametrize("notified_index", range(3))
def test_notice_to_one_machine_outlasts_a_reboot_and_a_partition(shard, notified_index):
    founders = end_founding_membership(shard)
    founders[notified_index].start()
    shard.clock.run_for(3)
    founders[notified_index].lose_power()
    isolate_machines(shard, founders)
    assert_no_election(shard, founders)


@pytest.mark.parametrize("updated_index", range(3))
def test_one_current_cluster_file_fences_partitioned_machines(shard, updated_index):
    founders = end_founding_membership(shard)
    founders[updated_index].configured_min_version = shard.membership.version
    isolate_machines(shard, founders)
    assert_no_election(shard, founders)


def test_empty_member_joins_the_current_shard_and_not_two_retired_machines(shard):
    *retired, empty = end_founding_membership(shard, retires_empty_machine=False)
    empty.start()
    assert_no_election(shard, retired)
    wait_until_converged(shard)


@pytest.mark.parametrize("has_current_file", [False, True])
@pytest.mark.parametrize("empty_index", range(3))
def test_current_shard_resumes_after_a_power_loss_with_one_empty_disk(
    shard, empty_index, has_current_file
):
    end_founding_membership(shard)
    for replica in shard.replicas:
        replica.lose_power()
        replica.configured_min_version = shard.membership.version if has_current_file else 0
    erase_disk(shard.replicas[empty_index])
    shard.start_replicas()
    wait_until_converged(shard)
    assert set(shard.get_leaders()) <= set(shard.replicas)


def test_forced_replica_leads_under_the_min_membership_version(shard):
    founders = end_founding_membership(shard)
    version, forced = shard.membership.version, founders[0]
    assert_no_election(shard, founders)
    for machine in (*shard.replicas, forced):
        machine.lose_power()
    shard.checker.check_replica = lambda replica: None  # The operator accepts the loss of commits.
    wal = WriteAheadLog(forced.disk.wal_files)
    RaftStorage(wal, forced.marker, shard.clock.random).force_verification()
    for machine in founders:
        machine.start()
    assert shard.clock.run_until(lambda: forced.is_leader, CONVERGENCE_TIMEOUT_S)
    assert forced.core.log.get_committed_membership().version == version
