import pytest
from msgspec.structs import replace

from caravel.protocol.worker_messages import AdoptOutputs, OutputsMoved
from tests.run_driver import RunDriver

CHAIN = [[], [0], [1], [2]]
TREE = [[], [], [0], [1], [2, 3], [4]]
LONG_DURATION_S = 30.0


def commit_all_but_last(inputs, worker_id="w1", **fields):
    run = RunDriver(inputs)
    for task_index in range(len(inputs) - 1):
        run.commit_task(worker_id, task_index, **fields)
    return run


def list_offered_indices(run):
    ownership = run.get_active_run().ownership
    handles = ownership.list_handles(None)
    return sorted([*ownership.directed_indices, *(handle.task_index for handle in handles)])


def commit_restore(run, worker_id, task_index, digest=b"first"):
    """Return the tasks that the commit gives to `worker_id`."""
    run.claim_task(worker_id, task_index, is_starting=True)
    return [spec.task_index for spec in run.commit_task(worker_id, task_index, digest).specs]


@pytest.mark.parametrize("uses_snapshots", [False, True])
def test_release_restores_the_whole_lineage_in_dataflow_order(uses_snapshots):
    run = commit_all_but_last(TREE)
    run.table.release_worker("w1", True)
    assert sorted(run.record.assignments) == [0, 1, 2, 3, 4, 5]
    assert list_offered_indices(run) == [0, 1, 5]
    run.claim_task("w4", 5)
    run.report_output("w4", 4)
    steps = [("w2", 0, [2]), ("w3", 1, [3]), ("w2", 2, []), ("w3", 3, [4]), ("w3", 4, [])]
    for worker_id, task_index, expected_indices in steps:
        if uses_snapshots:
            run.restore_snapshot()
        assert commit_restore(run, worker_id, task_index) == expected_indices
    assert ("w4", OutputsMoved(run.header.run_id, [run.record.outputs[4]])) in run.context.outbox
    run.commit_task("w4", 5)
    assert run.record.status == "completed"


def test_lineage_ends_at_durable_outputs_live_holders_and_cached_copies():
    run = RunDriver([[], [], [], [2], [0, 1, 2], [4]])
    run.commit_task("w1", 0, inline_data=b"small")
    run.commit_task("w2", 1)
    run.commit_task("w1", 2)
    run.commit_task("w3", 3)
    run.commit_task("w1", 4)
    run.copies = {"w3": {2}}
    run.table.release_worker("w1", True)
    assert sorted(run.record.assignments) == list_offered_indices(run) == [4, 5]
    assert [item.holder for item in run.claim_task("w2", 4).inputs] == [None, "w2", "w3"]


def test_input_of_a_live_workers_task_is_restored_only_if_that_worker_lacks_it():
    run = commit_all_but_last(CHAIN)
    run.claim_task("w2", 3)
    run.table.release_worker("w1", True)
    assert list(run.record.assignments) == [3]
    assert not run.report_output("w2", 2).handles
    assert sorted(run.record.assignments) == [0, 1, 2, 3]
    assert list_offered_indices(run) == [0]


def test_long_task_is_repeated_only_after_a_failed_fetch():
    run = commit_all_but_last(CHAIN, duration_s=LONG_DURATION_S)
    run.table.release_worker("w1", True)
    assert list(run.record.assignments) == [3]
    run.report_output("w2", 2)
    assert sorted(run.record.assignments) == [0, 1, 2, 3]


def test_returned_holder_cancels_the_lineage_after_the_step_that_has_started():
    run = commit_all_but_last(CHAIN)
    run.table.release_worker("w1", True)
    run.claim_task("w2", 0, is_starting=True)
    result = run.apply_command(AdoptOutputs, "w1", [(0, 0), (1, 0), (2, 0)])
    assert not result.handles
    assert sorted(run.record.assignments) == [0, 3]
    assert not run.commit_task("w2", 0).specs


def test_unblocked_restore_goes_to_the_leader_if_the_committer_has_another_cpu_type():
    run = RunDriver(CHAIN)
    run.commit_task("w1+avx2", 0)
    run.commit_task("w2+avx512", 1)
    run.commit_task("w2+avx512", 2)
    run.table.release_worker("w2+avx512", True)
    run.table.release_worker("w1+avx2", True)
    assert list_offered_indices(run) == [0, 3]
    assert commit_restore(run, "w3+avx2", 0) == []
    assert list_offered_indices(run) == [1, 3]


@pytest.mark.parametrize("is_reported", [False, True])
def test_mismatch_in_the_lineage_fails_the_run_only_after_a_failed_fetch(is_reported):
    run = commit_all_but_last(CHAIN)
    run.table.release_worker("w1", True)
    run.claim_task("w2", 3)
    if is_reported:
        run.report_output("w2", 2)
    commit_restore(run, "w3", 0, b"other")
    assert (run.record.status == "failed") == is_reported


def test_failed_restore_leaves_its_reader_to_try_a_holder_that_no_one_has_reported():
    run = RunDriver(CHAIN, retries=0)
    for task_index, worker_id in enumerate(["w1", "w2", "w2"]):
        run.commit_task(worker_id, task_index)
    run.table.release_worker("w1")
    run.table.release_worker("w2", True)
    run.claim_task("w3", 3)
    run.report_output("w3", 2)
    run.fail_attempt("w4", 0, "exception")
    assert list_offered_indices(run) == [1]
    assert run.claim_task("w4", 1).inputs[0].holder == "w1"
    run.report_output("w4", 0)
    run.fail_attempt("w4", 0, "exception")
    assert run.record.status == "failed"


def test_entries_of_version_2_restore_one_output_per_report():
    run = commit_all_but_last(CHAIN)
    run.context.rules = replace(run.context.rules, version=2, max_unreported_restore_ms=0)
    run.table.release_worker("w1", True)
    assert list(run.record.assignments) == [3]
    assert run.report_output("w2", 2).handles
    assert sorted(run.record.assignments) == [2, 3]


@pytest.mark.parametrize("has_exited", [False, True])
def test_restore_of_a_join_claims_its_start_only_if_the_holder_may_return(has_exited):
    run = commit_all_but_last(TREE)
    run.table.release_worker("w1", has_exited)
    for task_index in 0, 1:
        assert run.claim_task("w2", task_index).must_claim_start
        [spec] = run.commit_task("w2", task_index).specs
        assert not spec.must_claim_start
    assert run.claim_task("w3", 3).must_claim_start
    run.commit_task("w2", 2)
    [join_spec] = run.commit_task("w3", 3).specs
    assert join_spec.must_claim_start != has_exited
