"""Measures whether a replica's own link has a queue, on the path that its log entries take."""

import asyncio
import math
import time
from collections.abc import Callable

from caravel.protocol.blob_messages import Ping
from caravel.protocol.errors import CaravelError
from caravel.store.blobs.concurrency import cancel_tasks
from caravel.store.blobs.link import BlobLink
from caravel.store.blobs.link_scheduler import LinkScheduler

_INTERVAL_S = 0.01
_TIMEOUT_S = 0.1
_MAX_QUEUE_DELAY_S = 0.005


async def probe_link_queue(
    scheduler: LinkScheduler, get_probe_links: Callable[[], list[BlobLink]]
) -> None:
    """The links must carry nothing else. Only a queue on this side delays every peer's answer."""
    min_round_trip_s = math.inf
    while await scheduler.is_window_full.wait():
        start_time = time.monotonic()
        if pings := [asyncio.create_task(_send_ping(link)) for link in get_probe_links()]:
            try:
                await asyncio.wait(pings, timeout=_TIMEOUT_S, return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_tasks(pings)
        round_trip_s = time.monotonic() - start_time
        min_round_trip_s = min(min_round_trip_s, round_trip_s)
        scheduler.adjust_window(has_queue=round_trip_s > min_round_trip_s + _MAX_QUEUE_DELAY_S)
        await asyncio.sleep(_INTERVAL_S)


async def _send_ping(link: BlobLink) -> None:
    try:
        await link.send_request(Ping(), _TIMEOUT_S)
    except CaravelError:
        await asyncio.sleep(_TIMEOUT_S)  # A fast failure is no answer.
