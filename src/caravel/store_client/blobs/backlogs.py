"""Asks replicas how soon they could store a blob."""

import asyncio
import contextlib
import math
import random
import time
from typing import NamedTuple

from caravel.protocol.blob_messages import BlobBacklog, MeasureBacklog
from caravel.protocol.errors import CaravelError
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.store_client.blobs.link import BlobLink

PROBE_TIMEOUT_S = 1.0
# After a majority of one shard has answered, the other replicas get the same time again, plus this.
_PROBE_MARGIN_S = 0.02
# Without it, simultaneous writers would all choose the same two of three similar replicas.
_MAX_JITTER_FACTOR = 2.0


class ShardBacklog(NamedTuple):
    shard_index: int
    duration_s: float  # Until a majority would have the blob.
    replica_indices: list[int]  # The best first.


async def measure_backlogs(links: dict[int, list[BlobLink]], blob_size: int) -> list[ShardBacklog]:
    """Return, in the order of `links`, the shards of which a majority answers and has space."""
    durations_s = {index: [math.inf] * len(shard_links) for index, shard_links in links.items()}

    async def probe_replica(shard_index: int, replica_index: int, link: BlobLink) -> None:
        with contextlib.suppress(CaravelError):
            result = await link.send_request(MeasureBacklog(blob_size), PROBE_TIMEOUT_S)
            if isinstance(result, BlobBacklog) and result.has_space:
                durations_s[shard_index][replica_index] = result.duration_s

    def list_backlogs() -> list[ShardBacklog]:
        backlogs = (_summarize_shard(*item) for item in durations_s.items())
        return [backlog for backlog in backlogs if backlog.duration_s < math.inf]

    start_time = time.monotonic()
    deadline = start_time + PROBE_TIMEOUT_S
    probes = {
        asyncio.create_task(probe_replica(shard_index, replica_index, link))
        for shard_index, shard_links in links.items()
        for replica_index, link in enumerate(shard_links)
    }
    try:
        while probes and (remaining_s := deadline - time.monotonic()) > 0:
            _, probes = await asyncio.wait(
                probes, timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED
            )
            if list_backlogs():
                deadline = min(deadline, 2 * time.monotonic() - start_time + _PROBE_MARGIN_S)
    finally:
        await cancel_tasks(probes)
    return list_backlogs()


def _summarize_shard(shard_index: int, durations_s: list[float]) -> ShardBacklog:
    keys = [duration_s * random.uniform(1, _MAX_JITTER_FACTOR) for duration_s in durations_s]
    replica_indices = sorted(range(len(keys)), key=keys.__getitem__)
    return ShardBacklog(shard_index, sorted(durations_s)[len(keys) // 2], replica_indices)
