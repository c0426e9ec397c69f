"""The data server and the fetcher, over real sockets."""

import asyncio
import errno
import os
import shutil
import time
from unittest.mock import Mock

import msgspec
import pytest

from caravel.protocol.identifiers import build_output_blob_id, generate_worker_id
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.transfer_limits import MAX_STORED_OUTPUT_READ_COUNT, MIN_DIRECT_READER_COUNT
from caravel.transport.flow_control import link_budget
from caravel.worker.data import file_download, sender, sources, wire
from caravel.worker.data.buffers import Buffer
from tests.data_support import RUN_ID, build_key, read_object, run_in_event_loop, start_nodes
from tests.live_files import glob_paths
from tests.support import wait_until_async

SIZES = [600, 65_519, 65_520, 64 * KIB, 64 * KIB + 1, 300 * KIB, MIB + 7, 20 * MIB + 1]
with_and_without_tls = pytest.mark.parametrize("uses_tls", [False, True])
with_small_and_bulk_size = pytest.mark.parametrize("size", [10 * KIB, 2 * MIB])


SHORT_TICK_LIMIT = 4
SHORT_TIMEOUT_S = SHORT_TICK_LIMIT * sources.TICK_INTERVAL_S


class PartialSource:
    """Makes `node` send only the first half of `reference`, until `send_rest`."""

    def __init__(self, node, reference, is_silent=True):
        self._deferred_grants = []
        self._handle_messages = node.plane.sender.handle_messages
        self._max_size = reference.size // 2
        node.plane.sender.handle_messages = self._limit_grants
        if is_silent:
            node.plane.sender._handle_tick = Mock()

    def send_rest(self):
        self._max_size *= 2
        for reader, grant in self._deferred_grants:
            self._handle_messages(reader, [grant])

    def _limit_grants(self, reader, messages):
        for message in messages:
            if getattr(message, "granted_size", 0) > self._max_size:
                grant = wire.ExtendGrant(message.transfer_id, message.granted_size, 0.0)
                self._deferred_grants.append((reader, grant))
                message.granted_size = self._max_size
        self._handle_messages(reader, messages)


async def wait_for_first_half(nodes, reference):
    await wait_until_async(
        lambda: all(node.counters.received_bytes == reference.size // 2 for node in nodes)
    )


@with_and_without_tls
@pytest.mark.parametrize("memory_limit", [32 * KIB, 256 * MIB])
@run_in_event_loop
async def test_objects_of_every_size_arrive_and_are_released(tmp_path, uses_tls, memory_limit):
    async with start_nodes(tmp_path, 2, uses_tls, memory_limit) as (holder, reader):
        references = [await holder.add_output(index, size) for index, size in enumerate(SIZES)]
        await reader.fetch_and_verify(references)
        assert reader.counters.received_bytes == sum(SIZES)
        for node in (holder, reader):
            node.plane.release_run(RUN_ID)
        await wait_until_async(
            lambda: holder.store.memory.used_size + reader.store.memory.used_size == 0
        )
        await wait_until_async(lambda: not glob_paths(tmp_path, "*/spill/*"))


@run_in_event_loop
async def test_concurrent_fetches_share_one_transfer(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 4 * MIB)
        await asyncio.gather(*(reader.fetch_and_verify([reference]) for _ in range(20)))
        assert holder.counters.sent_bytes == reference.size


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@run_in_event_loop
async def test_wide_join_of_small_objects_shares_a_connection(tmp_path, host):
    async with start_nodes(tmp_path, 2, host=host) as (holder, reader):
        references = [await holder.add_output(index, KIB) for index in range(600)]
        await asyncio.gather(*(reader.fetch_and_verify(references) for _ in range(3)))
        assert reader.counters.fetches == len(references)
        assert reader.counters.opened_connections == 1
        assert reader.plane.fetcher.fetch_count == 0


@pytest.mark.parametrize("holder_count", [1, 6])
@run_in_event_loop
async def test_urgent_input_overtakes_the_inputs_of_a_large_run(
    tmp_path, monkeypatch, holder_count
):
    # Otherwise any pause of this process looks like an idle link, and admits more transfers.
    monkeypatch.setattr(link_budget, "MAX_WINDOW_COUNT", 1)
    async with start_nodes(tmp_path, 1 + holder_count) as (reader, *holders):
        urgent, *references = [
            await holders[index % holder_count].add_output(index, MIB) for index in range(121)
        ]
        reader.plane.fetcher.meter.record_state = Mock()
        # With a measured rate this low, the window has its minimal size at any latency.
        reader.plane.fetcher.meter.has_rate_sample = Mock(return_value=True)
        reader.plane.fetcher.meter.rate = 1.0
        reader.plane.fetcher.meter.record_latency(0.1)
        result = reader.start_fetch(references, urgency_key=7.0)
        await wait_until_async(lambda: reader.counters.fetches, interval_s=0)
        await reader.fetch_and_verify([urgent], urgency_key=-7.0)
        assert reader.counters.fetches < 10
        assert (
            reader.plane.fetcher.transfers.window.budget.window_size == link_budget.MIN_WINDOW_SIZE
        )
        assert await result == ([], None)


@run_in_event_loop
async def test_stalled_holders_delay_no_input_of_another(tmp_path):
    async with start_nodes(tmp_path, 8) as (reader, live, *holders):
        for index, holder in enumerate(holders):
            references = [await holder.add_output(50 * index + k, 100 * KIB) for k in range(50)]
            PartialSource(holder, references[0], is_silent=False)
            reader.start_fetch(references, urgency_key=-7.0)
        await reader.fetch_and_verify([await live.add_output(1000, 8 * MIB)], urgency_key=7.0)
        assert reader.counters.fetches == 1


@with_small_and_bulk_size
@run_in_event_loop
async def test_worker_of_another_cluster_receives_nothing(tmp_path, size):
    async with (
        start_nodes(tmp_path / "a", 1) as (holder,),
        start_nodes(tmp_path / "b", 1) as (reader,),
    ):
        reference = await holder.add_output(0, size)
        assert await reader.start_fetch([reference]) == ([reference], None)
        assert holder.counters.sent_bytes == 0


@run_in_event_loop
async def test_wide_join_keeps_the_pool_bounded(tmp_path):
    async with start_nodes(tmp_path, 21) as (reader, *holders):
        reader.plane.pool.max_idle_count = 4
        references = [
            await holders[index % 20].add_output(index, 1000 + 100 * index) for index in range(1000)
        ]
        await reader.fetch_and_verify(references)
        for index, holder in enumerate(holders):
            await reader.fetch_and_verify([await holder.add_output(1000 + index, KIB)])
        # The pool is trimmed when a request is sent, and that request's connection is not idle.
        assert reader.plane.get_metrics()["worker_data_connections"] <= 5
        reader.plane.pool.send_messages(holder.worker_id, [])
        assert reader.plane.get_metrics()["worker_data_connections"] == 4


@run_in_event_loop
async def test_small_worker_connects_once_to_each_of_many_holders(tmp_path):
    async with start_nodes(tmp_path, 71, memory_limit=64 * MIB) as (reader, *holders):
        for index, holder in enumerate(2 * holders):
            await reader.fetch_and_verify([await holder.add_output(index, KIB)])
        assert reader.counters.opened_connections == len(holders)


@with_small_and_bulk_size
@run_in_event_loop
async def test_dead_restarted_or_absent_holder_is_missing(tmp_path, size):
    async with start_nodes(tmp_path, 3) as (holder, other, reader):
        reference = await holder.add_output(0, size)
        holder.close()
        old_incarnation = generate_worker_id(other.listener.address)
        for holder_id in (holder.worker_id, old_incarnation, reader.worker_id, None):
            reference = msgspec.structs.replace(reference, holder=holder_id)
            assert await reader.start_fetch([reference]) == ([reference], None)
        assert reader.store.memory.used_size == 0


@with_small_and_bulk_size
@run_in_event_loop
async def test_stored_blob_replaces_a_dead_holder(tmp_path, size):
    async with start_nodes(tmp_path, 2) as (holder, blob_reader):
        reference = await holder.add_output(0, size)
        holder.close()
        reference.is_stored = True
        assert await blob_reader.start_fetch([reference]) == ([reference], None)
        blob_id = build_output_blob_id(RUN_ID, reference.digest)
        blob_reader.blob_reader.blobs[blob_id] = read_object(holder.store, build_key(reference))
        await blob_reader.fetch_and_verify([reference])


@run_in_event_loop
async def test_timeout_of_a_checkpoint_read_grows_with_its_size(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await store_checkpoint(holder, reader, 0, 12 * MIB)
        reader.blob_reader.size_per_s = MIB // 4
        await reader.fetch_and_verify([reference])


@run_in_event_loop
async def test_silent_holder_is_missing_and_then_suspected(tmp_path, monkeypatch):
    monkeypatch.setattr(sources, "TICK_INTERVAL_S", 0.02)
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 2 * MIB)
        PartialSource(holder, reference)
        for _ in range(2):
            assert await reader.start_fetch([reference]) == ([reference], None)
        assert reader.counters.opened_connections == 1


@run_in_event_loop
async def test_short_silence_loses_only_a_holder_that_a_shard_suspects(tmp_path):
    async with start_nodes(tmp_path, 4) as (live, congested, paused, reader):
        references = [await node.add_output(0, 2 * MIB) for node in (live, congested, paused)]
        source = PartialSource(congested, references[1])
        PartialSource(paused, references[2])
        results = [reader.start_fetch([reference]) for reference in references[1:]]
        await asyncio.sleep(2.5)
        reader.plane.fetcher.sources.suspect_sources([live.worker_id, paused.worker_id])
        await reader.fetch_and_verify(references[:1])
        assert await results[1] == (references[2:], None)
        source.send_rest()
        assert await results[0] == ([], None)


@run_in_event_loop
async def test_fetch_in_flight_adopts_a_restored_holder(tmp_path):
    async with start_nodes(tmp_path, 3) as (silent, holder, reader):
        restored = await holder.add_output(0, 2 * MIB)
        await silent.store.add_data(
            build_key(restored), read_object(holder.store, build_key(restored))
        )
        PartialSource(silent, restored)
        first = reader.start_fetch([msgspec.structs.replace(restored, holder=silent.worker_id)])
        await wait_for_first_half([reader], restored)
        restored.generation = 1
        await reader.fetch_and_verify([restored])
        assert await first == ([], None)


@run_in_event_loop
async def test_stall_of_the_reader_is_not_silence(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 2 * MIB)
        source = PartialSource(holder, reference)
        result = reader.start_fetch([reference])
        await wait_for_first_half([reader], reference)
        reader.plane.fetcher.sources.suspect_sources([holder.worker_id])
        time.sleep(1.2 * SHORT_TIMEOUT_S)
        await asyncio.sleep(0.05)
        source.send_rest()
        assert await result == ([], None)


@run_in_event_loop
async def test_holder_with_a_slow_disk_is_not_missing(tmp_path, monkeypatch):
    read_range = Buffer.read_range

    def read_slowly(*args):
        time.sleep(1.4 * SHORT_TIMEOUT_S)
        return read_range(*args)

    monkeypatch.setattr(sources, "SILENT_TICK_LIMIT", SHORT_TICK_LIMIT)
    monkeypatch.setattr(Buffer, "read_range", read_slowly)
    async with start_nodes(tmp_path, 2, memory_limit=64 * KIB) as (holder, reader):
        assert await reader.start_fetch([await holder.add_output(0, MIB)]) == ([], None)


@run_in_event_loop
async def test_slow_disk_of_the_reader_is_not_silence(tmp_path, monkeypatch):
    write_chunks = file_download._write_chunks
    received_sizes = []

    def write_slowly(path, offset, chunks):
        if not offset:
            time.sleep(1.4 * SHORT_TIMEOUT_S)
            received_sizes.append(reader.counters.received_bytes)
        return write_chunks(path, offset, chunks)

    monkeypatch.setattr(sources, "SILENT_TICK_LIMIT", SHORT_TICK_LIMIT)
    monkeypatch.setattr(file_download, "_write_chunks", write_slowly)
    async with start_nodes(tmp_path, 2, memory_limit=64 * KIB) as (holder, reader):
        reference = await holder.add_output(0, 20 * MIB)
        await reader.fetch_and_verify([reference])
        assert max(received_sizes) < 3 * MIB


@pytest.mark.parametrize("is_truncated", [False, True])
@with_small_and_bulk_size
@run_in_event_loop
async def test_damaged_object_is_missing(tmp_path, size, is_truncated):
    async with start_nodes(tmp_path, 2, memory_limit=4 * KIB) as (holder, reader):
        reference = await holder.add_output(0, size)
        (path,) = tmp_path.glob("0/spill/*")
        path.write_bytes(os.urandom(size // 2 if is_truncated else size))
        assert await reader.start_fetch([reference]) == ([reference], None)
        assert reader.store.count_objects() == 0


@with_and_without_tls
@pytest.mark.parametrize("memory_limit", [MIB, 256 * MIB])
@run_in_event_loop
async def test_broadcast_is_relayed(tmp_path, uses_tls, memory_limit):
    async with start_nodes(tmp_path, 31, uses_tls, memory_limit) as nodes:
        holder, *readers = nodes
        reference = await holder.add_output(0, 3 * MIB, reader_count=30)
        await asyncio.gather(*(reader.fetch_and_verify([reference]) for reader in readers))
        assert max(node.counters.sent_bytes for node in nodes) == 2 * reference.size
        assert max(reader.counters.redirects for reader in readers) == 1
        assert {reader.counters.received_bytes for reader in readers} == {reference.size}


@run_in_event_loop
async def test_relayed_transfer_does_not_change_the_link_rate_for_placement(tmp_path):
    async with start_nodes(tmp_path, 4) as (holder, *readers):
        reference = await holder.add_output(0, 3 * MIB, reader_count=30)
        for reader in readers:
            await reader.fetch_and_verify([reference])
        fetchers = [reader.plane.fetcher for reader in readers]
        await wait_until_async(lambda: all(item.meter.has_rate_sample() for item in fetchers))
        assert [reader.counters.redirects for reader in readers] == [0, 0, 1]
        assert [item.direct_meter.has_rate_sample() for item in fetchers] == [True, True, False]


@with_and_without_tls
@pytest.mark.parametrize("fault", ["relay_death", "relay_silence"])
@run_in_event_loop
async def test_broadcast_survives_a_fault_in_mid_transfer(tmp_path, uses_tls, fault):
    async with start_nodes(tmp_path, 15, uses_tls) as (holder, relay, *readers):
        reference = await holder.add_output(0, 2 * MIB, reader_count=14)
        source = PartialSource(holder, reference, is_silent=False)
        PartialSource(relay, reference)
        relay.start_fetch([reference])
        await wait_for_first_half([relay], reference)
        results = asyncio.gather(*(reader.fetch_and_verify([reference]) for reader in readers))
        await wait_for_first_half(readers, reference)  # Only pipelining can supply these bytes.
        if fault == "relay_death":
            relay.close()
        else:
            for reader in readers:
                reader.plane.fetcher.sources.suspect_sources([relay.worker_id])
        source.send_rest()
        await results
        assert holder.counters.sent_bytes <= 3 * reference.size
        assert {reader.counters.received_bytes for reader in readers} == {reference.size}


@run_in_event_loop
async def test_holder_replaces_relays_that_lost_their_copy(tmp_path):
    async with start_nodes(tmp_path, MIN_DIRECT_READER_COUNT + 2) as (holder, reader, *relays):
        reference = await holder.add_output(0, MIB)
        for relay in relays:
            await relay.fetch_and_verify([reference])
            relay.store.discard_object(build_key(reference))
        await reader.fetch_and_verify([reference])
        assert reader.counters.redirects == MIN_DIRECT_READER_COUNT


@run_in_event_loop
async def test_holder_names_no_relay_that_its_shard_has_lost(tmp_path):
    async with start_nodes(tmp_path, MIN_DIRECT_READER_COUNT + 2) as (holder, reader, *relays):
        reference = await holder.add_output(0, MIB)
        for relay in relays:
            await relay.fetch_and_verify([reference])
        holder.plane.fetcher.sources.suspect_sources([relay.worker_id for relay in relays])
        await reader.fetch_and_verify([reference])
        assert not reader.counters.redirects


@run_in_event_loop
async def test_trees_of_two_holders_form_no_relay_cycle(tmp_path, caplog):
    caplog.set_level("INFO", sender.__name__)
    async with start_nodes(tmp_path, 5) as (old_holder, new_holder, *readers):
        original = await old_holder.add_output(0, MIB)
        key = build_key(original)
        await new_holder.store.add_data(key, read_object(old_holder.store, key))
        restored = msgspec.structs.replace(original, holder=new_holder.worker_id, generation=1)
        # In each tree, the first reader becomes the parent of the last.
        for reference, ordered_readers in ((original, readers), (restored, readers[::-1])):
            for reader in ordered_readers:
                await reader.fetch_and_verify([reference])
            for reader in readers:
                reader.store.discard_object(key)
        await asyncio.gather(
            readers[-1].fetch_and_verify([original]), readers[0].fetch_and_verify([restored])
        )
        assert "is idle" not in caplog.text
        assert readers[0].counters.redirects + readers[-1].counters.redirects >= 4


@run_in_event_loop
async def test_extent_is_not_reused_while_it_is_being_sent(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 8 * MIB)
        result = reader.start_fetch([reference])
        await wait_until_async(lambda: holder.counters.sent_bytes, interval_s=0)
        holder.store.discard_object(build_key(reference))
        while not result.done():
            buffer = holder.store.memory.try_allocate(reference.size)
            buffer.map_view()[:] = bytes(reference.size)
            buffer.release()
            await asyncio.sleep(0)
        assert await result == ([], None)


@run_in_event_loop
async def test_reader_that_never_acknowledges_is_disconnected(tmp_path, monkeypatch):
    monkeypatch.setattr(sender, "READER_TIMEOUT_S", 0.5)
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reader.plane.fetcher.transfers.is_zero_copy = False
        await reader.fetch_and_verify([await holder.add_output(0, MIB)])
        holder.plane.release_run(RUN_ID)
        await wait_until_async(lambda: holder.store.memory.used_size == 0)


@run_in_event_loop
async def test_released_run_gets_no_callback_and_stores_nothing(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        references = [await holder.add_output(index, MIB) for index in range(192)]
        result = reader.start_fetch(references)
        await wait_until_async(lambda: reader.counters.fetches, interval_s=0)
        reader.plane.release_run(RUN_ID)
        await wait_until_async(lambda: reader.store.memory.used_size == 0)
        assert not result.done()
        await reader.fetch_and_verify(references)


@run_in_event_loop
async def test_join_that_fits_on_no_disk_points_to_reduce(tmp_path, monkeypatch):
    async with start_nodes(tmp_path, 2, memory_limit=4 * MIB) as (holder, reader):
        references = [await holder.add_output(index, MIB) for index in range(50)]
        usage = shutil.disk_usage(tmp_path)._replace(free=0)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
        missing, error = await reader.start_fetch(references)
        assert missing == []
        assert "caravel.reduce" in str(error)


async def store_checkpoint(holder, reader, task_index, size):
    """Return the reference of an output that only the blob storage of `reader` supplies."""
    reference = await holder.add_output(task_index, size)
    reference.holder, reference.is_stored = None, True
    blob_id = build_output_blob_id(RUN_ID, reference.digest)
    reader.blob_reader.blobs[blob_id] = read_object(holder.store, build_key(reference))
    return reference


@run_in_event_loop
async def test_os_error_in_a_checkpoint_read_ends_its_fetch(tmp_path, monkeypatch):
    async with start_nodes(tmp_path, 2, memory_limit=64 * KIB) as (holder, reader):
        reference = await store_checkpoint(holder, reader, 0, MIB)
        with monkeypatch.context() as patch:
            patch.setattr(Buffer, "map_view", Mock(side_effect=OSError(errno.EMFILE, "limit")))
            result = await asyncio.wait_for(reader.start_fetch([reference]), 60)
        assert result == ([reference], None)
        assert reader.store.memory.spill.size == 0
        await reader.fetch_and_verify([reference])


@run_in_event_loop
async def test_checkpoint_reads_of_a_released_run_block_no_later_fetch(tmp_path, monkeypatch):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        later_reference, *references = [
            await store_checkpoint(holder, reader, index, 100 * KIB)
            for index in range(1 + MAX_STORED_OUTPUT_READ_COUNT)
        ]
        with monkeypatch.context() as patch:
            read_forever = Mock(side_effect=lambda *_: asyncio.Future())
            patch.setattr(reader.blob_reader, "read_blob", read_forever)
            reader.start_fetch(references)
            await wait_until_async(lambda: read_forever.call_count == len(references))
        reader.plane.release_run(RUN_ID)
        await wait_until_async(lambda: reader.store.memory.used_size == 0)
        await reader.fetch_and_verify([later_reference])


@run_in_event_loop
async def test_relay_keeps_no_state_of_a_run_released_while_a_reader_waits(tmp_path):
    async with start_nodes(tmp_path, 4) as (holder, reader, *relays):
        reference = await holder.add_output(0, 2 * MIB)
        source = PartialSource(holder, reference, is_silent=False)
        for node in (*relays, reader):
            result = node.start_fetch([reference])
            await wait_for_first_half([node], reference)
        for relay in relays:
            relay.plane.release_run(RUN_ID)
        source.send_rest()
        assert await result == ([], None)
        assert [relay.store.memory.used_size for relay in relays] == [0, 0]


@pytest.mark.parametrize("size", [15 * KIB, 200 * KIB])
@run_in_event_loop
async def test_workers_of_a_fan_out_relay_a_small_input(tmp_path, size):
    async with start_nodes(tmp_path, 8) as (holder, relay, *readers):
        reference = await holder.add_output(0, size, reader_count=5000)
        await asyncio.gather(
            *(
                node.fetch_and_verify([reference], relay=relay.worker_id)
                for node in (relay, *readers)
            )
        )
        assert relay.counters.sent_bytes == len(readers) * size
        assert holder.counters.sent_bytes == size


@pytest.mark.parametrize("size", [15 * KIB, 200 * KIB])
@run_in_event_loop
async def test_workers_that_are_each_others_relay_receive_a_small_input(tmp_path, size):
    async with start_nodes(tmp_path, 3) as nodes:
        holder, first, second = nodes
        reference = await holder.add_output(0, size, reader_count=5000)
        await asyncio.gather(
            first.fetch_and_verify([reference], relay=second.worker_id),
            second.fetch_and_verify([reference], relay=first.worker_id),
        )
        assert sum(node.counters.sent_bytes for node in nodes) == 2 * size


@run_in_event_loop
async def test_cyclic_reads_of_inputs_that_fit_in_memory_do_not_fetch_them_each_time(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("caravel.worker.data.memory_manager._MIN_CACHE_LIMIT", MIB)
    async with start_nodes(tmp_path, 2, memory_limit=32 * MIB) as (holder, reader):
        references = [await holder.add_output(index, MIB, reader_count=4) for index in range(20)]
        for reference in 4 * references:
            await reader.fetch_and_verify([reference])
            reader.store.unpin_objects(reader.store.pin_objects([build_key(reference)]))
        assert reader.counters.received_bytes <= 2 * 20 * MIB
        await reader.add_output(100, 25 * MIB)
        assert reader.counters.spilled_bytes == 0
