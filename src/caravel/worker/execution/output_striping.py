"""Saves one large output as stripes, since a single chain of replicas is slower than the link."""

import asyncio
import contextlib

import xxhash

from caravel.protocol.blob_stripes import StripeTable, build_stripe_table, list_stripe_ranges
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store_client.blobs.concurrency import run_concurrently
from caravel.worker.execution.output_spreading import OutputSpreader, StripeGroup


async def save_stripes(
    spreader: OutputSpreader,
    group: StripeGroup,
    digest: bytes,
    data: bytes | memoryview,
    timeout_s: float,
) -> StripeTable:
    """Return once each stripe has a pin. The caller may then reuse its buffer, as after errors."""
    stripe_count = len(group.shard_indices)
    output_hash = xxhash.xxh3_128()
    # The next stripe is hashed while the earlier ones are sent. The lock is first in, first out.
    hash_lock = asyncio.Lock()

    async def save_stripe(stripe_index: int, stripe: memoryview) -> tuple[bytes, int]:
        stripe_hash = xxhash.xxh3_128()
        async with hash_lock:
            for offset in range(0, len(stripe), BLOB_CHUNK_SIZE):
                with stripe[offset : offset + BLOB_CHUNK_SIZE] as chunk:
                    stripe_hash.update(chunk)
                    output_hash.update(chunk)
                await asyncio.sleep(0)
        # No replica sees the whole output, so only the writer can check it against its commit.
        if stripe_index == stripe_count - 1 and output_hash.digest() != digest:
            raise ClusterUnavailableError(f"the worker's copy no longer has digest={digest.hex()}")
        stripe_digest = stripe_hash.digest()
        return stripe_digest, await spreader.save_stripe(
            group, stripe_index, stripe_digest, stripe, timeout_s
        )

    with contextlib.ExitStack() as stack:
        view = stack.enter_context(memoryview(data))
        ranges = list_stripe_ranges(len(data), stripe_count)
        stripes = [stack.enter_context(view[start:end]) for start, end in ranges]
        rows = await run_concurrently(map(save_stripe, range(stripe_count), stripes))
    return build_stripe_table(rows)
