"""Executes the deletions of logged GC epochs."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.integer_files import load_integer, save_integer
from caravel.store.blobs.queues import split_ids
from caravel.store.blobs.storage import BlobStorage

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
    ) -> None:
        # After a loss of the file, a repeated sweep costs only copies that repair restores.
        self.swept_epoch = load_integer(epoch_path)
        self._epoch_path = epoch_path
        self._storage = storage
        self._ledger = ledger
        self._host = host
        self._on_deleted = on_deleted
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
                    await self._delete_blobs(self._ledger.list_tombstones(self.swept_epoch))
                    await asyncio.to_thread(save_integer, self._epoch_path, gc_epoch)
                    self.swept_epoch = gc_epoch
                except (OSError, BlobTransferError) as error:
                    logger.warning("cannot sweep gc_epoch=%d yet: %s", gc_epoch, error)
                    await asyncio.sleep(_RETRY_DELAY_S)

    async def _delete_blobs(self, tombstones: dict[BlobId, int]) -> None:
        for blob_ids in split_ids(list(tombstones)):
            # These were uploaded and referenced again after their epoch.
            referenced_ids = self._host.find_referenced_blobs(blob_ids)
            deleted_ids = [blob_id for blob_id in blob_ids if blob_id not in referenced_ids]
            try:
                await self._storage.delete_blobs(
                    {blob_id: tombstones[blob_id] for blob_id in deleted_ids}
                )
            finally:
                self._on_deleted(deleted_ids)
