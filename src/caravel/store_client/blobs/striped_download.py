"""Reads the stripes of an output from their shards at once, into one buffer."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from caravel.protocol.blob_messages import READ_TOKEN_SIZE
from caravel.protocol.blob_stripes import Stripe
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_WINDOW_CHUNK_COUNT
from caravel.store_client.blobs.concurrency import run_concurrently
from caravel.store_client.blobs.download import Allocator, allocate_buffer

# A full window for each stripe would overflow the queue in front of the reader's link.
_WINDOW_CHUNK_COUNT = 2 * BLOB_WINDOW_CHUNK_COUNT

BlobReader = Callable[
    [BlobId, Allocator, bytes, asyncio.Semaphore], Coroutine[Any, Any, memoryview]
]
"""Also takes the blob's read token, and the semaphore that each chunk holds in flight."""


async def read_stripes(
    stripes: list[Stripe], read_blob: BlobReader, allocate: Allocator | None, read_tokens: bytes
) -> memoryview:
    size, window = stripes[-1].end, asyncio.Semaphore(_WINDOW_CHUNK_COUNT)
    buffer = (allocate or allocate_buffer)(size)

    async def read_stripe(stripe_index: int, stripe: Stripe) -> None:
        token = read_tokens[stripe_index * READ_TOKEN_SIZE :][:READ_TOKEN_SIZE]
        await read_blob(stripe.pin_id, lambda _: buffer[stripe.start : stripe.end], token, window)

    await run_concurrently(map(read_stripe, range(len(stripes)), stripes))
    return buffer[:size]
