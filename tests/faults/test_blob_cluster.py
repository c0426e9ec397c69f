import contextlib
import functools
import os
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest
import uvloop

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.limits import MIB
from caravel.store_client.probe import probe_replica
from tests.blob_shard import query_table
from tests.live_files import glob_paths
from tests.support import list_live_processes, wait_until

SMALL_COUNTS = range(1, 41)
LARGE_COUNTS = [200, 1500]
BLOCK = os.urandom(5000)


@pytest.fixture
def cluster():
    with caravel.LocalCluster(workers=2, slots=2) as local_cluster:
        yield local_cluster


@caravel.task
def build_output(block, block_count):
    return block * block_count if block_count > 100 else block + bytes(block_count)


def submit_outputs(cluster, client):
    """Return a completed run whose outputs are on every replica, and its expected result."""
    outputs = [build_output.bind(BLOCK, count) for count in [*SMALL_COUNTS, *LARGE_COUNTS]]
    run = client.submit(outputs)
    assert run.wait(timeout=60) == "completed"
    for replica in list_replicas(cluster):
        wait_until_replicated(replica)
    return run, caravel.run_sequential(outputs)


def list_replicas(cluster):
    return [node for node in cluster.list_nodes() if node.role == "store"]


def list_blob_files(replica):
    return glob_paths(replica.directory, "blobs/v1/??/*")


def wait_until_replicated(replica):
    wait_until(lambda: len(list_blob_files(replica)) >= len(LARGE_COUNTS))
    directory = Path(replica.directory, "blobs")
    wait_until(lambda: len(query_table(directory, "SELECT key FROM blobs")) >= len(SMALL_COUNTS))


def is_verified(cluster, replica):
    credentials = load_cluster_config(cluster.cluster_file).credentials
    return uvloop.run(probe_replica(replica.address, credentials, timeout_s=30)).is_verified


def kill_replica(replica):
    process = psutil.Process(replica.pid)
    process.kill()
    with contextlib.suppress(psutil.NoSuchProcess):
        wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE)


def test_outputs_survive_wiping_every_replica_in_turn(cluster, client):
    run, expected_result = submit_outputs(cluster, client)
    for replica in list_replicas(cluster):
        kill_replica(replica)
        shutil.rmtree(replica.directory)
        cluster.restart_node(replica.name)
        wait_until(functools.partial(is_verified, cluster, replica))
    assert run.result(timeout=60) == expected_result


def test_corrupt_copies_are_never_returned(cluster, client):
    run, expected_result = submit_outputs(cluster, client)
    for replica in list_replicas(cluster)[:2]:
        for path in list_blob_files(replica):
            path.write_bytes(path.read_bytes()[::-1])
    for _ in range(6):  # Each client prefers a random replica.
        with cluster.connect() as other_client:
            assert other_client.get_run(run.id).result(timeout=60) == expected_result


def test_deleting_a_run_frees_its_space_also_on_a_replica_that_was_down(cluster, client):
    run, _ = submit_outputs(cluster, client)
    replicas = list_replicas(cluster)
    kill_replica(replicas[0])
    run.delete()
    cluster.restart_node(replicas[0].name)

    def has_freed_space(replica):
        table_paths = Path(replica.directory).glob("blobs/v1/small.*")
        try:
            table_size = sum(path.stat().st_size for path in table_paths)
        except FileNotFoundError:  # The audit of the restarted replica is reopening the table.
            return False
        return not list_blob_files(replica) and table_size < len(SMALL_COUNTS) * len(BLOCK) / 2

    wait_until(lambda: all(map(has_freed_space, replicas)))


def test_shared_literal_survives_repeated_deletion_with_a_paused_replica(cluster, client):
    literal = os.urandom(2 * MIB)
    paused_replica = next(node for node in list_replicas(cluster) if not node.is_leader)
    os.kill(paused_replica.pid, signal.SIGSTOP)
    try:
        for index in range(20):
            run = client.submit(build_output.bind(literal, index))
            assert run.result(timeout=60) == literal + bytes(index)
            run.delete()
            # Moves the next upload across the GC epoch that deletes the literal.
            time.sleep(0.05 + 0.005 * index)
        run = client.submit(build_output.bind(literal, 0))
    finally:
        os.kill(paused_replica.pid, signal.SIGCONT)
    assert run.result(timeout=60) == literal


def test_replica_and_its_blob_process_exit_together(cluster, client):
    run, expected_result = submit_outputs(cluster, client)
    for victim_index, replica in enumerate(list_replicas(cluster)[:2]):
        process = psutil.Process(replica.pid)
        processes = [process, *process.children()]
        processes[victim_index].kill()
        wait_until(lambda processes=processes: not list_live_processes(processes))
        cluster.restart_node(replica.name)
    assert run.result(timeout=60) == expected_result
