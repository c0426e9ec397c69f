"""Store replicas that are killed, paused, rebooted, erased, rolled back or replaced."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import caravel
from caravel.protocol.identifiers import get_shard_index
from tests.faults.harness import faults, operations
from tests.faults.harness.graphs import (
    Graph,
    Task,
    build_fan_in,
    build_fork_join,
    build_uniform_graph,
)
from tests.support import wait_until

LEADER_SIGNALS = pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])


@pytest.mark.parametrize(
    ("fault", "replicas"),
    [(fault, 3) for fault in [*faults.STORE_FAULT_WEIGHTS, operations.replace_replica]]
    + [(fault, 5) for fault in [faults.erase_disks, faults.roll_back_disks]],
)
def test_store_fault_under_load(start_scenario, fault, replicas):
    scenario = start_scenario(replicas=replicas)
    cluster = scenario.cluster
    with scenario.apply_load() as load:
        early_runs = list(load.finished_runs)
        fault(cluster, faults.create_fixed_generator(duration_s=1.0))
        cluster.wait_until_recovered()
        # Each replica, the repaired ones included, must serve the runs from before the fault.
        for name in cluster.list_replicas():
            scenario.transfer_leadership(name)
            for run in early_runs:
                scenario.read_final_state(run)
    scenario.assert_promises()


@LEADER_SIGNALS
@pytest.mark.parametrize(
    ("shape", "commit_counts"),
    [(build_fan_in(2_000), [100, 1_500]), (build_fork_join(5_000), [1, 2_500])],
    ids=["fan_in", "fan_out"],
)
def test_leader_loss_during_a_wide_graph(start_scenario, shape, commit_counts, signal_name):
    scenario = start_scenario(replicas=5, workers=6, slots=4)
    graph = build_uniform_graph(shape, duration_s=0.005)
    graph.tasks[-1].barrier = "end"
    run = scenario.submit_graph(graph)
    for commit_count in commit_counts:
        leader = scenario.cluster.find_leader()
        scenario.wait_for_commits(run, commit_count)
        scenario.cluster.signal_nodes([leader], signal.Signals[signal_name])
    scenario.release_barrier("end")
    assert scenario.assert_promises()["runs completed"] == 1


@LEADER_SIGNALS
def test_leader_loss_during_submissions_saves_each_run_once(start_scenario, signal_name):
    scenario = start_scenario()
    leader = scenario.cluster.find_leader()
    graphs = [Graph([Task([], literal_size=index % 2 * 100_000)]) for index in range(200)]

    def submit_graph(graph):
        if graph is graphs[50]:
            scenario.cluster.signal_nodes([leader], signal.Signals[signal_name])
        scenario.submit_graph(graph)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(submit_graph, graphs))
    assert scenario.assert_promises()["runs completed"] == len(graphs)
    with caravel.connect(scenario.cluster.cluster_file) as client:
        saved_runs = [(info.name, info.id) for info in client.list_runs(limit=None)]
    assert sorted(saved_runs) == sorted(scenario.runs)


def test_shard_without_a_majority_stalls_only_its_own_runs(start_scenario):
    scenario = start_scenario(shards=2)
    cluster = scenario.cluster

    def submit_fork_join():
        return scenario.submit_graph(build_uniform_graph(build_fork_join(8), duration_s=0.1))

    wait_until(lambda: get_shard_index(submit_fork_join()[1]) == 0)
    majority = cluster.list_followers(0)
    cluster.stop_nodes(majority)
    wait_until(lambda: scenario.get_stall_reason({*cluster.list_replicas(0)} - {*majority}))
    runs = [submit_fork_join() for _ in range(6)]
    assert [scenario.wait_for_run(run) for run in runs] == ["completed"] * len(runs)
    cluster.start_nodes(majority)
    assert scenario.assert_promises()["runs completed"] == len(scenario.runs)


def test_documented_recovery_of_a_stalled_shard(start_scenario):
    scenario = start_scenario()
    cluster = scenario.cluster
    lost, rebooted, intact = cluster.list_replicas()
    with scenario.apply_load():
        cluster.stop_nodes([lost, rebooted])
        cluster.remove_marker(rebooted)
        cluster.start_nodes([rebooted])
        wait_until(lambda: "force-verify" in scenario.get_stall_reason([intact, rebooted]))
        cluster.stop_nodes([rebooted])
        cluster.run_command(
            "shard", "force-verify", "--shard", 0, "--replica", 1, "--accept-data-loss"
        )
        cluster.start_nodes([rebooted])
    scenario.assert_promises()
