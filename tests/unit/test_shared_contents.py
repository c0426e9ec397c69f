"""Objects that the runs of one user share, their reads, and the IDs of repeated literals."""

import asyncio
import os

import numpy as np

from caravel.protocol.identifiers import compute_content_blob_id, generate_run_id
from caravel.protocol.limits import MIB
from caravel.serialization.arguments.snapshots import snapshot_argument
from caravel.serialization.literals import literal_ids, repeated_literals
from caravel.serialization.literals.large_bytes import MIN_HUGE_PAGES_SIZE, join_buffers
from caravel.serialization.values import deserialize_value
from caravel.worker.data import shared_contents, shared_reads
from caravel.worker.data.objects import build_blob_key
from tests.data_support import read_object, run_in_event_loop, start_nodes
from tests.support import wait_until_async

DATA = os.urandom(MIB)
BLOB_ID = compute_content_blob_id(DATA)


def claim_literal(store, shard_index=0):
    key = build_blob_key(generate_run_id(shard_index), BLOB_ID)
    store.claim_content(key, (b"user", BLOB_ID))
    return key


@run_in_event_loop
async def test_content_outlasts_its_runs_until_it_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_contents, "MAX_IDLE_TIME_S", 0.01)
    async with start_nodes(tmp_path, 1) as (node,):
        store = node.store
        await store.add_data(first_key := claim_literal(store), DATA, is_primary=False)
        store.release_run(first_key[0])
        assert store.get_object(first_key) is None and store.shared.idle_size == MIB
        second_key = claim_literal(store)
        await asyncio.sleep(0.02)  # The timer of the first release is due earlier.
        assert read_object(store, second_key) == DATA and store.shared.idle_size == 0
        store.release_run(second_key[0])
        await wait_until_async(lambda: store.count_objects() == 0)
        assert store.memory.used_size == store.shared.idle_size == 0


@run_in_event_loop
async def test_content_that_a_released_run_awaited_is_evictable(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=2 * MIB) as (node,):
        store = node.store
        await store.add_data(key := claim_literal(store), DATA, is_primary=False)
        assert store.memory.try_allocate(2 * MIB) is None
        store.release_run(key[0])
        assert store.memory.try_allocate(2 * MIB) is not None
        assert store.get_object(claim_literal(store)) is None


@run_in_event_loop
async def test_spilled_content_ends_with_its_last_run(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=MIB // 2) as (node,):
        store = node.store
        keys = [claim_literal(store), claim_literal(store)]
        await store.add_data(keys[0], DATA, is_primary=False)
        store.release_run(keys[0][0])
        assert read_object(store, keys[1]) == DATA
        store.release_run(keys[1][0])
        assert store.count_objects() == 0


async def read_literal(store, key, gate=None):
    """Return whether this call has read it."""
    async with store.reads.acquire_read(key) as is_needed:
        if is_needed:
            if gate is not None:
                await gate.wait()
            await store.add_data(key, DATA, is_primary=False)
    assert read_object(store, key) == DATA
    return is_needed


@run_in_event_loop
async def test_one_waiting_run_takes_over_a_cancelled_read(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_reads, "MAX_SILENCE_S", 3600)
    async with start_nodes(tmp_path, 1) as (node,):
        store, gate = node.store, asyncio.Event()
        reads = [
            asyncio.create_task(read_literal(store, claim_literal(store), gate)) for _ in range(4)
        ]
        await asyncio.sleep(0)
        reads[0].cancel()
        gate.set()
        assert sum(await asyncio.gather(*reads[1:])) == 1


@run_in_event_loop
async def test_silent_shard_does_not_stall_the_run_of_another_shard(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_reads, "MAX_SILENCE_S", 0.01)
    async with start_nodes(tmp_path, 1) as (node,):
        store = node.store
        stalled = asyncio.create_task(read_literal(store, claim_literal(store), asyncio.Event()))
        await asyncio.sleep(0)
        assert await asyncio.wait_for(read_literal(store, claim_literal(store, 1)), 60)
        stalled.cancel()


def test_repeated_literal_is_hashed_cryptographically_once(mocker):
    compute_id = mocker.spy(literal_ids, "compute_content_blob_id")
    data = os.urandom(MIB)
    changed_data = data[:-1] + bytes([data[-1] ^ 1])
    for item in (data, bytes(bytearray(data)), changed_data):
        assert literal_ids.compute_literal_id(item) == compute_content_blob_id(item)
    assert compute_id.call_count == 2


def test_parallel_hashes_keep_their_order():
    blobs = [os.urandom(size * MIB) for size in (16, 1, 8, 0)]
    assert literal_ids.compute_literal_ids(blobs) == list(map(compute_content_blob_id, blobs))


def test_repeated_argument_is_copied_again_only_after_a_change():
    array = np.zeros(2 * MIB, "u1")
    snapshot_argument(array)  # No snapshot outlasts its submission.
    data = snapshot_argument(array).data
    assert snapshot_argument(array).data is data
    array[MIB] = 1
    assert deserialize_value(snapshot_argument(array).data).sum() == 1
    key = id(array)
    del array
    assert key not in repeated_literals._entries


def test_kept_arguments_have_a_bounded_size(monkeypatch):
    monkeypatch.setattr(repeated_literals, "MAX_TOTAL_KEPT_SIZE", 5 * MIB)
    arrays = [np.full(2 * MIB, index, "u1") for index in range(4)]
    for array in arrays * 2:
        snapshot_argument(array)
    assert sum(len(x.data) for _, x in repeated_literals._entries.values() if x) // MIB == 4


def test_large_buffers_are_joined_as_by_the_bytes_method():
    buffers = [b"a", memoryview(os.urandom(MIN_HUGE_PAGES_SIZE)), memoryview(b""), b"\0b"]
    assert {join_buffers(buffers)} == {b"".join(buffers)}
