"""The Raft driver on real processes, sockets and files."""

import os
import shutil
import signal
from contextlib import closing

import pytest

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.limits import MIB
from caravel.protocol.membership import MEMBER_ID_STRIDE
from caravel.raft.directory import force_verify_replica, remove_continuity_marker
from caravel.raft.peers import REPLY_TIMEOUT_S
from tests.integration.raft_shard import RaftShard
from tests.support import wait_until


@pytest.fixture
def shard(request, tmp_path):
    with closing(RaftShard(tmp_path, getattr(request, "param", 3))) as shard:
        shard.commit_payloads(10)
        shard.wait_for_convergence(10)
        yield shard


@pytest.mark.parametrize("shard", [1, 3, 5], indirect=True)
@pytest.mark.parametrize("loses_markers", [False, True])
def test_commits_survive_a_restart_of_all_replicas(shard, loses_markers):
    before = shard.get_status(0)
    indexes = list(shard.processes)
    for index in indexes:
        shard.kill_replica(index)
        if loses_markers:
            remove_continuity_marker(shard.identity, index)
    for index in indexes:
        shard.start_replica(index)
    leader = shard.wait_for_convergence(10)
    assert shard.run_command(leader, "confirm_read")
    assert shard.get_status(0)["digest"] == before["digest"]
    assert (shard.get_status(0)["nonce"] != before["nonce"]) == loses_markers


def test_deposed_leader_confirms_no_stale_read_after_a_pause(shard):
    leader = shard.wait_for_convergence(10)
    process = shard.processes.pop(leader)
    process.send_signal(signal.SIGSTOP)
    try:
        shard.commit_payloads(5)
    finally:
        shard.processes[leader] = process
        process.send_signal(signal.SIGCONT)
    is_confirmed = shard.run_command(leader, "confirm_read")
    assert not is_confirmed or shard.get_status(leader)["payload_count"] >= 15
    shard.wait_for_convergence(15)


def test_empty_replicas_at_new_addresses_receive_a_snapshot(shard):
    shard.commit_payloads(1, 32 * MIB)
    for directory in shard.directories:
        wait_until(lambda directory=directory: list(directory.glob("snapshots/[0-9]*")))
    addresses = [shard.reserve_address() for _ in range(2)]
    for index, address in enumerate(addresses):
        shard.kill_replica(index)
        shutil.rmtree(shard.directories[index])
        shard.add_member(MEMBER_ID_STRIDE + index, address)
        shard.start_replica(index, address)
        shard.wait_for_convergence(11)
        assert shard.get_status(index)["has_exported_file"]
    wait_until(
        lambda: all(shard.get_status(index)["addresses"][1:] == addresses for index in (0, 1))
    )
    shard.kill_replica(2)
    shard.commit_payloads(1)


def test_replica_with_a_corrupt_snapshot_restarts_empty_and_catches_up(shard):
    shard.commit_payloads(20, MIB)
    pattern = "snapshots/[0-9]*/state.json"
    wait_until(lambda: list(shard.directories[0].glob(pattern)))
    nonce = shard.get_status(0)["nonce"]
    # With replica 1 down, a commit proves that the WAL of replica 0 refers to the snapshot.
    shard.kill_replica(1)
    shard.commit_payloads(200)
    shard.start_replica(1)
    shard.kill_replica(0)
    next(shard.directories[0].glob(pattern)).write_text('[0, ""]')
    shard.start_replica(0)
    shard.wait_for_convergence(230)
    assert shard.get_status(0)["nonce"] != nonce


def test_stalled_shard_names_the_command_that_resumes_it(shard):
    shard.kill_replica(2)
    shard.kill_replica(1)
    remove_continuity_marker(shard.identity, 1)
    shard.start_replica(1)
    wait_until(lambda: "caravel shard force-verify" in shard.get_status(0)["stall"])
    with pytest.raises(ConfigurationError, match="in use"):
        force_verify_replica(shard.directories[1], shard.identity, 1)
    shard.kill_replica(1)
    force_verify_replica(shard.directories[1], shard.identity, 1)
    shard.start_replica(1)
    shard.commit_payloads(1)
    shard.wait_for_convergence(11)


def test_empty_replicas_do_not_create_a_shard(shard):
    for index in range(3):
        shard.kill_replica(index)
        shutil.rmtree(shard.directories[index])
    for index in range(3):
        shard.start_replica(index)
    wait_until(lambda: "(unverified replicas: [0, 1, 2])" in shard.get_status(0)["stall"])
    assert shard.get_status(0)["term"] == 0


def test_leadership_moves_on_request_and_on_stop(shard):
    leader = shard.wait_for_convergence(10)
    successor = (leader + 1) % 3
    assert shard.run_command(leader, "transfer_leadership", successor)
    wait_until(lambda: shard.get_status(successor)["is_leader"])
    shard.run_command(successor, "stop_node")
    shard.kill_replica(successor)
    shard.commit_payloads(1)


def test_leader_that_works_through_an_election_timeout_is_not_deposed(shard):
    leader = shard.wait_for_convergence(10)
    shard.run_command(leader, "block_event_loop", 1.5)
    assert shard.run_command(leader, "confirm_read")


def test_failed_sync_ends_the_process(shard):
    leader = shard.wait_for_convergence(10)
    shard.send_command(leader, "fail_syncs")
    assert shard.processes[leader].wait(timeout=60) == os.EX_IOERR
    shard.kill_replica(leader)
    shard.start_replica(leader)
    shard.wait_for_convergence(10)


@pytest.mark.parametrize("is_leader_busy", [True, False])
def test_long_computation_causes_no_election(shard, is_leader_busy):
    leader = shard.wait_for_convergence(10)
    term = shard.get_status(leader)["term"]
    busy_indices = [index for index in shard.processes if (index == leader) == is_leader_busy]
    for index in busy_indices:
        shard.send_command(index, "stall_event_loop", REPLY_TIMEOUT_S + 1, True)
    for index in busy_indices:
        shard.processes[index].stdout.readline()
    shard.commit_payloads(1)
    assert shard.get_status(leader)["term"] == term


@pytest.mark.parametrize("uses_cpu", [False, True])
def test_leader_whose_event_loop_hangs_is_replaced(shard, uses_cpu):
    leader = shard.wait_for_convergence(10)
    shard.send_command(leader, "stall_event_loop", 3600, uses_cpu)
    process = shard.processes.pop(leader)
    try:
        shard.commit_payloads(1)
        assert shard.wait_for_convergence(11) != leader
    finally:
        shard.processes[leader] = process
