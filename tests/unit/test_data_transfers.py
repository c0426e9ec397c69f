"""The data server and the fetcher, over real sockets."""

import asyncio
import errno
import os
import shutil
import time
from unittest.mock import Mock

import msgspec
import pytest

from caravel.protocol import limits
from caravel.protocol.identifiers import build_output_blob_id, generate_worker_id
from caravel.protocol.limits import KIB, MAX_DIRECT_READER_COUNT, MIB
from caravel.worker.data import datagrams, file_download, pool, server, wire
from caravel.worker.data.buffers import Buffer
from tests.data_support import RUN_ID, build_key, read_object, run_in_event_loop, start_nodes
from tests.support import wait_until_async

SIZES = [600, 65_000, 65_001, 64 * KIB, 64 * KIB + 1, 300 * KIB, MIB + 7, 20 * MIB + 1]
with_and_without_tls = pytest.mark.parametrize("uses_tls", [False, True])
with_small_and_bulk_size = pytest.mark.parametrize("size", [10 * KIB, 2 * MIB])


class PartialSource(asyncio.Protocol):
    """Answers its first request with the first half of `data`, and the rest on `send_rest`."""

    def __init__(self, data):
        self.data = data
        self.has_answered = False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, _):
        if not self.has_answered:
            self.has_answered = True
            self.transport.write(wire.encode_frame(wire.DATA, self.data[: len(self.data) // 2]))

    def send_rest(self):
        self.transport.write(wire.encode_frame(wire.DATA, self.data[len(self.data) // 2 :]))


def serve_partially(node, data):
    source = PartialSource(data)
    node.listener.add_raw_channel(wire.DATA_CHANNEL, lambda _: source)
    return source


async def wait_for_first_half(nodes, reference):
    def has_first_half(node):
        download = node.plane.fetcher.get_download(build_key(reference))
        return download is not None and download.received_size == reference.size // 2

    await wait_until_async(lambda: all(map(has_first_half, nodes)))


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
        await wait_until_async(lambda: not list(tmp_path.glob("*/spill/*")))


@run_in_event_loop
async def test_concurrent_fetches_share_one_transfer(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 4 * MIB)
        await asyncio.gather(*(reader.fetch_and_verify([reference]) for _ in range(20)))
        assert holder.counters.sent_bytes == reference.size


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@run_in_event_loop
async def test_small_fetch_needs_no_connection(tmp_path, host):
    async with start_nodes(tmp_path, 2, host=host) as (holder, reader):
        await wait_until_async(lambda: reader.plane._datagrams._resolver.get_ip_address(host))
        await reader.fetch_and_verify([await holder.add_output(0, 60 * KIB)])
        assert reader.counters.opened_connections == 0


@run_in_event_loop
async def test_wide_join_of_small_objects_shares_datagrams(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        references = [await holder.add_output(index, KIB) for index in range(600)]
        await asyncio.gather(*(reader.fetch_and_verify(references) for _ in range(3)))
        assert reader.counters.fetches == len(references)
        assert reader.plane.fetcher.count_fetches() == 0


@run_in_event_loop
async def test_datagram_of_a_released_run_is_not_stored(tmp_path, monkeypatch):
    monkeypatch.setattr(datagrams, "MIN_ANSWER_TIMEOUT_S", 60)
    async with start_nodes(tmp_path, 2) as (holder, reader):
        result = reader.start_fetch([await holder.add_output(0, KIB)])
        reader.plane.release_run(RUN_ID)
        await wait_until_async(lambda: reader.counters.received_bytes == KIB)
        assert reader.store.memory.used_size == 0
        assert not result.done()


@run_in_event_loop
async def test_small_fetches_use_tcp_when_datagrams_are_lost(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        holder.plane._datagrams._send_datagram = lambda *_: None
        references = [await holder.add_output(index, 30 * KIB) for index in range(600)]
        await reader.fetch_and_verify(references)
        assert reader.counters.opened_connections == 1


@run_in_event_loop
async def test_late_datagram_raises_the_timeout_and_malformed_ones_are_ignored(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        answers = []
        send_datagram = holder.plane._datagrams._send_datagram
        holder.plane._datagrams._send_datagram = lambda *answer: answers.append(answer)
        result = reader.start_fetch([await holder.add_output(0, KIB)])
        ((data, address),) = await wait_until_async(lambda: answers, interval_s=0)
        for size in range(13, 50):
            send_datagram(data[:size], address)
            send_datagram(b"Q" + data[1 : size - 12], address)
        assert await result == ([], None)
        assert reader.counters.opened_connections == 1
        send_datagram(data, address)
        endpoint = reader.plane._datagrams
        await wait_until_async(lambda: endpoint._answer_timeout_s > datagrams.MIN_ANSWER_TIMEOUT_S)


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
async def test_wide_join_keeps_the_pool_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "MAX_IDLE_DATA_CONNECTION_COUNT", 4)
    async with start_nodes(tmp_path, 21) as (reader, *holders):
        references = [
            await holders[index % 20].add_output(index, 1000 + 100 * index) for index in range(1000)
        ]
        await reader.fetch_and_verify(references)
        assert reader.plane.get_metrics()["worker_data_connections"] == 4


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
async def test_copy_or_stored_blob_replaces_a_dead_holder(tmp_path, size):
    async with start_nodes(tmp_path, 4) as (holder, neighbor, reader, blob_reader):
        reference = await holder.add_output(0, size)
        await neighbor.fetch_and_verify([reference])
        holder.close()
        await reader.fetch_and_verify([reference], hint=neighbor.worker_id)

        reference.is_stored = True
        assert await blob_reader.start_fetch([reference]) == ([reference], None)
        blob_id = build_output_blob_id(RUN_ID, reference.digest)
        blob_reader.blob_reader.blobs[blob_id] = read_object(reader.store, build_key(reference))
        await blob_reader.fetch_and_verify([reference])


@run_in_event_loop
async def test_timeout_of_a_checkpoint_read_grows_with_its_size(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await store_checkpoint(holder, reader, 0, 12 * MIB)
        reader.blob_reader.size_per_s = MIB // 4
        await reader.fetch_and_verify([reference])


@run_in_event_loop
async def test_silent_holder_is_missing_and_then_suspected(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 2 * MIB)
        serve_partially(holder, read_object(holder.store, build_key(reference)))
        for _ in range(2):
            assert await reader.start_fetch([reference]) == ([reference], None)
        assert reader.counters.opened_connections == 1


@run_in_event_loop
async def test_holder_that_a_shard_suspects_is_tried_with_a_shorter_timeout(tmp_path, caplog):
    caplog.set_level("INFO")
    async with start_nodes(tmp_path, 3) as (live, silent, reader):
        reader.plane.pool.shorten_timeouts([live.worker_id])
        await reader.fetch_and_verify([await live.add_output(0, 2 * MIB)])
        reference = await silent.add_output(1, 2 * MIB)
        serve_partially(silent, read_object(silent.store, build_key(reference)))
        fetch = reader.start_fetch([reference])
        while not fetch.done():
            reader.plane.pool.shorten_timeouts([silent.worker_id])
            await asyncio.sleep(0.01)
        assert fetch.result() == ([reference], None)
        assert "silent for" in caplog.text
        assert "silent for 1.5 s" not in caplog.text


@run_in_event_loop
async def test_fetch_in_flight_adopts_a_restored_holder(tmp_path):
    async with start_nodes(tmp_path, 3) as (silent, holder, reader):
        restored = await holder.add_output(0, 2 * MIB)
        serve_partially(silent, read_object(holder.store, build_key(restored)))
        first = reader.start_fetch([msgspec.structs.replace(restored, holder=silent.worker_id)])
        await wait_for_first_half([reader], restored)
        restored.generation = 1
        await reader.fetch_and_verify([restored])
        assert await first == ([], None)


@run_in_event_loop
async def test_stall_of_the_reader_is_not_silence(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = await holder.add_output(0, 2 * MIB)
        source = serve_partially(holder, read_object(holder.store, build_key(reference)))
        result = reader.start_fetch([reference])
        await wait_for_first_half([reader], reference)
        time.sleep(1.2 * wire.SILENCE_TIMEOUT_S)
        await asyncio.sleep(0.05)
        source.send_rest()
        assert await result == ([], None)


@run_in_event_loop
async def test_holder_with_a_slow_disk_is_not_missing(tmp_path, monkeypatch):
    read_range = Buffer.read_range

    def read_slowly(*args):
        time.sleep(1.4 * wire.SILENCE_TIMEOUT_S)
        return read_range(*args)

    monkeypatch.setattr(Buffer, "read_range", read_slowly)
    async with start_nodes(tmp_path, 2, memory_limit=64 * KIB) as (holder, reader):
        assert await reader.start_fetch([await holder.add_output(0, MIB)]) == ([], None)


@run_in_event_loop
async def test_slow_disk_of_the_reader_is_not_silence(tmp_path, monkeypatch):
    write_chunks = file_download._write_chunks
    received_sizes = []

    def write_slowly(path, offset, chunks):
        if not offset:
            time.sleep(1.4 * wire.SILENCE_TIMEOUT_S)
            download = reader.plane.fetcher.get_download(build_key(reference))
            received_sizes.append(download.received_size)
        return write_chunks(path, offset, chunks)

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
        reference = await holder.add_output(0, 3 * MIB)
        await asyncio.gather(*(reader.fetch_and_verify([reference]) for reader in readers))
        assert max(node.counters.sent_bytes for node in nodes) <= 4 * reference.size
        assert {reader.counters.received_bytes for reader in readers} == {reference.size}


@with_and_without_tls
@pytest.mark.parametrize("fault", ["relay_death", "source_silence"])
@run_in_event_loop
async def test_broadcast_survives_a_fault_in_mid_transfer(tmp_path, uses_tls, fault):
    async with start_nodes(tmp_path, 15, uses_tls) as (holder, stalled, relay, *readers):
        reference = await holder.add_output(0, 2 * MIB)
        serve_partially(stalled, read_object(holder.store, build_key(reference)))
        relay.start_fetch([reference], hint=stalled.worker_id)
        await wait_for_first_half([relay], reference)
        results = asyncio.gather(
            *(reader.fetch_and_verify([reference], hint=relay.worker_id) for reader in readers)
        )
        await wait_for_first_half(readers, reference)  # Only pipelining can supply these bytes.
        if fault == "relay_death":
            relay.close()
        await results
        assert holder.counters.sent_bytes <= 4 * reference.size


@run_in_event_loop
async def test_holder_replaces_relays_that_lost_their_copy(tmp_path):
    async with start_nodes(tmp_path, MAX_DIRECT_READER_COUNT + 2) as (holder, reader, *relays):
        reference = await holder.add_output(0, MIB)
        for relay in relays:
            await relay.fetch_and_verify([reference])
            relay.store.discard_object(build_key(reference))
        await reader.fetch_and_verify([reference])
        assert reader.counters.redirects == 1


@run_in_event_loop
async def test_hint_that_joins_the_tree_late_is_not_reported_as_failed(tmp_path):
    async with start_nodes(tmp_path, MAX_DIRECT_READER_COUNT + 2) as (holder, reader, *relays):
        reference = await holder.add_output(0, MIB)
        for relay in relays:
            await relay.fetch_and_verify([reference])
        hint = relays[-1]
        get_object = hint.store.get_object
        # The hint lacks the object until the reader has connected to the holder too.
        hint.store.get_object = lambda key: (
            get_object(key) if reader.counters.opened_connections > 1 else None
        )
        await reader.fetch_and_verify([reference], hint=hint.worker_id)
        assert holder.counters.sent_bytes == MAX_DIRECT_READER_COUNT * MIB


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
    monkeypatch.setattr(server, "READER_TIMEOUT_S", 0.2)
    send_message = pool.SourceConnection._send_message
    monkeypatch.setattr(
        pool.SourceConnection,
        "_send_message",
        lambda self, message: isinstance(message, wire.Acknowledge) or send_message(self, message),
    )
    async with start_nodes(tmp_path, 2) as (holder, reader):
        await reader.fetch_and_verify([await holder.add_output(0, MIB)])
        holder.plane.release_run(RUN_ID)
        await wait_until_async(lambda: holder.store.memory.used_size == 0)


@run_in_event_loop
async def test_released_run_gets_no_callback_and_stores_nothing(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        count = 3 * limits.MAX_BULK_FETCH_COUNT
        references = [await holder.add_output(index, MIB) for index in range(count)]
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


@run_in_event_loop
async def test_idle_tls_connections_expire_at_both_ends(tmp_path, monkeypatch):
    monkeypatch.setattr("caravel.worker.data.pool.BULK_CONNECTION_LIFETIME_S", 0.01)
    async with start_nodes(tmp_path, 2, uses_tls=True) as (holder, reader):
        for index in range(2):
            await reader.fetch_and_verify([await holder.add_output(index, MIB)])
            await wait_until_async(lambda: not holder.plane._server.transports)
            assert reader.plane.pool.count_connections() == 0
        assert reader.counters.opened_connections == 2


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
            for index in range(1 + limits.MAX_BULK_FETCH_COUNT_PER_HOLDER)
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
    async with start_nodes(tmp_path, 3) as (holder, relay, reader):
        reference = await holder.add_output(0, 2 * MIB)
        source = serve_partially(holder, read_object(holder.store, build_key(reference)))
        source.has_answered = True
        relay.start_fetch([reference])
        await wait_until_async(lambda: hasattr(source, "transport"))
        download = relay.plane.fetcher.get_download(build_key(reference))
        result = reader.start_fetch([msgspec.structs.replace(reference, holder=relay.worker_id)])
        await wait_until_async(lambda: download._progress)
        relay.plane.release_run(RUN_ID)
        source.transport.write(wire.encode_frame(wire.DATA, source.data))
        await result
        assert relay.plane._server.relay_tree._children == {}
