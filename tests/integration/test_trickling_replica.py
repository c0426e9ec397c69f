"""A transfer leaves a replica that answers, but at a small share of the others' rate."""

import asyncio

import pytest

from caravel.protocol.limits import KIB, MIB
from caravel.store.blobs import server
from caravel.store.blobs.uploads import IncomingUpload
from tests.blob_shard import generate_blob, open_blob_shard, run_in_event_loop
from tests.support import wait_until_async


@pytest.mark.parametrize("sizes", [[40 * MIB], [300 * KIB] * 90], ids=["large", "many"])
@run_in_event_loop
async def test_reads_continue_on_a_faster_replica(tmp_path, monkeypatch, sizes):
    monkeypatch.setattr("caravel.store_client.blobs.download._DISK_TIMEOUT_FACTOR", 1000)
    monkeypatch.setitem(server._TIMEOUTS_S, server.messages.ReadChunk, 600)
    blobs, offsets, lock = dict(map(generate_blob, sizes)), [], asyncio.Lock()
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs(blobs)
        await wait_until_async(lambda: all(shard.count_copies(x) == 3 for x in blobs), 180)
        storage = shard.replicas[shard.client._order_replicas(0, next(iter(blobs))[1])[0]]
        storage = storage.service._storage

        async def read_slowly(blob_id, offset, size, read_chunk=storage.read_chunk):
            async with lock:
                await asyncio.sleep(5 * len(offsets))
                offsets.append(offset)
                return await read_chunk(blob_id, offset, size)

        monkeypatch.setattr(storage, "read_chunk", read_slowly)
        assert await asyncio.gather(*map(shard.read_blob, blobs)) == list(blobs.values())
        assert len(offsets) < 5


@run_in_event_loop
async def test_upload_leaves_a_replica_that_receives_slowly(tmp_path, monkeypatch):
    def add_chunk_slowly(upload, data, add_chunk=IncomingUpload.add_chunk):
        uploads.append(upload)
        if upload is not uploads[0]:
            return add_chunk(upload, data)
        delay_s = 0.5 * uploads.count(upload)
        asyncio.get_running_loop().call_later(delay_s, add_chunk, upload, memoryview(bytes(data)))

    blobs, uploads = dict([generate_blob(100 * MIB)]), []
    monkeypatch.setattr(IncomingUpload, "add_chunk", add_chunk_slowly)
    # Without this, an upload that only advances slowly would count as idle on a loaded machine.
    monkeypatch.setattr("caravel.store_client.blobs.majority_upload._MIN_EXPECTED_RATE", 1)
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs(blobs)
        assert uploads[0].written_size < 100 * MIB
        assert [await shard.read_blob(blob_id) for blob_id in blobs] == list(blobs.values())
