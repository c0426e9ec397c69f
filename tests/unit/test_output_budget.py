from types import SimpleNamespace

from caravel.protocol.limits import MIB
from caravel.worker.scheduling.memory import OutputBudget
from caravel.worker.scheduling.tasks import LocalRun


def build_load(run, task_index):
    spec = SimpleNamespace(task_index=task_index, inputs=[], read_inputs=[], expected_digest=None)
    estimate = SimpleNamespace(output_size=10 * MIB, duration_s=0.5)
    return SimpleNamespace(
        run=run, spec=spec, estimate=estimate, is_pinned=False, missing_indices=None
    )


def test_loads_in_descending_order_exceed_the_budget_by_one_output():
    budget, run = OutputBudget(slot_count=2, memory_limit=128 * MIB), LocalRun("run", 0, 0)
    indices = [index for index in range(99, 1, -2) if budget.admit_task(build_load(run, index))]
    assert indices == [99, 97, 95, 93, 91, 89]
    run.frontier_index = 3
    assert budget.admit_task(build_load(run, 3))


def test_returned_task_is_ordered_by_its_position():
    budget, run = OutputBudget(slot_count=2, memory_limit=128 * MIB), LocalRun("run", 0, 0)
    run.positions = {index: index - 90 for index in range(100, 110)} | {110: 0}
    indices = [index for index in range(100, 110) if budget.admit_task(build_load(run, index))]
    assert indices == [100, 101, 102, 103, 104]
    assert budget.admit_task(build_load(run, 110))


def test_small_outputs_count_only_beyond_their_share():
    budget, run = OutputBudget(slot_count=2, memory_limit=4 * MIB), LocalRun("run", 0, 0)
    for index in range(40):
        budget.set_output_size(run, index, MIB // 32)
    assert list(run.output_sizes) == list(range(33, 40))
    budget.remove_run(run)
    assert not budget.stored_size and not budget.counts_small_outputs


def admit_window(budget, run, frontier_index, indices):
    loads = [build_load(run, index) for index in indices]
    tasks = budget.admit_frontier_window(build_load(run, frontier_index), loads)
    return [task.spec.task_index for task in tasks]


def test_deferred_frontier_admits_one_task_per_slot():
    budget, run = OutputBudget(slot_count=4, memory_limit=128 * MIB), LocalRun("run", 0, 0)
    for index in (0, 1, *range(50, 70)):
        budget.set_output_size(run, index, 10 * MIB)
    assert not budget.admit_task(build_load(run, 11))
    assert admit_window(budget, run, 10, range(11, 20)) == [11, 12, 13]
    # The unread outputs of that window count against the next one.
    assert admit_window(budget, run, 9, range(14, 20)) == []
    assert admit_window(budget, run, 12, range(14, 20)) == [14, 15]


def test_window_of_a_frontier_is_limited_in_bytes():
    budget, run = OutputBudget(slot_count=64, memory_limit=128 * MIB), LocalRun("run", 0, 0)
    assert admit_window(budget, run, 0, range(1, 100)) == [1, 2, 3, 4, 5, 6]
