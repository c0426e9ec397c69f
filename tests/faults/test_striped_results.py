"""Outputs that are striped over all shards, while nodes of those shards fail."""

import random
import signal

import pytest

import caravel
from caravel.protocol.identifiers import get_shard_index
from tests.faults import test_spread_results as spread_tests
from tests.faults.harness import spreading
from tests.faults.harness.scenario import RUN_TIMEOUT_S
from tests.support import wait_until

STRIPE_COUNT = spread_tests.SHARD_COUNT
OUTPUT_SIZE = STRIPE_COUNT * spread_tests.TILE_SIZE + 1
PATCHES = spreading.stripe_small_outputs, spreading.collect_orphan_blobs_soon

start_spread_cluster = spread_tests.start_spread_cluster


@caravel.task(retries=0)
def build_mosaic(seed):
    return random.Random(seed).randbytes(OUTPUT_SIZE)


class StripedCluster(spread_tests.SpreadCluster):
    def save_map(self, name="map"):
        mosaics = [build_mosaic.bind(f"{name}-{index}") for index in range(2)]
        run = self.client.submit(mosaics, idempotency_key=f"shard-local:{name}")
        assert get_shard_index(run.id) == 0
        assert run.wait(timeout=RUN_TIMEOUT_S) == "completed"
        assert len(self.list_blobs()) >= 2 * STRIPE_COUNT
        return run, caravel.run_sequential(mosaics)


@pytest.fixture
def start_striped_cluster(start_spread_cluster):
    def start_cluster(*patches):
        store = start_spread_cluster(*PATCHES, *patches)
        return StripedCluster(store.cluster, store.client)

    return start_cluster


def test_stripes_survive_wiping_every_replica_in_turn(start_striped_cluster):
    spread_tests.test_result_survives_wiping_every_replica_in_turn(start_striped_cluster)


def test_deletion_that_the_holders_miss_frees_the_stripes(start_striped_cluster):
    spread_tests.test_deletion_that_the_holders_miss_frees_their_space(start_striped_cluster)


def test_restored_backup_has_the_stripes_that_were_deleted_since(start_striped_cluster, tmp_path):
    spread_tests.test_restored_backup_has_the_results_that_were_deleted_since(
        start_striped_cluster, tmp_path
    )


def test_stripes_avoid_a_shard_without_a_quorum(start_striped_cluster):
    spread_tests.test_shard_without_a_quorum_is_avoided(start_striped_cluster, signal.SIGSTOP)


@pytest.mark.parametrize("disk_fault", [spreading.fill_disks, spreading.hang_disks])
def test_stripes_avoid_a_shard_with_faulty_disks(start_striped_cluster, disk_fault):
    spread_tests.test_shard_with_faulty_disks_is_avoided(start_striped_cluster, disk_fault)


def test_stripes_outlive_their_run_while_another_run_references_them(start_striped_cluster):
    store = start_striped_cluster()
    cluster, (run, expected_result) = store.cluster, store.save_spread_map()
    importing_run = store.client.submit(run.get_output(1))
    run.delete()
    cluster.stop_nodes(leaders := list(map(cluster.find_leader, range(STRIPE_COUNT))))
    cluster.start_nodes(leaders)
    cluster.wait_until_recovered()
    wait_until(lambda: len(store.list_blobs()) == STRIPE_COUNT, RUN_TIMEOUT_S, interval_s=0.2)
    assert store.read_result(importing_run) == expected_result[1]
    importing_run.delete()
    store.wait_until_empty()


def test_stripes_of_a_worker_that_dies_between_two_pins_are_deleted(start_striped_cluster):
    store = start_striped_cluster(spreading.kill_worker_after_first_pin)
    # Each attempt has other bytes, so no later one commits the stripes of the first.
    create_bytes = caravel.task(lambda: random.SystemRandom().randbytes(OUTPUT_SIZE))
    run = store.client.submit(create_bytes.bind())
    result = run.result(timeout=RUN_TIMEOUT_S)
    assert (store.cluster.directory / spreading.KILLED_WORKER_FILE_NAME).exists()
    wait_until(lambda: len(store.list_blobs()) == STRIPE_COUNT, RUN_TIMEOUT_S, interval_s=0.2)
    assert store.read_result(run) == result


def test_corrupt_copies_of_stripes_are_not_returned(start_striped_cluster):
    store = start_striped_cluster()
    cluster, (run, expected_result) = store.cluster, store.save_spread_map()
    cluster.wait_until_recovered()
    for shard_index in range(STRIPE_COUNT):
        directory = cluster.get_directory(cluster.list_replicas(shard_index)[shard_index])
        for name in spreading.list_output_blobs(directory):
            path = directory / "blobs" / "v1" / name[2:4] / name
            path.write_bytes(bytes(spread_tests.TILE_SIZE + shard_index - 1))
    for _ in range(3):
        assert store.read_result(run) == expected_result


def test_promises_hold_and_no_stripe_leaks_under_mixed_faults(start_scenario, monkeypatch):
    monkeypatch.setattr(spread_tests, "PATCHES", spread_tests.PATCHES + PATCHES)
    spread_tests.test_promises_hold_and_nothing_leaks_under_mixed_faults(
        start_scenario, uses_network=True
    )
