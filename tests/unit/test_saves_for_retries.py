"""A run with an allowed failure waits for the saves of inputs, which its retry reads."""

import pytest
from msgspec.structs import replace

from caravel.protocol.identifiers import generate_retry_run_id
from caravel.protocol.tasks import BlobReceipt, TaskOutput
from caravel.protocol.worker_messages import AdoptOutputs, FinishSave, RestoreOutputs
from caravel.store.runs.restore_plans import PlanRestores
from caravel.store.runs.retry_records import discard_computed_outputs, discard_tainted_outputs
from tests.run_driver import RunDriver

SAVED, FAILED, JOIN, SIBLING, LAST = range(5)


def commit_all_but_the_last_task():
    inputs = [[], [], [SAVED, FAILED], [SAVED], [JOIN, SIBLING]]
    run = RunDriver(inputs, retries=0, allows_failure=True)
    run.commit_task("holder", SAVED)
    run.fail_attempt("holder", FAILED, "exception")
    run.claim_task("holder", FAILED)
    run.commit_task("holder", FAILED, inline_data=b"failure")
    run.commit_task("holder", JOIN)
    run.commit_task("silent", SIBLING)
    assert SAVED in run.record.unsaved_indices
    return run


@pytest.mark.parametrize("is_answered", [False, True])
def test_run_completes_after_a_survey_finds_an_unsaved_input_evicted(is_answered):
    run = commit_all_but_the_last_task()
    # The plan for the output of the silent worker includes its evicted input.
    run.evicted_indices.add(SAVED)
    run.table.release_worker("silent")
    run.claim_task("holder", LAST)
    run.report_output("holder", SIBLING)
    assert run.record.outputs[SAVED].holder is None
    run.apply_command(AdoptOutputs, "silent", [(SIBLING, 0)])  # That ends both restores.
    if is_answered:
        run.apply_command(FinishSave, "holder", SAVED, None)
    run.commit_task("holder", LAST)
    assert run.record.status == "completed"


def test_eviction_of_the_last_unsaved_input_ends_the_run():
    run = commit_all_but_the_last_task()
    run.commit_task("holder", LAST)
    assert run.record.status == "running"
    run.apply_command(FinishSave, "silent", SIBLING, None)
    run.table.plan_restores(PlanRestores(run.header.run_id, [(SAVED, 0)], [], []))
    assert [record.status for record in run.context.finished_records] == ["completed"]
    assert not run.table.runs


def save_input(run, receipt_count=1):
    output = run.record.outputs[SAVED]
    receipts = [BlobReceipt(0, 0, 0)] * receipt_count
    upload = TaskOutput(output.digest, output.size, None, 0.0, 0.0, receipts)
    run.apply_command(FinishSave, "holder", SAVED, upload)


def build_retry_record():
    run = commit_all_but_the_last_task()
    save_input(run)
    run.apply_command(FinishSave, "silent", SIBLING, None)
    run.commit_task("holder", LAST)
    return run, discard_tainted_outputs(run.record)


def test_saved_input_has_a_new_generation():
    """A reader ignores the answer to its report otherwise, and never turns to the store."""
    run = commit_all_but_the_last_task()
    previous = run.record.outputs[SAVED]
    save_input(run)
    run.apply_command(RestoreOutputs, "reader", [(SAVED, previous.generation)])
    [output] = run.context.outbox[0][1].outputs
    assert output.is_stored and output.generation > previous.generation


def test_save_with_stale_receipts_is_requested_again():
    run = commit_all_but_the_last_task()
    save_input(run, receipt_count=0)  # The driver treats those as stale.
    (worker_id, request), _command_result = run.context.outbox
    assert (worker_id, [item.task_index for item in request.outputs]) == ("holder", [SAVED])
    save_input(run)
    assert run.record.outputs[SAVED].is_stored
    assert SAVED not in run.record.unsaved_indices


def test_retry_without_a_failure_releases_the_saved_inputs():
    run, record = build_retry_record()
    run.header = replace(run.header, run_id=generate_retry_run_id(run.header.run_id))
    run.table.add_run(run.header, record.plan, record)
    run.record = run.get_active_run().record
    assert run.record.outputs[SAVED].is_stored
    for task_index in (FAILED, JOIN, SIBLING, LAST):
        run.commit_task("holder", task_index)
    assert run.record.status == "completed"
    assert not run.record.outputs[SAVED].is_stored


def test_retry_with_other_package_builds_repeats_the_saved_inputs():
    _, record = build_retry_record()
    assert not any(discard_computed_outputs(record, "numpy").outputs)
