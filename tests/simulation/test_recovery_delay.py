"""What a worker's loss costs a run beyond its recomputation, on the fake clock."""

import pytest

from tests.faults.harness.graphs import build_chain, build_fork_join, build_reduction
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import TIMEOUT_S, start_fault_free_system, submit_run

TASK_DURATION_S = 0.5


@pytest.fixture
def system():
    system = start_fault_free_system(0)
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        yield system


def measure_remaining_s(system, get_record):
    start_time = system.clock.now
    assert system.clock.run_until(lambda: get_record().status == "completed", TIMEOUT_S)
    return system.clock.now - start_time


def test_lost_subtree_is_recomputed_on_all_workers(system):
    holder, *peers = system.list_live_workers()
    for peer in peers:
        peer.kill(closes_connections=True)
    get_record = submit_run(system, build_reduction(32, arity=2), TASK_DURATION_S, "user")
    assert system.clock.run_until(lambda: all(get_record().outputs[:-1]), TIMEOUT_S)
    holder.kill(closes_connections=True)
    for node in system.worker_nodes:
        system.start_worker(node)
    # The 63 tasks take at least 7 task durations on four workers, and 17 on one.
    assert measure_remaining_s(system, get_record) < 11 * TASK_DURATION_S


def test_cached_copy_replaces_a_lost_output(system):
    get_record = submit_run(system, build_fork_join(64), TASK_DURATION_S, "user")
    assert system.clock.run_until(lambda: any(get_record().outputs[1:]), TIMEOUT_S)
    system.workers[get_record().outputs[0].holder].kill(closes_connections=True)
    for node in "new-0:1", "new-1:1":
        system.start_worker(node)
    measure_remaining_s(system, get_record)
    assert get_record().outputs[0].generation == 1
    assert system.workloads[get_record().header.run_id].tasks[0].execution_count == 1


def test_takeover_waits_briefly_for_a_released_holder(system):
    get_record = submit_run(system, build_chain(3), TASK_DURATION_S, "user")
    assert system.clock.run_until(lambda: get_record().outputs[1], TIMEOUT_S)
    system.workers[get_record().outputs[1].holder].process.pause(TIMEOUT_S)
    assert system.clock.run_until(lambda: get_record().released_holders, TIMEOUT_S)
    assert measure_remaining_s(system, get_record) < 3 * TASK_DURATION_S + 0.9


@pytest.mark.parametrize("input_count", [12, 40], ids=["narrow", "wide"])
def test_input_that_was_prefetched_for_a_join_is_not_recomputed(system, input_count):
    shape = [*[[]] * input_count, list(range(input_count))]
    get_record = submit_run(system, shape, TASK_DURATION_S, "user", durations_s={0: 10})
    system.clock.run_for(5)
    record = get_record()
    [leader] = system.shard.get_leaders()
    hints = leader.application.gateway.hints.get_run_hints(record.header.run_id)
    holders = {output.holder for output in record.outputs if output}
    holders -= {record.assignments[0].owner, *hints.homes.collectors.values()}
    system.workers[min(holders)].kill(closes_connections=True)
    measure_remaining_s(system, get_record)
    assert any(item.generation for item in get_record().outputs)
    assert {task.execution_count for task in system.workloads[record.header.run_id].tasks} == {1}
