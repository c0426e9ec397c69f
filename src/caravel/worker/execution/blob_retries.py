"""Retries transfers to and from the store: an outage stalls a run, and never fails it."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import RunId

logger = logging.getLogger(__name__)

_INITIAL_TIMEOUT_S = 30.0
_MAX_TIMEOUT_S = 900.0
_MAX_RETRY_DELAY_S = 1.0

ResultT = TypeVar("ResultT")


async def retry_blob_transfer(
    run_id: RunId, transfer: Callable[[float], Awaitable[ResultT]]
) -> ResultT:
    """Call `transfer(timeout_s)` until it succeeds. The timeout grows, for large blobs."""
    timeout_s = _INITIAL_TIMEOUT_S
    while True:
        try:
            return await transfer(timeout_s)
        except (CaravelError, OSError) as error:
            logger.warning("retrying a blob transfer of run_id=%s: %s", run_id, error)
        timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
        await asyncio.sleep(random.uniform(0.1, _MAX_RETRY_DELAY_S))
