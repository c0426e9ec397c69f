import os
import shutil
import signal
from pathlib import Path

import psutil
import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol import limits
from caravel.protocol.client_messages import TransferLeadership
from caravel.protocol.errors import ClusterUnavailableError, RunNotFoundError
from tests.store_support import build_submission
from tests.support import list_live_processes, submit_sum, wait_until

EXPECTED_SUM = sum(range(20))


@pytest.fixture
def cluster():
    with caravel.LocalCluster(workers=0, slots=2, shards=1) as local_cluster:
        yield local_cluster


def list_replicas(cluster):
    return [node for node in cluster.list_nodes() if node.role == "store"]


def find_leader(cluster):
    return wait_until(lambda: [node for node in list_replicas(cluster) if node.is_leader])[0]


def kill_node(node):
    process = psutil.Process(node.pid)
    process.kill()
    wait_until(lambda: not list_live_processes([process]))


def compact_log(cluster, client):
    """Log enough bytes that the running replicas discard all earlier entries."""
    config = load_cluster_config(cluster.cluster_file)
    log_size = 2 * limits.RAFT_SNAPSHOT_INTERVAL_BYTES + limits.RAFT_RETAINED_LOG_BYTES
    for _ in range(log_size // limits.MIB):
        request = build_submission()
        request.plan.metadata = bytes(limits.MIB)
        client.get_run(call_shard(config, 0, request, str)).cancel()
    wait_until(lambda: list(Path(find_leader(cluster).directory).glob("snapshots/[0-9]*")))


def transfer_leadership(cluster, replica_index):
    config = load_cluster_config(cluster.cluster_file)

    def try_transfer():
        call_shard(config, 0, TransferLeadership(replica_index))
        return list_replicas(cluster)[replica_index].is_leader

    wait_until(try_transfer, interval_s=0.3)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_saved_run_completes_after_leader_loss(cluster, client, signal_number):
    cluster.add_worker()
    graph = {f"step-{index}": (abs, f"step-{index - 1}") for index in range(1, 500)}
    run = client.submit_graph(graph | {"step-0": (abs, -7)}, "step-499")
    leader = find_leader(cluster)
    os.kill(leader.pid, signal_number)
    assert run.result(timeout=60) == 7
    cluster.restart_node(leader.name)
    assert submit_sum(client).result(timeout=60) == EXPECTED_SUM


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_state_survives_a_crash_of_all_replicas(cluster, client, has_snapshot):
    pending_run = submit_sum(client, idempotency_key="key")
    deleted_run, cancelled_run = submit_sum(client), submit_sum(client)
    deleted_run.cancel()
    if has_snapshot:
        compact_log(cluster, client)
    retried_run = deleted_run.retry()
    deleted_run.delete()
    cancelled_run.cancel()
    replicas = list_replicas(cluster)
    for replica in replicas:
        kill_node(replica)
    for replica in replicas:
        cluster.restart_node(replica.name)
    cluster.add_worker()
    assert pending_run.result(timeout=60) == retried_run.result(timeout=60) == EXPECTED_SUM
    assert submit_sum(client, idempotency_key="key").id == pending_run.id
    assert cancelled_run.get_status() == "failed"
    with pytest.raises(RunNotFoundError, match="was deleted"):
        deleted_run.get_status()


def corrupt_history(directory):
    for path in Path(directory).glob("history.sqlite*"):
        path.write_bytes(b"corrupt" * 1000)


@pytest.mark.parametrize("damage_directory", [shutil.rmtree, corrupt_history])
def test_damaged_replica_catches_up_by_snapshot_and_leads(cluster, client, damage_directory):
    cluster.add_worker()
    graph = {"output": (bytes, 100_000)}
    run = client.submit_graph(graph, "output", idempotency_key="key")
    run.wait(timeout=60)
    compact_log(cluster, client)
    replica = list_replicas(cluster)[1]
    kill_node(replica)
    damage_directory(replica.directory)
    cluster.restart_node(replica.name)
    transfer_leadership(cluster, 1)
    assert run.result(timeout=60) == bytes(100_000)
    assert len(run.list_tasks()) == 1
    assert client.submit_graph(graph, "output", idempotency_key="key").id == run.id


def test_shard_without_a_quorum_reports_that_the_run_was_not_saved(cluster):
    for replica in sorted(list_replicas(cluster), key=lambda node: node.is_leader)[1:]:
        kill_node(replica)
    with cluster.connect() as client, pytest.raises(ClusterUnavailableError) as refusal:
        submit_sum(client, timeout=2)
    assert refusal.value.run_id is None
