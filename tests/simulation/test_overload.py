"""Overload and CPU starvation, on the fake clock. Pauses stand for waits in a run queue.

See journal/bugs/K51-*.md and journal/bugs/K69-*.md.
"""

import pytest

from tests.faults.harness.graphs import build_chain, build_fan_in
from tests.faults.harness.time_bound import DEFAULT_MARGIN_S
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run

SLOT_COUNT = 16
TIMEOUT_S = 600


@pytest.fixture
def system():
    system = start_fault_free_system(0)
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        yield system


def starve_processes(system, processes, max_pause_s, cpu_share):
    def pause_process(process):
        pause_s = system.clock.random.uniform(0, max_pause_s)
        process.pause(pause_s)
        system.clock.call_later(pause_s / (1 - cpu_share), pause_process, process)

    for process in processes:
        pause_process(process)


def list_worker_processes(system):
    return [worker.process for worker in system.list_live_workers()]


def measure_duration_s(system, get_record):
    if not system.clock.run_until(lambda: get_record().status == "completed", TIMEOUT_S):
        raise TimeoutError(f"the run is unfinished after {TIMEOUT_S=}")
    return get_record().finished_at - get_record().submitted_at


def submit_flood(system, load_factor, duration_s):
    """Seven users submit runs of 8 s of slot time, at `load_factor` times the capacity."""
    getters, interval_s = [], 8 / SLOT_COUNT / load_factor
    for index in range(int(duration_s / interval_s)):
        next_time = system.clock.now + interval_s
        getters.append(submit_run(system, [[]] * 8, 1.0, f"user-{index % 7}"))
        system.clock.run_for(max(next_time - system.clock.now, 0))
    return getters


def test_flood_keeps_the_slots_busy_until_every_run_has_completed(system):
    start_time, getters = system.clock.now, submit_flood(system, 1.7, 40)
    for get_record in getters:
        measure_duration_s(system, get_record)
    assert system.clock.now - start_time < 1.1 * len(getters) * 8 / SLOT_COUNT
    assert system.counters["executions"] == len(getters) * 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K54: the backlog outlasts the wait")
def test_runs_of_a_flood_end_within_15_s_after_it(system):
    getters = submit_flood(system, 1.7, 40)
    system.clock.run_for(15)
    assert all(get_record().status == "completed" for get_record in getters)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K71: the bound needs spare slots")
def test_runs_meet_their_time_bound_without_spare_slots(system):
    getters = submit_flood(system, 8, 8)
    assert max(measure_duration_s(system, getter) for getter in getters) < DEFAULT_MARGIN_S + 3 * 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K70: the bound needs spare cores")
def test_run_meets_its_time_bound_on_starved_workers(system):
    starve_processes(system, list_worker_processes(system), max_pause_s=1.5, cpu_share=0.05)
    get_record = submit_run(system, build_chain(40), 0.1, "user")
    assert measure_duration_s(system, get_record) < DEFAULT_MARGIN_S + 3 * 40 * 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K53: each step waits for a CPU")
def test_throughput_of_starved_workers_matches_their_cpu_share(system):
    starve_processes(system, list_worker_processes(system), max_pause_s=4, cpu_share=0.05)
    get_record = submit_run(system, [[]] * 10 * SLOT_COUNT, 0.01, "user")
    assert measure_duration_s(system, get_record) < 2 * 10 * 0.01 / 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K55: late replicas start elections")
def test_starved_shard_keeps_its_leader(system):
    (leader,) = system.shard.get_leaders()
    processes = [replica.process for replica in system.shard.replicas]
    starve_processes(system, processes, max_pause_s=3, cpu_share=0.4)
    assert not system.clock.run_until(lambda: leader not in system.shard.get_leaders(), 60)


@pytest.mark.parametrize(
    "pause_s",
    [
        1,
        pytest.param(
            4,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K74: a late worker is suspected"
            ),
        ),
    ],
)
def test_drain_of_a_starved_worker_repeats_no_task(system, pause_s):
    get_record = submit_run(system, build_fan_in(32), 1.0, "user", output_size=8 << 20)
    system.clock.run_for(1.5)
    worker = system.list_live_workers()[0]
    worker.process.run_step(worker.start_drain)
    worker.process.pause(pause_s)
    measure_duration_s(system, get_record)
    assert system.counters["executions"] + system.counters["restores"] == len(get_record().outputs)
