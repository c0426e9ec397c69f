"""The release of stored intermediate outputs that a run has taken from an earlier run."""

from collections import Counter

import pytest
from msgspec.structs import replace

from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.plan import ReturnedGraph
from caravel.protocol.reuse_matching import compute_signature
from caravel.protocol.run_data_messages import ImportedOutput, RunImports
from caravel.protocol.tasks import BlobReceipt, OutputReference
from caravel.store.runs.reports import list_blob_ids
from caravel.store.runs.task_reports import read_task_definitions
from tests.run_driver import RunDriver, build_plan

CHAIN = [[], [0], [1], [2]]


def export_outputs(**fields):
    """Return the outputs of a failed chain, whose task 1 is committed with `fields`."""
    run, receipts = RunDriver(CHAIN), [BlobReceipt(0, 0, 0)]
    graph = run.get_active_run().graph
    run.commit_task("w1", 0, b"root")
    run.commit_task("w1", 1, b"tile", receipts=receipts, is_unverified=True, **fields)
    run.commit_task("w1", 2, b"count", inline_data=b"count", size=5)
    run.table.cancel_run(run.header.run_id, "user")
    page = read_task_definitions(run.record, graph, [0, 1, 2], lambda _: b"token", True)
    return {task.index: task.output for task in page.tasks}


def start_importing_run(inputs, imports):
    run = RunDriver(inputs)
    run.context.new_blob_ids.clear()
    run.header = replace(run.header, run_id=generate_run_id(0))
    run.table.add_run(run.header, build_plan(inputs), imports=imports)
    run.restore_snapshot()
    return run


def assert_references_balance(run):
    counts = Counter(run.context.new_blob_ids)
    counts.subtract(run.context.dropped_blob_ids + list_blob_ids(run.record))
    assert not any(counts.values())


@pytest.mark.parametrize("needs_checkpoint", [False, True])
def test_reused_output_is_released_early_unless_it_is_a_checkpoint(needs_checkpoint):
    outputs = export_outputs(needs_checkpoint=needs_checkpoint)
    run = start_importing_run(CHAIN, RunImports({}, outputs))
    assert run.get_active_run().list_consumed_temporary_indices() == [1] * (not needs_checkpoint)
    run.commit_task("w1", 3)
    assert not run.record.outputs[1].is_stored
    assert_references_balance(run)


def test_reused_output_with_an_unrestorable_input_is_not_released_early():
    outputs = export_outputs()
    outputs[0].reference.size = 0
    run = start_importing_run(CHAIN, RunImports({}, outputs))
    assert run.record.temporary_indices == {1: False}


@pytest.mark.parametrize("is_retried", [False, True])
def test_referenced_output_is_never_released(is_retried):
    run = start_importing_run([[], [0]], RunImports({0: export_outputs()[1]}))
    if is_retried:
        run.table.cancel_run(run.header.run_id, "user")
        run.retry_run()
    run.commit_task("w1", 1)
    assert run.record.status == "completed" and run.record.outputs[0].is_stored


def test_returned_graph_releases_its_reused_output_and_the_unmatched_ones():
    outputs = export_outputs()
    unmatched_reference = OutputReference(0, b"other", 10**6, None, 0, None, True)
    table = {
        compute_signature(b"load", []): [outputs[1]],
        compute_signature(b"count", [b"tile"]): [outputs[2]],
        b"unmatched": [ImportedOutput(outputs[1].run_id, unmatched_reference, is_temporary=True)],
    }
    run = start_importing_run([[]], RunImports({}, {}, table, [0], [0]))
    graph = ReturnedGraph(build_plan([[], [0], [1]]), {}, [b"load", b"count", b"render"])
    run.commit_task("w1", 0, returned_graph=graph)
    active_run, blob_id = run.get_active_run(), outputs[1].reference.get_blob_id(outputs[1].run_id)
    active_run.release_temporary_outputs(active_run.list_consumed_temporary_indices())
    assert blob_id not in list_blob_ids(run.record)
    unmatched_id = unmatched_reference.get_blob_id(outputs[1].run_id)
    assert unmatched_id in list_blob_ids(run.record)
    run.commit_task("w1", 3)
    assert run.record.status == "completed" and unmatched_id not in list_blob_ids(run.record)
    assert_references_balance(run)
