"""Homes and collectors of the production scheduler, with and without faults, on the fake clock."""

import contextlib
from collections import Counter

import pytest

from caravel.protocol.limits import MIB
from caravel.store.leader.hints import homes
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.placement import Placer
from tests.faults.harness.graphs import build_fan_in, build_stencil
from tests.simulation.promises import PromiseChecker
from tests.simulation.runner import SimulatedRunner
from tests.simulation.slow_workers import MeasuredWorker, use_worker_class
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run
from tests.simulation.workload import Behavior

TIMEOUT_S = 120
JOIN_INPUT_COUNT = 24
# Eight inputs end early, eight later, and the last ones much later.
STAGGERED_DURATIONS_S = {index: [0.2, 3.0, 9.0][index % 3] for index in range(JOIN_INPUT_COUNT)}


@pytest.fixture
def start_system():
    def start_checked_system(worker_count=4, slot_count=8, memory_limit=None):
        system = start_fault_free_system(0, memory_limit)
        stack.enter_context(patch_global_state(system, 0))
        for worker in system.list_live_workers():
            worker.kill(closes_connections=True)
        system.slot_count, system.validates_workers = slot_count, True
        system.checker = PromiseChecker(system)
        for index in range(worker_count):
            system.start_worker(f"host-{index}:1")
        system.clock.run_for(5)
        return system

    with contextlib.ExitStack() as stack:
        yield start_checked_system


@pytest.fixture
def missing_counts(monkeypatch):
    """By task index: the inputs that its last worker lacked when it asked for them."""
    counts, fetch_inputs = {}, SimulatedRunner.fetch_inputs

    def count_and_fetch(runner, spec, *arguments):
        counts[spec.task_index] = sum(not runner._is_local(spec.run_id, x) for x in spec.inputs)
        return fetch_inputs(runner, spec, *arguments)

    monkeypatch.setattr(SimulatedRunner, "fetch_inputs", count_and_fetch)
    return counts


def build_merged_chains(group_count, length=3):
    """Return groups of eight chains and their merge, in depth-first order, and a last merge."""
    shape, merge_indices = [], []
    for _ in range(group_count):
        chain_ends = []
        for _ in range(8):
            shape += [[], *[[len(shape) + step] for step in range(length - 1)]]
            chain_ends.append(len(shape) - 1)
        merge_indices.append(len(shape))
        shape.append(chain_ends)
    return [*shape, merge_indices]


def list_workers(system, run_id):
    """Return the worker of each task's latest execution."""
    return [task.latest_execution[1] for task in system.workloads[run_id].tasks]


def wait_for_completion(system, get_record):
    """Also wait until no worker reserves memory for a join."""
    run_id = get_record().header.run_id
    assert system.clock.run_until(lambda: system.checker.is_finished(run_id), TIMEOUT_S)
    assert system.checker.statuses[run_id] == "completed"
    assert system.clock.run_until(lambda: not any(measure_reservations(system).values()), 15)


def measure_reservations(system):
    workers = system.list_live_workers()
    return {worker: worker.scheduler.state.collections.reserved_size for worker in workers}


def find_collector(system):
    [collector] = [worker for worker, size in measure_reservations(system).items() if size]
    return collector


def submit_staggered_join(system, output_size=4 * MIB):
    shape, options = build_fan_in(JOIN_INPUT_COUNT), {"durations_s": STAGGERED_DURATIONS_S}
    return submit_run(system, shape, 0.1, "user", output_size=output_size, **options)


def test_each_group_runs_on_one_worker(start_system):
    system = start_system()
    durations_s = {index: 0.1 + 0.03 * (index % 7) for index in range(100)}
    shape = build_merged_chains(4)
    get_record = submit_run(system, shape, 0.2, "user", output_size=MIB, durations_s=durations_s)
    wait_for_completion(system, get_record)
    workers = list_workers(system, get_record().header.run_id)
    assert [len(set(workers[start : start + 25])) for start in range(0, 100, 25)] == [1] * 4
    assert len(set(workers)) == 4


@pytest.mark.parametrize("output_size", [700, 8 * MIB])
@pytest.mark.parametrize("slot_count", [2, 4])
def test_stencil_uses_a_slot_per_tile_on_small_workers(start_system, slot_count, output_size):
    system, stage_count = start_system(64 // slot_count, slot_count), 12
    get_record = submit_run(system, build_stencil(32, stage_count), 0.25, "user", 0, output_size)
    assert system.clock.run_until(lambda: get_record().status == "completed", TIMEOUT_S)
    duration_s = get_record().finished_at - get_record().submitted_at
    assert duration_s < 1.5 * stage_count * 0.25


def test_groups_of_a_lost_worker_get_new_homes_as_groups(start_system):
    system = start_system()
    get_record = submit_run(system, build_merged_chains(4), 1.0, "user", output_size=MIB)
    run_id = get_record().header.run_id
    system.clock.run_for(2.5)
    system.workers[list_workers(system, run_id)[0]].kill(closes_connections=True)
    for node in "new-0:1", "new-1:1":
        system.start_worker(node)
    wait_for_completion(system, get_record)
    assert {task.execution_count for task in system.workloads[run_id].tasks[:24]} == {2}
    assert len(set(list_workers(system, run_id)[:25])) == 1


def test_join_whose_inputs_are_all_on_one_worker_gets_no_collector(start_system, monkeypatch):
    system, messages = start_system(worker_count=1), []
    monkeypatch.setattr(Placer, "choose_collector", lambda _, message: messages.append(message))
    shape = build_merged_chains(4, length=1)
    wait_for_completion(system, submit_run(system, shape, 0.1, "user", output_size=4 * MIB))
    assert not messages


def test_merge_stays_with_its_inputs_when_its_group_has_another_home(start_system):
    system, shape = start_system(worker_count=3), []

    def add_subtree(height):
        shape.append([add_subtree(height - 1) for _ in range(4)] if height else [])
        return len(shape) - 1

    add_subtree(4)  # Four joins of height 2 form one group.
    get_record = submit_run(system, shape, 0.1, "user", output_size=2 * MIB)
    wait_for_completion(system, get_record)
    workers = list_workers(system, get_record().header.run_id)
    assert len(set(workers)) == 3
    for worker, inputs in zip(workers, shape, strict=True):
        assert not inputs or worker in [workers[index] for index in inputs]


def test_collector_reserves_the_inputs_of_its_join(start_system, missing_counts):
    system = start_system()
    get_record = submit_staggered_join(system)
    system.clock.run_for(1)
    load = measure_load(find_collector(system).scheduler.state, system.clock.now)
    assert load.stored_size >= 16 * 4 * MIB and load.expected_size >= 8 * 4 * MIB
    wait_for_completion(system, get_record)
    assert missing_counts[JOIN_INPUT_COUNT] <= 8


def test_narrow_join_of_remote_inputs_has_a_collector(start_system, missing_counts):
    system, shape = start_system(), build_merged_chains(4, length=1)
    durations_s = {8: 0.1, 17: 1.0, 26: 2.0, 35: 3.0}
    get_record = submit_run(system, shape, 0.5, "user", 0, 4 * MIB, durations_s)
    system.clock.run_for(1.2)
    collector = find_collector(system)
    assert len(collector.scheduler.state.runs[get_record().header.run_id].fetched_indices) <= 1
    wait_for_completion(system, get_record)
    assert missing_counts[len(shape) - 1] <= 1


@pytest.mark.parametrize("fault", ["kill", "pause", "drain"])
def test_join_gets_another_collector(start_system, missing_counts, fault):
    system = start_system(worker_count=6)
    get_record = submit_staggered_join(system)
    system.clock.run_for(0.6)
    collector = find_collector(system)
    if fault == "kill":
        collector.kill(closes_connections=True)
    elif fault == "pause":
        collector.process.pause(12)
    else:
        collector.process.run_step(collector.start_drain)
    wait_for_completion(system, get_record)
    assert list_workers(system, get_record().header.run_id)[-1] != collector.worker_id
    assert missing_counts[JOIN_INPUT_COUNT] <= 8


def test_join_leaves_a_collector_that_has_become_slow(start_system, missing_counts):
    with use_worker_class(MeasuredWorker):
        system = start_system(worker_count=6)
    get_record = submit_staggered_join(system)
    system.clock.run_for(0.6)
    (collector := find_collector(system)).cpu_speed = 0.5
    system.clock.run_for(3)
    assert collector.scheduler.state.speed.slow_resources == ("cpu",)
    wait_for_completion(system, get_record)
    assert list_workers(system, get_record().header.run_id)[-1] != collector.worker_id
    assert missing_counts[JOIN_INPUT_COUNT] <= 8


def test_new_leader_has_a_collector_chosen_again(start_system, missing_counts):
    system = start_system()
    get_record = submit_staggered_join(system)
    run_id = get_record().header.run_id
    system.clock.run_for(0.5)
    find_collector(system)
    [leader] = system.shard.get_leaders()
    leader.crash()
    assert system.clock.run_until(lambda: not any(measure_reservations(system).values()), 5)
    assert system.clock.run_until(lambda: any(measure_reservations(system).values()), 5)
    assert system.clock.run_until(lambda: system.checker.is_finished(run_id), TIMEOUT_S)
    assert system.checker.statuses[run_id] == "completed"
    assert missing_counts[JOIN_INPUT_COUNT] <= 8


def test_join_that_exceeds_every_workers_memory_completes(start_system):
    system = start_system(memory_limit=128 * MIB)
    get_record = submit_staggered_join(system, output_size=12 * MIB)
    system.clock.run_for(5)
    assert find_collector(system).data_plane.store.memory.used_size <= 128 * MIB
    wait_for_completion(system, get_record)


def test_collected_inputs_may_be_replaced_by_returned_graphs(start_system):
    system = start_system()
    get_record = submit_staggered_join(system)
    workload = system.workloads[get_record().header.run_id]
    draw_returned_graph = workload.draw_returned_graph

    def draw_deterministic_graph(random, parent):
        graph, digest = draw_returned_graph(random, parent)
        for task in parent.returned_graphs[digest]:
            task.behavior, task.output_size = Behavior.DETERMINISTIC, 4 * MIB
        return graph, digest

    workload.draw_returned_graph = draw_deterministic_graph
    for task in workload.tasks[1:JOIN_INPUT_COUNT:3]:
        task.behavior = Behavior.RETURNS_GRAPH
    system.clock.run_for(8)
    fetched_indices = find_collector(system).scheduler.state.runs[workload.run_id].fetched_indices
    assert max(fetched_indices) > JOIN_INPUT_COUNT
    wait_for_completion(system, get_record)


def test_results_of_short_tasks_are_saved_over_many_links(start_system):
    system = start_system()
    for _ in range(2):  # The first run measures the function.
        get_record = submit_run(system, [[]] * 16, 0.002, "user", output_size=30 * MIB)
        wait_for_completion(system, get_record)
    assert max(Counter(list_workers(system, get_record().header.run_id)).values()) <= 5


def test_announcement_of_a_join_reads_a_bounded_number_of_inputs(start_system, monkeypatch):
    monkeypatch.setattr(homes, "MAX_SAMPLED_INPUT_COUNT", 10)
    system, indices, find_worker = start_system(), [], homes.RunHomes._find_expected_worker
    monkeypatch.setattr(
        homes.RunHomes, "_find_expected_worker", lambda *x: indices.append(x[1]) or find_worker(*x)
    )
    wait_for_completion(system, submit_run(system, build_fan_in(100), 0.1, "user"))
    assert 0 < len(indices) <= 20
