"""Retries transfers to and from the store: an outage stalls a run, and never fails it."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from caravel.protocol.errors import CaravelError, StorageFullError
from caravel.protocol.identifiers import RunId

logger = logging.getLogger(__name__)

_INITIAL_TIMEOUT_S = 30.0
_MAX_TIMEOUT_S = 900.0
_MAX_RETRY_DELAY_S = 1.0

ResultT = TypeVar("ResultT")


async def retry_blob_transfer(
    run_id: RunId,
    transfer: Callable[[float], Awaitable[ResultT]],
    get_shard_period: Callable[[RunId], int | None],
    check_fault: Callable[[int | None], Awaitable[None]],
) -> ResultT:
    """Call `transfer(timeout_s)` until it succeeds. The timeout grows, for large blobs.

    After each failure, `check_fault` gets the shard's period at its start, and may raise.
    """
    timeout_s = _INITIAL_TIMEOUT_S
    while True:
        period = get_shard_period(run_id)
        try:
            return await transfer(timeout_s)
        except StorageFullError:
            raise
        except (CaravelError, OSError) as error:
            logger.warning("retrying a blob transfer of run_id=%s: %s", run_id, error)
        await check_fault(period)
        timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
        await asyncio.sleep(random.uniform(0.1, _MAX_RETRY_DELAY_S))
