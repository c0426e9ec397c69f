"""Logs that retired machines or `force-verify` have forked, and second losses in a replacement."""

import pytest
from msgspec.structs import replace

from caravel.protocol.membership import Role
from caravel.raft import replication
from caravel.raft.membership import assign_version
from caravel.raft.storage import RaftStorage
from caravel.raft.wal import WriteAheadLog
from tests.simulation import test_retired_members as retired_members
from tests.simulation.membership_changes import Operator
from tests.simulation.raft_scenario import CONVERGENCE_TIMEOUT_S, REVOCATION, ChecksumApplication
from tests.simulation.test_retired_members import (
    assert_no_election,
    end_founding_membership,
    erase_disk,
    isolate_machines,
    retire_machine,
    wait_until_converged,
)

shard = retired_members.shard
UNIX_TIME = 1_800_000_000


def allow_forks(shard, monkeypatch):
    shard.checker.check_replica = lambda replica: None
    monkeypatch.setattr(ChecksumApplication, "apply_entry", lambda *arguments: None)
    shard.snapshot_interval = 10_000  # A snapshot would replace the forked log undetected.


def commit_entries(shard, machines, count):
    def find_leader():
        return next((item for item in shard.get_leaders() if item in machines), None)

    for _ in range(count):
        assert shard.clock.run_until(find_leader, CONVERGENCE_TIMEOUT_S)
        leader = find_leader()
        leader.process.run_step(leader.core.propose, REVOCATION)
        shard.clock.run_for(0.5)


def force_verification(machine):
    machine.lose_power()
    wal = WriteAheadLog(machine.disk.wal_files)
    RaftStorage(wal, machine.marker, machine.clock.random).force_verification(UNIX_TIME)


def assert_stays_forked(shard, machine):
    assert shard.clock.run_until(lambda: machine.core.state.is_forked, CONVERGENCE_TIMEOUT_S)
    shard.clock.run_for(1)
    machine.lose_power()
    assert_no_election(shard, [machine])
    assert machine.core.state.is_forked


@pytest.mark.xfail(strict=True, reason="K1: these machines cannot tell this from a power loss")
def test_partitioned_retired_machines_with_old_cluster_files_elect_no_leader(shard, monkeypatch):
    founders = end_founding_membership(shard)
    allow_forks(shard, monkeypatch)
    isolate_machines(shard, founders)
    assert_no_election(shard, founders)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K3: no log has their addresses")
def test_machines_that_an_earlier_release_retired_elect_no_leader(shard, monkeypatch):
    def omit_retired_addresses(membership, previous):
        return assign_version(replace(membership, retired_addresses=()), previous)

    monkeypatch.setattr(replication, "assign_version", omit_retired_addresses)
    founders = end_founding_membership(shard)
    allow_forks(shard, monkeypatch)
    assert_no_election(shard, founders)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K4: it equals a restored shard")
def test_partitioned_backup_and_retired_machines_elect_no_leader(shard, monkeypatch):
    stale, damaged, restored = founders = list(shard.replicas)
    backup = restored.disk.copy()
    retire_machine(shard, stale)
    erase_disk(damaged)
    retire_machine(shard, damaged)
    restored.lose_power()
    restored.disk = backup
    allow_forks(shard, monkeypatch)
    isolate_machines(shard, founders)
    shard.clock.run_for(1)  # A message that is still in flight would fence them.
    assert_no_election(shard, founders)


@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_retired_machines_have_the_inputs_of_a_shard_after_a_power_loss(shard, has_empty_disk):
    """The premise of the proof in journal/bugs/K1-retired-machines-lead.md."""

    def read_inputs(machine):
        files = [file.read() for file in machine.disk.wal_files]
        settings = machine.configured_membership, machine.configured_min_version
        return files, dict(machine.disk.snapshots), machine.marker.read(), settings

    founders = list(shard.replicas)
    for machine in founders:
        machine.lose_power()
    if has_empty_disk:
        erase_disk(founders[2])
    inputs_after_power_loss = list(map(read_inputs, founders))
    backups = [machine.disk.copy() for machine in founders]
    shard.start_replicas()
    wait_until_converged(shard)
    for machine, backup in zip(founders, backups, strict=True):
        retire_machine(shard, machine)
        machine.disk = backup
    assert not set(founders) & set(shard.replicas)
    assert list(map(read_inputs, founders)) == inputs_after_power_loss


@pytest.mark.parametrize("forked_entry_count", [1, 40])
def test_member_that_returns_from_retired_machines_is_forked(
    shard, monkeypatch, forked_entry_count
):
    shard.snapshot_interval, shard.retained_bytes = 10_000, 1 << 20
    *retired, member = founders = end_founding_membership(shard, retires_empty_machine=False)
    allow_forks(shard, monkeypatch)
    isolate_machines(shard, founders)
    shard.clock.run_for(1)  # A message that is still in flight would fence them.
    for machine in founders:
        machine.start()
    commit_entries(shard, founders, forked_entry_count)
    for machine in retired:
        machine.lose_power()
    shard.network.blocked_links = set()
    assert_stays_forked(shard, member)
    erase_disk(member)
    member.start()
    assert shard.clock.run_until(lambda: shard.has_converged(0), CONVERGENCE_TIMEOUT_S)


def test_replica_that_returns_after_force_verify_is_forked(shard, monkeypatch):
    allow_forks(shard, monkeypatch)
    *restored, returning = shard.replicas
    backups = [machine.disk.copy() for machine in restored]
    commit_entries(shard, shard.replicas, 20)
    returning.lose_power()
    for machine, backup in zip(restored, backups, strict=True):
        machine.lose_power()
        machine.disk = backup
        force_verification(machine)
    for machine in restored:
        machine.start()
    commit_entries(shard, restored, 1)
    assert all(machine.core.log.membership.version > UNIX_TIME for machine in restored)
    for machine in restored:
        machine.lose_power()
    shard.start_replicas()
    assert_stays_forked(shard, returning)
    assert not any(machine.core.state.is_forked for machine in restored)


def test_retired_machines_from_backups_wait_for_a_notice(shard):
    founders = list(shard.replicas)
    backups = [machine.disk.copy() for machine in founders]
    for machine in founders:
        retire_machine(shard, machine)
    for machine, backup in zip(founders, backups, strict=True):
        machine.disk = backup
    assert_no_election(shard, founders)


def test_backup_after_a_replacement_with_a_damaged_disk_loses_no_commit(shard):
    stale, damaged, restored = founders = list(shard.replicas)
    backup = restored.disk.copy()
    retire_machine(shard, stale)
    erase_disk(damaged)
    retire_machine(shard, damaged)
    restored.lose_power()
    restored.disk = backup
    restored.start()
    assert_no_election(shard, founders[:2])
    wait_until_converged(shard)


def test_second_disk_is_lost_after_the_successor_of_a_lost_member_votes(shard):
    def has_promoted_successor():
        roles = sorted(member.role for member in shard.membership.members)
        return roles == [Role.VOTER] * 3 + [Role.LOST]

    lost, *others = shard.replicas
    lost.lose_power()
    lost.is_destroyed = True
    Operator(shard).replace_machine(lost.replica_index, is_lost=True)
    assert shard.clock.run_until(has_promoted_successor, CONVERGENCE_TIMEOUT_S)
    for machine in shard.machines:
        machine.lose_power()
    erase_disk(others[0])
    shard.start_replicas()
    wait_until_converged(shard)
