"""Replica directories of another release, of another account and of retired machines."""

import contextlib
import os
import shutil
import socket
import tarfile

import pytest
from msgspec.structs import replace

import caravel
from caravel.configuration.cluster_file import load_cluster_config, save_cluster_config
from caravel.raft.directory import MARKER_DIRECTORY, RaftDirectory
from caravel.raft.messages import Entry, HardState, Trust, WriteBatch
from caravel.raft.storage import RaftStorage
from caravel.store.identity import build_shard_identity
from tests.fixtures import retired_directories as fixture
from tests.probes import wait_for_reports
from tests.simulation.environment import FakeMarker
from tests.support import wait_until

SERVICE_ACCOUNT_ID = 54321


def list_stall_reasons(config):
    reports = wait_for_reports(config, checks_health=False)
    return [report.status.stall_reason or "" for report in reports]


@pytest.fixture
def lock_fixture_addresses():
    """Another test session on this machine may be using the addresses in the archive."""
    with socket.socket(socket.AF_UNIX) as lock_socket:

        def try_lock():
            with contextlib.suppress(OSError):
                lock_socket.bind(f"\0caravel-store-{fixture.RETIRED_ADDRESSES[0]}")
                return True

        wait_until(try_lock)
        yield


def test_only_the_current_directories_of_an_earlier_release_migrate(lock_fixture_addresses, shell):
    retired, current = fixture.RETIRED_ADDRESSES, fixture.CURRENT_ADDRESSES
    shell.run(f"init --shard {','.join(retired)}")
    config = load_cluster_config(shell.cluster_file)
    with tarfile.open(fixture.ARCHIVE_PATH) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(shell.working_directory)

    def start_replica(kind, index, **fields):
        cluster_file = shell.working_directory / kind / f"{index}.toml"
        save_cluster_config(replace(config, **fields), cluster_file)
        return shell.start_node(f"store --replica {index} --cluster {cluster_file}")

    # The override removes the logged addresses, so that only the nonces identify the directories.
    processes = [start_replica("retired", index, address_version=1) for index in range(3)]
    wait_until(lambda: "a majority is empty, outdated" in list_stall_reasons(config)[2])
    for index, process in enumerate(processes):
        process.terminate()
        process.wait(60)
        start_replica("retired", index)
    # Each machine has the cluster file of its own replacement, which names later retirees.
    for index in range(3):
        start_replica("current", index, shards=[current[: index + 1] + retired[index + 1 :]])
    shutil.copy(shell.working_directory / "current/0.toml", shell.cluster_file)
    shell.wait_for_verified_replicas()
    assert [row["address"] for row in shell.run_json("shard")] == current
    assert all(list_stall_reasons(config))
    with caravel.connect(shell.cluster_file) as client:
        results = [client.get_run(info.id).result(timeout=60) for info in client.list_runs()]
    assert results == [bytes(fixture.OUTPUT_SIZE)] * 3


def test_log_entry_of_a_later_release_stops_the_replica(shell):
    shell.run(f"init --shard {shell.reserve_addresses(1)}")
    identity = build_shard_identity(load_cluster_config(shell.cluster_file), 0)
    with contextlib.closing(RaftDirectory(shell.directory / "store-0-0", identity)) as directory:
        directory.wal.recover()
        batch = WriteBatch(HardState(1, 0, 1, Trust.UNVERIFIED), 0, 1, [Entry(1, bytes([99]))])
        RaftStorage(directory.wal, FakeMarker(), None).write(batch)
    assert "format_version=99" in shell.run("store --replica 0", os.EX_CONFIG)
    assert "format_version=99" in shell.run("up --workers 0", 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_commands_under_sudo_leave_files_to_the_service_account(shell):
    shell.run("up --workers 0 --replicas 1 --detach")
    os.chown(shell.cluster_file, SERVICE_ACCOUNT_ID, SERVICE_ACCOUNT_ID)
    shell.run(f"shard init {shell.reserve_addresses(3)}")
    directory = shell.directory / "store-1-0"
    (directory / "wal.1").unlink()
    for _ in range(2):
        shell.run("shard force-verify --shard 1 --replica 0 --accept-data-loss")
    [marker] = MARKER_DIRECTORY.glob(f"*{load_cluster_config(shell.cluster_file).cluster_id}-1-*")
    paths = [marker, directory, *directory.iterdir()]
    assert {path.stat().st_uid for path in paths} == {SERVICE_ACCOUNT_ID}


@pytest.mark.usefixtures("use_private_store_ports")
def test_copy_of_a_replica_starts_only_once_the_original_is_deleted(shell):
    caravel.LocalCluster(workers=0, replicas=1, directory=shell.directory).close()
    shell.run("up --workers 0 --replicas 1 --detach")
    shell.run("down")
    shutil.copytree(shell.directory, shell.working_directory / "copy")
    command = "store --replica 0 --cluster copy/cluster.toml"
    assert "is a copy of" in shell.run(command, 1)
    shutil.rmtree(shell.directory / "store-0-0")
    shell.start_node(command)
    wait_until(lambda: shell.list_replica_states() == ["leader"])
