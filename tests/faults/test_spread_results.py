"""Results that are saved on several shards, while nodes of those shards fail."""

import dataclasses
import random
import shutil
import signal

import pytest

import caravel
from caravel.cluster.inspection import probe_replicas
from caravel.protocol.identifiers import get_shard_index
from tests.faults.harness import spreading
from tests.faults.harness.campaign import CampaignSettings, run_campaign
from tests.faults.harness.patches import (
    FREQUENT_MAINTENANCE,
    enable_failpoint,
    find_triggered_pid,
    signal_after_return,
)
from tests.faults.harness.scenario import LIGHT_LOAD, RUN_TIMEOUT_S
from tests.live_files import glob_paths
from tests.support import wait_until

SHARD_COUNT = 3
TILE_COUNT = 12
TILE_SIZE = 300_000
PATCHES = (spreading.spread_small_results, *FREQUENT_MAINTENANCE)


@caravel.task(retries=0)
def build_tile(seed):
    return random.Random(seed).randbytes(TILE_SIZE)


class SpreadCluster:
    """Its runs are on shard 0."""

    def __init__(self, cluster, client):
        self.cluster, self.client = cluster, client

    def save_map(self, name="map"):
        """Return a completed run, and its expected result."""
        tiles = [build_tile.bind(f"{name}-{index}") for index in range(TILE_COUNT)]
        run = self.client.submit(tiles, idempotency_key=f"shard-local:{name}")
        assert get_shard_index(run.id) == 0
        assert run.wait(timeout=RUN_TIMEOUT_S) == "completed"
        return run, caravel.run_sequential(tiles)

    def read_result(self, run):
        with caravel.connect(self.cluster.cluster_file) as client:
            return client.get_run(run.id).result(timeout=RUN_TIMEOUT_S)

    def list_blobs(self, shard_index=None):
        directories = map(self.cluster.get_directory, self.cluster.list_replicas(shard_index))
        return set().union(*map(spreading.list_output_blobs, directories))

    def save_spread_map(self):
        """A shard that answers late on a loaded machine can miss a map, so save several."""
        for index in range(10):
            run, expected_result = self.save_map(f"map-{index}")
            if all(map(self.list_blobs, range(SHARD_COUNT))):
                return run, expected_result
            run.delete()
            self.wait_until_empty()
        raise AssertionError("no map has reached all shards")

    def wait_until_empty(self):
        wait_until(lambda: not self.list_blobs(), RUN_TIMEOUT_S, interval_s=0.2)


@pytest.fixture
def start_spread_cluster(start_scenario):
    clients = []

    def start_cluster(*patches):
        cluster = start_scenario(workers=2, shards=SHARD_COUNT, patches=PATCHES + patches).cluster
        clients.append(caravel.connect(cluster.cluster_file))
        return SpreadCluster(cluster, clients[-1])

    yield start_cluster
    for client in clients:
        client.close()


def test_result_survives_wiping_every_replica_in_turn(start_spread_cluster):
    store = start_spread_cluster()
    cluster, (run, expected_result) = store.cluster, store.save_spread_map()
    for names in zip(*map(cluster.list_replicas, range(SHARD_COUNT)), strict=True):
        cluster.wait_until_recovered()
        cluster.stop_nodes(names)
        for name in names:
            shutil.rmtree(cluster.get_directory(name))
        assert store.read_result(run) == expected_result
        cluster.start_nodes(names)
    cluster.wait_until_recovered()
    assert not any(item.status.lost_blob_count for item in probe_replicas(cluster.load_config()))
    # Each remaining replica has repaired its copies, and serves them without a quorum.
    cluster.stop_nodes([*cluster.list_replicas(1)[:2], *cluster.list_replicas(2)[1:]])
    assert store.read_result(run) == expected_result


def test_running_replica_repairs_the_blobs_that_it_holds_for_other_shards(start_spread_cluster):
    """No replay of the log names the blobs here, so the replica must list its pins."""
    store = start_spread_cluster()
    store.save_spread_map()
    store.cluster.wait_until_recovered()
    directory = store.cluster.get_directory(store.cluster.list_replicas(1)[0])
    for path in glob_paths(directory, "blobs/v1/??/*"):
        path.unlink()
    wait_until(lambda: spreading.list_output_blobs(directory) == store.list_blobs(1))


def test_output_outlives_its_run_while_another_run_references_it(start_spread_cluster):
    store = start_spread_cluster()
    cluster, (run, expected_result) = store.cluster, store.save_spread_map()
    importing_run = store.client.submit([run.get_output(index) for index in range(6)])
    run.delete()
    cluster.stop_nodes(leaders := list(map(cluster.find_leader, range(SHARD_COUNT))))
    cluster.start_nodes(leaders)
    cluster.wait_until_recovered()
    wait_until(lambda: len(store.list_blobs()) == 6, RUN_TIMEOUT_S, interval_s=0.2)
    assert store.read_result(importing_run) == expected_result[:6]
    importing_run.delete()
    store.wait_until_empty()


def test_deletion_that_the_holders_miss_frees_their_space(start_spread_cluster):
    store = start_spread_cluster()
    cluster, (run, _) = store.cluster, store.save_spread_map()
    cluster.stop_nodes(cluster.list_replicas(1) + cluster.list_replicas(2))
    run.delete()
    cluster.stop_nodes(cluster.list_replicas(0))
    cluster.start_nodes(cluster.list_replicas())
    cluster.wait_until_recovered()
    store.wait_until_empty()


def test_pin_of_a_worker_that_dies_before_its_commit_ends(start_spread_cluster):
    store = start_spread_cluster(signal_after_return)
    cluster = store.cluster
    # Each attempt has other bytes, so no later one commits the blob of the first.
    create_bytes = caravel.task(lambda index: random.SystemRandom().randbytes(TILE_SIZE))
    enable_failpoint(cluster.directory, signal_after_return, signal.SIGKILL)
    run = store.client.submit([create_bytes.bind(index) for index in range(TILE_COUNT)])
    result = run.result(timeout=RUN_TIMEOUT_S)
    assert find_triggered_pid(cluster.directory, signal_after_return)
    wait_until(lambda: len(store.list_blobs()) == TILE_COUNT, RUN_TIMEOUT_S, interval_s=0.2)
    assert store.read_result(run) == result


def test_restored_backup_has_the_results_that_were_deleted_since(start_spread_cluster, tmp_path):
    store = start_spread_cluster()
    cluster, (run, expected_result) = store.cluster, store.save_spread_map()
    names = cluster.list_replicas()
    cluster.stop_nodes(names, signal.SIGTERM)
    for name in names:
        shutil.copytree(cluster.get_directory(name), tmp_path / "backup" / name)
    cluster.start_nodes(names)
    run.delete()
    store.wait_until_empty()
    store.save_map("later")
    cluster.stop_nodes(cluster.list_workers())
    cluster.stop_nodes(names, signal.SIGTERM)
    for name in names:
        shutil.rmtree(cluster.get_directory(name))
        shutil.move(tmp_path / "backup" / name, cluster.get_directory(name))
    cluster.start_nodes(names)
    cluster.wait_until_recovered()
    assert store.read_result(run) == expected_result
    run.delete()
    store.wait_until_empty()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_shard_without_a_quorum_is_avoided(start_spread_cluster, signal_number):
    store = start_spread_cluster()
    store.save_spread_map()
    store.cluster.signal_nodes(store.cluster.list_followers(1), signal_number)
    run, expected_result = store.save_map("later")
    assert store.read_result(run) == expected_result


@pytest.mark.parametrize("disk_fault", [spreading.fill_disks, spreading.hang_disks])
def test_shard_with_faulty_disks_is_avoided(start_spread_cluster, disk_fault):
    store = start_spread_cluster(disk_fault)
    spreading.select_faulty_shard(store.cluster.directory, 1)
    run, expected_result = store.save_map()
    assert not store.list_blobs(1)
    assert store.read_result(run) == expected_result


def test_result_goes_to_the_runs_shard_if_no_pin_is_granted(start_spread_cluster):
    store = start_spread_cluster(spreading.ignore_pin_requests)
    run, expected_result = store.save_map()
    assert len(store.list_blobs(0)) == TILE_COUNT
    wait_until(lambda: not store.list_blobs(1) | store.list_blobs(2), RUN_TIMEOUT_S, 0.2)
    assert store.read_result(run) == expected_result


@pytest.mark.parametrize("uses_network", [False, True])
def test_promises_hold_and_nothing_leaks_under_mixed_faults(start_scenario, uses_network):
    options = {"workers": 6, "shards": 2, "uses_network": uses_network}
    cluster = start_scenario(patches=PATCHES, **options).cluster
    settings = CampaignSettings(duration_s=20, fault_count=20, seed=43)

    def run_campaign_and_count_pins():
        """On a busy machine, one campaign may complete too few runs for a pin on each shard."""
        report, _ = run_campaign(cluster, settings, dataclasses.replace(LIGHT_LOAD, scale=2))
        assert not report.violations, str(report)
        return min(spreading.count_pins(cluster, shard_index) for shard_index in range(2))

    wait_until(run_campaign_and_count_pins, RUN_TIMEOUT_S)
    with caravel.connect(cluster.cluster_file) as client:
        for info in client.list_runs(limit=10_000):
            run = client.get_run(info.id)
            run.wait(timeout=RUN_TIMEOUT_S)
            run.delete()
        SpreadCluster(cluster, client).wait_until_empty()
    directories = list(map(cluster.get_directory, cluster.list_replicas()))
    wait_until(lambda: not any(map(spreading.count_small_blobs, directories)), RUN_TIMEOUT_S, 1.0)
