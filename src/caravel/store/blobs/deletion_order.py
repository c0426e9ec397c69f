"""Lets one replica execute the deletions of a bucket that all share."""

import asyncio
import math
import time
from collections.abc import Callable

from caravel.protocol.blob_messages import BucketClaim, GetBucketClaim
from caravel.protocol.errors import CaravelError
from caravel.store_client.blobs.link import BlobLink

TAKEOVER_DELAY_S = 10.0
_POLL_INTERVAL_S = 0.2
_PEER_TIMEOUT_S = 1.0


async def request_claim(link: BlobLink) -> BucketClaim | None:
    try:
        claim = await link.send_request(GetBucketClaim(), _PEER_TIMEOUT_S)
    except CaravelError:
        return None
    return claim if isinstance(claim, BucketClaim) else None


class DeletionOrder:
    """The running replica with the lowest index deletes, unless it stops advancing.

    A wrong guess only repeats deletions, since each removes the keys of earlier epochs alone.
    """

    def __init__(self, replica_index: int, get_peer_links: Callable[[], list[BlobLink]]) -> None:
        self._replica_index = replica_index
        self._get_peer_links = get_peer_links  # In the order of their replica indices.
        self._peer_epoch = -1
        self._progress_time = math.inf  # When the earlier replicas were first seen at that epoch.

    async def wait_for_peers(self, gc_epoch: int) -> bool:
        """Return True once an earlier replica has swept `gc_epoch`, or False if this one must."""
        while True:
            links = self._get_peer_links()[: self._replica_index]
            claims = await asyncio.gather(*map(request_claim, links))
            epochs = [x.swept_epoch for x in claims if x is not None and x.swept_epoch is not None]
            if not epochs:
                return False
            if max(epochs) >= gc_epoch:
                self._peer_epoch = -1
                return True
            if max(epochs) != self._peer_epoch:
                self._peer_epoch, self._progress_time = max(epochs), time.monotonic()
            if time.monotonic() - self._progress_time > TAKEOVER_DELAY_S * len(epochs):
                return False
            await asyncio.sleep(_POLL_INTERVAL_S)
