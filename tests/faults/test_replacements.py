"""Replaced machines that return, shards that grow, and the clients that follow both."""

import contextlib
import shutil

import pytest

import caravel
from caravel.cluster.inspection import probe_cluster, probe_replicas
from caravel.configuration.cluster_file import load_cluster_config
from tests.faults.harness import faults, operations
from tests.faults.harness.replacements import retire_replica
from tests.support import submit_sum, wait_until

OUTPUT_SIZE = 1_000_000


def submit_large_output(client, **options):
    run = client.submit(caravel.task(bytes).bind(OUTPUT_SIZE), **options)
    assert run.wait(timeout=60) == "completed"
    return run


def get_problem(config, name):
    return {item.name: item.describe_problem() or "" for item in probe_replicas(config)}[name]


def test_retired_machine_is_refused_while_another_disk_is_replaced(start_scenario):
    scenario = start_scenario(workers=2)
    cluster = scenario.cluster
    replaced, erased, _ = cluster.list_replicas()
    with scenario.apply_load():
        machine = retire_replica(cluster, replaced)
        cluster.start_nodes([replaced])
        cluster.wait_until_recovered()
        cluster.stop_nodes([erased])
        shutil.rmtree(cluster.get_directory(erased))
        with machine.keep_running():
            wait_until(lambda: "is not a member" in get_problem(machine.config, replaced))
            assert probe_cluster(machine.config)[0].shards == cluster.load_config().shards
            assert wait_until(lambda: scenario.get_replica_status(replaced)).is_log_verified
            cluster.start_nodes([erased])
            cluster.wait_until_recovered()
    scenario.assert_promises()


def test_clients_follow_the_replacement_of_every_replica(start_scenario):
    cluster = start_scenario(workers=1).cluster
    with contextlib.ExitStack() as clients:
        unused_client = clients.enter_context(caravel.connect(cluster.cluster_file))
        old_file = shutil.copy(cluster.cluster_file, cluster.data_directory / "old.toml")
        reader, keyed_client, idle_client = (
            clients.enter_context(caravel.connect(old_file)) for _ in range(3)
        )
        assert idle_client.list_runs() == []
        for name in cluster.list_replicas():
            retire_replica(cluster, name)
            cluster.start_nodes([name])
            cluster.wait_until_recovered()
            literal = name.encode() * 100_000
            run = keyed_client.submit(caravel.task(bytes).bind(literal), idempotency_key=name)
            assert reader.get_run(run.id).result(timeout=60) == literal
        for client in (idle_client, unused_client):
            assert client.get_run(run.id).result(timeout=60) == literal


@pytest.mark.parametrize("is_lost", [False, True])
def test_removal_waits_for_a_blob_that_only_the_old_member_has(start_scenario, is_lost):
    cluster = start_scenario(workers=1).cluster
    replaced, *others = cluster.list_replicas()
    with caravel.connect(cluster.cluster_file) as client:
        run = submit_large_output(client)
        cluster.wait_until_recovered()
        cluster.stop_nodes(cluster.list_replicas())
        for name in others:
            shutil.rmtree(cluster.get_directory(name) / "blobs")
        cluster.start_nodes(others)
        cluster.wait_until_ready(others)
        machine = retire_replica(cluster, replaced)
        cluster.start_nodes([replaced])
        config = cluster.load_config()
        wait_until(lambda: "--lost" in get_problem(config, replaced))
        assert submit_sum(client).result(timeout=60) == 190
        if is_lost:
            options = "--shard", 0, "--replica", 0, "--lost"
            cluster.run_command("shard", "replace", config.shards[0][0], *options)
            cluster.wait_until_recovered()
            wait_until(lambda: "no replica has" in get_problem(config, replaced))
        else:
            with machine.keep_running():
                cluster.wait_until_recovered()
            assert run.result(timeout=60) == bytes(OUTPUT_SIZE)


def test_shard_resumes_after_a_power_loss_during_a_replacement(start_scenario):
    cluster = start_scenario(workers=1).cluster
    with caravel.connect(cluster.cluster_file) as client:
        run = submit_large_output(client)
        cluster.wait_until_recovered()
        retire_replica(cluster, cluster.list_replicas()[0])
        faults.reboot_all_replicas(cluster, faults.create_fixed_generator(0))
        cluster.wait_until_recovered()
        assert run.result(timeout=60) == bytes(OUTPUT_SIZE)


def test_replacement_at_a_mistyped_address_is_corrected(start_scenario):
    cluster = start_scenario(workers=0).cluster
    first, second, _ = cluster.list_replicas()
    original_address = cluster.load_config().shards[0][0]
    cluster.stop_nodes([first])
    for address in (cluster.reserve_address(cluster.hosts[first]), *[original_address] * 2):
        cluster.run_command("shard", "replace", address, "--shard", 0, "--replica", 0)
    cluster.start_nodes([first])  # On the directory of its predecessor.
    cluster.wait_until_recovered()
    cluster.stop_nodes([second])
    with caravel.connect(cluster.cluster_file) as client:
        assert [submit_sum(client).id] == [info.id for info in client.list_runs()]


def test_replica_is_not_healthy_because_another_one_answers_at_its_address(start_scenario):
    cluster = start_scenario(workers=0).cluster
    first, second, _ = cluster.list_replicas()
    addresses, options = cluster.load_config().shards[0], ("--shard", 0, "--replica", 0)
    cluster.stop_nodes([first])
    alias = addresses[1].replace("127.0.0.1", "localhost")
    cluster.run_command("shard", "replace", alias, *options)

    def probe_first_address():
        report = probe_replicas(cluster.load_config())[0]
        return not isinstance(report.error, TimeoutError) and report

    report = wait_until(probe_first_address)
    assert report.describe_state() == "down"
    assert second in report.describe_problem()
    cluster.run_command("shard", "replace", addresses[0], *options)
    cluster.start_nodes([first])
    cluster.wait_until_recovered()
    # After replacements that reuse retired machines, an old file has each address at another index.
    old_config = cluster.load_config()
    old_config.shards[0] = [*addresses[1:], addresses[0]]
    assert probe_cluster(old_config)[0].shards == [addresses]


def test_replacement_that_would_lose_data_names_the_remedy(start_scenario):
    scenario = start_scenario(workers=0)
    cluster = scenario.cluster
    stopped, erased, intact = cluster.list_replicas()
    config, address = cluster.load_config(), cluster.reserve_address(cluster.hosts[stopped])
    cluster.stop_nodes([stopped, erased])
    shutil.rmtree(cluster.get_directory(erased))
    cluster.start_nodes([erased])
    wait_until(lambda: scenario.get_stall_reason([intact]))
    with pytest.raises(AssertionError, match=r"restore their directories.*force-verify"):
        cluster.run_command("shard", "replace", address, "--shard", 0, "--replica", 0)
    assert cluster.load_config() == config
    cluster.start_nodes([stopped])
    cluster.wait_until_recovered()


def test_grown_shard_tolerates_two_lost_replicas(start_scenario):
    scenario = start_scenario(workers=2)
    cluster = scenario.cluster
    old_file = shutil.copy(cluster.cluster_file, cluster.data_directory / "old.toml")
    with scenario.apply_load() as load:
        early_runs = list(load.finished_runs)
        operations.grow_shard(cluster)
        cluster.stop_nodes(cluster.list_replicas()[:2])
        for run in early_runs:
            scenario.read_final_state(run)
    scenario.assert_promises()
    assert len(probe_cluster(load_cluster_config(old_file))[1]) == 5
    with caravel.connect(old_file) as client:
        assert client.submit(caravel.task(len).bind(bytes(OUTPUT_SIZE))).result(60) == OUTPUT_SIZE
