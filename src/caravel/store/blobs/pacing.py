"""Keeps new GC epochs from outrunning their deletions.

The ledger holds a bounded number of tombstones. Once it discards one that a replica has not swept,
that blob stays on the replica's disk, and all of the replica's receipts are stale.
"""

import asyncio
import contextlib
from collections.abc import Callable

from caravel.protocol.blob_messages import BlobsSaved, FindBlobs
from caravel.protocol.errors import CaravelError
from caravel.protocol.limits import MAX_BLOB_BATCH_COUNT, MAX_BLOB_TOMBSTONE_COUNT
from caravel.store.blobs.host import LedgerView
from caravel.store_client.blobs.link import BlobLink

MAX_UNSWEPT_EPOCH_COUNT = MAX_BLOB_TOMBSTONE_COUNT // MAX_BLOB_BATCH_COUNT // 4
_POLL_INTERVAL_S = 0.1
_SILENCE_TIMEOUT_S = 0.5


class SweepPacer:
    """`get_peer_links` returns the replicas that have blobs of their own: none, with a bucket."""

    def __init__(
        self,
        ledger: LedgerView,
        get_swept_epoch: Callable[[], int],
        get_peer_links: Callable[[], list[BlobLink]],
    ) -> None:
        self._ledger = ledger
        self._get_swept_epoch = get_swept_epoch
        self._get_peer_links = get_peer_links
        self._majority_epoch = 0
        self._lock = asyncio.Lock()

    async def wait_for_sweep(self) -> None:
        """Return once a majority has swept all but the last few epochs."""
        async with self._lock:
            while self._is_sweep_behind():
                peer_epochs = await asyncio.gather(*map(_fetch_swept_epoch, self._get_peer_links()))
                epochs = sorted([self._get_swept_epoch(), *peer_epochs], reverse=True)
                self._majority_epoch = epochs[(len(epochs) - 1) // 2]
                if self._is_sweep_behind():
                    await asyncio.sleep(_POLL_INTERVAL_S)

    def _is_sweep_behind(self) -> bool:
        return self._ledger.gc_epoch - self._majority_epoch > MAX_UNSWEPT_EPOCH_COUNT


async def _fetch_swept_epoch(link: BlobLink) -> int:
    with contextlib.suppress(CaravelError, TimeoutError):
        async with asyncio.timeout(2 * _SILENCE_TIMEOUT_S):
            result = await link.send_request(FindBlobs([]), _SILENCE_TIMEOUT_S)
        if isinstance(result, BlobsSaved):
            return result.receipt.gc_epoch
    return 0
