"""Small runs beside long tasks in every slot, with the real thresholds, on the fake clock."""

import contextlib
import itertools
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from caravel.protocol.limits import MIB
from caravel.worker.scheduling.suspensions import Suspender
from tests.faults.harness.graphs import build_fork_join
from tests.simulation.suspension_scenario import accept_suspensions, simulate_suspensions
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import (
    SLOTS_PER_WORKER,
    WORKER_COUNT,
    start_fault_free_system,
    submit_run,
)
from tests.simulation.workload import Workload

SLOT_COUNT = WORKER_COUNT * SLOTS_PER_WORKER
LONG_TASK_S = 30
CHAINS = [[]] * 6 + [[index] for index in range(24)]


@pytest.fixture
def system():
    with accept_suspensions():
        system = start_fault_free_system(0, memory_limit=1024 * MIB)
        system.validates_workers = True
        with patch_global_state(system, 0):
            system.clock.run_for(5)
            yield system


def start_run(system, shape, duration_s, user, priority=0, **template_fields):
    """Each user and duration has its own function, and so its own estimate."""
    build_template = Workload._build_template

    def build_own_template(workload, task, blob_id):
        name = f"{user} {duration_s}".encode()
        return replace(
            build_template(workload, task, blob_id), function_blob_id=name, **template_fields
        )

    with patch.object(Workload, "_build_template", build_own_template):
        return submit_run(system, shape, duration_s, user, priority, output_size=8)


def measure_duration_s(system, get_record):
    assert system.clock.run_until(lambda: get_record().finished_at, 400)
    return get_record().finished_at - get_record().submitted_at


def fill_slots(system, task_count=SLOT_COUNT, **options):
    get_record = start_run(system, [[]] * task_count, LONG_TASK_S, "batch", **options)
    system.clock.run_for(3)
    return get_record


@contextlib.contextmanager
def forbid_oversubscription(system):
    def check_workers():
        if is_active:
            assert all(x.scheduler.state.free_slot_count >= 0 for x in system.list_live_workers())
            system.clock.call_later(0.05, check_workers)

    is_active = True
    check_workers()
    yield
    is_active = False


@pytest.mark.parametrize("wave_count", [1, 3])
@pytest.mark.parametrize(
    ("shape", "user", "options"),
    [
        (CHAINS, "analyst", {}),
        (CHAINS, "batch", {}),
        (CHAINS, "analyst", {"cpu_count": 3}),
        (CHAINS, "analyst", {"memory_size": 300 * MIB}),
        ([[]] * 64, "analyst", {}),
        ([[]] * 300, "batch", {"priority": 1}),
        (build_fork_join(32), "analyst", {}),
    ],
    ids=["chains", "same user", "cpus", "memory", "wide", "priority", "fork and join"],
)
def test_small_run_takes_about_its_idle_time(system, wave_count, shape, user, options):
    idle_s = measure_duration_s(system, start_run(system, shape, 0.1, user, **options))
    get_long_record = fill_slots(system, wave_count * SLOT_COUNT)
    with forbid_oversubscription(system):
        duration_s = measure_duration_s(system, start_run(system, shape, 0.1, user, **options))
    assert duration_s < 1.5 * idle_s
    max_long_s = wave_count * LONG_TASK_S + duration_s + 1
    assert measure_duration_s(system, get_long_record) < max_long_s
    tasks = [task for workload in system.workloads.values() for task in workload.tasks]
    assert {task.execution_count for task in tasks} == {1}


@pytest.mark.parametrize(
    ("long_options", "user", "small_options"),
    [
        ({"is_preemptible": False}, "analyst", {}),
        ({"priority": 1}, "batch", {}),
        ({"memory_size": 250 * MIB}, "analyst", {"memory_size": 100 * MIB}),
    ],
    ids=["not preemptible", "higher priority", "no memory for both"],
)
def test_small_run_waits(system, long_options, user, small_options):
    fill_slots(system, **long_options)
    assert measure_duration_s(system, start_run(system, CHAINS, 0.1, user, **small_options)) > 25
    assert not system.counters["suspensions"]


@pytest.mark.parametrize("delay_s", [0.1, 0.3, 0.5])
def test_unknown_task_is_suspended_after_one_second(system, delay_s):
    system.clock.run_for(delay_s)  # The workers' ticks then fall elsewhere in that second.
    get_long_record = start_run(system, [[]] * 3 * SLOT_COUNT, LONG_TASK_S, "batch")
    system.clock.run_for(0.2)
    measure_duration_s(system, get_record := start_run(system, [[]], 0.1, "analyst"))
    assert 1.1 < get_record().finished_at - get_long_record().submitted_at < 1.25


def test_free_slots_are_used_before_any_task_is_suspended(system):
    fill_slots(system, SLOT_COUNT // 2)
    assert measure_duration_s(system, start_run(system, [[]] * 8, 0.5, "analyst")) < 0.7
    assert not system.counters["suspensions"]


def test_urgent_tasks_move_to_the_only_worker_that_can_suspend(system):
    fill_slots(system)
    for worker in system.list_live_workers()[1:]:
        worker.runner.refusal_probability = 1.0
    assert measure_duration_s(system, start_run(system, CHAINS, 0.1, "analyst")) < 3


def test_long_tasks_get_half_of_the_time_beside_endless_urgent_ones(system):
    get_long_record = fill_slots(system)
    start_run(system, [[]] * 25 * SLOT_COUNT, 2.0, "batch", priority=1)
    with forbid_oversubscription(system):
        assert 2 * LONG_TASK_S < measure_duration_s(system, get_long_record) < 2 * LONG_TASK_S + 11


def test_tasks_that_turn_out_long_return_their_slots(system):
    get_first_record = fill_slots(system)
    get_second_record = start_run(system, [[]] * SLOT_COUNT, LONG_TASK_S, "analyst")
    with forbid_oversubscription(system):
        system.clock.run_for(8)
        assert measure_duration_s(system, start_run(system, CHAINS, 0.1, "third")) < 1
        assert measure_duration_s(system, get_first_record) < LONG_TASK_S + 4
        assert measure_duration_s(system, get_second_record) < 2 * LONG_TASK_S + 1
    assert system.counters["suspensions"]


def test_due_task_resumes_beside_one_that_cannot_be_suspended(system):
    get_long_record = fill_slots(system)
    start_run(system, [[]] * SLOT_COUNT, 200, "batch", priority=1, is_preemptible=False)
    assert LONG_TASK_S + 10 < measure_duration_s(system, get_long_record) < LONG_TASK_S + 15


def test_scenario_reaches_suspensions_under_faults():
    totals = itertools.accumulate(map(simulate_suspensions, range(200)))
    names = "suspensions", "refused suspensions", "lost suspensions"
    assert any(all(counters[name] for name in names) for counters in totals)


def test_scenario_catches_a_task_that_is_never_resumed():
    with patch.object(Suspender, "_resume_tasks"), pytest.raises(AssertionError, match="starves"):
        list(map(simulate_suspensions, range(100)))
