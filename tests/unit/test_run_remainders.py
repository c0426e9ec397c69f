"""The remainders and format versions of outputs in the run state machine."""

import os

import pytest
from msgspec.structs import replace

from caravel.protocol import output_forms as limits
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.output_forms import CommittedForm, Remainder
from caravel.protocol.tasks import BlobReceipt
from caravel.store.runs.task_reports import read_task_definitions
from tests.run_driver import RunDriver

TWO_READERS = [[], [0], [0, 1]]
REMAINDER = Remainder(b"pickle")
FIELDS = {"is_unverified": True, "format_version": 1, "remainder": REMAINDER}


def start_restore(**fields):
    run = RunDriver(TWO_READERS)
    run.commit_task("w1", 0, b"tile", **fields)
    run.commit_task("w1", 1, b"count", inline_data=b"count", size=5)
    run.restore_snapshot()
    run.report_output("w2", 0)
    return run


@pytest.mark.parametrize("is_retried", [False, True])
def test_restore_gets_the_committed_form(is_retried):
    run = start_restore(**FIELDS)
    if is_retried:
        run.table.cancel_run(run.header.run_id, "user")
        run.retry_run()
        run.report_output("w2", 0)
    assert run.claim_task("w2", 0).committed_form == CommittedForm(1, b"", REMAINDER)


def test_output_of_an_earlier_release_is_restored_in_format_version_0():
    assert start_restore().claim_task("w2", 0).committed_form == CommittedForm(0)


@pytest.mark.parametrize(
    ("committed_digest", "value_digest", "expected_digest"),
    [(b"value", b"value", b"noise"), (b"value", b"other", b"tile"), (b"", b"", b"tile")],
)
def test_restore_with_other_bytes_needs_the_committed_value_digest(
    committed_digest, value_digest, expected_digest
):
    run = start_restore(value_digest=committed_digest)
    commit = run.record.commits[0]
    run.claim_task("w2", 0)
    run.commit_task("w2", 0, b"noise", value_digest=value_digest)
    assert (run.record.outputs[0].digest, run.record.commits[0]) == (expected_digest, commit)


def test_first_remainder_of_a_function_is_the_base_of_its_later_ones():
    run = RunDriver([[], [0], [1], [2], [3]], ["load", "load", "load", "other", "load"])
    (spec,) = run.commit_task("w1", 0, b"first", **FIELDS).specs
    assert spec.remainder_base == REMAINDER.data
    delta = Remainder(b"delta", compute_digest(REMAINDER.data))
    run.commit_task("w1", 1, b"second", **FIELDS | {"remainder": delta})
    (spec,) = run.commit_task("w1", 2, b"second", **FIELDS | {"remainder": delta}).specs
    assert spec.remainder_base == b""
    assert run.record.remainders.find_remainder(run.record.outputs[2]) == (delta, REMAINDER.data)
    assert run.record.stored_sizes == {"remainders of intermediates": 2 * 6 + 5}
    (spec,) = run.commit_task("w1", 3).specs
    assert spec.is_durable and not spec.max_remainder_size
    run.commit_task("w1", 4)
    assert run.record.status == "completed" and not run.record.remainders.remainders


def test_remainders_of_the_allowed_sizes_stay_within_the_total(monkeypatch):
    monkeypatch.setattr(limits, "MAX_TOTAL_REMAINDER_SIZE", total_size := 200_000)
    run = RunDriver([[], *([index] for index in range(100))])
    for index in range(100):
        size = run.get_active_run().build_spec(index).max_remainder_size
        run.commit_task("w1", index, bytes([index]), remainder=Remainder(os.urandom(size)))
    assert len(run.record.remainders.remainders) == 100
    assert total_size * 0.9 < run.record.remainders.size <= total_size


def test_run_refuses_the_commit_of_a_large_remainder_beyond_its_hard_limit():
    run = RunDriver([[], [0], [1], [2]])
    run.context.rules = replace(run.context.rules, max_total_remainder_size=15_000)
    run.commit_task("w1", 0, b"first", remainder=Remainder(bytes(14_900)))
    fields = {"remainder": Remainder(bytes(9000)), "receipts": None}
    assert run.commit_task("w1", 1, b"second", **fields).are_receipts_stale
    assert run.record.outputs[1] is None
    run.commit_task("w1", 1, b"second")
    run.commit_task("w1", 2, b"third", remainder=Remainder(bytes(500)))
    assert [len(x.data) for x in run.record.remainders.remainders.values()] == [14_900, 500]


def test_hard_limit_does_not_refuse_the_restore_of_a_kept_remainder():
    fields = FIELDS | {"remainder": Remainder(bytes(9000))}
    run = start_restore(**fields)
    run.context.rules = replace(run.context.rules, max_total_remainder_size=9000)
    run.claim_task("w2", 0)
    assert run.commit_task("w2", 0, b"tile", **fields).restored_index == 0


def test_hard_limit_refuses_the_replacement_of_an_unread_output():
    run = RunDriver([[], [], [0, 1]])
    run.context.rules = replace(run.context.rules, max_total_remainder_size=9000)
    run.commit_task("w1", 0, b"tile", **FIELDS)
    run.table.release_worker("w1", True)
    run.claim_task("w2", 0)
    fields = FIELDS | {"remainder": Remainder(bytes(9000))}
    assert run.commit_task("w2", 0, b"other", **fields).are_receipts_stale
    assert run.record.outputs[0].digest == b"tile"
    run.commit_task("w2", 0, b"other", receipts=[BlobReceipt(0, 0, 0)])
    assert (run.record.outputs[0].digest, run.record.outputs[0].is_stored) == (b"other", True)


@pytest.mark.parametrize("may_read_code", [False, True])
def test_only_the_owner_reads_a_remainder(may_read_code):
    run = start_restore(**FIELDS)
    page = read_task_definitions(run.record, run.get_active_run().graph, [0], bytes, may_read_code)
    assert page.tasks[0].output.remainder == (REMAINDER if may_read_code else None)
