"""A user who has not uploaded a blob can neither use it nor learn that it is stored."""

import asyncio
import contextlib
import os

import pytest

import caravel
from caravel.client.options import SubmitOptions
from caravel.graph.compiler import compile_outputs
from caravel.protocol.blob_messages import BlobsSaved, FindBlobs, RelayBlob, RelayFailed
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.sending import BufferSource, ReplicaUpload
from caravel.transport.credentials import issue_credentials
from tests.blob_shard import open_blob_shard, run_in_event_loop
from tests.support import wait_until_async


@pytest.mark.parametrize("size", [100_000, 5 * BLOB_CHUNK_SIZE])
@run_in_event_loop
async def test_replies_do_not_show_that_a_blob_is_stored(tmp_path, size):
    blob_id = compute_content_blob_id(data := os.urandom(size))
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs({blob_id: data})
        await wait_until_async(lambda: shard.count_copies(blob_id) == 3)
        credentials = issue_credentials(shard.config.credentials, "bob")
        with contextlib.closing(BlobClient([shard.addresses], credentials)) as client:
            link, peer, _ = client.list_links(0)
            relay = RelayBlob(blob_id, size, peer.address)
            assert (await link.send_request(FindBlobs([blob_id]), 30)).blob_ids == []
            assert type(await link.send_request(relay, 30)) is RelayFailed

            other_data = BufferSource(blob_id, memoryview(bytes(size)))
            upload = asyncio.create_task(ReplicaUpload(link, 30).stream_blob(other_data))
            await other_data.is_offered.wait()
            assert type(await link.send_request(relay, 30)) is RelayFailed
            with pytest.raises(BlobTransferError, match="digest"):
                await upload

            assert await client.upload_blobs(0, {blob_id: data}, timeout_s=30)
            source = BufferSource(blob_id, memoryview(data))
            assert type(await ReplicaUpload(link, 30).stream_blob(source)) is BlobsSaved
            assert not source.is_offered.is_set()  # With the token, no data is sent again.


def test_plan_lists_only_blobs_that_its_user_has_uploaded(cluster):
    count_bytes, literal = caravel.task(len), os.urandom(6 * BLOB_CHUNK_SIZE)
    with cluster.connect(user="ada") as ada, cluster.connect(user="bob") as bob:
        assert ada.submit(count_bytes.bind(literal)).result(60) == len(literal)
        graph = compile_outputs(count_bytes.bind(os.urandom(100_000)))
        graph.plan.stored_blob_ids += compile_outputs(
            count_bytes.bind(literal)
        ).plan.stored_blob_ids
        with pytest.raises(caravel.PermissionDeniedError, match="has not uploaded"):
            bob._submit_compiled(graph, SubmitOptions())
        for _ in range(2):
            assert bob.submit(count_bytes.bind(literal)).result(60) == len(literal)
