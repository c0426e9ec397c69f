"""The plan that follows from a survey of a run's workers, and when the leader logs it."""

from unittest.mock import Mock

import pytest

from caravel.protocol.recovery_messages import (
    ListOutputs,
    StoredOutputs,
    compute_fingerprint,
    pack_fingerprints,
)
from caravel.protocol.worker_messages import HandOver, Register
from caravel.store.leader.restore_planner import (
    SURVEY_TIMEOUT_TICK_COUNT,
    RestorePlanner,
    build_restore_plan,
)
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.table import RunTable
from tests.run_driver import RunDriver
from tests.unit.test_lineage import (
    CHAIN,
    TREE,
    commit_all_but_last,
    commit_restore,
    list_offered_indices,
)


def test_evicted_ancestors_of_a_lost_output_are_restored_in_the_same_plan():
    run = RunDriver(TREE)
    for task_index, worker_id in enumerate(["w1", "w1", "w1", "w1", "w2"]):
        run.commit_task(worker_id, task_index)
    run.evicted_indices = {0, 2, 3}
    run.table.release_worker("w2", True)
    assert sorted(run.record.assignments) == [0, 2, 3, 4, 5]
    assert list_offered_indices(run) == [0, 3, 5]
    assert [output.holder for output in run.record.outputs[:4]] == [None, "w1", None, None]


def test_evicted_input_is_not_restored_on_its_reporter():
    run = commit_all_but_last(CHAIN)
    run.evicted_indices = {0, 1, 2}
    run.claim_task("w2", 3)
    assert not run.report_output("w2", 2).handles
    assert sorted(run.record.assignments) == [0, 1, 2, 3]
    assert list_offered_indices(run) == [0]


def test_lineage_ends_at_the_copy_of_a_worker_that_has_run_no_task():
    run = commit_all_but_last(CHAIN)
    run.copies = {"peer": {1}}
    run.table.release_worker("w1", True)
    assert list_offered_indices(run) == sorted(run.record.assignments) == [2, 3]
    run.copies = {}
    run.table.release_worker("peer", True)
    assert sorted(run.record.assignments) == [0, 1, 2, 3]


@pytest.mark.parametrize("is_reader_silent", [False, True])
def test_mismatch_tries_only_the_readers_that_did_not_answer(is_reader_silent):
    run = RunDriver([[], [0], [0]])
    run.commit_task("w1", 0)
    run.commit_task("w2", 1)
    run.silent_ids = {"w2"} if is_reader_silent else set()
    run.table.release_worker("w1", True)
    run.claim_task("w3", 2)
    run.report_output("w3", 0)
    commit_restore(run, "w3", 0, b"other")
    assert (run.record.status == "failed") != is_reader_silent
    assert (run.record.outputs[0].holder == "w2") == is_reader_silent


def lose_chain():
    """Return a run whose table leaves the restore of task 2 unplanned."""
    run = commit_all_but_last(CHAIN)
    run.table = RunTable(run.context, run.table.create_snapshot())
    run.record = run.get_active_run().record
    run.table.release_worker("w1", True)
    return run


def test_output_that_moved_during_the_survey_does_not_count_as_evicted():
    run = RunDriver(CHAIN)
    run.table = RunTable(run.context, run.table.create_snapshot())
    run.record = run.get_active_run().record
    run.commit_task("w1", 0)
    survey = run.build_survey(run.get_active_run())
    run.commit_task("w1", 1)
    run.commit_task("w2", 2)
    survey.outputs[2] = run.record.outputs[2]
    run.table.release_worker("w2", True)
    [command] = build_restore_plan(run.get_active_run(), survey).commands
    assert not command.evicted_outputs


class PlannerDriver:
    def __init__(self):
        self.run, self.registry, self.commands = lose_chain(), WorkerRegistry(), []
        for worker_id in "w2", "w3":
            self.registry.add_session(Mock(), Register(worker_id, worker_id, 1, "3.11"))
        self.planner = RestorePlanner(self.run.table, self.registry, self.commands.append)

    def list_messages(self, worker_id, message_type):
        calls = self.registry.sessions[worker_id].connection.send.call_args_list
        return [call.args[0] for call in calls if isinstance(call.args[0], message_type)]

    def answer_survey(self, worker_id, task_indices, digest=b"first"):
        [request] = self.list_messages(worker_id, ListOutputs)
        data = pack_fingerprints(compute_fingerprint(index, digest) for index in task_indices)
        self.planner.handle_answer(
            worker_id, StoredOutputs(request.run_id, request.request_id, data)
        )

    def list_retained_indices(self, worker_id):
        messages = self.list_messages(worker_id, HandOver)
        return [output.task_index for message in messages for output in message.outputs]


def test_new_leader_plans_once_and_ignores_the_result_of_a_superseded_execution():
    driver = PlannerDriver()
    driver.answer_survey("w2", [1], b"other")
    assert not driver.commands
    driver.answer_survey("w3", [0])
    for _ in range(2 * SURVEY_TIMEOUT_TICK_COUNT):
        driver.planner.handle_tick()
    adoption, plan = driver.commands
    assert (adoption.worker_id, adoption.outputs) == ("w3", [(0, 0)])
    assert [task_index for task_index, _ in plan.tasks] == [2]
    assert driver.list_retained_indices("w3") == [0]


def test_silent_worker_delays_no_plan_and_its_late_answer_is_used():
    driver = PlannerDriver()
    driver.answer_survey("w2", [])
    for _ in range(SURVEY_TIMEOUT_TICK_COUNT):
        driver.planner.handle_tick()
    [plan] = driver.commands
    assert plan.unsurveyed_ids == ["w3"]
    driver.answer_survey("w3", [1])
    driver.planner.handle_tick()
    driver.run.table.plan_restores(plan)
    driver.planner.handle_tick()
    assert driver.list_retained_indices("w3") == [1]
