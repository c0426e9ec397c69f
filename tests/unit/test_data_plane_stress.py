"""Random operations on data planes with little memory: every fetch ends, and nothing leaks."""

import asyncio
import itertools
import random
from unittest.mock import Mock

import pytest

from caravel.protocol.identifiers import build_output_blob_id, compute_digest
from caravel.protocol.limits import KIB, MIB
from caravel.transport.flow_control import link_budget
from caravel.worker.data import sender
from tests.data_support import RUN_ID, build_key, read_object, run_in_event_loop, start_nodes
from tests.support import wait_until_async

SIZES = [KIB, 60 * KIB, 100 * KIB, 600 * KIB, 3 * MIB]


async def add_outputs(nodes, generator, sizes=SIZES):
    references = []
    for task_index in range(20):
        holder = generator.choice(nodes)
        reference = await holder.add_output(task_index, generator.choice(sizes))
        reference.reader_count = generator.choice([1, 5])
        reference.is_stored = generator.random() < 0.3
        data = read_object(holder.store, build_key(reference))
        for node in nodes:
            node.blob_reader.blobs[build_output_blob_id(RUN_ID, reference.digest)] = data
        references.append(reference)
    return references


async def read_inputs(node, references, urgency_key):
    missing, error = await node.start_fetch(references, urgency_key)
    assert error is None
    if not missing and (objects := node.store.pin_objects(map(build_key, references))):
        try:
            await asyncio.sleep(0.002)
            for stored in objects:
                content = stored.content
                data = content if isinstance(content, bytes) else content.map_view()
                assert compute_digest(data) == stored.key[2]
        finally:
            node.store.unpin_objects(objects)


async def apply_operations(nodes, references, generator):
    readers = {node: [] for node in nodes}
    for _ in range(100):
        node, urgency_key = generator.choice(nodes), generator.random()
        selection = generator.choices(references, k=4)
        match generator.randrange(20):
            case 0:
                for reader in readers[node]:
                    reader.cancel()
                node.plane.release_run(RUN_ID)
            case 1:
                node.plane.server.close()  # Aborts its connections, and accepts new ones.
            case 2:
                node.store.discard_object(build_key(selection[0]))
            case 3:
                node.store.mark_consumed(RUN_ID, [item.task_index for item in selection])
            case 4 | 5:
                node.plane.fetcher.fetch_inputs(RUN_ID, selection, urgency_key, Mock(), 0)
                await asyncio.sleep(generator.choice([0, 0.001]))
                node.plane.fetcher.release_inputs(RUN_ID, selection, 0)
            case 6 | 7 | 8:
                node.plane.fetcher.prefetch_outputs(RUN_ID, selection, urgency_key)
            case _:
                readers[node].append(asyncio.create_task(read_inputs(node, selection, urgency_key)))
        await asyncio.sleep(generator.choice([0, 0, 0.001]))
    done, pending = await asyncio.wait([*itertools.chain(*readers.values())], timeout=60)
    assert not pending
    for reader in done:
        assert reader.cancelled() or reader.exception() is None


def is_empty(node):
    memory, fetcher = node.store.memory, node.plane.fetcher
    return not (
        memory.used_size
        or memory.spill.size
        or node.store._runs
        or fetcher.transfers.window._queues
        or fetcher._second_sources._watches
        or fetcher.sources.transfer_counts
        or node.plane.sender._busy_readers
        or node.plane.sender.relay_trees
    )


@pytest.mark.parametrize("seed", range(4))
@run_in_event_loop
async def test_random_operations_end_every_fetch_and_leak_nothing(tmp_path, seed):
    memory_limit = [128 * KIB, 2 * MIB, 8 * MIB][seed % 3]
    await check_operations(tmp_path, seed, memory_limit, SIZES)


@pytest.mark.parametrize("seed", range(4))
@run_in_event_loop
async def test_random_operations_with_second_sources(tmp_path, seed, monkeypatch):
    monkeypatch.setattr(sender, "MIN_SPLIT_OBJECT_SIZE", 0)
    monkeypatch.setattr(link_budget, "MIN_WINDOW_SIZE", 32 * KIB)
    monkeypatch.setattr(link_budget, "MAX_WINDOW_SIZE", 32 * KIB)
    nodes = await check_operations(tmp_path, seed, 8 * MIB, [600 * KIB, MIB])
    assert sum(node.counters.second_source_bytes for node in nodes)


async def check_operations(directory, seed, memory_limit, sizes):
    generator = random.Random(seed)
    async with start_nodes(directory, 6, bool(seed % 2), memory_limit) as nodes:
        await apply_operations(nodes, await add_outputs(nodes, generator, sizes), generator)
        for node in nodes:
            node.plane.release_run(RUN_ID)
        await wait_until_async(lambda: all(map(is_empty, nodes)))
        assert not any(node.counters.digest_mismatches for node in nodes)
    return nodes
