"""The arena, and the object store's eviction and spilling."""

import asyncio
import os
import subprocess
import sys
import threading
import types
from pathlib import Path
from unittest.mock import Mock, call

import pytest
from hypothesis import given, strategies

from caravel.protocol.identifiers import compute_content_blob_id, compute_digest
from caravel.protocol.limits import KIB, MIB
from caravel.worker.data import arena
from caravel.worker.data.objects import build_blob_key
from tests.data_support import RUN_ID, build_key, read_object, run_in_event_loop, start_nodes
from tests.support import wait_until_async


async def add_outputs(node, task_indices, size):
    return [build_key(await node.add_output(index, size)) for index in task_indices]


@given(strategies.lists(strategies.integers(-40, 40).filter(bool), max_size=200))
def test_allocator_agrees_with_a_bitmap(operations):
    capacity = 256
    allocator = arena.ExtentAllocator(capacity)
    bitmap, extents = bytearray(capacity), []
    for operation in operations:
        if operation > 0:
            offset = allocator.allocate(operation)
            assert (offset is not None) == (bytes(operation) in bitmap)
            if offset is not None:
                assert bitmap[offset : offset + operation] == bytes(operation)
                bitmap[offset : offset + operation] = b"\1" * operation
                extents.append((offset, operation))
        elif extents:
            offset, size = extents.pop(operation % len(extents))
            allocator.free(offset, size)
            bitmap[offset : offset + size] = bytes(size)
    for size in (1, 16):
        for start in range(capacity):
            assert allocator.is_free(start, size) == (bitmap[start : start + size] == bytes(size))


@run_in_event_loop
async def test_idle_pages_return_to_the_kernel_and_live_ones_stay(tmp_path, monkeypatch):
    monkeypatch.setattr(arena, "TRIM_INTERVAL_S", 0.01)
    async with start_nodes(tmp_path, 1) as (node,):
        keys = await add_outputs(node, range(3), 3 * MIB)
        node.store.discard_object(keys[0])
        node.store.discard_object(keys[2])
        await wait_until_async(lambda: node.store.arena.get_resident_size() <= 4 * MIB)
        assert compute_digest(read_object(node.store, keys[1])) == keys[1][2]
        node.plane.release_run(RUN_ID)
        await wait_until_async(lambda: node.store.arena.get_resident_size() == 0)


@run_in_event_loop
async def test_ranges_in_one_huge_page_wait_for_one_population(tmp_path):
    async with start_nodes(tmp_path, 1) as (node,):
        node_arena, is_released = node.plane.store.arena, threading.Event()
        populate_range = Mock(side_effect=lambda offset, size: offset or is_released.wait(60))
        node_arena.mapping.populate_range = populate_range
        futures = [node_arena.populate_range(0, MIB), node_arena.populate_range(MIB, 2 * MIB)]
        await node_arena.populate_range(3 * MIB, MIB)
        assert not any(future.done() for future in futures)
        is_released.set()
        await asyncio.gather(*futures)
        assert sorted(populate_range.call_args_list) == [call(0, 2 * MIB), call(2 * MIB, 2 * MIB)]
        await node_arena.populate_range(0, MIB)  # The page may have been trimmed meanwhile.
        assert populate_range.call_count == 3


@run_in_event_loop
async def test_free_pages_return_early_only_while_the_machine_reaches_a_new_peak(
    tmp_path, monkeypatch
):
    other_sizes = []

    def read_machine_memory():
        other_size = other_sizes.pop(0) if other_sizes else 0
        return types.SimpleNamespace(shared=other_size + node.store.arena.get_resident_size())

    monkeypatch.setattr(arena, "TRIM_INTERVAL_S", 0.01)
    monkeypatch.setattr(arena, "_TRIM_DELAY_TICK_COUNT", sys.maxsize)
    monkeypatch.setattr(arena.psutil, "virtual_memory", read_machine_memory)
    async with start_nodes(tmp_path, 1, memory_limit=64 * MIB) as (node,):
        first_key, live_key, last_key = await add_outputs(node, range(3), 8 * MIB)
        other_sizes += [100 * MIB, 0, 50 * MIB, 100 * MIB, 0]
        node.store.discard_object(first_key)
        node.store.discard_object(last_key)
        await wait_until_async(lambda: not other_sizes)
        assert node.store.arena.get_resident_size() == 24 * MIB
        other_sizes.append(101 * MIB)
        await wait_until_async(lambda: node.store.arena.get_resident_size() == (8 + 4) * MIB)
        assert compute_digest(read_object(node.store, live_key)) == live_key[2]


@run_in_event_loop
async def test_consumed_outputs_are_evicted_before_any_spill(tmp_path):
    async with start_nodes(tmp_path, 2, memory_limit=8 * MIB) as (node, reader):
        keys = await add_outputs(node, [0], MIB)
        for index in range(1, 30):
            reference = await node.add_output(index, MIB)
            await reader.fetch_and_verify([reference])
            keys.append(build_key(reference))
            node.store.mark_consumed(RUN_ID, [index])
        assert [key for key in keys if node.store.get_object(key)] == [keys[0], *keys[-7:]]
        assert node.counters.spilled_bytes == 0


@run_in_event_loop
async def test_local_chain_reuses_two_extents(tmp_path):
    async with start_nodes(tmp_path, 1) as (node,):
        for index in range(10):
            await node.add_output(index, 2 * MIB)
            node.store.mark_consumed(RUN_ID, [index - 1])
        assert node.store.arena.get_resident_size() == 4 * MIB


@run_in_event_loop
async def test_only_copies_with_other_readers_are_cached(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        single, shared = [await holder.add_output(index, MIB) for index in range(2)]
        single.reader_count, shared.reader_count = 1, 2
        await reader.fetch_and_verify([single, shared])
        keys = [build_key(single), build_key(shared)]
        reader.store.unpin_objects(reader.store.pin_objects(keys))
        assert [key for key in keys if reader.store.get_object(key)] == keys[1:]


@run_in_event_loop
async def test_primary_copies_survive_twenty_times_the_memory_limit(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=MIB) as (node,):
        keys = await add_outputs(node, range(200), 30 * KIB)
        keys += await add_outputs(node, range(200, 260), 200 * KIB)
        keys += await add_outputs(node, [260], 3 * MIB)
        assert node.store.memory.peak_unevictable_size <= MIB
        objects = node.store.pin_objects(keys)
        assert objects[0].is_spilled
        assert await node.store.verify_spilled(objects)
        assert all(compute_digest(read_object(node.store, key)) == key[2] for key in keys)


@run_in_event_loop
async def test_pinning_is_all_or_nothing_and_never_blocks_an_allocation(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=4 * MIB) as (node,):
        store = node.store
        keys = await add_outputs(node, range(3), MIB)
        assert store.pin_objects([*keys, (RUN_ID, 3, b"absent")]) is None
        assert [store.get_object(key).pin_count for key in keys] == [0, 0, 0]

        objects = store.pin_objects(keys)
        store.mark_consumed(RUN_ID, range(3))
        buffer = await store.allocate_buffer(2 * MIB)
        assert os.stat(buffer.path).st_blocks * 512 >= 2 * MIB

        store.release_run(RUN_ID)
        assert store.memory.used_size == 3 * MIB
        store.unpin_objects(objects)
        assert store.memory.used_size == 0


@run_in_event_loop
async def test_copy_is_evictable_only_after_its_first_use(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=4 * MIB) as (node,):
        store, key = node.store, (RUN_ID, 0, b"digest")
        await store.add_data(key, bytes(2 * MIB), is_primary=False)
        assert store.memory.try_allocate(3 * MIB) is None
        store.unpin_objects(store.pin_objects([key]))
        assert store.memory.try_allocate(3 * MIB) is not None
        assert store.get_object(key) is None


@run_in_event_loop
async def test_corrupt_spill_files_are_detected_and_removed(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=64 * KIB) as (node,):
        literal = os.urandom(MIB)
        keys = await add_outputs(node, [0], MIB)
        keys.append(build_blob_key(RUN_ID, compute_content_blob_id(literal)))
        await node.store.add_data(keys[1], literal, is_primary=False)
        for stored in node.store.pin_objects(keys):
            assert await node.store.verify_spilled([stored])
            Path(stored.content.path).write_bytes(bytes(MIB))
            assert not await node.store.verify_spilled([stored])
        assert node.store.count_objects() == 0


@pytest.mark.parametrize("option", ["-v", "-d", "-f"])
def test_memory_limit_above_a_resource_limit_names_both(option):
    code = "from caravel.worker.data.arena import Arena; Arena(2**36)"
    command = ["sh", "-c", f'ulimit {option} 3000000; "$0" -c "$1"', sys.executable, code]
    error_text = subprocess.run(command, capture_output=True, text=True).stderr.splitlines()[-1]
    assert f"memory_limit={2**36}" in error_text
    assert f"`ulimit {option}`" in error_text
