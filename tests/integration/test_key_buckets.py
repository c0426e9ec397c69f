"""Idempotency keys on a cluster whose shards are added, killed and restored."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import FindKeyedRun
from caravel.protocol.errors import KeyMovedError
from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.key_buckets import select_key_shard
from tests.integration.test_operator_procedures import start_replicas, stop_processes
from tests.support import submit_sum, wait_until

KEYS = [f"day-{index}" for index in range(24)]
TIMEOUT_S = 120


def submit_key(client, key):
    return submit_sum(client, 2, idempotency_key=key, timeout=TIMEOUT_S).id


def submit_keys(client, keys):
    return [submit_key(client, key) for key in keys]


def generate_keys(client, shard_index, shard_count):
    user = client.list_runs(limit=1)[0].user
    keys = (f"probe-{shard_count}-{index}" for index in range(1 << 20))
    return (key for key in keys if select_key_shard(user, key, shard_count) == shard_index)


def wait_for_owner(client, shard_index, keys):
    wait_until(lambda: get_shard_index(submit_key(client, next(keys))) == shard_index, TIMEOUT_S)


def test_key_gives_one_run_with_old_and_new_shard_maps_while_shards_are_added(shell):
    shell.run(f"init --shard {shell.reserve_addresses(1)}")
    start_replicas(shell, 1)
    old_file = shutil.copy(shell.cluster_file, shell.cluster_file.with_name("old.toml"))
    with caravel.connect(old_file) as client:
        run_ids = submit_keys(client, KEYS)
        client.get_run(run_ids[0]).cancel()
        client.get_run(run_ids[0]).delete()
    for index in 1, 2:
        shell.run(f"shard init {shell.reserve_addresses(1)}")
        [replica] = start_replicas(shell, 1, index)

    def submit_with_old_map(key):
        with caravel.connect(old_file) as client:
            return submit_key(client, key)

    new_keys = [f"new-{index}" for index in range(60)]
    with ThreadPoolExecutor(2) as pool:
        old_map_ids = pool.map(submit_with_old_map, new_keys)
        for index in 1, 2:
            shell.run(f"shard add --shard {index}")
        replica.kill()
        replica.wait()
        start_replicas(shell, 1, 2)
        with caravel.connect(shell.cluster_file) as client:
            assert submit_keys(client, new_keys[::-1])[::-1] == list(old_map_ids)
            for index in 1, 2:
                wait_for_owner(client, index, generate_keys(client, index, 3))
            assert submit_keys(client, KEYS) == run_ids
            key = next(generate_keys(client, 2, 3))
            assert submit_with_old_map(key) == submit_key(client, key)
            for key in KEYS:
                with pytest.raises(caravel.IdempotencyKeyError):
                    submit_sum(client, 3, idempotency_key=key)


def test_moved_keys_need_no_shard_0_and_move_again_after_its_restore(shell):
    shell.run(f"init --shard {shell.reserve_addresses(1)} --shard {shell.reserve_addresses(1)}")
    first_replicas = start_replicas(shell, 1)
    directory, backup_directory = shell.directory / "store-0-0", shell.working_directory / "backup"
    with caravel.connect(shell.cluster_file) as client:
        submit_key(client, "shard-local:first")
        stop_processes(first_replicas)
        shutil.copytree(directory, backup_directory)
        first_replicas, _ = start_replicas(shell, 1), start_replicas(shell, 1, 1)
        keys = generate_keys(client, 1, 2)
        wait_for_owner(client, 1, keys)
        stop_processes(first_replicas)
        run_id = submit_key(client, key := next(keys))
    shutil.rmtree(directory)
    shutil.copytree(backup_directory, directory)
    start_replicas(shell, 1)
    config = load_cluster_config(shell.cluster_file)

    def is_fenced():
        try:
            call_shard(config, 0, FindKeyedRun(key))
        except KeyMovedError:
            return True

    wait_until(is_fenced, TIMEOUT_S)
    with caravel.connect(shell.cluster_file) as client:
        assert submit_key(client, key) == run_id


def test_keyed_retry_on_another_shard_than_its_key_is_started_once():
    with caravel.LocalCluster(1, shards=2, replicas=1) as cluster, cluster.connect() as client:
        node = caravel.task(int, retries=0).bind("no number")
        failed_run = client.submit(node, idempotency_key="shard-local:failure")
        assert failed_run.wait(TIMEOUT_S) == "failed"
        wait_for_owner(client, 1, keys := generate_keys(client, 1, 2))
        for key in next(keys), next(generate_keys(client, 0, 2)):
            retry = failed_run.retry(TIMEOUT_S, idempotency_key=key)
            repeat = failed_run.retry(TIMEOUT_S, idempotency_key=key)
            assert (repeat.id, repeat.is_repeat, retry.is_repeat) == (retry.id, True, False)
            with pytest.raises(caravel.IdempotencyKeyError):
                submit_key(client, key)
        submit_key(client, key := next(keys))
        with pytest.raises(caravel.IdempotencyKeyError):
            failed_run.retry(TIMEOUT_S, idempotency_key=key)
