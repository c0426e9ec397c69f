"""A load that gets slots only by suspending tasks that wait for a barrier, under faults."""

import contextlib
import signal

import psutil

import caravel
from tests.faults.harness import faults
from tests.faults.harness.graphs import build_uniform_graph
from tests.faults.harness.load import LoadSettings
from tests.faults.harness.scenario import RUN_TIMEOUT_S, wait_for_progress
from tests.support import list_live_processes, wait_until

WORKER_COUNT, SLOT_COUNT = 3, 6
LOAD = LoadSettings(concurrency=2, rate=4, run_timeout_s=RUN_TIMEOUT_S)


def submit_blocked_run(scenario, task_count, barrier, priority):
    graph = build_uniform_graph([[]] * task_count, payload_size=150_000, barrier=barrier)
    return scenario.submit_graph(graph, priority=priority)


def fill_slots(scenario):
    run = submit_blocked_run(scenario, 2 * SLOT_COUNT, "long", priority=-1)
    wait_for_full_slots(scenario, run)
    return run


def wait_for_full_slots(scenario, run):
    with caravel.connect(scenario.cluster.cluster_file) as client:
        wait_until(lambda: len(client.get_run(run[1]).list_running_tasks()) >= SLOT_COUNT)


@contextlib.contextmanager
def hold_suspensions(scenario, load, barrier):
    """Yield stopped executors, whose slots an urgent run keeps until `barrier` is released.

    Afterwards the short runs of `load` must get slots again. The urgent run need not: its tasks
    have become as long as the body, and may suspend only tasks with twice that much credit.
    """

    def list_stopped_processes():
        processes = []
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                is_executor = "caravel.executor.templates" in process.cmdline()
                if is_executor and process.status() == psutil.STATUS_STOPPED:
                    processes.append(process)
        return processes

    submit_blocked_run(scenario, WORKER_COUNT, barrier, priority=1)
    yield wait_until(list_stopped_processes, RUN_TIMEOUT_S)
    scenario.release_barrier(barrier)
    wait_for_progress(load, run_count=3)


def complete_runs(scenario):
    scenario.release_barrier("long")
    assert set(map(scenario.wait_for_run, scenario.runs)) == {"completed"}


def test_suspended_tasks_survive_a_pause_an_election_kills_and_a_drain(start_scenario):
    scenario = start_scenario(workers=WORKER_COUNT)
    cluster, names = scenario.cluster, scenario.cluster.list_workers()
    long_run = fill_slots(scenario)
    with scenario.apply_load(LOAD) as load:
        with hold_suspensions(scenario, load, "pause"), faults.keep_paused(cluster, names[:1]):
            cluster.stop_nodes(leader_names := [cluster.find_leader(0)])
            cluster.start_nodes(leader_names)
            wait_for_progress(load, run_count=3)
        with hold_suspensions(scenario, load, "kill") as processes:
            cluster.stop_nodes(names)
            wait_until(lambda: not list_live_processes(processes))
            cluster.start_nodes(names)
        wait_for_full_slots(scenario, long_run)
        with hold_suspensions(scenario, load, "drain"):
            cluster.signal_nodes(names, signal.SIGTERM)
            scenario.release_barrier("long")
            scenario.release_barrier("drain")
            cluster.wait_until_ready(cluster.add_workers(1))
            wait_until(lambda: not any(cluster.get_process(x).is_alive for x in names), 120)
        complete_runs(scenario)
    scenario.assert_promises()


def test_suspended_tasks_survive_a_partition(start_scenario):
    scenario = start_scenario(workers=WORKER_COUNT, uses_network=True)
    fill_slots(scenario)
    with scenario.apply_load(LOAD) as load:
        with hold_suspensions(scenario, load, "partition"):
            generator = faults.create_fixed_generator(3, lambda: wait_for_progress(load, 3))
            faults.separate_workers_from_store(scenario.cluster, generator)
        complete_runs(scenario)
    scenario.assert_promises()
