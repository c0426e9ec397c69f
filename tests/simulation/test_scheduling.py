"""Queue order, memory use and join collection of the production scheduler, on the fake clock."""

import contextlib
from collections import Counter
from unittest.mock import Mock

import pytest

from caravel.protocol.limits import MAX_HEARTBEAT_RUN_COUNT, MIB
from caravel.protocol.worker_messages import Heartbeat, Ownership
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S, MAX_LATENESS_S
from caravel.worker.scheduling.inputs import InputRequests
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import RESERVING
from tests.faults.harness.graphs import build_fan_in, build_reduction
from tests.simulation.data_plane import LINK_RATE
from tests.simulation.runner import SimulatedRunner
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run
from tests.simulation.worker import Worker

SLOT_COUNT = 16
TIMEOUT_S = 600


@pytest.fixture
def start_system():
    def start_idle_system(memory_limit=None):
        system = start_fault_free_system(0, memory_limit)
        stack.enter_context(patch_global_state(system, 0))
        system.clock.run_for(5)
        return system

    with contextlib.ExitStack() as stack:
        yield start_idle_system


def measure_duration_s(system, get_record):
    assert system.clock.run_until(lambda: get_record().status == "completed", TIMEOUT_S)
    return get_record().finished_at - get_record().submitted_at


@pytest.mark.parametrize("age_s", [2, 20, 30])
@pytest.mark.parametrize("priority", [0, 100])
def test_small_run_precedes_another_users_wide_run(start_system, age_s, priority):
    system = start_system()
    submit_run(system, [[]] * 800, 0.7, "heavy", priority=priority)
    system.clock.run_for(age_s)
    assert measure_duration_s(system, submit_run(system, [[]] * 60, 0.05, "light")) < 1.2


def test_run_of_few_long_tasks_yields_to_a_run_of_many_short_ones(start_system):
    system = start_system()
    submit_run(system, [[]] * 4 * SLOT_COUNT, 10.0, "heavy")
    system.clock.run_for(9)
    assert measure_duration_s(system, submit_run(system, [[]] * 200, 0.05, "light")) < 3


def test_splitting_work_into_small_runs_does_not_delay_another_user(start_system):
    system = start_system()
    for _ in range(40):
        submit_run(system, [[]] * 10, 1.0, "heavy")
    assert measure_duration_s(system, submit_run(system, [[]] * 64, 1.0, "light")) < 7


def test_small_runs_submitted_three_at_a_time_do_not_pass_equal_work(start_system):
    system = start_system()
    get_large_record = submit_run(system, [[]] * 64 * SLOT_COUNT, 0.25, "ada")
    system.clock.run_for(0.5)
    record_getters = []
    for index in range(64):
        if index >= 3:
            measure_duration_s(system, record_getters[index - 3])
        record_getters.append(submit_run(system, [[]] * SLOT_COUNT, 0.25, "bob"))
    # Each user's work takes the pool 16 s, so the user who finishes last takes 32 s.
    assert measure_duration_s(system, get_large_record) < 27


@pytest.mark.xfail(strict=True, reason="K77: the first runs of a stream count as small runs")
def test_short_stream_delays_a_run_by_at_most_half(start_system):
    system = start_system()
    get_large_record = submit_run(system, [[]] * 16 * SLOT_COUNT, 0.25, "ada")  # 4 s alone.
    system.clock.run_for(0.5)
    record_getters = []
    for index in range(16):
        if index >= 3:
            measure_duration_s(system, record_getters[index - 3])
        record_getters.append(submit_run(system, [[]] * SLOT_COUNT, 0.25, "bob"))
    assert measure_duration_s(system, get_large_record) < 6


def test_smallest_run_of_a_backlog_does_not_wait_for_the_whole_backlog(start_system):
    system, bounds_s = start_system(), [5, 4, 3, 2, 2, 1]
    record_getters = [
        submit_run(system, [[]] * 4 * bound_s * SLOT_COUNT, 0.25, "user") for bound_s in bounds_s
    ]
    slowdowns = [
        measure_duration_s(system, get_record) / bound_s
        for get_record, bound_s in zip(record_getters, bounds_s, strict=True)
    ]
    # In any order, the last run ends after the work of all.
    assert max(slowdowns) < 1.05 * sum(bounds_s) / max(bounds_s)


def test_priority_orders_the_runs_of_one_user(start_system):
    system = start_system()
    get_urgent_record = submit_run(system, [[]] * 320, 0.5, "user", priority=1)
    assert measure_duration_s(system, submit_run(system, [[]] * 64, 0.5, "user")) > 10
    assert measure_duration_s(system, get_urgent_record) < 11


def test_stream_of_higher_priority_does_not_starve_a_run(start_system):
    system = start_system()
    shape = [[]] * SLOT_COUNT
    stream = [submit_run(system, shape, 0.5, "user", priority=100) for _ in range(4)]
    get_record = submit_run(system, shape, 0.5, "user", priority=-100)
    for _ in range(90):
        measure_duration_s(system, stream.pop(0))
        stream.append(submit_run(system, shape, 0.5, "user", priority=100))
    assert get_record().status == "completed"
    assert measure_duration_s(system, get_record) > 30


def test_long_backlog_keeps_its_priorities(start_system):
    system = start_system()
    shape = [[]] * 4 * SLOT_COUNT
    urgent_getters = [submit_run(system, shape, 2.0, "user", priority=1) for _ in range(8)]
    get_record = submit_run(system, [[]] * SLOT_COUNT, 0.1, "user")
    durations_s = [measure_duration_s(system, getter) for getter in urgent_getters]
    assert measure_duration_s(system, get_record) > max(durations_s) - 10 > 50


def build_folds(fold_count, load_count, steps_per_load):
    """Return folds of `total = add(total, step(...load()))`."""
    shape = []
    for _ in range(fold_count):
        total_index = None
        for _ in range(load_count):
            shape.append([])
            for _ in range(steps_per_load):
                shape.append([len(shape) - 1])
            if total_index is not None:
                shape.append([total_index, len(shape) - 1])
            total_index = len(shape) - 1
    return shape


@pytest.mark.parametrize(
    "shape",
    [build_folds(1, 200, 0), build_folds(1, 150, 2), build_folds(3, 80, 0), build_folds(8, 40, 0)],
    ids=["fold", "fold-of-chains", "three-folds", "eight-folds"],
)
def test_unread_outputs_fit_in_memory_if_a_sequential_run_fits(start_system, shape):
    system, peak_count = start_system(memory_limit=512 * MIB), 0
    get_record = submit_run(system, shape, 0.1, "user", output_size=30 * MIB)

    def measure_until_finished():
        nonlocal peak_count
        record = get_record()
        outputs = filter(None, record.outputs)
        holders = [item.holder for item in outputs if record.pending_reader_counts[item.task_index]]
        peak_count = max([peak_count, *Counter(holders).values()])
        return record.status == "completed"

    assert system.clock.run_until(measure_until_finished, 40)
    assert peak_count * 30 <= 0.8 * 512


@pytest.mark.parametrize(("output_size", "holds_slots"), [(70_000, False), (2 * MIB, True)])
def test_slot_waits_for_a_commit_only_behind_megabytes_of_outputs(
    start_system, monkeypatch, output_size, holds_slots
):
    system, states, set_task_state = start_system(), set(), WorkerState.set_task_state

    def record_state(self, task, state, *arguments):
        states.add(state)
        set_task_state(self, task, state, *arguments)

    monkeypatch.setattr(WorkerState, "set_task_state", record_state)
    measure_duration_s(system, submit_run(system, build_fan_in(200), 0.002, "user", 0, output_size))
    assert (RESERVING in states) == holds_slots


def test_loads_run_in_parallel_if_their_outputs_must_be_spilled_anyway(start_system):
    system = start_system(memory_limit=256 * MIB)
    get_record = submit_run(system, build_fan_in(320), 0.1, "user", output_size=30 * MIB)
    assert system.clock.run_until(
        lambda: all(get_record().outputs[:320]), 2 * 320 * 0.1 / SLOT_COUNT - 0.3
    )
    transfer_s = 320 * 30 * MIB / LINK_RATE
    assert measure_duration_s(system, get_record) < 320 * 0.1 / SLOT_COUNT + transfer_s


@pytest.mark.parametrize("input_count", [12, 200])
def test_join_finds_its_earlier_inputs_on_its_worker(start_system, monkeypatch, input_count):
    # The last input follows all roots, so it commits alone.
    last_index = input_count + 20
    shape = [[]] * input_count + [[index] for index in range(input_count - 1, last_index)]
    shape.append([*range(input_count - 1), last_index])
    missing_counts, fetch_inputs = [], SimulatedRunner.fetch_inputs

    def count_and_fetch(runner, spec, *arguments):
        missing_counts.append(sum(not runner._is_local(spec.run_id, item) for item in spec.inputs))
        return fetch_inputs(runner, spec, *arguments)

    monkeypatch.setattr(SimulatedRunner, "fetch_inputs", count_and_fetch)
    system = start_system()
    measure_duration_s(system, submit_run(system, shape, 0.4, "user", output_size=5 * MIB))
    assert missing_counts[-1] <= 1


def test_producer_of_a_late_shared_input_collects_no_inputs_of_its_readers(
    start_system, monkeypatch
):
    monkeypatch.setattr(InputRequests, "_prefetch_outputs", prefetch_outputs := Mock())
    system = start_system()
    shape = [*[[]] * 64, *[[index, 63] for index in range(63)]]
    get_record = submit_run(system, shape, 1.0, "user", output_size=5 * MIB)
    [workload] = system.workloads.values()
    workload.tasks[63].duration_s = 5.0
    measure_duration_s(system, get_record)
    assert not prefetch_outputs.called


def measure_remote_input_size(system, get_record, shape):
    """Return the bytes that the run's tasks read from another worker than their own."""
    holders, sizes = {}, {}

    def record_until_finished():
        for output in filter(None, get_record().outputs):
            holders[output.task_index] = holders.get(output.task_index) or output.holder
            sizes[output.task_index] = output.size
        return get_record().status == "completed"

    assert system.clock.run_until(record_until_finished, TIMEOUT_S)
    return sum(
        sizes[source]
        for index, inputs in enumerate(shape)
        for source in inputs
        if holders[index] and holders[source] != holders[index]
    )


def test_short_producer_of_a_small_input_collects_no_large_input(start_system):
    # Each join reads a large root, and then a small output of one chain.
    shape = [*[[]] * 32, *[[index] for index in range(31, 432)]]
    shape += [[index, 400 + index] for index in range(31)]
    system = start_system()
    get_record = submit_run(system, shape, 0.05, "user", output_size=10_000)
    [workload] = system.workloads.values()
    for task in workload.tasks[:31]:
        task.output_size = 30 * MIB
    assert measure_remote_input_size(system, get_record, shape) < 30 * MIB


@pytest.mark.parametrize("estimated_link_rate", [LINK_RATE, LINK_RATE / 50])
def test_successive_wide_joins_share_a_collector_and_concurrent_ones_do_not(
    start_system, monkeypatch, estimated_link_rate
):
    monkeypatch.setattr(SimulatedRunner, "get_link_rate", lambda _: estimated_link_rate)
    system = start_system()

    def run_joins(join_count):
        shape = [*build_fan_in(48), [48]]
        getters = [
            submit_run(system, shape, 0.1, "user", output_size=MIB) for _ in range(join_count)
        ]
        for get_record in getters:
            measure_duration_s(system, get_record)
        return {get_record().outputs[48].holder for get_record in getters}

    [collector] = run_joins(1)
    assert measure_load(system.workers[collector].scheduler.state, system.clock.now).transfer_s == 0
    assert [run_joins(1) for _ in range(6)] == [{collector}] * 6
    assert len(run_joins(2)) == 2


def test_queued_roots_move_instead_of_the_readers_of_local_outputs(start_system):
    shape = [inputs for index in range(200) for inputs in ([], [3 * index], [3 * index])]
    system, durations_s = start_system(), dict.fromkeys(range(50), 0.4)
    get_record = submit_run(system, shape, 0.1, "user", output_size=MIB, durations_s=durations_s)
    assert measure_remote_input_size(system, get_record, shape) < 400 * MIB / 4


def test_heartbeats_do_not_grow_with_the_queue(start_system, monkeypatch):
    system, messages = start_system(), []
    submit_run(system, build_reduction(2000), 1000.0, "user")
    for worker in system.list_live_workers():
        for index in range(1000):
            worker.scheduler.state.track_run(f"{index:028x}")
    system.clock.run_for(5)
    for name in ("send_to_store", "_handle_store_message"):

        def record_message(*arguments, method=vars(Worker)[name]):  # noqa: B008
            messages.append(arguments[-1])
            method(*arguments)

        monkeypatch.setattr(Worker, name, record_message)
    for worker in system.list_live_workers():
        worker._connection.on_message = worker._handle_store_message
    system.clock.run_for(15)
    run_ids = [message.run_ids for message in messages if type(message) is Heartbeat]
    assert max(map(len, run_ids)) <= 2 * MAX_HEARTBEAT_RUN_COUNT
    assert len(set().union(*run_ids)) == 1001
    replies = [message for message in messages if type(message) is Ownership]
    assert {report.handles for reply in replies for report in reply.runs} == {None}


def test_long_stall_after_short_stalls_of_all_workers_repeats_no_task(start_system):
    system = start_system()
    get_record = submit_run(system, [[]] * 3 * SLOT_COUNT, 4.0, "user")
    system.clock.run_for(1)
    for worker in system.list_live_workers():
        heartbeats = worker.scheduler._heartbeats
        tick_time = heartbeats.tick_overdue_at - MAX_LATENESS_S + HEARTBEAT_INTERVAL_S
        system.clock.call_at(tick_time - 0.01, worker.process.pause, 0.4)
    system.clock.call_later(3, worker.process.pause, 3.5)
    measure_duration_s(system, get_record)
    [workload] = system.workloads.values()
    assert {task.execution_count for task in workload.tasks} == {1}
    assert not system.counters["suspicions"]


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_suspected_worker_starts_none_of_its_queued_tasks(start_system, fault):
    system = start_system()
    get_record = submit_run(system, [[]] * 3 * SLOT_COUNT, 4.0, "user")
    system.clock.run_for(1)
    worker = system.list_live_workers()[0]
    if fault == "pause":
        worker.process.pause(15)
    else:
        system.network.blocked_links = {(worker.node, index) for index in range(3)}
        system.clock.call_later(15, system.network.stop_faults)
    measure_duration_s(system, get_record)
    system.clock.run_for(10)
    [workload] = system.workloads.values()
    assert sum(task.execution_count - 1 for task in workload.tasks) <= 4
