"""Workers that are killed, paused or drained."""

import contextlib
import os
import signal
import time

import psutil
import pytest

import caravel
from caravel.protocol.limits import ISOLATION_LOSS_COUNT, MAX_ISOLATED_LOSS_COUNT
from tests.faults.harness import faults, patches
from tests.faults.harness.graphs import (
    Graph,
    Task,
    build_fork_join,
    build_layers,
    build_reduction,
    build_uniform_graph,
)
from tests.faults.harness.scenario import RUN_TIMEOUT_S
from tests.support import wait_until

FAILPOINTS = [
    patches.signal_after_return,
    patches.signal_after_commit,
    patches.signal_after_claim,
    patches.signal_offer_receiver,
    patches.signal_delegation_sender,
    patches.signal_delegation_receiver,
    patches.signal_transfer_sender,
    patches.signal_transfer_receiver,
    patches.signal_during_restore,
]


def build_broadcast_graph(width=16):
    """A nondeterministic checkpoint, a large output, its nondeterministic readers and a join."""
    root = Task([], 6_000, function="compute_nondeterministic", is_checkpoint=True)
    readers = [Task([1], 0, 0.1, function="compute_nondeterministic") for _ in range(width)]
    join = Task(list(range(2, width + 2)))
    return Graph([root, Task([0], 4_000_000), *readers, join], "checkpointed")


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize("failpoint", FAILPOINTS)
def test_run_completes_without_a_worker_that_stops_at(start_scenario, failpoint, signal_name):
    signals = {failpoint: signal.Signals[signal_name]}
    if failpoint is patches.signal_during_restore:
        signals[patches.signal_transfer_sender] = signal.SIGKILL
    scenario = start_scenario(patches=list(signals))
    for enabled_failpoint, signal_number in signals.items():
        patches.enable_failpoint(scenario.directory, enabled_failpoint, signal_number)
    run = scenario.submit_graph(build_broadcast_graph())
    assert scenario.wait_for_run(run) == "completed"
    assert patches.find_triggered_pid(scenario.directory, failpoint)
    scenario.client.read_result(*run)

    # A paused worker now continues from the failpoint, with outdated ownership.
    scenario.cluster.signal_nodes(scenario.cluster.list_workers(), signal.SIGCONT)
    scenario.cluster.start_nodes(scenario.cluster.list_workers())
    scenario.wait_for_workers()
    scenario.submit_graph(build_broadcast_graph())
    assert scenario.assert_promises()["runs completed"] == 2


@pytest.mark.parametrize("fault", list(faults.WORKER_FAULT_WEIGHTS))
def test_worker_fault_under_load(start_scenario, fault):
    scenario = start_scenario(workers=6)
    with scenario.apply_load():
        run = scenario.submit_graph(build_uniform_graph(build_reduction(64), duration_s=0.2))
        scenario.wait_for_commits(run, 20)
        fault(scenario.cluster, faults.create_fixed_generator(duration_s=3.5))
    scenario.assert_promises()


def test_silent_worker_loses_its_tasks_and_its_outputs_are_restored(start_scenario):
    scenario = start_scenario(workers=1)
    tasks = [Task([], 200_000), Task([0], 700), Task([0, 1], barrier="end")]
    run = scenario.submit_graph(Graph(tasks))
    scenario.wait_for_commits(run, 2)
    with faults.keep_paused(scenario.cluster, ["worker-0"]):
        scenario.cluster.add_workers(1)
        scenario.release_barrier("end")
        assert scenario.wait_for_run(run) == "completed"
    scenario.wait_for_workers()
    counts = scenario.assert_promises()
    assert counts["tasks taken over"] >= 1
    assert counts["outputs restored"] >= 2


def kill_own_worker(launcher_pid):
    """Kill the worker of this executor, which is the node that has the same arena open."""

    def list_memory_files(pid):
        inodes = set()
        for entry in os.scandir(f"/proc/{pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(entry).startswith("/memfd:"):
                    inodes.add(entry.stat().st_ino)
        return inodes

    for node in psutil.Process(launcher_pid).children():
        with contextlib.suppress(psutil.Error, OSError):
            is_worker = node.name().startswith("worker-")
            if is_worker and list_memory_files(node.pid) & list_memory_files(os.getpid()):
                node.kill()
    time.sleep(RUN_TIMEOUT_S)


def test_task_that_kills_its_workers_fails_only_its_own_run(start_scenario):
    scenario = start_scenario()
    cluster, killed_pids = scenario.cluster, set()
    launcher_pid = psutil.Process(cluster.get_process("worker-0").pid).ppid()
    with scenario.apply_load(), caravel.connect(cluster.cluster_file) as client:
        # These tasks are on the killed workers again and again.
        scenario.submit_graph(build_uniform_graph(build_fork_join(12), duration_s=1.0))
        run = client.submit(caravel.task(kill_own_worker).bind(launcher_pid))

        def restart_workers_and_get_failure():
            processes = map(cluster.get_process, cluster.list_workers())
            killed_pids.update(process.pid for process in processes if not process.is_alive)
            cluster.start_nodes(cluster.list_workers())
            return run.get_info().failure

        failure = wait_until(restart_workers_and_get_failure, RUN_TIMEOUT_S)
        restart_workers_and_get_failure()
    assert (failure.task_name, failure.failure.kind) == ("kill_own_worker", "worker_loss")
    assert len(killed_pids) <= ISOLATION_LOSS_COUNT + MAX_ISOLATED_LOSS_COUNT
    scenario.assert_promises()


@pytest.mark.parametrize("method", ["drain", "SIGTERM"])
def test_draining_every_worker_in_turn_recomputes_nothing(start_scenario, method):
    scenario = start_scenario(patches=[patches.extend_silence_limit])
    cluster = scenario.cluster
    # The outputs of this run stay unread until every worker has been replaced.
    sources = [Task([], size) for size in [700, 40_000, 150_000, 2_000_000] * 3]
    chain = [Task([len(sources) + index - 1] if index else [], 700, 0.1) for index in range(80)]
    join = Task([*range(len(sources)), len(sources) + len(chain) - 1])
    scenario.wait_for_commits(scenario.submit_graph(Graph([*sources, *chain, join])), len(sources))
    for name in cluster.list_workers():
        graph = build_uniform_graph(build_layers(8, depth=8), payload_size=150_000, duration_s=0.1)
        scenario.wait_for_commits(scenario.submit_graph(graph), 4)
        process = cluster.get_process(name)
        if method == "drain":
            cluster.run_command("drain", name)
        else:
            cluster.signal_nodes([name], signal.SIGTERM)
        wait_until(lambda process=process: process.is_drained)
        cluster.start_nodes([name])
    counts = scenario.assert_promises(expects_single_execution=True)
    assert (counts["runs completed"], counts["outputs restored"]) == (5, 0)


@pytest.mark.parametrize("fault", [faults.kill_half_of_workers, faults.pause_worker])
def test_full_payloads_under_a_tight_memory_limit(start_scenario, fault):
    scenario = start_scenario(memory_limit=48 << 20)
    graph = build_uniform_graph(build_reduction(12), payload_size=30_000_000, duration_s=0.1)
    graph.tasks[-1].payload_size, graph.tasks[-1].barrier = 60_000_000, "end"
    scenario.wait_for_commits(scenario.submit_graph(graph), 8)
    fault(scenario.cluster, faults.create_fixed_generator(duration_s=3.5))
    scenario.release_barrier("end")
    faults.kill_leader(scenario.cluster, faults.create_fixed_generator(duration_s=0.3))
    assert scenario.assert_promises()["runs completed"] == 1


def test_draining_workers_find_the_only_worker_that_is_not_draining(start_scenario):
    scenario = start_scenario(workers=20, patches=[patches.extend_silence_limit])
    cluster = scenario.cluster
    inputs = [Task([], 6_000) for _ in range(300)] + [Task([0], barrier="last")]
    run = scenario.submit_graph(Graph([*inputs, Task(list(range(len(inputs))))]))
    scenario.wait_for_commits(run, 300)
    initial_workers = cluster.list_workers()
    cluster.add_workers(1)
    scenario.wait_for_workers()
    processes = list(map(cluster.get_process, initial_workers))
    cluster.signal_nodes(initial_workers, signal.SIGTERM)
    wait_until(lambda: sum(not process.is_drained for process in processes) <= 1)
    scenario.release_barrier("last")
    assert scenario.wait_for_run(run) == "completed"
    assert scenario.assert_promises(expects_single_execution=True)["outputs restored"] == 0
