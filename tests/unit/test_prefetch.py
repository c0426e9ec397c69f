"""Inputs move before their task can start, but only into spare memory."""

from unittest.mock import Mock

import pytest

from caravel.protocol.limits import KIB, MIB
from tests.data_support import RUN_ID, build_key, run_in_event_loop, start_nodes
from tests.support import wait_until_async


async def prefetch_outputs(node, references):
    node.plane.fetcher.prefetch_outputs(RUN_ID, references, 1.0)
    await wait_until_async(lambda: not node.plane.fetcher.fetch_count)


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
        reader.plane.fetcher.prefetch_outputs(RUN_ID, references, 1.0)
        await reader.fetch_and_verify(references)
        assert reader.counters.received_bytes == 20 * MIB


@pytest.mark.parametrize("ending", ["active_cancel", "late_cancel", "release", "holder_loss"])
@run_in_event_loop
async def test_abandoned_prefetches_leave_no_memory_and_block_no_later_one(tmp_path, ending):
    async with start_nodes(tmp_path, 3) as (holder, other_holder, reader):
        references = [await holder.add_output(index, 100 * KIB) for index in range(100)]
        if ending.endswith("cancel"):
            reader.plane.fetcher.fetch_inputs(RUN_ID, references, 1.0, Mock(), task_index=7)
        else:
            reader.plane.fetcher.prefetch_outputs(RUN_ID, references, 1.0)
        if ending == "active_cancel":
            await wait_until_async(lambda: reader.counters.received_bytes, interval_s=0)
        if ending == "late_cancel":
            await prefetch_outputs(reader, [])
        if ending == "release":
            reader.plane.release_run(RUN_ID)
        elif ending == "holder_loss":
            holder.close()
        else:
            reader.plane.fetcher.release_inputs(RUN_ID, references, task_index=7)
        later_reference = await other_holder.add_output(100, MIB)
        await prefetch_outputs(reader, [later_reference])
        await wait_until_async(lambda: reader.store.memory.used_size == MIB)
        assert count_stored_outputs(reader, [later_reference]) == 1


@run_in_event_loop
async def test_small_inputs_are_prefetched_only_into_spare_memory(tmp_path):
    async with start_nodes(tmp_path, 2, memory_limit=8 * MIB) as (holder, reader):
        references = [await holder.add_output(index, 10 * KIB) for index in range(64)]
        await prefetch_outputs(reader, references[:32])
        await reader.add_output(100, 6 * MIB)
        await prefetch_outputs(reader, references[32:])
        assert count_stored_outputs(reader, references) == 32
        await reader.fetch_and_verify(references)
        assert reader.counters.received_bytes == 64 * 10 * KIB
