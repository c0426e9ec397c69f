"""The path and the order of large uploads."""

import asyncio
import os
from unittest.mock import patch

import pytest

from caravel.protocol.blob_messages import WriteChunk
from caravel.protocol.identifiers import build_output_blob_id, compute_digest, generate_run_id
from caravel.protocol.limits import MIB
from caravel.store.blobs import link_scheduler, server
from caravel.store.blobs.files import PartialFile
from caravel.store.blobs.link_scheduler import Flow, LinkScheduler
from caravel.store.blobs.server import BlobServer
from caravel.store_client.blobs import majority_upload
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.link import BlobLink
from caravel.transport.addresses import split_address
from tests.blob_shard import TIMEOUT_S, generate_blob, open_blob_shard, run_in_event_loop
from tests.integration.test_blob_service import block_method
from tests.live_files import glob_paths
from tests.support import wait_until_async


@pytest.fixture
def without_hedging(monkeypatch):
    monkeypatch.setattr(majority_upload, "HEDGE_DELAY_S", TIMEOUT_S)


@pytest.mark.parametrize(("size", "sent_count"), [(100_000, 2), (2 * MIB, 2), (9 * MIB + 1, 1)])
@run_in_event_loop
async def test_writer_sends_a_large_blob_once(
    tmp_path, monkeypatch, without_hedging, size, sent_count
):
    sent_chunks, send_notice = [], BlobLink.send_notice

    def record_chunk(link, message):
        if isinstance(message, WriteChunk):
            sent_chunks.append((link, len(message.data)))
        send_notice(link, message)

    monkeypatch.setattr(BlobLink, "send_notice", record_chunk)
    blob_id, data = generate_blob(size)
    async with open_blob_shard(tmp_path) as shard:
        receipts = await shard.upload_blobs({blob_id: data})
        copies = [shard.replicas[receipt.replica_index].read_copy(blob_id) for receipt in receipts]
        assert copies == [data] * 2
        writer_links = shard.client._links._links.values()
        sent_size = sum(chunk_size for link, chunk_size in sent_chunks if link in writer_links)
        assert sent_size == sent_count * size
        assert shard.commit_blobs([blob_id], receipts)
        await wait_until_async(lambda: shard.count_copies(blob_id) == 3)


@run_in_event_loop
async def test_prepared_upload_opens_no_connection(tmp_path, without_hedging):
    def list_connections():
        return [link._connection for link in shard.client._links._links.values()]

    async with open_blob_shard(tmp_path) as shard:
        shard.client.prepare_upload(0)
        await wait_until_async(lambda: list_connections().count(None) == 1)
        connections = list_connections()
        await shard.upload_blobs(dict([generate_blob(MIB)]))
        assert list_connections() == connections


@pytest.mark.parametrize("fault", ["hung", "failing"])
@pytest.mark.parametrize("position", [0, 1])
@run_in_event_loop
async def test_failing_disk_in_the_chain_stalls_no_upload(tmp_path, monkeypatch, fault, position):
    write_chunks, disks = PartialFile.write_chunks, []
    gate = block_method(monkeypatch, PartialFile, "write_chunks")
    write_when_open = PartialFile.write_chunks

    def write_with_fault(file, chunks):
        if file._files not in disks:
            disks.append(file._files)
        if disks.index(file._files) != position:
            return write_chunks(file, chunks)
        if fault == "failing":
            raise OSError("injected write error")
        return write_when_open(file, chunks)

    monkeypatch.setattr(PartialFile, "write_chunks", write_with_fault)
    blob_id, data = generate_blob(3 * MIB)
    async with open_blob_shard(tmp_path) as shard:
        try:
            receipts = await shard.upload_blobs({blob_id: data}, TIMEOUT_S / 2)
        finally:
            gate.opened.set()
        assert shard.commit_blobs([blob_id], receipts)
        assert await shard.read_blob(blob_id) == data


@pytest.mark.parametrize("position", [0, 1])
@run_in_event_loop
async def test_silent_replica_is_passed_over_whatever_the_size(tmp_path, monkeypatch, position):
    def handle_message(blob_server, session, message):
        if session.connection.transport.get_extra_info("sockname")[1] != silent_port:
            handle_normally(blob_server, session, message)

    handle_normally, silent_port = BlobServer._handle_message, None
    monkeypatch.setattr(BlobServer, "_handle_message", handle_message)
    monkeypatch.setattr(majority_upload, "_MIN_EXPECTED_RATE", 1)
    for module in majority_upload, server:
        monkeypatch.setattr(module, "MAX_SILENCE_S", 2 * TIMEOUT_S)
    monkeypatch.setattr(BlobClient, "_order_replicas", lambda *_: [0, 1, 2])
    blob_id, data = generate_blob(9 * MIB)
    async with open_blob_shard(tmp_path) as shard:
        silent_port = split_address(shard.addresses[position])[1]
        receipts = await shard.upload_blobs({blob_id: data})
        assert {receipt.replica_index for receipt in receipts} == {1 - position, 2}


@run_in_event_loop
async def test_small_run_overtakes_the_tiles_of_a_large_run(
    tmp_path, monkeypatch, mocker, without_hedging
):
    tiles = dict(generate_blob(2 * MIB) for _ in range(90))
    data = os.urandom(2 * MIB)
    small_blobs = {build_output_blob_id(generate_run_id(0), compute_digest(data)): data}
    async with open_blob_shard(tmp_path) as shard:
        open_flow = mocker.spy(LinkScheduler, "open_flow")
        gate = block_method(monkeypatch, PartialFile, "write_chunks")
        uploads = [asyncio.create_task(shard.upload_blobs(dict([tile]))) for tile in tiles.items()]
        small_upload = asyncio.create_task(shard.upload_blobs(small_blobs))
        await wait_until_async(lambda: open_flow.call_count > len(tiles))
        gate.opened.set()
        await small_upload
        assert sum(not upload.done() for upload in uploads) > len(tiles) / 3
        await asyncio.gather(*uploads)


@run_in_event_loop
async def test_grants_are_bounded_and_pass_over_silent_senders():
    scheduler = LinkScheduler()
    flows = [Flow(deadline, 100 * MIB, lambda _: None) for deadline in range(4)]
    with (
        scheduler.open_flow(flows[0]),
        scheduler.open_flow(flows[1]),
        scheduler.open_flow(flows[3]),
        scheduler.open_flow(flows[2]),
    ):
        assert 0 < sum(flow.granted_size for flow in flows) <= 2 * MIB
        assert flows[2].granted_size == 0
        await wait_until_async(lambda: flows[3].granted_size)
        assert flows[2].granted_size >= flows[3].granted_size


@run_in_event_loop
async def test_late_sender_gets_more_grants_and_a_prompt_one_does_not():
    async def measure_grant(latency_s):
        scheduler, flow = LinkScheduler(), Flow(0, 100 * MIB, lambda _: None)
        with scheduler.open_flow(flow):
            initial_size = flow.granted_size
            clock.return_value += latency_s
            scheduler.record_arrival(flow, 1)
            return flow.granted_size / initial_size

    with patch.object(link_scheduler, "time") as time_module:
        (clock := time_module.monotonic).return_value = 0
        assert await measure_grant(latency_s=0) == 1
        assert await measure_grant(latency_s=0.02) > 4


@run_in_event_loop
async def test_cancelled_upload_leaves_no_file_and_no_grant(tmp_path, monkeypatch):
    async with open_blob_shard(tmp_path) as shard:
        gate = block_method(monkeypatch, PartialFile, "write_chunks")
        upload = asyncio.create_task(shard.upload_blobs(dict([generate_blob(40 * MIB)])))
        await wait_until_async(lambda: gate.callers)
        upload.cancel()
        gate.opened.set()
        schedulers = [replica.service._scheduler for replica in shard.replicas]
        await wait_until_async(
            lambda: not any(item._flows or item._unwritten_size for item in schedulers)
        )
        await wait_until_async(lambda: not glob_paths(tmp_path, "*/v1/partial/*"))
