"""Tasks leave a slow worker, and return when it has recovered. Speeds never break a promise."""

import contextlib
from collections import Counter

import pytest

from tests.simulation.slow_workers import MeasuredWorker, simulate_erratic_speeds, use_worker_class
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import (
    SLOTS_PER_WORKER,
    WORKER_COUNT,
    start_fault_free_system,
    submit_run,
)
from tests.simulation.test_scheduling import measure_duration_s

SLOT_COUNT = WORKER_COUNT * SLOTS_PER_WORKER
FAST_SLOT_COUNT = SLOT_COUNT - SLOTS_PER_WORKER


@pytest.fixture(params=range(3))
def system(request):
    with contextlib.ExitStack() as stack:
        stack.enter_context(use_worker_class(MeasuredWorker))
        system = start_fault_free_system(request.param)
        stack.enter_context(patch_global_state(system, request.param))
        system.clock.run_for(5)
        yield system


def build_chains(chain_count, step_count):
    steps = [[index] for index in range(chain_count * (step_count - 1))]
    return [[]] * chain_count + steps


def count_executions(system, worker, shape, task_duration_s):
    """Return the tasks of one run that `worker` executes, and the run's duration."""
    start_count = worker.dispatcher.executed_task_count
    duration_s = measure_duration_s(system, submit_run(system, shape, task_duration_s, "user"))
    return worker.dispatcher.executed_task_count - start_count, duration_s


@pytest.mark.parametrize("resource", ["cpu", "downlink", "uplink"])
def test_slow_worker_gets_no_task_until_it_recovers(system, resource):
    worker, shape = system.list_live_workers()[0], build_chains(SLOT_COUNT, 2)
    if resource == "cpu":
        worker.cpu_speed = 0.2
    else:
        worker.link_rates[resource] //= 10
        worker.peak_rates[resource].reset_rate(worker.link_rates[resource])
    system.clock.run_for(3)
    assert worker.scheduler.state.speed.slow_resources == (resource,)
    assert count_executions(system, worker, shape, 0.2)[0] == 0
    worker.cpu_speed, worker.link_rates = 1.0, system.list_live_workers()[1].link_rates
    system.clock.run_for(12)
    assert count_executions(system, worker, shape, 0.2)[0] > 0


def test_successors_leave_a_worker_that_has_become_slow(system):
    get_record = submit_run(system, build_chains(FAST_SLOT_COUNT, 50), 0.2, "user")
    system.clock.run_for(1)
    worker = max(system.list_live_workers(), key=lambda x: len(x.scheduler.state.slot_holders))
    worker.cpu_speed = 0.1
    # The chains take 10 s, and one slow task 2 s. Those that stayed would take 90 s.
    assert measure_duration_s(system, get_record) < 15


def test_waiting_tasks_leave_a_worker_that_has_become_slow(system):
    get_record = submit_run(system, [[]] * 12 * SLOT_COUNT, 0.3, "user")
    system.clock.run_for(0.2)
    system.list_live_workers()[0].cpu_speed = 0.1
    # The fast workers need 4.8 s for all tasks. A second round of slow tasks would end after 6.3 s.
    assert measure_duration_s(system, get_record) < 5.5


def test_large_batch_still_uses_a_slow_worker(system):
    worker = system.list_live_workers()[0]
    worker.cpu_speed = 0.5
    system.clock.run_for(3)
    task_count, duration_s = count_executions(system, worker, [[]] * 60 * FAST_SLOT_COUNT, 1.0)
    # It can take a seventh of the tasks, which gives 51.4 s instead of 60 s.
    assert task_count > 80 and duration_s < 55


def test_task_leaves_a_worker_whose_executor_does_not_start(system):
    system.list_live_workers()[0].start_delay_s = 60
    assert measure_duration_s(system, submit_run(system, [[]] * SLOT_COUNT, 0.2, "user")) < 2.5
    [workload] = system.workloads.values()
    assert [task.execution_count for task in workload.tasks] == [1] * SLOT_COUNT


def test_task_stays_while_every_executor_starts_late(system):
    for worker in system.list_live_workers():
        worker.start_delay_s = 8
    assert measure_duration_s(system, submit_run(system, [[]] * 6, 0.2, "user")) < 8.5
    assert not system.counters["moved late starts"]


def test_erratic_speeds_break_no_promise():
    counters = sum(map(simulate_erratic_speeds, range(20)), Counter())
    assert counters["slow verdicts"] > 10 and counters["link probes"] > 10
    assert counters["moved late starts"] > 0
