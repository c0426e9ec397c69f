"""The number of requests to a bucket, and what a stalled or refused one costs."""

import asyncio
import socket
import threading

import pytest

from caravel.protocol.blob_messages import ObjectUrls
from caravel.protocol.limits import MIB
from caravel.store.blobs import deletion_order
from caravel.store.blobs.object_writer import ObjectWriter
from caravel.store_client.blobs import direct_upload
from tests.blob_shard import generate_blob, open_blob_shard, run_in_event_loop
from tests.integration import test_blob_object_storage
from tests.s3_proxy import open_proxy
from tests.support import wait_until_async

s3_server = test_blob_object_storage.s3_server
disable_hedging = test_blob_object_storage.disable_hedging


def record_requests(proxy, blob_ids, select_error_status=lambda kind: None):
    """Return a list that gets the kind of each request for `blob_ids`."""
    kinds = []

    def record_request(method, path):
        if any(blob_id.hex() in path for blob_id in blob_ids):
            suffixes = {"list-type": " list", "uploads": " create", "uploadId": " multipart"}
            kind = method + "".join(text for name, text in suffixes.items() if name in path)
            kinds.append(kind)
            return select_error_status(kind)

    proxy.select_error_status = record_request
    return kinds


def list_blob_keys(s3_server, shard):
    return [key for key in s3_server.list_keys(shard.config.cluster_id) if "probe" not in key]


@pytest.mark.usefixtures("disable_hedging")
@run_in_event_loop
async def test_requests_of_a_blob_from_upload_to_deletion(tmp_path, s3_server, monkeypatch):
    monkeypatch.setattr(deletion_order, "TAKEOVER_DELAY_S", 600)
    monkeypatch.setattr(deletion_order, "_PEER_TIMEOUT_S", 600)
    blobs = dict(map(generate_blob, [100] + [300_000] * 10 + [11 * MIB]))
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            kinds = record_requests(proxy, blobs)
            for blob_id, data in blobs.items():
                await shard.save_blobs({blob_id: data})
            expected_kinds = ["PUT"] * 11 + [
                "POST create",
                *["PUT multipart"] * 3,
                "POST multipart",
            ]
            assert kinds == expected_kinds
            assert len(proxy.upload_ports) <= 3  # The parts are concurrent.
            caches = [replica.service._storage.keys for replica in shard.replicas]
            await wait_until_async(lambda: all(x.get_object(y) for x in caches for y in blobs))
            kinds.clear()
            assert await asyncio.gather(*map(shard.read_blob, blobs)) == list(blobs.values())
            assert set(kinds) == {"GET"}
            kinds.clear()
            shard.release_blobs(list(blobs))
            await wait_until_async(
                lambda: all(replica.service._sweeper.swept_epoch for replica in shard.replicas)
            )
            assert sorted(kinds) == ["DELETE"] * len(blobs) + ["GET list"] * len(blobs)
            assert await shard.replicas[1].service._storage.read_chunk(blob_id, 0, 1) is None


@pytest.mark.parametrize("fault", ["stopped", "lagging"])
@run_in_event_loop
async def test_next_replica_takes_over_deletions(tmp_path, s3_server, monkeypatch, fault):
    monkeypatch.setattr(deletion_order, "TAKEOVER_DELAY_S", 0.3)
    blobs = dict([generate_blob(100)])
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        await shard.save_blobs(blobs)
        shard.replicas[0].service._sweeper.request_sweep = lambda: None
        shard.release_blobs(list(blobs))
        if fault == "stopped":
            await wait_until_async(lambda: shard.replicas[1].ledger.gc_epoch)
            shard.replicas[0].stop()
        await wait_until_async(lambda: not list_blob_keys(s3_server, shard))


@pytest.mark.parametrize(
    ("size", "stalled_kind"),
    [
        (100, "PUT"),
        (300_000, "PUT"),
        (300_000, "GET"),
        (300_000, "GET list"),
        (11 * MIB, "POST create"),
        (11 * MIB, "PUT multipart"),
        (11 * MIB, "POST multipart"),
    ],
)
@run_in_event_loop
async def test_stalled_request_is_repeated_and_leaks_nothing(
    tmp_path, s3_server, mocker, size, stalled_kind
):
    def stall_first_request(kind):
        if kind == stalled_kind and is_first.acquire(blocking=False):
            is_released.wait()

    blob_id, data = generate_blob(size)
    is_first, is_released = threading.Lock(), threading.Event()
    # Without these timeouts, only a second request can end the stall.
    mocker.patch("caravel.store_client.blobs.bucket_upload._TIMEOUT", 600)
    mocker.patch.dict("caravel.store.blobs.server._TIMEOUTS_S", clear=True)
    mocker.patch("caravel.store.blobs.object_storage._REQUEST_TIMEOUT", "600s")
    mocker.patch("caravel.store.blobs.object_keys.ObjectKeyCache.add_objects")  # Reads list.
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            kinds = record_requests(proxy, [blob_id], stall_first_request)
            try:
                await shard.save_blobs({blob_id: data})
                assert await shard.read_blob(blob_id) == data
                assert is_first.locked()
                shard.release_blobs([blob_id])
                await wait_until_async(lambda: shard.replicas[0].service._sweeper.swept_epoch)
                kinds.clear()
            finally:
                is_released.set()
            if stalled_kind == "PUT":
                await wait_until_async(lambda: "DELETE" in kinds)
            await wait_until_async(lambda: not list_blob_keys(s3_server, shard))


@pytest.mark.parametrize("size", [2 * MIB, 11 * MIB])
@run_in_event_loop
async def test_slow_down_diverts_no_upload(tmp_path, s3_server, mocker, size):
    blob_id, data = generate_blob(size)
    write_chunks = mocker.spy(ObjectWriter, "write_chunks")
    with open_proxy(s3_server.config) as proxy:
        async with open_blob_shard(tmp_path, proxy.config) as shard:
            kinds = record_requests(proxy, [blob_id], lambda x: 503 if kinds.count(x) < 4 else None)
            await shard.save_blobs({blob_id: data})
            write_chunks.assert_not_called()
            assert await shard.read_blob(blob_id) == data


@run_in_event_loop
async def test_worker_without_a_route_is_diverted_until_it_has_one(tmp_path, s3_server, mocker):
    error = direct_upload.BlobTransferError("no route")
    async with open_blob_shard(tmp_path, s3_server.config) as shard:
        uploader = shard.client._direct_uploader
        put_object = mocker.patch.object(direct_upload, "put_object", side_effect=error)
        for _ in range(3):
            assert uploader.diverted_until == 0
            await shard.save_blobs(dict([generate_blob(300_000)]))
        assert uploader.diverted_until > 0
        mocker.stop(put_object)
        while uploader.diverted_until:
            await asyncio.sleep(0.2)
            await shard.save_blobs(dict([generate_blob(300_000)]))


@run_in_event_loop
async def test_refused_connection_is_a_transfer_error():
    blob_id, data = generate_blob(100)
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))  # It does not listen.
        url = f"http://127.0.0.1:{server.getsockname()[1]}/key"
        with pytest.raises(direct_upload.BlobTransferError, match="cannot upload"):
            await direct_upload.put_object(ObjectUrls(url, url), blob_id, memoryview(data))
