"""Inputs move before their task can start, but only into spare memory."""

from unittest.mock import Mock

import pytest

from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol.limits import KIB, LARGE_JOIN_SIZE, MIB, WIDE_JOIN_INPUT_COUNT
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import CommitTask, JoinInputsCommitted
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.large_joins import WIDE_JOIN_BATCH_COUNT
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from tests.data_support import RUN_ID, build_key, run_in_event_loop, start_nodes
from tests.support import wait_until_async
from tests.unit import test_placement_by_size, test_stealing_by_size


async def prefetch_outputs(node, references):
    node.plane.prefetcher.prefetch_outputs(RUN_ID, references, None)
    await wait_until_async(lambda: not node.plane.fetcher.count_fetches())


def count_stored_outputs(node, references):
    return sum(node.store.get_object(build_key(item)) is not None for item in references)


@run_in_event_loop
async def test_prefetched_inputs_are_not_fetched_again(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        references = [await holder.add_output(index, 100 * KIB) for index in range(200)]
        await prefetch_outputs(reader, references)
        assert reader.counters.prefetched_bytes == 200 * 100 * KIB
        await reader.fetch_and_verify(references)
        assert reader.counters.received_bytes == 200 * 100 * KIB


@run_in_event_loop
async def test_prefetches_neither_spill_nor_cause_a_spill(tmp_path):
    async with start_nodes(tmp_path, 2, memory_limit=8 * MIB) as (holder, reader):
        references = [await holder.add_output(index, MIB) for index in range(20)]
        await prefetch_outputs(reader, references)
        assert count_stored_outputs(reader, references) == 6
        assert not reader.store.memory.is_memory_scarce()
        for index in range(6):
            await reader.add_output(100 + index, MIB)
        assert count_stored_outputs(reader, references) == 2
        assert reader.counters.spilled_bytes == 0
        await reader.fetch_and_verify(references)


@run_in_event_loop
async def test_task_that_joins_active_prefetches_gets_all_inputs(tmp_path):
    async with start_nodes(tmp_path, 2, memory_limit=4 * MIB) as (holder, reader):
        references = [await holder.add_output(index, MIB) for index in range(20)]
        reader.plane.prefetcher.prefetch_outputs(RUN_ID, references, None)
        reader.plane.prefetcher.cancel_prefetches(RUN_ID, references[:10])
        await reader.fetch_and_verify(references)
        assert reader.counters.received_bytes == 20 * MIB


@pytest.mark.parametrize("ending", ["active_cancel", "late_cancel", "release", "holder_loss"])
@run_in_event_loop
async def test_abandoned_prefetches_leave_no_memory_and_block_no_later_one(tmp_path, ending):
    async with start_nodes(tmp_path, 3) as (holder, other_holder, reader):
        references = [await holder.add_output(index, 100 * KIB) for index in range(100)]
        reader.plane.prefetcher.prefetch_outputs(RUN_ID, references, None)
        if ending == "late_cancel":
            await prefetch_outputs(reader, [])
        if ending == "release":
            reader.plane.release_run(RUN_ID)
        elif ending == "holder_loss":
            holder.close()
        else:
            reader.plane.prefetcher.cancel_prefetches(RUN_ID, references)
        later_reference = await other_holder.add_output(100, MIB)
        await prefetch_outputs(reader, [later_reference])
        await wait_until_async(lambda: reader.store.memory.used_size == MIB)
        assert count_stored_outputs(reader, [later_reference]) == 1


def create_join_table(input_count):
    graph = {f"tile-{index}": (max,) for index in range(input_count)}
    plan = compile_keyed_graph(graph | {"join": (max, *graph)}, "join").plan
    table = RunTable(ApplyContext(lambda receipts, blob_ids: True))
    table.add_run(RunHeader(RUN_ID, None, "user", 0), plan, slot_count=8)
    return table


def commit_input(table, worker_id, task_index, size):
    """Return the recipient and the input indices of each announcement that the commit causes."""
    table.context.outbox.clear()
    output = TaskOutput(b"", size, None, 0.0, 0.0)
    table.apply_command(
        CommitTask(worker_id, task_index, RUN_ID, task_index, None, output, False, 1)
    )
    return [
        (recipient, [item.task_index for item in message.outputs])
        for recipient, message in table.context.outbox
        if type(message) is JoinInputsCommitted
    ]


def test_large_join_goes_to_the_worker_that_prefetched_its_inputs():
    table = create_join_table(4)
    assert commit_input(table, "first", 0, LARGE_JOIN_SIZE - MIB) == []
    assert commit_input(table, "second", 1, MIB) == [("first", [0, 1])]
    assert commit_input(table, "second", 2, 2 * LARGE_JOIN_SIZE) == [("first", [2])]
    assert commit_input(table, "second", 3, MIB) == []
    committer, host = test_placement_by_size.create_scheduler("second")
    task = Mock(run=committer.track_run(RUN_ID))
    committer.placer.accept_result(task, table.context.outbox[-1][1])
    assert [call.args[0] for call in host.send_to_peer.call_args_list] == ["first"]


def test_large_join_stays_with_a_last_input_that_exceeds_all_others():
    table = create_join_table(2)
    assert commit_input(table, "first", 0, LARGE_JOIN_SIZE) == [("first", [0])]
    commit_input(table, "second", 1, 2 * LARGE_JOIN_SIZE)
    committer, host = test_placement_by_size.create_scheduler("second")
    task = Mock(run=committer.track_run(RUN_ID))
    committer.placer.accept_result(task, table.context.outbox[-1][1])
    assert not host.send_to_peer.called


@pytest.mark.parametrize("first_size", [LARGE_JOIN_SIZE - MIB, LARGE_JOIN_SIZE])
def test_lost_worker_gets_no_announcement_and_no_join(first_size):
    table = create_join_table(3)
    commit_input(table, "first", 0, first_size)
    table.release_worker("first")
    assert "first" not in dict(commit_input(table, "second", 1, MIB))
    commit_input(table, "second", 2, MIB)
    assert table.context.outbox[-1][1].specs[0].prefetching_worker != "first"


def test_next_queued_tasks_prefetch_until_they_are_pulled():
    scheduler, host = test_stealing_by_size.create_scheduler([0] + [MIB] * 6)
    runner = scheduler._runner
    calls = runner.prefetch_outputs.call_args_list
    assert [call.args[1][0].task_index for call in calls][:1] == [101]
    assert len(calls) == 3
    assert test_stealing_by_size.pull_task_indices(scheduler, host) == [1]
    assert runner.cancel_prefetches.call_args.args[1][0].task_index == 101


def test_small_inputs_of_a_wide_join_are_announced_in_batches_to_one_worker():
    table = create_join_table(WIDE_JOIN_INPUT_COUNT)
    announcements = []
    for index in range(2 * WIDE_JOIN_BATCH_COUNT + 1):
        announcements += commit_input(table, f"worker-{index}", index, 2 * KIB - index)
    assert announcements == [
        ("worker-0", list(range(start, start + WIDE_JOIN_BATCH_COUNT)))
        for start in (0, WIDE_JOIN_BATCH_COUNT)
    ]


def test_small_inputs_of_a_narrower_join_are_not_announced():
    input_count = WIDE_JOIN_INPUT_COUNT - 1
    table = create_join_table(input_count)
    assert not any(commit_input(table, "first", index, KIB) for index in range(input_count))


@run_in_event_loop
async def test_small_inputs_are_prefetched_until_memory_is_scarce(tmp_path):
    async with start_nodes(tmp_path, 2, memory_limit=8 * MIB) as (holder, reader):
        references = [await holder.add_output(index, 10 * KIB) for index in range(64)]
        await prefetch_outputs(reader, references[:32])
        await reader.add_output(100, 5 * MIB)
        await prefetch_outputs(reader, references[32:])
        assert count_stored_outputs(reader, references) == 32
        await reader.fetch_and_verify(references)
        assert reader.counters.received_bytes == 64 * 10 * KIB
