import sys

import pytest
from msgspec.structs import replace

from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.plan import ReturnedGraph
from caravel.protocol.tasks import BlobReceipt
from caravel.store.runs.reports import build_run_result, list_blob_ids, list_tasks
from caravel.system.garbage_collection import pause_garbage_collection
from tests.run_driver import RunDriver, build_plan, build_template


def commit_graph(run, task_index, inputs, input_positions=None, template=None, **fields):
    plan = build_plan(inputs, [template or build_template()] * len(inputs))
    graph = ReturnedGraph(plan, input_positions or {})
    return run.commit_task("w1", task_index, repr(inputs).encode(), returned_graph=graph, **fields)


def test_only_one_expansion_of_a_task_becomes_visible():
    run = RunDriver([[]])
    first_epoch = run.claim_task("w1", 0).epoch
    run.claim_task("w2", 0)
    assert commit_graph(run, 0, [[]], epoch=first_epoch).is_output_rejected
    assert len(commit_graph(run, 0, [[], [], [0, 1]]).specs) == 2
    assert not commit_graph(run, 0, [[], [], [0, 1]], is_restore=False).specs
    assert commit_graph(run, 0, [[], [0]], is_restore=False).is_output_rejected
    assert [task.parent_index for task in list_tasks(run.record, 0, 100)] == [None, 0, 0, 0]
    assert run.table.count_outstanding_tasks() == 3


def test_successor_reads_the_last_task_of_nested_expansions():
    run = RunDriver([[], [0]])
    commit_graph(run, 0, [[], [0]])
    commit_graph(run, 2, [[]])
    run.restore_snapshot()
    [spec] = run.commit_task("w1", 4).specs
    assert (spec.task_index, spec.inputs[0].task_index) == (3, 4)
    commit_graph(run, 3, [[]])
    [spec] = run.commit_task("w1", 5).specs
    assert (spec.task_index, spec.inputs[0].task_index) == (1, 5)


def test_value_of_a_run_output_is_durable_and_has_the_submitted_index():
    run = RunDriver([[]])
    [first_spec] = commit_graph(run, 0, [[], [0]]).specs
    [last_spec] = run.commit_task("w1", 1).specs
    assert (first_spec.is_durable, last_spec.is_durable) == (False, True)
    run.commit_task("w1", 2, b"value")
    [output] = build_run_result(run.record).outputs
    assert (output.task_index, output.digest, output.is_stored) == (0, b"value", True)


def test_input_that_is_passed_on_stays_with_its_holder_until_it_is_read():
    run = RunDriver([[], [0]])
    run.commit_task("holder", 0)
    [spec] = commit_graph(run, 1, [[], [0]], {0: 0}).specs
    assert [(output.holder, output.reader_count) for output in spec.inputs] == [("holder", 2)]
    assert "holder" not in dict(run.context.outbox)
    run.commit_task("w1", 2)
    assert dict(run.context.outbox)["holder"].task_indices == [0]


def test_graph_with_an_input_that_its_task_lacks_is_ignored():
    run = RunDriver([[]])
    commit_graph(run, 0, [[], [0]], {0: 0})
    assert run.record.outputs == [None]


def test_new_blobs_need_receipts_and_stay_referenced():
    run = RunDriver([[]], requires_isolation=True, client_key=b"key")
    template = build_template(function_blob_id=compute_content_blob_id(b"new"), client_key=b"other")
    assert commit_graph(run, 0, [[]], template=template, receipts=None).are_receipts_stale
    [spec] = commit_graph(run, 0, [[]], template=template).specs
    assert (spec.template.requires_isolation, spec.template.client_key) == (True, b"key")
    assert commit_graph(run, 1, [[]], template=template, receipts=None).specs
    assert run.context.new_blob_ids == list_blob_ids(run.record)
    assert len(run.record.plan.templates) == 2


@pytest.mark.parametrize("limit_name", ["max_task_count", "max_edge_count", "max_plan_size"])
def test_limits_count_all_expansions(limit_name):
    run = RunDriver([[]])
    run.context.rules = replace(run.context.rules, **{limit_name: 50})
    for _ in range(51):
        if specs := commit_graph(run, len(run.record.outputs) - 1, [[], [0]]).specs:
            run.commit_task("w1", specs[0].task_index)
    assert f"{limit_name}=50" in run.record.failure.failure.message


def test_retry_continues_the_expansions_of_the_failed_run():
    run = RunDriver([[], [0]], retries=0)
    commit_graph(run, 0, [[], [], [0, 1]], template=build_template(is_checkpoint=True))
    run.commit_task("w1", 2)
    run.fail_attempt("w1", 3, "serialization")
    run.retry_run()
    for task_index in (3, 4, 1):
        assert list(run.record.assignments) == [task_index]
        run.commit_task("w1", task_index)
    assert run.record.status == "completed"


def test_retry_discards_an_expansion_that_derives_from_a_mismatched_output():
    run, template = RunDriver([[]]), build_template("sample")
    commit_graph(run, 0, [[], [0]], template=template)
    run.commit_task("holder", 1)
    commit_graph(run, 2, [[], [0]], {0: 0})
    run.table.release_worker("holder", True)
    run.report_output("w1", 1)
    run.commit_task("w1", 1, b"other")
    run.retry_run()
    assert run.record.outputs[0] and run.record.outputs[1:] == [None, None]
    assert run.claim_task("w1", 1).is_durable
    run.commit_task("w1", 1)
    assert commit_graph(run, 2, [[], [0]], template=template).specs[0].is_durable


def test_retry_keeps_the_marks_of_renumbered_temporary_outputs():
    run, receipts = RunDriver([[], [0], [0], []], names=["sample", *"abc"]), [BlobReceipt(0, 0, 0)]
    run.commit_task("holder", 0)
    commit_graph(run, 1, [[], [0]], {0: 0})  # Task 4, which the retry discards.
    commit_graph(run, 3, [[], [0], [1]])
    run.commit_task("w1", 5, b"tile", receipts=receipts, is_unverified=True)
    run.commit_task("w1", 6, b"chunk", receipts=receipts, is_unverified=True, needs_checkpoint=True)
    assert run.record.temporary_indices == {5: True, 6: False}
    run.table.release_worker("holder", True)
    while not run.record.status.is_final:
        run.report_output("w1", 0)
        run.claim_task("w1", 0)
        run.commit_task("w1", 0, b"other")
    run.retry_run()
    assert run.record.outputs[5].digest == b"chunk"
    assert run.record.temporary_indices == {4: True, 5: False}


def test_cost_of_a_round_does_not_grow_with_the_run():
    @pause_garbage_collection()  # The tracer would count `gc.callbacks` and finalizers.
    def count_events(successor_count, round_count):
        run = RunDriver([[], [0], *[[1]] * successor_count])
        run.commit_task("w1", 0)
        task_index, events = 1, []
        for _ in range(round_count):
            task_index = commit_graph(run, task_index, [[], [0]], {0: 0}).specs[0].task_index

        def record_event(*arguments):
            events.append(arguments)
            return record_event

        previous_tracer = sys.gettrace()
        sys.settrace(record_event)
        commit_graph(run, task_index, [[], [0]], {0: 0})
        sys.settrace(previous_tracer)
        return len(events)

    assert count_events(1, 2) == count_events(1000, 1000)
