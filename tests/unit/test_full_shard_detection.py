"""When a client decides that a shard has no space for an upload."""

import asyncio

import pytest

from caravel.store_client.blobs import client
from caravel.store_client.blobs.link import BlobLink
from caravel.transport.credentials import create_node_credentials
from tests.blob_shard import run_in_event_loop

N717 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N717: only refusals count")


@pytest.mark.parametrize(
    ("states", "is_full"),
    [
        (["full", "full", "healthy"], True),
        (["full", "healthy", "healthy"], False),
        pytest.param(["full", "down", "healthy"], True, marks=N717),
    ],
)
@run_in_event_loop
async def test_shard_is_full_if_no_majority_can_store_the_upload(monkeypatch, states, is_full):
    monkeypatch.setattr(client, "_FULL_DISK_POLL_INTERVAL_S", 0)
    credentials = create_node_credentials()
    links = [BlobLink("unused:1", credentials) for _ in states]
    blob_client = client.BlobClient([], credentials)
    monkeypatch.setattr(blob_client, "list_links", lambda shard_index: links)
    wait = asyncio.create_task(blob_client.wait_until_full(0))
    for _ in range(10):
        await asyncio.sleep(0)
        for link, state in zip(links, states, strict=True):
            link.full_disk_count += state == "full"
            link.failure_count += state != "healthy"
    assert wait.done() == is_full
    wait.cancel()
