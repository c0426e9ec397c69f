"""A reader of a shared object also fetches from another reader's copy, over real sockets."""

import contextlib

import pytest

from caravel.protocol.limits import KIB
from caravel.protocol.transfer_limits import MIN_SPLIT_OBJECT_SIZE
from caravel.transport.flow_control import link_budget
from caravel.worker.data import wire
from caravel.worker.data.relay_tree import RelayTree
from tests.data_support import RUN_ID, build_key, run_in_event_loop, start_nodes
from tests.support import wait_until_async
from tests.unit.test_data_transfers import PartialSource, wait_for_first_half

with_and_without_tls = pytest.mark.parametrize("uses_tls", [False, True])
SIZE = MIN_SPLIT_OBJECT_SIZE + 12_346


@pytest.fixture(autouse=True)
def use_small_windows(monkeypatch):
    monkeypatch.setattr(link_budget, "MIN_WINDOW_SIZE", 64 * KIB)
    monkeypatch.setattr(link_budget, "MAX_WINDOW_SIZE", 64 * KIB)


@contextlib.asynccontextmanager
async def start_tree(directory, uses_tls=False):
    """`relay` and `other` get the object from `holder`, and the next reader from `relay`."""
    async with start_nodes(directory, 5, uses_tls) as (holder, relay, other, sibling, reader):
        reference = await holder.add_output(0, SIZE, reader_count=4)
        for node in relay, other, sibling:
            await node.fetch_and_verify([reference])
        sibling.store.discard_object(build_key(reference))
        yield reference, holder, relay, other, reader


@with_and_without_tls
@run_in_event_loop
async def test_stalled_relay_does_not_delay_its_reader(tmp_path, uses_tls):
    async with start_tree(tmp_path, uses_tls) as (reference, holder, relay, other, reader):
        PartialSource(relay, reference, is_silent=False)._max_size = 100 * KIB
        holder_size = holder.counters.sent_bytes
        await reader.fetch_and_verify([reference])
        assert reader.counters.second_source_bytes >= SIZE - 100 * KIB
        assert reader.counters.received_bytes == SIZE
        assert holder.counters.sent_bytes == holder_size
        assert not reader.plane.fetcher.sources.is_suspected(relay.worker_id)
        await wait_until_async(lambda: not other.plane.sender._busy_readers)


@with_and_without_tls
@run_in_event_loop
async def test_both_sources_send_distinct_ranges(tmp_path, uses_tls):
    async with start_tree(tmp_path, uses_tls) as (reference, _, relay, other, reader):
        first_half = PartialSource(relay, reference, is_silent=False)
        first_half._max_size = SIZE // 4
        sizes = relay.counters.sent_bytes, other.counters.sent_bytes
        reader.plane.fetcher._second_sources._take_over_head = lambda *_: None
        result = reader.start_fetch([reference])
        await wait_until_async(lambda: reader.counters.received_bytes > SIZE - 256 * KIB)
        first_half._max_size = SIZE
        first_half.send_rest()
        assert await result == ([], None)
        relay_size = relay.counters.sent_bytes - sizes[0]
        other_size = other.counters.sent_bytes - sizes[1]
        assert relay_size and other_size > SIZE // 2
        assert relay_size + other_size == SIZE


@run_in_event_loop
async def test_copy_is_used_once_it_is_complete(tmp_path):
    async with start_nodes(tmp_path, 3) as (holder, first, second):
        reference = await holder.add_output(0, SIZE, reader_count=2)
        source = PartialSource(holder, reference, is_silent=False)
        results = [first.start_fetch([reference])]
        await wait_for_first_half([first], reference)
        results.append(second.start_fetch([reference]))
        await wait_for_first_half([second], reference)
        assert not second.counters.second_source_bytes
        # The holder's transfer to `second` stays stalled.
        await wait_until_async(lambda: len({peer for peer, _ in source._deferred_grants}) == 2)
        source._deferred_grants = [
            item for item in source._deferred_grants if item[0].worker_id == first.worker_id
        ]
        source.send_rest()
        assert [await result for result in results] == [([], None)] * 2
        assert second.counters.second_source_bytes


@pytest.mark.parametrize("fault", ["death", "eviction", "corruption"])
@run_in_event_loop
async def test_faulty_second_source_costs_only_time(tmp_path, fault):
    async with start_tree(tmp_path) as (reference, _, relay, other, reader):
        source = PartialSource(relay, reference, is_silent=False)
        source._max_size, sender, requests = 0, other.plane.sender, []
        open_transfer = sender._open_transfer

        def open_faulty_transfer(peer, request, due_at):
            requests.append(request)
            if fault == "corruption":
                other.store.get_object(request.key).content.map_view()[-1] ^= 1
                sender._open_transfer = open_transfer
            elif fault == "eviction":
                other.store.discard_object(request.key)
            open_transfer(peer, request, due_at)

        sender._open_transfer = open_faulty_transfer
        if fault == "death":
            PartialSource(other, reference, is_silent=False)._max_size = SIZE * 3 // 4
        result = reader.start_fetch([reference])
        await wait_until_async(lambda: requests)
        if fault == "death":
            await wait_until_async(lambda: reader.counters.second_source_bytes)
            other.close()
        source._max_size = SIZE
        source.send_rest()
        assert await result == ([], None)
        await reader.fetch_and_verify([reference])
        assert requests[0].depth == wire.COMPLETE_COPY_DEPTH
        assert bool(reader.counters.digest_mismatches) == (fault == "corruption")


@run_in_event_loop
async def test_released_run_leaves_no_transfer_or_watch(tmp_path):
    async with start_tree(tmp_path) as (reference, _, relay, other, reader):
        for node in relay, other:
            PartialSource(node, reference, is_silent=False)._max_size = 0
        fetcher = reader.plane.fetcher
        reader.start_fetch([reference])
        await wait_until_async(lambda: len(fetcher.transfers.open_transfers) == 2)
        reader.plane.release_run(RUN_ID)
        assert not (fetcher.transfers.open_transfers or fetcher._second_sources._watches)
        assert reader.store.memory.used_size == 0
        await wait_until_async(lambda: not other.plane.sender._busy_readers)


def test_each_reader_is_the_second_source_of_few_others():
    tree, named_readers = RelayTree(2), []
    for reader in map(str, range(1000)):
        relay = tree.select_relay(reader, [])
        sources = tree.select_second_sources(reader)
        assert not {reader, relay} & set(sources)
        assert sources or reader == "0"
        named_readers += sources
    assert max(map(named_readers.count, set(named_readers))) <= 8
