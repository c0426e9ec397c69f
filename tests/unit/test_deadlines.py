import pytest

from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol.identifiers import generate_run_id
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.deadlines import (
    NOMINAL_TASK_DURATION_S,
    compute_base_deadline,
    compute_size_slack_s,
    compute_task_cost_s,
)
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable

SLOT_COUNT = 8000
LEVEL_COUNT = 12


def compute_deadline(now, priority, task_count, user_task_count, slot_count):
    task_cost_s = compute_task_cost_s(slot_count)
    base_deadline = compute_base_deadline(now, priority, user_task_count * task_cost_s)
    return base_deadline + compute_size_slack_s(task_count * task_cost_s, LEVEL_COUNT)


@pytest.mark.parametrize("shard_count", [1, 2, 8])
@pytest.mark.parametrize("remaining_task_count", [1, 1000])
def test_large_backlog_never_precedes_a_new_small_run(shard_count, remaining_task_count):
    backlog_task_count = 200_000
    # The backlog drains on half of the slots.
    wait_s = 2 * shard_count * backlog_task_count * NOMINAL_TASK_DURATION_S / SLOT_COUNT
    deadline = compute_deadline(0.0, 0, remaining_task_count, backlog_task_count, SLOT_COUNT)
    assert compute_deadline(wait_s, 0, 30, 0, SLOT_COUNT) < deadline


def test_priority_outweighs_run_size_and_age():
    assert compute_deadline(60.0, 1, 6000, 0, 64) < compute_deadline(0.0, 0, 30, 0, 64)


def test_large_run_yields_to_smaller_runs_for_a_bounded_time():
    deadline = compute_deadline(0.0, 0, 6000, 0, SLOT_COUNT)
    assert compute_deadline(10.0, 0, 3000, 0, SLOT_COUNT) < deadline
    assert deadline < compute_deadline(65.0, 0, 30, 0, SLOT_COUNT)


def test_small_run_precedes_one_large_run_of_its_user_but_not_a_flood():
    table = RunTable(ApplyContext(lambda receipts, blob_ids: True))

    def submit_run(user, task_count):
        run_id, graph = generate_run_id(0), {str(index): (max,) for index in range(task_count)}
        plan = compile_keyed_graph(graph, list(graph)).plan
        table.add_run(RunHeader(run_id, None, user, 0), plan, slot_count=256)
        return table.list_unowned_tickets(run_id)[0][0]

    large_deadline, medium_deadline = submit_run("first", 5000), submit_run("second", 500)
    assert submit_run("first", 30) < medium_deadline < large_deadline
    assert [submit_run("first", 30) for _ in range(100)][-1] > medium_deadline
