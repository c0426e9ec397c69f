import itertools

import pytest
from msgspec.structs import replace

from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol import limits
from caravel.protocol.client_messages import RunStatus
from caravel.protocol.errors import GraphError
from caravel.protocol.identifiers import generate_retry_run_id, generate_run_id
from caravel.protocol.placement import list_task_epochs
from caravel.protocol.plan import pack_indices
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.tasks import AttemptFailure, BlobReceipt, TaskOutput
from caravel.protocol.worker_messages import (
    ClaimTasks,
    CommitTask,
    FailAttempt,
    HoldersSuspected,
    OutputsConsumed,
    OutputsMoved,
    RestoreOutputs,
)
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from tests.run_driver import TableDriver

ROOT, LEFT, RIGHT, JOIN = range(4)
RECEIPTS = [BlobReceipt(0, 0, 0)]


def compile_diamond(**options):
    graph = {"a": (max,), "b": (max, "a"), "c": (max, "a"), "d": (max, "b", "c")}
    return compile_keyed_graph(graph, "d", **options).plan


class DiamondRun(TableDriver):
    def __init__(self, finish_branches=False, **options):
        super().__init__(ApplyContext(lambda receipts, blob_ids: bool(receipts)))
        self.header = RunHeader(generate_run_id(0), None, "user", 0, finish_branches)
        self.table.add_run(self.header, compile_diamond(**options))
        self.record = self.table.runs[self.header.run_id].record
        self.request_ids = itertools.count()

    def apply_command(self, command_type, worker_id, *fields, request_id=None):
        request_id = next(self.request_ids) if request_id is None else request_id
        self.context.outbox.clear()
        self.table.apply_command(command_type(worker_id, request_id, self.header.run_id, *fields))
        return self.context.outbox[-1][1]

    def commit_task(self, worker_id, task_index, digest=b"1", is_restore=False, receipts=RECEIPTS):
        plan = self.record.plan
        if task_index != plan.task_count - 1 and not plan.templates[0].is_checkpoint:
            receipts = None  # A worker uploads only durable outputs.
        output = TaskOutput(digest, 10_000, None, 0.0, 0.0, receipts)
        return self.apply_command(CommitTask, worker_id, task_index, None, output, is_restore, 8, 0)

    def list_unowned_handles(self):
        return list_task_epochs(self.table.list_unowned_handles(self.header.run_id))


def list_indices(result):
    return [item.task_index for item in (*result.specs, *result.handles)]


def test_repeated_commit_does_not_fire_a_join():
    run = DiamondRun()
    assert list_indices(run.commit_task("w1", ROOT)) == [LEFT, RIGHT]
    for worker_id in ("w1", "w1", "w2"):
        assert list_indices(run.commit_task(worker_id, LEFT)) == []
    assert list_indices(run.commit_task("w2", RIGHT)) == [JOIN]
    repeat = run.commit_task("w2", RIGHT)
    assert (repeat.specs, list_indices(repeat)) == ([], [JOIN])


def test_restore_does_not_repeat_the_timeout_of_its_reporter():
    run = DiamondRun()
    for task_index in ROOT, LEFT, RIGHT:
        run.commit_task("w1", task_index)
    handles = run.apply_command(RestoreOutputs, "w2", [(LEFT, 0)]).handles
    run.table.release_worker("w1")
    run.apply_command(ClaimTasks, "w3", list_task_epochs(handles))
    assert ("w3", HoldersSuspected(["w1"], are_unreachable=True)) in run.context.outbox


def test_reader_learns_of_a_released_holder_until_it_returns():
    run = DiamondRun()
    run.commit_task("w1", ROOT)
    run.table.release_worker("w1")
    left_handle, right_handle = run.list_unowned_handles()
    run.apply_command(ClaimTasks, "w2", [left_handle])
    assert run.context.outbox[:-1] == [("w2", HoldersSuspected(["w1"]))]
    run.apply_command(ClaimTasks, "w1", [])
    assert run.apply_command(ClaimTasks, "w2", [right_handle]).specs
    assert run.context.outbox[:-1] == []


@pytest.mark.parametrize("is_in_arena", [False, True])
def test_holder_may_free_an_arena_output_after_its_last_reader_commits(is_in_arena):
    run = DiamondRun()
    output = TaskOutput(b"1", limits.MAX_HEAP_OBJECT_SIZE + is_in_arena, None, 0.0, 0.0)
    run.apply_command(CommitTask, "w1", ROOT, None, output, False, 8)
    run.commit_task("w2", LEFT)
    assert run.context.outbox[:-1] == []
    run.commit_task("w2", RIGHT)
    message = OutputsConsumed(run.header.run_id, [ROOT])
    assert (("w1", message) in run.context.outbox) == is_in_arena


def test_first_commit_fixes_the_digest():
    run = DiamondRun()
    run.commit_task("w1", ROOT, b"first")
    assert run.commit_task("w2", ROOT, b"second").is_output_rejected
    assert run.record.outputs[ROOT].digest == b"first"


def test_only_one_claim_of_a_handle_wins():
    run = DiamondRun()
    handles = run.list_unowned_handles()
    assert run.apply_command(ClaimTasks, "w1", handles, request_id=7).specs
    assert not run.apply_command(ClaimTasks, "w2", handles, request_id=7).specs
    assert run.apply_command(ClaimTasks, "w1", handles, request_id=7).specs
    assert not run.apply_command(ClaimTasks, "w1", handles, request_id=8).specs


def test_repeated_failure_spends_one_retry():
    run = DiamondRun(retries=1)
    [spec] = run.apply_command(ClaimTasks, "w1", run.list_unowned_handles()).specs
    failure = AttemptFailure("exception", "OSError", "")
    run.apply_command(FailAttempt, "w1", ROOT, spec.epoch, failure)
    [retry_spec] = run.apply_command(ClaimTasks, "w1", [(ROOT, spec.epoch + 1)]).specs
    run.apply_command(FailAttempt, "w1", ROOT, spec.epoch, failure)
    assert run.record.status is RunStatus.RUNNING
    run.apply_command(FailAttempt, "w1", ROOT, retry_spec.epoch, failure)
    assert run.record.status is RunStatus.FAILED
    assert list_indices(run.commit_task("w2", ROOT)) == []


@pytest.mark.parametrize("digest", [b"1", b"2"])
def test_restore_counts_only_with_the_committed_digest(digest):
    run = DiamondRun()
    run.commit_task("w1", ROOT)
    assert list_indices(run.apply_command(RestoreOutputs, "w2", [(ROOT, 0)])) == [ROOT]
    assert list_indices(run.apply_command(RestoreOutputs, "w3", [(ROOT, 0)])) == []
    run.commit_task("w2", ROOT, digest, is_restore=True)
    waiters = [worker for worker, message in run.context.outbox if type(message) is OutputsMoved]
    if digest == b"1":
        assert (waiters, run.record.outputs[ROOT].holder) == (["w2", "w3"], "w2")
    else:
        for _ in range(limits.MAX_MISMATCHED_RESTORE_COUNT - 1):
            assert not run.record.status.is_final
            run.apply_command(RestoreOutputs, "w2", [(ROOT, 0)])
            assert run.commit_task("w2", ROOT, digest, is_restore=True).is_output_rejected
        output = run.record.outputs[ROOT]
        assert (output.digest, output.holder, run.record.status) == (b"1", "w1", RunStatus.FAILED)
        assert "checkpoint=True" in run.record.failure.failure.message


def test_simultaneous_mismatches_fail_a_run_only_after_the_timeout():
    run = DiamondRun()
    run.commit_task("w1", ROOT)
    timeout_s = limits.RESTORE_MISMATCH_TIMEOUT_S
    output = TaskOutput(b"other", 10_000, None, 0.0, 0.0)
    for index, elapsed_s in enumerate([0] * 10 + [timeout_s - 1, timeout_s]):
        assert not run.record.status.is_final
        run.context.now = 100.0 + elapsed_s
        run.apply_command(RestoreOutputs, f"reader-{index}", [(ROOT, 0)])
        run.apply_command(CommitTask, f"reader-{index}", ROOT, None, output, True, 8, timeout_s)
    assert run.record.status is RunStatus.FAILED


def test_wrong_suspicion_does_not_fail_a_nondeterministic_run():
    run = DiamondRun()
    run.commit_task("w1", ROOT)
    run.commit_task("w2", LEFT)
    run.table.release_worker("w2")
    assert run.table.runs[run.header.run_id].ownership.directed_indices == {LEFT}
    run.commit_task("w1", LEFT, b"other", is_restore=True)
    run.commit_task("w1", RIGHT)
    run.commit_task("w1", JOIN)
    assert run.record.status is RunStatus.COMPLETED


@pytest.mark.parametrize("is_reported", [False, True])
def test_mismatch_below_an_early_restore_fails_only_a_waiting_run(is_reported):
    run = DiamondRun()
    run.commit_task("w1", ROOT)
    run.commit_task("w2", LEFT)
    run.table.release_worker("w2")
    run.apply_command(ClaimTasks, "w3", [(LEFT, run.record.epochs[LEFT])])
    run.commit_task("w1", RIGHT)
    # The join becomes ready when the first mismatch ends the early restore.
    for _ in range(1 + limits.MAX_MISMATCHED_RESTORE_COUNT):
        if is_reported:
            run.apply_command(RestoreOutputs, "w1", [(LEFT, 0)])
        run.apply_command(RestoreOutputs, "w3", [(ROOT, 0)])
        run.commit_task("w3", ROOT, b"other", is_restore=True)
    assert (run.record.status is RunStatus.FAILED) == is_reported
    if not is_reported:
        assert list(run.record.assignments) == [JOIN]


def test_report_of_a_resumed_worker_does_not_fail_a_nondeterministic_run():
    run = DiamondRun()
    for task_index in (ROOT, LEFT, RIGHT):
        run.commit_task("w1", task_index)
    for _ in range(limits.MAX_MISMATCHED_RESTORE_COUNT):
        run.apply_command(RestoreOutputs, "resumed", [(ROOT, 0)])
        # Without an answer, the worker would never report this output again.
        assert OutputsMoved in [type(message) for _, message in run.context.outbox]
        run.commit_task("resumed", ROOT, b"other", is_restore=True)
    run.commit_task("w1", JOIN)
    assert run.record.status is RunStatus.COMPLETED


@pytest.mark.parametrize("is_isolated", [False, True])
def test_only_isolated_losses_fail_a_run(is_isolated):
    run = DiamondRun(retries=0)
    for index in range(limits.ISOLATION_LOSS_COUNT + limits.MAX_ISOLATED_LOSS_COUNT):
        run.apply_command(ClaimTasks, f"w{index}", run.list_unowned_handles(), is_isolated)
        run.table.release_worker(f"w{index}")
    assert (run.record.status is RunStatus.FAILED) == is_isolated


@pytest.mark.parametrize("worker_count", [1, 20])
def test_suspected_workers_that_return_do_not_fail_a_run(worker_count):
    run = DiamondRun(retries=0)
    for index in range(20):
        worker_id = f"w{index % worker_count}"
        run.apply_command(ClaimTasks, worker_id, run.list_unowned_handles(), True)
        run.table.release_worker(worker_id)
        run.apply_command(ClaimTasks, worker_id, [])
    assert run.record.status is RunStatus.RUNNING


def test_durable_output_needs_current_receipts():
    run = DiamondRun(checkpoint=True)
    assert run.commit_task("w1", ROOT, receipts=None).are_receipts_stale
    assert run.record.outputs[ROOT] is None


def test_retry_starts_after_the_checkpoints():
    run = DiamondRun(checkpoint=True)
    run.commit_task("w1", ROOT)
    run.commit_task("w1", LEFT)
    run.table.cancel_run(run.header.run_id, "user")
    run.header = replace(run.header, run_id=generate_retry_run_id(run.header.run_id))
    run.table.add_run(run.header, run.record.plan, run.record)
    assert [handle[0] for handle in run.list_unowned_handles()] == [RIGHT]


def test_snapshot_preserves_counters_and_owners():
    run = DiamondRun()
    run.commit_task("w1", ROOT)
    run.commit_task("w2", LEFT)
    run.table = RunTable(run.context, run.table.create_snapshot())
    run.table.release_worker("w1")
    assert [handle[0] for handle in run.list_unowned_handles()] == [RIGHT]
    assert list_indices(run.commit_task("w2", RIGHT)) == [JOIN]


@pytest.mark.parametrize(
    "fields",
    [
        {"task_count": 5},
        {"input_indices": pack_indices([0, 0, 1, 3])},
        {"successor_indices": pack_indices([1, 1, 3, 3])},
        {"output_indices": b""},
        {"argument_offsets": b"abc"},
        {"inline_blobs": {}},
        {"stored_blob_ids": [b"c"]},
        {"stored_blob_ids": [b"o" * 33]},
    ],
)
def test_inconsistent_plan_is_refused(fields):
    validate_plan(compile_diamond())
    with pytest.raises(GraphError):
        validate_plan(replace(compile_diamond(), **fields))


@pytest.mark.parametrize(
    "fields", [{"retries": 10**9}, {"timeout_s": float("nan")}, {"name": "x" * 10**6}]
)
def test_template_beyond_the_limits_is_refused(fields):
    plan = compile_diamond()
    with pytest.raises(GraphError):
        validate_plan(replace(plan, templates=[replace(plan.templates[0], **fields)]))
