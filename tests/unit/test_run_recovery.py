import pytest
from msgspec.structs import replace

from caravel.protocol import limits
from caravel.protocol.tasks import BlobReceipt
from caravel.protocol.worker_messages import AdoptOutputs, OutputsConsumed
from tests.run_driver import RunDriver
from tests.unit.test_run_expansions import commit_graph

ROOT, LEFT, RIGHT, JOIN = range(4)
DIAMOND = [[], [ROOT], [ROOT], [LEFT, RIGHT]]


def lose_left_input(has_exited=True):
    run = RunDriver(DIAMOND)
    run.commit_task("w1", ROOT)
    run.commit_task("w2", LEFT)
    run.table.release_worker("w2", has_exited)
    return run


def test_execution_that_was_taken_over_cannot_commit():
    run = RunDriver([[]])
    first_epoch = run.claim_task("w1", ROOT).epoch
    run.table.release_worker("w1")
    run.claim_task("w2", ROOT)
    run.table.release_worker("w2")
    run.claim_task("w1", ROOT)
    assert run.commit_task("w1", ROOT, epoch=first_epoch).is_output_rejected
    assert run.record.status == "running"
    run.commit_task("w1", ROOT)
    assert run.record.status == "completed"


@pytest.mark.parametrize("reclaim_count", [0, 1, 3])
def test_suspected_worker_commits_if_no_other_has_claimed_its_task(reclaim_count):
    run = RunDriver([[]])
    first_epoch = run.claim_task("w1", ROOT).epoch
    for _ in range(reclaim_count):
        run.table.release_worker("w1")
        run.claim_task("w1", ROOT)
    run.table.release_worker("w1")
    run.commit_task("w1", ROOT, epoch=first_epoch)
    assert run.record.status == "completed"


@pytest.mark.parametrize("has_exited", [False, True])
def test_takeover_delay_applies_only_to_an_owner_that_may_be_alive(has_exited):
    run, epochs = RunDriver([[]]), {}
    for worker_id in "w1", "w2", "w3", "w4":
        epochs[worker_id] = run.claim_task(worker_id, ROOT).epoch
        run.table.release_worker(worker_id)
    run.claim_task("w5", ROOT)
    for worker_id, epoch in epochs.items():
        run.commit_task(worker_id, ROOT, epoch=epoch)
    for worker_id, successor_id in ("w5", "w6"), ("w6", "w7"):
        run.table.release_worker(worker_id, has_exited)
        assert bool(run.record.assignments[ROOT].delay_s) != has_exited
        run.claim_task(successor_id, ROOT)


@pytest.mark.parametrize("is_disconnected", [False, True])
@pytest.mark.parametrize(("duration_s", "absence_s"), [(10, 0), (100, 0), (4, 60)])
def test_task_commits_although_every_owner_is_suspected_after_3_seconds(
    duration_s, absence_s, is_disconnected
):
    run, executions = RunDriver([[]]), {}
    for now in range(20 * (duration_s + absence_s)):
        run.context.now = float(now)
        if execution := executions.get(start := now - duration_s - absence_s):
            worker_id, epoch = execution
            run.commit_task(worker_id, ROOT, epoch=epoch, started_at=start, duration_s=duration_s)
        if run.record.status.is_final:
            break
        if now - 3 in executions:
            run.table.release_worker(executions[now - 3][0], is_disconnected)
        assignment = run.record.assignments[ROOT]
        if assignment.owner is None and now >= assignment.delayed_at + (assignment.delay_s or 0):
            executions[now] = f"w{now}", run.claim_task(f"w{now}", ROOT).epoch
    assert run.record.status == "completed"


@pytest.mark.parametrize("is_adopted", [False, True])
def test_run_completes_only_after_a_restore_that_has_started(is_adopted):
    run = RunDriver([[], [0]])
    run.commit_task("w1", 0)
    run.report_output("w2", 0)
    assert run.claim_task("w2", 0).must_claim_start
    run.claim_task("w2", 0, is_starting=True)
    if is_adopted:
        run.apply_command(AdoptOutputs, "w3", [(0, 0)])
    run.commit_task("w1", 1)
    assert not run.record.status.is_final
    run.commit_task("w2", 0, b"other")
    assert run.record.status == "completed"


@pytest.mark.parametrize("is_adopted", [False, True])
@pytest.mark.parametrize("event", ["release", "claim", "failure"])
def test_interrupted_restore_is_repeated_although_no_task_needs_it(event, is_adopted):
    run = RunDriver([[], [0]])
    run.commit_task("w1", 0)
    run.report_output("w2", 0)
    run.claim_task("w2", 0, is_starting=True)
    if event == "release":
        run.table.release_worker("w2", True)
    elif event == "claim":
        run.claim_task("w3", 0)
    else:
        run.fail_attempt("w2", 0, "crash")
    run.restore_snapshot()
    if is_adopted:
        run.apply_command(AdoptOutputs, "w1", [(0, 0)])
    run.commit_task("w1", 1)
    assert not run.record.status.is_final
    run.claim_task("w3", 0, is_starting=True)
    run.commit_task("w3", 0)
    assert run.record.status == "completed"


@pytest.mark.parametrize("is_adopted", [False, True])
def test_unneeded_restores_are_cancelled_with_their_lineage(is_adopted):
    run = RunDriver([[], [0], [1], [2], [3]])
    for task_index in range(3):
        run.commit_task("w1", task_index)
    for task_index in reversed(range(3)):
        run.report_output("w2", task_index)
    if is_adopted:
        run.apply_command(AdoptOutputs, "w3", [(2, 0)])
    else:
        run.commit_task("w1", 3)
    assert list(run.record.assignments) == [3 if is_adopted else 4]
    assert run.record.pending_reader_counts[:2] == [0, 0]
    assert run.claim_task("w2", 0, is_starting=True) is None


def test_returned_holder_releases_a_join_whose_input_is_being_restored():
    run = lose_left_input(has_exited=False)
    run.claim_task("w3", LEFT, is_starting=True)
    run.commit_task("w1", RIGHT)
    [handle] = run.apply_command(AdoptOutputs, "w2", [(LEFT, 0)]).handles
    assert handle.task_index == JOIN
    assert run.commit_task("w3", LEFT, b"other").is_output_rejected
    run.commit_task("w2", JOIN)
    assert run.record.status == "completed"


@pytest.mark.parametrize("digest", [b"first", b"other"])
def test_join_waits_for_an_unread_input_and_reads_its_replacement(digest):
    run = lose_left_input(has_exited=False)
    assert not run.commit_task("w1", RIGHT).specs
    assert not run.commit_task("w2", LEFT, epoch=1, is_restore=False).specs
    [spec] = run.commit_task("w3", LEFT, digest).specs
    assert (spec.task_index, spec.inputs[0].digest, spec.inputs[0].holder) == (JOIN, digest, "w3")
    assert run.record.ready_indices[JOIN] == run.record.commits[LEFT].log_index
    assert run.commit_task("w3", LEFT, b"third").is_output_rejected


def test_output_with_one_ready_reader_is_not_replaced():
    run = RunDriver([[], [], [0], [0, 1]])
    run.commit_task("w1", 0)
    run.table.release_worker("w1", True)
    assert run.commit_task("w2", 0, b"other").is_output_rejected
    assert run.record.outputs[0].digest == b"first"


def test_join_fires_when_the_restore_of_its_unread_input_is_given_up():
    run = lose_left_input(has_exited=False)
    run.commit_task("w1", RIGHT)
    run.fail_attempt("w3", LEFT, "serialization")
    assert run.claim_task("w1", JOIN).inputs[0].holder == "w2"


@pytest.mark.parametrize("has_exited", [False, True])
def test_first_mismatch_fails_the_run_only_if_the_holder_has_exited(has_exited):
    run = RunDriver([[], [0]])
    run.commit_task("w1", 0)
    run.table.release_worker("w1", has_exited)
    run.report_output("w2", 0)
    run.commit_task("w2", 0, b"other")
    assert (run.record.status == "failed") == has_exited


def commit_root_and_reader(version=5):
    """The reader does not answer a survey, so it may have a copy."""
    run = RunDriver(DIAMOND)
    run.silent_ids = {"w2"}
    if version == 4:
        run.context.rules = replace(run.context.rules, version=4, max_tried_copy_count=3)
    run.commit_task("w1", ROOT)
    run.commit_task("w2", LEFT)
    return run


@pytest.mark.parametrize("version", [4, 5])
def test_mismatch_directs_readers_to_a_worker_that_has_read_the_output(version):
    run = commit_root_and_reader(version)
    assert run.report_output("w3", ROOT).handles
    run.table.release_worker("w1", True)
    for expected_failure in (False, True):
        run.report_output("w3", ROOT)
        run.commit_task("w3", ROOT, b"other")
        assert run.record.outputs[ROOT].holder == "w2"
        assert (run.record.status == "failed") == expected_failure


@pytest.mark.parametrize("has_exited", [False, True])
def test_entries_of_version_4_try_a_readers_copy_before_a_restore(has_exited):
    run = commit_root_and_reader(version=4)
    run.table.release_worker("w1", has_exited)
    assert ROOT not in run.record.assignments
    assert run.record.outputs[ROOT].holder == "w2"
    run.restore_snapshot()
    assert run.report_output("w3", ROOT).handles
    run.commit_task("w3", ROOT, b"other")
    assert run.record.outputs[ROOT].holder == "w1"
    assert (run.record.status == "failed") == has_exited


@pytest.mark.parametrize(("version", "is_restore_first"), [(4, False), (4, True), (5, True)])
@pytest.mark.parametrize("has_reader_exited", [False, True])
def test_silent_reader_with_a_copy_has_time_to_return(version, is_restore_first, has_reader_exited):
    run = commit_root_and_reader(version)
    if is_restore_first:
        run.report_output("w3", ROOT)
    run.table.release_worker("w1", True)
    if is_restore_first:
        run.commit_task("w3", ROOT, b"other")
    assert run.record.outputs[ROOT].holder == "w2"
    run.table.release_worker("w2", has_reader_exited)
    run.report_output("w3", ROOT)
    run.claim_task("w3", ROOT)
    run.commit_task("w3", ROOT, b"other")
    assert (run.record.status == "failed") == has_reader_exited
    assert has_reader_exited or run.record.outputs[ROOT].holder == "w2"


def test_reader_that_has_adopted_its_copy_has_time_to_return():
    run = commit_root_and_reader()
    run.table.release_worker("w1", True)
    run.apply_command(AdoptOutputs, "w2", [(ROOT, run.record.outputs[ROOT].generation)])
    run.report_output("w3", ROOT)
    run.commit_task("w3", ROOT, b"other")
    assert not run.record.status.is_final and run.record.outputs[ROOT].holder == "w2"


def test_restore_goes_to_the_leader_if_the_reporter_has_another_cpu_type():
    run = RunDriver([[], [0]])
    run.commit_task("w1+avx512", 0)
    run.table.release_worker("w1+avx512", True)
    assert not run.report_output("w2+avx2", 0).handles
    for expected_failure in (False, True):
        assert run.get_active_run().ownership.directed_indices == {0}
        run.claim_task("w2+avx2", 0)
        run.commit_task("w2+avx2", 0, b"other")
        assert (run.record.status == "failed") == expected_failure


def test_restore_releases_its_input():
    run = RunDriver([[], [0], [1]])
    for task_index in (0, 1):
        run.commit_task("w1", task_index)
    for task_index in (1, 0):
        run.report_output("w2", task_index)
    message = "w2", OutputsConsumed(run.header.run_id, [0])
    for task_index in (0, 1):
        run.commit_task("w2", task_index)
        assert (message in run.context.outbox) == (task_index == 1)


def test_only_started_tasks_are_charged_with_losses():
    run = RunDriver([[], []])
    for index in range(limits.ISOLATION_LOSS_COUNT + 1):
        started_spec, queued_spec = run.claim_task(f"w{index}", 0), run.claim_task(f"w{index}", 1)
        assert started_spec.is_isolated == (index == limits.ISOLATION_LOSS_COUNT)
        assert not queued_spec.is_isolated
        if started_spec.must_claim_start:
            run.claim_task(f"w{index}", 0, is_starting=True)
        run.table.release_worker(f"w{index}")


@pytest.mark.parametrize("kind", ["declined", "worker_fault", "crash"])
def test_fault_of_a_worker_spends_no_retry_and_excludes_that_worker(kind):
    run = RunDriver([[]], retries=0)
    run.fail_attempt("w1", ROOT, kind)
    assert run.claim_task("w2", ROOT).excluded_worker_ids == ("w1",)
    run.commit_task("w2", ROOT)
    assert run.record.status == "completed"
    errors = [] if kind == "declined" else [("w1", f"OSError in run {run.header.run_id}")]
    assert run.context.worker_errors == errors


def test_worker_that_declined_a_function_can_claim_none_of_its_tasks():
    run = RunDriver([[], [], []], names="aab")
    run.fail_attempt("w1", 0, "declined")
    assert [bool(run.claim_task("w1", index)) for index in range(3)] == [False, False, True]
    assert run.get_active_run().ownership.directed_indices == {0, 1}


@pytest.mark.parametrize(
    ("retry_delay", "expected_delays"),
    [(None, [0.1, 0.2, 0.4]), (0, [0, 0, 0]), (10, [10, 20, 30]), (120, [120, 120, 120])],
)
def test_retry_delay_doubles_up_to_its_maximum(retry_delay, expected_delays):
    run = RunDriver([[]], retries=3, retry_delay_s=retry_delay)
    for expected_delay in expected_delays:
        run.fail_attempt("w1", ROOT, "exception")
        assert run.record.assignments[ROOT].delay_s == expected_delay


def test_retry_discards_what_derives_from_any_lost_output_of_the_mismatched_function():
    # Three samples, each with a copy that two run outputs read. Only the last has no reader left.
    inputs = [row for start in (0, 4, 8) for row in ([], [start], [start + 1], [start + 1])]
    run = RunDriver(inputs, names=["sample", "copy", "read", "read"] * 3)
    for task_index in (0, 1, 2, 4, 5, 6, 8, 9, 10, 11):
        run.commit_task("w1", task_index)
    run.table.release_worker("w1", True)
    for task_index in (1, 0):
        run.report_output("w2", task_index)
    run.commit_task("w2", 0, b"other")
    run.retry_run()
    assert [output.task_index for output in run.record.outputs if output] == [8, 9, 10, 11]
    assert all(run.claim_task("w2", task_index).is_durable for task_index in (0, 4))


@pytest.mark.parametrize(("kind", "retry_count"), [("exception", 2), ("crash", 3)])
def test_restore_has_as_many_retries_as_the_first_execution(kind, retry_count):
    run = RunDriver([[], [ROOT]])
    for _ in range(retry_count):
        run.fail_attempt("faulty", ROOT, kind)
    run.commit_task("w1", ROOT)
    run.report_output("w2", ROOT)
    for _ in range(retry_count + 1):
        assert run.record.status == "running"
        run.fail_attempt("faulty", ROOT, kind)
    assert run.record.status == "failed"


@pytest.mark.parametrize("uses_snapshot", [False, True])
def test_release_of_a_reader_that_became_the_holder_is_independent_of_snapshots(uses_snapshot):
    run = RunDriver(DIAMOND)
    run.commit_task("w1", ROOT)
    run.commit_task("w2", LEFT, inline_data=b"small")
    run.copies = {"w2": {ROOT}}
    if uses_snapshot:
        run.restore_snapshot()
    for worker_id in "w1", "w2":
        run.table.release_worker(worker_id, True)
    assert run.record.released_holders == {"w1": True, "w2": True}


@pytest.mark.parametrize("is_holder_alive", [False, True])
def test_second_restore_is_stored_if_its_reader_cannot_reach_a_live_holder(is_holder_alive):
    run = RunDriver([[], [0]])
    run.commit_task("first", 0)
    for holder in ("second", "third"):
        if not is_holder_alive:
            run.table.release_worker(run.record.outputs[0].holder, True)
        run.claim_task("reader", 1)
        run.report_output("reader", 0)
        is_durable = run.claim_task(holder, 0).is_durable
        if is_durable:
            assert run.commit_task(holder, 0, receipts=[]).are_receipts_stale
        run.commit_task(holder, 0)
        expected = is_holder_alive and holder == "third"
        assert is_durable == run.record.outputs[0].is_stored == expected


def test_failed_restore_fails_only_its_dependents_with_finish_branches():
    run = RunDriver([[], [0], [1], [1, 0], []], ["load", "scale", "read", "compare", "other"])
    run.record.header.finish_branches = True
    run.commit_task("holder", 0)
    run.commit_task("holder", 1)
    run.table.release_worker("holder", True)
    run.report_output("reader", 1)
    run.fail_attempt("reader", 0, "serialization")
    assert [item.task_name for item in run.record.task_failures] == ["load", "read", "compare"]
    assert list(run.record.assignments) == [4]
    run.commit_task("reader", 4)
    assert run.record.status == "failed" and run.record.outputs[4]


def test_graph_replaces_an_unread_output():
    run = RunDriver([[], [], [0, 1]])
    run.commit_task("holder", 0)
    run.table.release_worker("holder", True)
    commit_graph(run, 0, [[]])
    assert sum(run.record.template_commit_counts) == 1
    for task_index in (3, 1):
        run.commit_task("w1", task_index)
    assert [item.task_index for item in run.claim_task("w1", 2).inputs] == [3, 1]
    run.commit_task("w1", 2)
    assert run.record.status == "completed" and not run.table.count_outstanding_tasks()


def test_task_tries_every_worker_with_a_fault_and_fails_at_a_repeat():
    run = RunDriver([[]], retries=0)
    for index in range(10):
        run.fail_attempt(f"faulty-{index}", 0, "worker_fault")
    run.fail_attempt("healthy", 0, "crash")
    assert run.record.assignments[0].delay_s < 2
    run.fail_attempt("faulty-0", 0, "worker_fault")
    assert run.record.status == "failed"


def test_repeated_upload_faults_spend_no_attempt():
    run = RunDriver([[]], retries=0)
    for _ in range(20):
        run.fail_attempt("isolated", 0, "worker_fault", "StoreUnreachable")
    run.fail_attempt("healthy", 0, "crash")
    assert run.claim_task("healthy", 0).repeated_upload_fault_count == 19
    run.commit_task("healthy", 0)
    assert run.record.status == "completed"


def test_second_absence_of_a_holder_gets_the_whole_timeout():
    run = RunDriver([[], [0]])
    run.commit_task("holder", 0)
    for _ in range(2):
        run.table.release_worker("holder", False)
        for _ in range(limits.MAX_MISMATCHED_RESTORE_COUNT):
            run.report_output("reader", 0)
            run.commit_task("reader", 0, b"other")
        run.apply_command(AdoptOutputs, "holder", [(0, run.record.outputs[0].generation)])
        run.context.now += 100
    assert not run.record.status.is_final


@pytest.mark.parametrize("is_completed", [False, True])
def test_uploaded_intermediate_output_is_stored_until_its_run_completes(is_completed):
    run = RunDriver([[], [0]])
    run.commit_task("holder", 0, receipts=[BlobReceipt(0, 0, 0)])
    assert run.record.outputs[0].is_stored and run.record.temporary_size
    if is_completed:
        run.commit_task("holder", 1, b"result")
    else:
        run.fail_attempt("holder", 1, "serialization")
    assert run.record.outputs[0].is_stored != is_completed
    assert run.context.dropped_blob_ids == run.context.new_blob_ids[1:2] * is_completed


@pytest.mark.parametrize("is_unverified", [False, True])
def test_checkpoint_that_a_task_needs_is_not_released_early(is_unverified):
    run, receipts = RunDriver([[], [0], [1]]), [BlobReceipt(0, 0, 0)]
    run.commit_task("w1", 0, receipts=receipts, is_unverified=is_unverified, needs_checkpoint=True)
    run.commit_task("w1", 1)
    run.restore_snapshot()
    assert run.get_active_run().list_consumed_temporary_indices() == []


def test_released_intermediate_output_is_recomputed_and_stored_again():
    run, receipts = RunDriver([[], [0], [1]]), [BlobReceipt(0, 0, 0)]
    active_run = run.get_active_run()
    run.commit_task("w1", 0, receipts=receipts, is_unverified=True)
    assert active_run.list_consumed_temporary_indices() == []
    run.commit_task("w1", 1)
    assert active_run.list_consumed_temporary_indices() == [0]
    active_run.release_temporary_outputs([0])
    assert not run.record.outputs[0].is_stored and not run.record.temporary_size
    run.table.release_worker("w1", has_exited=True)
    run.claim_task("w2", 2)
    run.report_output("w2", 1)
    assert run.claim_task("w2", 0).expected_digest == b"first"
    run.commit_task("w2", 0, receipts=receipts, is_unverified=True)
    assert run.record.outputs[0].is_stored
    assert active_run.list_consumed_temporary_indices() == []  # The restore of task 1 reads it.
    run.commit_task("w2", 1)
    run.commit_task("w2", 2, b"result")
    assert run.record.status == "completed"
    assert run.context.dropped_blob_ids == run.context.new_blob_ids[1:3]
