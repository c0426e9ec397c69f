"""Reads the stripes of an output from their shards at once, into one buffer."""

from collections.abc import Callable, Coroutine
from typing import Any

from caravel.protocol.blob_messages import READ_TOKEN_SIZE
from caravel.protocol.blob_stripes import Stripe
from caravel.protocol.identifiers import BlobId
from caravel.store_client.blobs.concurrency import run_concurrently
from caravel.store_client.blobs.download import Allocator, allocate_buffer

BlobReader = Callable[[BlobId, Allocator, bytes], Coroutine[Any, Any, memoryview]]
"""Also takes the blob's read token."""


async def read_stripes(
    stripes: list[Stripe], read_blob: BlobReader, allocate: Allocator | None, read_tokens: bytes
) -> memoryview:
    size = stripes[-1].end
    buffer = (allocate or allocate_buffer)(size)

    async def read_stripe(stripe_index: int, stripe: Stripe) -> None:
        token = read_tokens[stripe_index * READ_TOKEN_SIZE :][:READ_TOKEN_SIZE]
        await read_blob(stripe.pin_id, lambda _: buffer[stripe.start : stripe.end], token)

    await run_concurrently(map(read_stripe, range(len(stripes)), stripes))
    return buffer[:size]
