import os
import signal
import threading

import pytest

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.identifiers import get_shard_index
from caravel.store_client.blobs.client import BlobClient
from tests.integration.client_tasks import add, wait_for_file
from tests.probes import wait_for_leader
from tests.support import wait_until


def signal_nodes(cluster, signal_number, role, shard=None):
    nodes = [node for node in cluster.list_nodes() if node.role == role and node.shard == shard]
    assert nodes
    for node in nodes:
        os.kill(node.pid, signal_number)
    return nodes


def test_run_completes_after_all_workers_are_replaced(tmp_path):
    with caravel.LocalCluster(workers=2, slots=1) as cluster, cluster.connect() as client:
        intermediate = add.bind("x" * 5000, "y")
        run = client.submit(add.bind(intermediate, wait_for_file.bind(tmp_path / "release")))
        wait_until(lambda: run.get_info().committed_count == 1)
        workers = signal_nodes(cluster, signal.SIGKILL, "worker")
        (tmp_path / "release").touch()
        for worker in workers:
            cluster.restart_node(worker.name)
        assert run.result() == "x" * 5000 + "yreleased"


def test_failed_run_stays_failed_when_its_paused_worker_resumes(tmp_path):
    with caravel.LocalCluster(workers=1, slots=1) as cluster, cluster.connect() as client:
        run = client.submit(wait_for_file.bind(tmp_path / "release"))
        wait_until((tmp_path / "release.started").exists)
        signal_nodes(cluster, signal.SIGSTOP, "worker")
        (tmp_path / "release").touch()
        run.cancel()
        signal_nodes(cluster, signal.SIGCONT, "worker")
        # The only slot runs this task after the worker has handled the earlier one.
        assert client.submit(add.bind(1, 2)).result() == 3
        assert (run.get_status(), run.get_info().committed_count) == ("failed", 0)


def test_run_without_workers_is_saved_and_says_why_it_stalls():
    with caravel.LocalCluster(workers=0, slots=1) as cluster, cluster.connect() as client:
        run = client.submit(add.bind(1, 2))
        assert run.get_status() == "pending"
        assert "worker" in run.get_info().stall_reason
        with pytest.raises(TimeoutError, match="worker"):
            run.wait(timeout=5)
        cluster.add_worker()
        assert run.result() == 3


def test_submissions_avoid_an_unavailable_shard():
    with caravel.LocalCluster(workers=1, slots=1, shards=2) as cluster:
        signal_nodes(cluster, signal.SIGKILL, "store", shard=0)
        with cluster.connect() as client:
            runs = [client.submit(add.bind(index, 1)) for index in range(20)]
            assert [run.result() for run in runs] == list(range(1, 21))
            assert len(client.list_runs(allow_partial=True, timeout=10)) == 20
            with pytest.raises(caravel.ClusterUnavailableError):
                client.list_runs(timeout=0.2)
            with pytest.raises(caravel.ClusterUnavailableError, match="not saved") as caught:
                client.submit(add.bind(1, 2), idempotency_key="shard-local:key", timeout=0.2)
            assert caught.value.run_id is None


def test_client_with_an_outdated_shard_map_finds_runs_and_keys():
    with caravel.LocalCluster(workers=1, slots=1, shards=2) as cluster, cluster.connect() as client:
        runs = (client.submit(add.bind(1, 2)) for _ in range(10_000))
        run = next(run for run in runs if get_shard_index(run.id) == 1)
        keyed_ids = [client.submit(add.bind(1, 2), idempotency_key=key).id for key in "abcdef"]
        config = load_cluster_config(cluster.cluster_file)
        del config.shards[1:]
        with caravel.Client(config) as outdated_client:
            assert outdated_client.get_run(run.id).result() == 3
        for key, run_id in zip("abcdef", keyed_ids, strict=True):
            with caravel.Client(config) as outdated_client:
                assert outdated_client.submit(add.bind(1, 2), idempotency_key=key).id == run_id


def test_submission_moves_when_its_shard_fails_during_the_upload(monkeypatch):
    upload_blobs = BlobClient.upload_blobs
    upload_shards = []

    def kill_first_shard_and_upload(blob_client, shard_index, *arguments):
        if not upload_shards:
            signal_nodes(cluster, signal.SIGKILL, "store", shard_index)
        upload_shards.append(shard_index)
        return upload_blobs(blob_client, shard_index, *arguments)

    monkeypatch.setattr(BlobClient, "upload_blobs", kill_first_shard_and_upload)
    with caravel.LocalCluster(workers=1, slots=1, shards=2) as cluster, cluster.connect() as client:
        assert client.submit(caravel.task(len).bind(bytes(1 << 20))).result() == 1 << 20
        assert sorted(upload_shards) == [0, 1]


def test_unanswered_submission_reports_its_run_id_and_is_saved_once():
    with caravel.LocalCluster(workers=1, slots=1) as cluster, cluster.connect() as client:
        assert client.list_runs() == []
        replicas = signal_nodes(cluster, signal.SIGSTOP, "store", shard=0)
        with pytest.raises(caravel.ClusterUnavailableError, match="may have been saved") as caught:
            client.submit(add.bind(1, 2), idempotency_key="key", timeout=5)
        assert caught.value.run_id in str(caught.value)
        for replica in replicas:
            os.kill(replica.pid, signal.SIGCONT)
        run = client.submit(add.bind(1, 2), idempotency_key="key")
        assert run.result() == 3
        assert [info.id for info in client.list_runs()] == [run.id]


def test_wait_across_a_leader_change_reports_the_status_at_its_timeout():
    with caravel.LocalCluster(workers=0, slots=1) as cluster, cluster.connect() as client:
        run = client.submit(add.bind(1, 2))
        leader = wait_for_leader(cluster)
        timer = threading.Timer(1.5, os.kill, (leader.pid, signal.SIGKILL))
        timer.start()
        with pytest.raises(caravel.RunTimeoutError, match=r"is pending \(no workers"):
            run.wait(timeout=15)
        timer.join()
