"""What a holder's narrow uplink costs its readers, and its own drain."""

import contextlib

import pytest

from caravel.protocol.limits import MIB
from tests.simulation.data_plane import LINK_RATE
from tests.simulation.slow_workers import MeasuredWorker, use_worker_class
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import (
    SLOTS_PER_WORKER,
    WORKER_COUNT,
    start_fault_free_system,
    submit_run,
)
from tests.simulation.test_scheduling import measure_duration_s
from tests.simulation.workload import Behavior

OUTPUT_SIZE = 100 * MIB
TRICKLE_RATE = int(LINK_RATE / 200)  # An output then takes 21 s.
SOURCE_COUNT = WORKER_COUNT * SLOTS_PER_WORKER
SHAPE = [[]] * SOURCE_COUNT + [list(range(SOURCE_COUNT))]


@pytest.fixture(params=range(2))
def system(request):
    with contextlib.ExitStack() as stack:
        stack.enter_context(use_worker_class(MeasuredWorker))
        system = start_fault_free_system(request.param, memory_limit=8192 * MIB)
        stack.enter_context(patch_global_state(system, request.param))
        for worker in system.list_live_workers():
            for peak_rate in worker.peak_rates.values():
                peak_rate.reset_rate(int(LINK_RATE))
        system.clock.run_for(5)
        yield system


def run_join(system, is_probe_slow, source_duration_s=1.0, behavior=Behavior.DETERMINISTIC):
    """Narrow a holder's uplink while the sources run. Return the duration and the repeats."""
    durations_s = dict.fromkeys(range(SOURCE_COUNT), source_duration_s)
    get_record = submit_run(system, SHAPE, 0.1, "user", 0, OUTPUT_SIZE, durations_s)
    [workload] = system.workloads.values()
    for task in workload.tasks:
        task.behavior = behavior
    system.clock.run_for(0.5)
    holder = min(
        (x for x in system.list_live_workers() if x.scheduler.state.slot_holders),
        key=lambda worker: len(worker.scheduler.state.slot_holders),
    )
    holder.data_plane.uplink_rate = TRICKLE_RATE
    holder.peak_rates["downlink"].reset_rate(int(LINK_RATE / 2))  # It is not the collector.
    if is_probe_slow:
        holder.link_rates["uplink"] = TRICKLE_RATE
        holder.peak_rates["uplink"].reset_rate(TRICKLE_RATE)
    duration_s = measure_duration_s(system, get_record)
    assert all(get_record().outputs)
    return duration_s, sum(task.execution_count - 1 for task in workload.tasks)


def test_outputs_of_a_trickling_holder_are_recomputed(system):
    duration_s, repeat_count = run_join(system, is_probe_slow=True)
    assert duration_s < 10 and 0 < repeat_count <= SLOTS_PER_WORKER


def test_no_function_is_repeated_for_a_link_that_is_only_busy(system):
    duration_s, repeat_count = run_join(system, is_probe_slow=False)
    assert duration_s > 20 and repeat_count == 0


def test_no_function_is_repeated_that_takes_longer_than_the_trickle(system):
    assert run_join(system, is_probe_slow=True, source_duration_s=200)[1] == 0


def test_run_completes_if_the_recomputation_gives_other_bytes(system):
    _, repeat_count = run_join(system, is_probe_slow=True, behavior=Behavior.NONDETERMINISTIC)
    assert 0 < repeat_count <= SLOTS_PER_WORKER


def test_drain_sends_each_output_once(system):
    """Each source has a reader that also waits for task 0."""
    source_count = 8 * SOURCE_COUNT
    shape = [[]] * (1 + source_count) + [[0, 1 + index] for index in range(source_count)]
    get_record = submit_run(system, shape, 0.1, "user", 0, OUTPUT_SIZE // 2, {0: 60.0})
    system.clock.run_for(10)
    holder = max(
        (x for x in system.list_live_workers() if not x.scheduler.state.slot_holders),
        key=lambda worker: worker.scheduler.state.outputs.stored_size,
    )
    held_size, counters = holder.scheduler.state.outputs.stored_size, holder.data_plane.counters
    holder.data_plane.uplink_rate, start_size = held_size / 20, counters.sent_bytes
    holder.process.run_step(holder.start_drain)
    assert system.clock.run_until(lambda: not holder.process.is_alive, 25)
    assert held_size / 2 < counters.sent_bytes - start_size <= 1.1 * held_size
    measure_duration_s(system, get_record)
    [workload] = system.workloads.values()
    assert {task.execution_count for task in workload.tasks} == {1}
