"""Follows an idempotency key to the shard that owns it."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from caravel.protocol.errors import ClusterUnavailableError, KeyMovedError

TRANSFER_POLL_INTERVAL_S = 0.05
# With less time left for the reply, a resend would turn a definite refusal into an unknown outcome.
MIN_REPLY_TIME_S = 0.5

T = TypeVar("T")


async def call_key_owner(
    call_shard: Callable[[int], Awaitable[T]], shard_index: int, timeout_s: float
) -> T:
    """Call `shard_index`, and then each shard that a `KeyMovedError` names."""
    refusing_indices, deadline = set(), time.monotonic() + timeout_s
    while True:
        try:
            return await call_shard(shard_index)
        except KeyMovedError as error:
            refusing_indices.add(shard_index)
            if (shard_index := error.shard_index) not in refusing_indices:
                continue
            # During a transfer, its source and its target name each other.
            if time.monotonic() + MIN_REPLY_TIME_S > deadline:
                raise ClusterUnavailableError(
                    f"the idempotency_key is moving between shards={sorted(refusing_indices)}; "
                    "check them with `caravel nodes`"
                ) from None
        await asyncio.sleep(TRANSFER_POLL_INTERVAL_S)
