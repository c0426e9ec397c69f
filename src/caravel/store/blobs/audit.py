"""Finds the copies that were lost or corrupted without a read noticing it."""

import asyncio
import itertools
import logging
import random
import time
from collections.abc import Awaitable, Callable, Coroutine

from caravel.protocol.limits import MIB
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.failure_log import FailureLog
from caravel.store.blobs.files import BlobFiles
from caravel.store.blobs.integer_files import load_integer, save_integer
from caravel.store.blobs.repair import BlobRepairer
from caravel.store.blobs.storage import PARTITION_COUNT

logger = logging.getLogger(__name__)

SCRUB_PARTITION_INTERVAL_S = 60.0
CHECKPOINT_INTERVAL_S = 60.0
TIMESTAMP_MARGIN_NS = 2 * 10**9  # File systems round a file's change time down.
_SCRUB_SIZE_PER_S = 8 * MIB
_SCRUB_BLOB_INTERVAL_S = 0.01
_POLL_INTERVAL_S = 0.5
_RETRY_DELAY_S = 0.5


class BlobAuditor:
    """Audits the disk at each start, and whenever another process has changed the blob files.

    An audit reads the table, and each file that has changed since all files were known to be
    intact. Only the scrub finds corruption below the file system.
    """

    def __init__(
        self,
        files: BlobFiles,
        storage: DiskStorage,
        repairer: BlobRepairer,
        revoke_receipts: Callable[[Callable[[], bool]], Awaitable[None]],
        failures: FailureLog,
    ) -> None:
        self._files = files
        self._storage = storage
        self._repairer = repairer
        self._revoke_receipts = revoke_receipts
        self._failures = failures
        self._is_requested = asyncio.Event()
        self._is_finished = asyncio.Event()
        self._is_watching = asyncio.Event()
        self._problem = ""
        self.request_audit()

    def create_coroutines(self) -> list[Coroutine[None, None, None]]:
        return [
            self._audit_on_request(),
            self._poll_periodically(),
            self._save_checkpoints(),
            self._scrub_continuously(),
        ]

    def request_audit(self) -> None:
        self._problem = "the replica is checking its blobs"
        self._is_finished.clear()
        self._is_watching.clear()
        self._is_requested.set()

    def describe_problem(self) -> str | None:
        return None if self._is_finished.is_set() else self._problem

    async def wait_until_audited(self) -> None:
        while not self._check_audited():
            await self._is_finished.wait()

    async def wait_until_watching(self) -> None:
        """Return once the repairer has been told to look for every copy removed so far."""
        self._check_audited()
        await self._is_watching.wait()

    def _check_audited(self) -> bool:
        if self._storage.detect_change():
            logger.warning("another process has changed the blob files; checking them")
            self.request_audit()
        return self._is_finished.is_set()

    async def _poll_periodically(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            self._check_audited()

    async def _audit_on_request(self) -> None:
        while await self._is_requested.wait():
            self._is_requested.clear()
            try:
                await self._audit_disk()
            except OSError as error:
                self._problem = f"cannot check the blobs: {error}"
                self._failures.record_failure(self._problem)
                self._is_requested.set()
                await asyncio.sleep(_RETRY_DELAY_S)
            if not self._is_requested.is_set():
                self._is_finished.set()

    async def _audit_disk(self) -> None:
        await self._storage.reopen_files()
        self._repairer.request_scan()
        self._is_watching.set()
        intact_time_ns = await asyncio.to_thread(load_integer, self._files.intact_time_path)
        if intact_time_ns > time.time_ns():  # The clock was set back.
            intact_time_ns = 0
        for partition_index in range(PARTITION_COUNT):
            for blob_id in await self._storage.find_corrupt_blobs(partition_index, intact_time_ns):
                self._repairer.add_suspected(blob_id)
        # A lost copy may belong to an upload whose commit is still to come.
        await self._revoke_receipts(self._is_requested.is_set)

    async def _save_checkpoints(self) -> None:
        while True:
            await asyncio.sleep(CHECKPOINT_INTERVAL_S)
            time_ns = time.time_ns() - TIMESTAMP_MARGIN_NS
            if self._check_audited() and not self._repairer.suspected_ids:
                try:
                    await asyncio.to_thread(save_integer, self._files.intact_time_path, time_ns)
                except OSError as error:
                    self._failures.record_failure(f"cannot record the audit time: {error}")

    async def _scrub_continuously(self) -> None:
        # The random start covers all partitions of a replica that restarts often.
        for step in itertools.count(random.randrange(PARTITION_COUNT)):
            await asyncio.sleep(SCRUB_PARTITION_INTERVAL_S)
            try:
                await self._scrub_partition(step % PARTITION_COUNT)
            except OSError as error:
                self._failures.record_failure(f"cannot list the blobs to verify: {error}")
                self.request_audit()

    async def _scrub_partition(self, partition_index: int) -> None:
        for blob_id in await self._storage.list_partition(partition_index):
            blob_size = await self._storage.verify_blob(blob_id)
            if blob_size is None:
                self._repairer.add_suspected(blob_id)
            await asyncio.sleep(_SCRUB_BLOB_INTERVAL_S + (blob_size or 0) / _SCRUB_SIZE_PER_S)
