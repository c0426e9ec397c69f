"""The slowdown of a small run while another user fills the cluster, on the fake clock."""

import random
from types import SimpleNamespace

import pytest

from caravel.protocol.client_messages import RunStatus
from caravel.raft.replication import FlowLimits
from caravel.store.commands import AddRun
from caravel.worker.scheduling import assignment, policy
from caravel.worker.scheduling.dispatcher import Dispatcher
from tests.faults.harness.graphs import build_chain, build_fan_in, build_fork_join, build_layers
from tests.simulation.system_scenario import System, patch_global_state
from tests.simulation.workload import Behavior, Task, Workload

WORKER_COUNT = 4
SLOTS_PER_WORKER = 4
MAX_SLOWDOWN = 2
# The mean of release 0.1.0 without spreading. The mutant below is slower than `MAX_SLOWDOWN`.
MAX_MEAN_LAYERS_SLOWDOWN = 1.935
TIMEOUT_S = 30
SEEDS = range(10)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("shape", "task_duration_s", "idle_duration_s"),
    [
        (build_layers(6, 5, random.Random(0)), 0.4, 2.0),
        (build_chain(30), 0.1, 3.0),
        (build_fork_join(28), 0.4, 1.6),
    ],
    ids=["layers", "chain", "fork_join"],
)
def test_small_run_takes_at_most_twice_its_idle_time(shape, task_duration_s, idle_duration_s, seed):
    slowdown = measure_small_run(shape, task_duration_s, seed) / idle_duration_s
    print(f"{slowdown=:.2f}")
    assert 1 <= slowdown <= MAX_SLOWDOWN


def test_missing_slot_reservation_exceeds_the_limit(monkeypatch):
    monkeypatch.setattr(Dispatcher, "_is_slot_reserved", lambda *_: False)
    assert measure_small_run(build_chain(30), 0.1, seed=0) / 3.0 > MAX_SLOWDOWN


def test_spreading_an_urgent_fan_out_shortens_the_small_run(monkeypatch):
    def measure_total_duration():
        shape = build_layers(6, 5, random.Random(0))
        return sum(measure_small_run(shape, 0.4, seed) for seed in SEEDS)

    duration_s, idle_duration_s = measure_total_duration(), 2.0 * len(SEEDS)
    assert duration_s / idle_duration_s < MAX_MEAN_LAYERS_SLOWDOWN
    monkeypatch.setattr(assignment, "_count_free_slots", lambda *_: SLOTS_PER_WORKER)
    monkeypatch.setattr(policy, "MOVE_COST_FACTOR", 100.0)
    assert duration_s < measure_total_duration()


@pytest.mark.parametrize("seed", SEEDS)
def test_staged_run_waits_once_for_long_tasks_of_equal_duration(seed):
    system, long_task_s, width = start_fault_free_system(seed), 3.0, 6
    shape = [[]] * width
    for start in range(0, 9 * width, width):
        shape += [range(start, start + width)] * width
    with patch_global_state(system, seed):
        system.clock.run_for(5)
        submit_run(system, [[]] * 300, long_task_s, "heavy")
        system.clock.run_for(1)
        get_record = submit_run(system, shape, 0.05, "light", output_size=8)
        assert system.clock.run_until(lambda: get_record().status is RunStatus.COMPLETED, TIMEOUT_S)
    # One wait of 2 s, and at most 3 s if the tasks then run in a single slot.
    assert get_record().finished_at - get_record().submitted_at < 2 * long_task_s


def measure_small_run(shape, task_duration_s, seed):
    """Return the simulated seconds from the small run's submission to its completion."""
    system = start_fault_free_system(seed)
    clock = system.clock
    with patch_global_state(system, seed):
        clock.run_for(5)
        get_large_record = submit_run(system, build_fan_in(8_000), 0.4, "heavy")
        commit_count = 5 * WORKER_COUNT * SLOTS_PER_WORKER
        assert clock.run_until(
            lambda: sum(map(bool, get_large_record().outputs)) >= commit_count, TIMEOUT_S
        )
        get_small_record = submit_run(system, shape, task_duration_s, "light")
        assert clock.run_until(lambda: get_small_record().status is RunStatus.COMPLETED, TIMEOUT_S)
    return get_small_record().finished_at - get_small_record().submitted_at


def start_fault_free_system(seed, memory_limit=None):
    system = System(seed)
    system.memory_limit = memory_limit
    shard = system.shard
    shard.create_replicas(3)
    shard.disk_latency_s, shard.slow_sync_rate = 0.005, 0
    shard.snapshot_interval, shard.flow_limits = 10_000, FlowLimits()
    for network in (system.network, shard.network):
        network.stop_faults()
        network.latency_s = 0.0005
    system.worker_nodes = [f"machine-{index}:1" for index in range(WORKER_COUNT)]
    system.slot_count, system.validates_workers = SLOTS_PER_WORKER, False
    system.fetch_latency_s, system.collection_rate, system.is_memory_scarce = 0.002, 0, False
    # PromiseChecker reads all 8,001 tasks at each entry. tests/faults checks these runs' promises.
    system.checker = SimpleNamespace(check_entry=lambda *_: None, check_execution=lambda _: None)
    system.start_nodes()
    return system


def submit_run(system, shape, task_duration_s, user, priority=0, output_size=700, durations_s=None):
    """Wait until the run is saved, and return a function that reads its record."""
    tasks = [
        Task(index, sorted(inputs), Behavior.DETERMINISTIC, False, output_size, task_duration_s)
        for index, inputs in enumerate(shape)
    ]
    for index, duration_s in (durations_s or {}).items():
        tasks[index].duration_s = duration_s
    workload = Workload(system.clock.random, tasks, user)
    workload.header.priority = priority
    system.workloads[workload.run_id] = workload
    receipts = [
        replica.application.store_blob(workload.code_blob_id) for replica in system.shard.replicas
    ]
    (leader,) = system.shard.get_leaders()
    slot_count = WORKER_COUNT * SLOTS_PER_WORKER
    operation = AddRun(workload.header, workload.build_plan(), slot_count, receipts, None)
    outcomes = []
    leader.process.run_step(leader.application.execute_operation, operation, outcomes.append)
    assert system.clock.run_until(lambda: outcomes == [workload.run_id], TIMEOUT_S)
    return lambda: leader.application.get_record(workload.run_id)
