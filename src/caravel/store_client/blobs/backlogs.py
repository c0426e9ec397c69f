"""Asks replicas how soon they could store a blob."""

import asyncio
import contextlib
import math
import time
from typing import NamedTuple

from caravel.protocol.blob_messages import BlobBacklog, MeasureBacklog
from caravel.protocol.errors import CaravelError
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.store_client.blobs.link import BlobLink

PROBE_TIMEOUT_S = 1.0
# After a majority of one shard has answered, the other replicas get the same time again, plus this.
_PROBE_MARGIN_S = 0.02
# Simultaneous writers see equal backlogs, and would all choose the best. So they keep their evenly
# spread first choices, unless another is better by this factor and this time.
_MIN_GAIN_FACTOR = 1.5
_MIN_GAIN_S = 0.02


class ShardBacklog(NamedTuple):
    shard_index: int
    duration_s: float  # Until a majority would have the blob.
    replica_indices: list[int]  # In the order of preference.


def is_clearly_slower(duration_s: float, other_duration_s: float) -> bool:
    return duration_s > _MIN_GAIN_FACTOR * other_duration_s + _MIN_GAIN_S


async def measure_backlogs(
    links: dict[int, list[BlobLink]], blob_size: int, rotation: float
) -> list[ShardBacklog]:
    """Return, in the order of `links`, the shards of which a majority answers and has space.

    `rotation`, from 0 to 1, selects the first of a shard's replicas that are about equally fast.
    """
    durations_s = {index: [math.inf] * len(shard_links) for index, shard_links in links.items()}

    async def probe_replica(shard_index: int, replica_index: int, link: BlobLink) -> None:
        with contextlib.suppress(CaravelError):
            result = await link.send_request(MeasureBacklog(blob_size), PROBE_TIMEOUT_S)
            if isinstance(result, BlobBacklog) and result.has_space:
                durations_s[shard_index][replica_index] = result.duration_s

    def list_backlogs() -> list[ShardBacklog]:
        backlogs = (_summarize_shard(*item, rotation) for item in durations_s.items())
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


def _summarize_shard(shard_index: int, durations_s: list[float], rotation: float) -> ShardBacklog:
    count = len(durations_s)
    majority_s = sorted(durations_s)[count // 2]
    indices = [(int(rotation * count) + offset) % count for offset in range(count)]
    indices.sort(key=lambda index: is_clearly_slower(durations_s[index], majority_s))
    return ShardBacklog(shard_index, majority_s, indices)
