"""The delays that silent workers cause, on the fake clock. See journal/bugs/K69-*.md."""

import pytest

from tests.faults.harness.graphs import build_chain, build_fan_in, build_fork_join
from tests.faults.harness.time_bound import DEFAULT_MARGIN_S
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run
from tests.simulation.workload import Behavior

TASK_DURATION_S = 0.1
TIMEOUT_S = 100
# The documented 2 s of silence, one check interval of the leader, and the work of these runs.
MAX_DELAY_S = 3.5


def measure_remaining_s(system, get_record):
    start_time = system.clock.now
    if not system.clock.run_until(lambda: get_record().status.is_final, TIMEOUT_S):
        raise TimeoutError(f"the run is unfinished after {TIMEOUT_S=}")
    return system.clock.now - start_time


def measure_mismatch_s(stop_worker):
    """Return how long a run takes to fail after the holder of a random, read output has stopped."""
    system = start_fault_free_system(0)
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        get_record = submit_run(system, build_chain(2), TASK_DURATION_S, "user")
        system.workloads[get_record().header.run_id].tasks[0].behavior = Behavior.NONDETERMINISTIC
        system.clock.run_until(lambda: get_record().outputs[0], TIMEOUT_S)
        stop_worker(system.workers[get_record().outputs[0].holder])
        duration_s = measure_remaining_s(system, get_record)
    if get_record().failure.failure.kind != "digest_mismatch":
        raise RuntimeError(f"unexpected failure={get_record().failure}")
    return duration_s


def test_mismatch_fails_a_run_at_once_after_the_exit_of_the_holder():
    assert measure_mismatch_s(lambda worker: worker.kill(closes_connections=True)) < 1


def test_mismatch_fails_a_run_after_the_documented_wait_for_a_silent_holder():
    assert 12 <= measure_mismatch_s(lambda worker: worker.process.pause(TIMEOUT_S)) < 18


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K69: the holder has 12 s to return")
def test_mismatch_fails_a_run_within_the_time_bound_of_the_harness():
    duration_s = measure_mismatch_s(lambda worker: worker.process.pause(TIMEOUT_S))
    assert duration_s < DEFAULT_MARGIN_S + 3 * 2 * TASK_DURATION_S


def measure_run_after_loss_of_idle_machine(seed):
    system = start_fault_free_system(seed)
    with patch_global_state(system, seed):
        for index in range(12):
            system.start_worker(f"lost:{index + 1}")
        system.clock.run_for(8)
        for worker in system.list_live_workers():
            if worker.node.startswith("lost:"):
                worker.process.pause(TIMEOUT_S)
        get_record = submit_run(system, build_fork_join(28), TASK_DURATION_S, "user")
        return measure_remaining_s(system, get_record)


def test_idle_workers_of_a_lost_machine_cost_one_silence_timeout():
    assert max(map(measure_run_after_loss_of_idle_machine, range(10))) < MAX_DELAY_S


@pytest.mark.parametrize(
    "pause_count",
    [
        2,
        pytest.param(
            3,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K73: two pauses look like congestion"
            ),
        ),
    ],
)
def test_consecutive_pauses_of_5_s_are_detected(pause_count):
    system = start_fault_free_system(0)
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        submit_run(system, [[]] * 1000, 0.4, "user")
        (leader,) = system.shard.get_leaders()
        for worker in system.list_live_workers()[:pause_count]:
            system.clock.run_for(0.2)
            worker.process.pause(5)
            system.clock.run_for(5)
    assert leader.application.gateway.suspicion_count == pause_count


def test_holder_that_answers_no_probe_is_released_also_among_many_shards():
    system = start_fault_free_system(0)
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        (leader,) = system.shard.get_leaders()
        leader.application.gateway._get_shards = lambda: [[]] * 48
        get_record = submit_run(system, build_fan_in(16), 0.5, "user", durations_s={0: 60})
        system.clock.run_for(3)
        owner_id = get_record().assignments[0].owner
        holder_id = min({item.holder for item in get_record().outputs if item} - {owner_id})
        for worker_id in owner_id, holder_id:
            system.workers[worker_id].process.pause(TIMEOUT_S)
        assert system.clock.run_until(lambda: holder_id in get_record().released_holders, 6)


def test_three_late_machines_exclude_all_silent_ones_from_placement():
    system = start_fault_free_system(0)
    for index in range(12):
        system.start_worker(f"further-{index}:1")
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        get_record = submit_run(system, [[]] * 16, 60, "user")
        system.clock.run_for(1)
        owner_ids = sorted({item.owner for item in get_record().assignments.values()})
        idle_ids = sorted(system.workers.keys() - owner_ids)
        for worker_id in owner_ids[:3] + idle_ids[2:]:
            system.workers[worker_id].process.pause(TIMEOUT_S)
        system.clock.run_for(MAX_DELAY_S)
        new_owner_ids = {item.owner for item in get_record().assignments.values()}
        assert new_owner_ids <= {*owner_ids[3:], *idle_ids[:2]}
