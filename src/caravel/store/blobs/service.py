"""Composes the blob storage, server, garbage collection and repair of one replica."""

import asyncio
import contextlib
import logging
from collections.abc import Collection
from pathlib import Path

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.tasks import BlobReceipt
from caravel.raft.background import BackgroundTasks
from caravel.store.blobs.audit import BlobAuditor
from caravel.store.blobs.collector import BlobCollector
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.failure_log import FailureLog
from caravel.store.blobs.files import BlobFiles
from caravel.store.blobs.host import BlobHost, LedgerView
from caravel.store.blobs.ledger import OBJECT_STORAGE_INDEX, CollectBlobs
from caravel.store.blobs.link_scheduler import LinkScheduler
from caravel.store.blobs.pacing import SweepPacer
from caravel.store.blobs.queues import split_ids
from caravel.store.blobs.reader import BlobReader
from caravel.store.blobs.repair import BlobRepairer
from caravel.store.blobs.server import BlobServer
from caravel.store.blobs.storage import PARTITION_COUNT, BlobStorage
from caravel.store.blobs.sweeper import BlobSweeper
from caravel.store_client.blobs.link import BlobLink, LinkPool
from caravel.transport.listener import Listener

logger = logging.getLogger(__name__)

SCAN_DELAY_S = 2.0
_MIN_SCAN_INTERVAL_S = 10.0
_MAX_SCAN_INTERVAL_S = 24 * 3600.0
_SCAN_BATCH_INTERVAL_S = 0.01
_ACCESS_POLL_INTERVAL_S = 0.1
_MAX_FAILED_PARTITION_COUNT = 8  # In a row. More mean that the whole storage is down.


class BlobService:
    """Every replica calls the `handle_` methods as it applies entries, also before `start`."""

    def __init__(
        self,
        config: ClusterConfig,
        shard_index: int,
        replica_index: int,
        directory: Path,
        ledger: LedgerView,
        host: BlobHost,
    ) -> None:
        self._shard_index = shard_index
        self._replica_index = replica_index
        self._ledger = ledger
        self._host = host
        self._links = LinkPool(config.credentials)
        self._is_scan_requested = asyncio.Event()
        self._cleanup = contextlib.ExitStack()
        self._failures = FailureLog()
        self._scheduler = LinkScheduler()
        self._has_missed_deletions = False
        pacer = SweepPacer(
            ledger,
            lambda: self._sweeper.swept_epoch,
            self._get_peer_links if config.object_storage is None else list,
        )
        self._collector = BlobCollector(
            host,
            ledger,
            lambda: self._sweeper.swept_epoch,
            self._get_peer_links,
            self._request_scan,
            pacer.wait_for_sweep,
        )
        files = BlobFiles(directory, "disk" if config.object_storage is None else "object_storage")
        self._cleanup.callback(files.watcher.close)
        self._storage: BlobStorage
        self._repairer: BlobRepairer | None = None  # Object storage keeps its own redundancy.
        self._auditor: BlobAuditor | None = None
        self._bucket_storage = None
        if config.object_storage is None:
            self._storage = storage = DiskStorage(files)
            # A copy can arrive after the epoch that deleted its blob, so it is a GC candidate.
            self._repairer = BlobRepairer(
                storage,
                host,
                self._get_peer_links,
                self._collector.add_released,
                self._failures,
                self._scheduler,
            )
            self._auditor = BlobAuditor(
                files, storage, self._repairer, self._collector.revoke_receipts, self._failures
            )
            storage.on_table_loss = self._auditor.request_audit
        else:
            # Imported here because obstore is an optional dependency.
            from caravel.store.blobs.bucket_ownership import OwnedObjectStorage

            prefix = f"{config.cluster_id}/{shard_index}"
            self._storage = self._bucket_storage = OwnedObjectStorage(
                config.object_storage,
                prefix,
                replica_index,
                config.shards[shard_index],
                directory,
                ledger,
                host,
                self._get_peer_links,
                lambda: self._sweeper.swept_epoch,
            )
        self._reader = BlobReader(self._storage, host, self._handle_corruption)
        if self._repairer is not None:
            self._reader.is_corrupt = self._repairer.corrupt_ids.__contains__
        self._sweeper: BlobSweeper = BlobSweeper(
            files.swept_epoch_path,
            self._storage,
            ledger,
            host,
            self._handle_deleted,
            self._collector.add_unclaimed,
            lambda: self._request_scan(has_missed_deletions=True),
        )

    def start(self, listener: Listener) -> None:
        server = BlobServer(
            listener,
            self._shard_index,
            self._storage,
            self._reader,
            self._collector,
            self._issue_receipt,
            self._failures,
            self._scheduler,
            self._get_peer_links,
            self._bucket_storage,
        )
        self._cleanup.callback(self._links.close)
        self._cleanup.callback(server.close)
        coroutines = [
            *self._collector.create_coroutines(),
            self._sweeper.sweep_continuously(),
            self._reader.evict_idle_blobs(),
            self._scan_periodically(),
        ]
        if self._repairer is not None and self._auditor is not None:
            coroutines += self._repairer.create_coroutines() + self._auditor.create_coroutines()
        if self._bucket_storage is not None:
            coroutines.append(self._bucket_storage.check_periodically())
            coroutines.append(self._bucket_storage.probe_until_verified())
        background_tasks = BackgroundTasks()
        for coroutine in coroutines:
            self._cleanup.callback(background_tasks.start(coroutine).cancel)

    def close(self) -> None:
        self._cleanup.close()

    def handle_referenced(self, blob_ids: Collection[BlobId]) -> None:
        self._collector.discard_candidates(blob_ids)
        if self._bucket_storage is not None:
            self._bucket_storage.record_new_references()
        if self._repairer is not None:
            self._repairer.add_unchecked(blob_ids)

    def handle_released(self, blob_ids: Collection[BlobId]) -> None:
        self._collector.add_released(blob_ids)

    def handle_collection(self, command: CollectBlobs) -> None:
        self._collector.handle_collection(command)
        self._sweeper.request_sweep()

    def handle_snapshot(self) -> None:
        self._sweeper.request_sweep()
        self._is_scan_requested.set()
        self._collector.renew_revocation_id()
        if self._repairer is not None:
            self._repairer.request_scan()

    def describe_problem(self) -> str | None:
        """Return what `wait_until_intact` is waiting for."""
        if self._repairer is None or self._auditor is None:
            return self._bucket_storage.access_problem if self._bucket_storage else None
        return self._auditor.describe_problem() or self._repairer.describe_problem()

    def describe_bucket_conflict(self) -> str | None:
        return self._bucket_storage.conflict if self._bucket_storage else None

    def count_lost_blobs(self) -> int:
        return len(self._repairer.lost_ids) if self._repairer else 0

    def count_storage_failures(self) -> int:
        return self._failures.failure_count

    async def wait_until_intact(self) -> None:
        """Like `wait_until_complete`, after any audit that is due. An audit needs a leader."""
        while self._bucket_storage is not None and self._bucket_storage.access_problem:
            await asyncio.sleep(_ACCESS_POLL_INTERVAL_S)
        while self._auditor is not None:
            await self._auditor.wait_until_audited()
            await self.wait_until_complete()
            if self._auditor.describe_problem() is None:
                return

    async def wait_until_complete(self, is_learner: bool = False) -> None:
        """Return once this replica holds every blob that is referenced and that a peer has."""
        if is_learner and self._bucket_storage is not None:
            # As a voter, it could complete a majority for a second bucket prefix.
            await self._bucket_storage.probe_until_verified()
        if self._repairer is not None and self._auditor is not None:
            await self._auditor.wait_until_watching()
            # A deletion that is still queued must not remove a copy that counted as held.
            await self._sweeper.sweep_applied_epochs()
            await self._repairer.wait_until_complete()

    def _issue_receipt(self) -> BlobReceipt:
        if not isinstance(self._storage, DiskStorage):
            # Object keys contain the epoch, so no deletion of an applied epoch affects new objects.
            return BlobReceipt(OBJECT_STORAGE_INDEX, 0, self._ledger.gc_epoch)
        nonce = self._host.get_nonce()
        if nonce != self._ledger.get_logged_nonce(self._replica_index):
            raise BlobTransferError(f"replica_index={self._replica_index} is still catching up")
        return BlobReceipt(self._replica_index, nonce, self._sweeper.swept_epoch)

    def _handle_corruption(self, blob_id: BlobId) -> None:
        logger.warning("a read of blob_id=%s failed verification", blob_id.hex())
        if self._repairer is not None:
            self._repairer.add_suspected(blob_id)
        if self._bucket_storage is not None:
            self._bucket_storage.keys.discard_object(blob_id)

    def _handle_deleted(self, blob_ids: list[BlobId]) -> None:
        self._reader.evict_blobs(blob_ids)
        if self._repairer is not None:
            # An entry may have referenced one of them again during the deletion.
            self._repairer.add_unchecked(blob_ids)

    def _get_peer_links(self) -> list[BlobLink]:
        return [
            self._links.get_link(self._shard_index, replica_index, address)
            for replica_index, address in enumerate(self._host.get_replica_addresses())
            if replica_index != self._replica_index
        ]

    def _request_scan(self, has_missed_deletions: bool) -> None:
        self._has_missed_deletions |= has_missed_deletions
        self._is_scan_requested.set()

    async def _scan_periodically(self) -> None:
        """Find the orphans that the queues miss after a restart, a snapshot or an overflow."""
        await asyncio.sleep(SCAN_DELAY_S)
        while True:
            self._is_scan_requested.clear()
            await self._scan_for_orphans()
            if self._is_scan_requested.is_set():
                await asyncio.sleep(_MIN_SCAN_INTERVAL_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_MAX_SCAN_INTERVAL_S):
                    await self._is_scan_requested.wait()

    async def _scan_for_orphans(self) -> None:
        """A listing is foreign input, so no error in one ends the replica or hides the others."""
        is_overdue, self._has_missed_deletions = self._has_missed_deletions, False
        add_ids = self._collector.add_overdue if is_overdue else self._collector.add_scanned
        failed_count = 0
        for partition_index in range(PARTITION_COUNT):
            try:
                partition_ids = await self._storage.list_partition(partition_index)
            except Exception as error:
                if not failed_count:
                    logger.warning("the blob scan failed and will be repeated: %s", error)
                self._request_scan(is_overdue)
                if (failed_count := failed_count + 1) == _MAX_FAILED_PARTITION_COUNT:
                    return
                continue
            failed_count = 0
            for blob_ids in split_ids(partition_ids):
                add_ids(self._collector.select_unreferenced(blob_ids))
                await asyncio.sleep(_SCAN_BATCH_INTERVAL_S)
