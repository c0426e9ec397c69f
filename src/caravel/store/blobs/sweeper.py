"""Executes the deletions of logged GC epochs."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_BLOB_TOMBSTONE_COUNT
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.integer_files import load_integer, save_integer
from caravel.store.blobs.queues import split_ids
from caravel.store.blobs.storage import BlobStorage, is_valid_blob_id

logger = logging.getLogger(__name__)

_RETRY_DELAY_S = 1.0


class BlobSweeper:
    """No deletion of an epoch up to `swept_epoch` runs again, even when the log is replayed.

    A receipt carries the `swept_epoch` from before its upload began. Any deletion that can still
    remove the uploaded file belongs to a later epoch, so the ledger rejects the receipt.
    """

    def __init__(
        self,
        epoch_path: Path,
        storage: BlobStorage,
        ledger: LedgerView,
        host: BlobHost,
        on_deleted: Callable[[list[BlobId]], None],
        on_skipped: Callable[[list[BlobId]], None],
        on_tombstones_missed: Callable[[], None],
    ) -> None:
        # After a loss of the file, a repeated sweep costs only copies that repair restores.
        self.swept_epoch = load_integer(epoch_path)
        self._epoch_path = epoch_path
        self._storage = storage
        self._ledger = ledger
        self._host = host
        self._on_deleted = on_deleted
        self._on_skipped = on_skipped
        self._on_tombstones_missed = on_tombstones_missed
        self._is_requested = asyncio.Event()
        self._lock = asyncio.Lock()

    def request_sweep(self) -> None:
        self._is_requested.set()

    async def sweep_continuously(self) -> None:
        while True:
            self._is_requested.clear()
            await self.sweep_applied_epochs()
            await self._is_requested.wait()

    async def sweep_applied_epochs(self) -> None:
        async with self._lock:
            gc_epoch = self._ledger.gc_epoch
            while self.swept_epoch < gc_epoch:
                try:
                    await self._sweep_epochs(gc_epoch)
                except (OSError, BlobTransferError) as error:
                    logger.warning("cannot sweep gc_epoch=%d yet: %s", gc_epoch, error)
                    await asyncio.sleep(_RETRY_DELAY_S)

    async def _sweep_epochs(self, last_epoch: int) -> None:
        """Advance in steps, since receipts are stale while `swept_epoch` lags too far."""
        tombstones = self._ledger.list_tombstones(self.swept_epoch)
        if len(tombstones) >= MAX_BLOB_TOMBSTONE_COUNT:
            self._on_tombstones_missed()
        # Earlier releases have logged the names of stray files as blob IDs.
        blob_ids = sorted(filter(is_valid_blob_id, tombstones), key=tombstones.__getitem__)
        for index, batch in enumerate(split_ids(blob_ids)):
            if index:
                await self._record_epoch(tombstones[batch[0]] - 1)
            await self._delete_blobs({blob_id: tombstones[blob_id] for blob_id in batch})
        await self._record_epoch(last_epoch)

    async def _record_epoch(self, gc_epoch: int) -> None:
        if gc_epoch > self.swept_epoch:
            await asyncio.to_thread(save_integer, self._epoch_path, gc_epoch)
            self.swept_epoch = gc_epoch

    async def _delete_blobs(self, tombstones: dict[BlobId, int]) -> None:
        # These were uploaded and referenced again after their epoch.
        for blob_id in self._host.find_referenced_blobs(list(tombstones)):
            del tombstones[blob_id]
        try:
            errors = await self._storage.delete_blobs(tombstones)
        finally:
            self._on_deleted(list(tombstones))
        if errors:
            error_text = next(iter(errors.values()))
            logger.warning("cannot delete blob_count=%d for now: %s", len(errors), error_text)
            self._on_skipped(list(errors))
