"""Replaces a replica's missing and corrupt copies with those of its peers."""

import asyncio
import functools
import itertools
import logging
import random
from collections import OrderedDict
from collections.abc import Callable, Collection, Coroutine

from caravel.protocol.errors import BlobMissingError, BlobTransferError, CaravelError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MAX_BLOB_BATCH_COUNT, MAX_BLOB_QUEUE_LENGTH
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.failure_log import FailureLog
from caravel.store.blobs.host import BlobHost
from caravel.store.blobs.link_scheduler import LinkScheduler
from caravel.store.blobs.queues import DelayQueue
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.download import ReplicaDownload
from caravel.store_client.blobs.link import BlobLink

logger = logging.getLogger(__name__)

REPAIR_DELAY_S = 0.5
"""The slowest replica's copy is usually still being written when the reference is applied."""

LOSS_REPORT_DELAY_S = 60.0
"""A replica that replays the log references blobs that its peers deleted at a later entry."""

_BACKGROUND_DURATION_S = 20.0
_SILENCE_TIMEOUT_S = 2.0
_CONCURRENT_REPAIR_COUNT = 8
_RECHECKED_LOSS_COUNT = 64


class BlobRepairer:
    """Tracks each blob that this replica may lack, until it has a copy or needs none."""

    def __init__(
        self,
        storage: DiskStorage,
        host: BlobHost,
        get_peer_links: Callable[[], list[BlobLink]],
        on_copied: Callable[[list[BlobId]], None],
        failures: FailureLog,
        scheduler: LinkScheduler,
    ) -> None:
        self.suspected_ids: set[BlobId] = set()  # Their copies count only after a verification.
        self.corrupt_ids: set[BlobId] = set()  # Suspected, and their last verification failed.
        self.lost_ids: set[BlobId] = set()  # Referenced, and on no replica.
        self._storage = storage
        self._host = host
        self._get_peer_links = get_peer_links
        self._on_copied = on_copied
        self._failures = failures
        self._scheduler = scheduler
        self._batch_deadline = 0.0
        self._is_behind = False
        self._last_error: str | None = None
        self._queue = DelayQueue(REPAIR_DELAY_S, self.request_scan)
        # The IDs that are queued or in repair, with ascending sequence numbers.
        self._pending_ids: OrderedDict[BlobId, int] = OrderedDict()
        self._sequence_numbers = itertools.count()
        self._is_scan_requested = asyncio.Event()
        self._is_scanned = False
        self._has_progress = asyncio.Event()

    def add_unchecked(self, blob_ids: Collection[BlobId]) -> None:
        """Fetch those of `blob_ids` that are referenced and have no local copy."""
        sequence_number = next(self._sequence_numbers)
        for blob_id in itertools.islice(blob_ids, self._queue.add_ids(blob_ids)):
            self._pending_ids.setdefault(blob_id, sequence_number)

    def add_suspected(self, blob_id: BlobId) -> None:
        """Verify the copy of `blob_id`, and replace it if it is corrupt."""
        self.suspected_ids.add(blob_id)
        self.add_unchecked([blob_id])

    def request_scan(self) -> None:
        """Check that every referenced blob has a local copy."""
        self._is_scanned = False
        self._is_scan_requested.set()

    def create_coroutines(self) -> list[Coroutine[None, None, None]]:
        return [self._repair_continuously(), self._scan_on_request(), self._report_losses()]

    def describe_problem(self) -> str | None:
        if not self._pending_ids:
            return None if self._is_scanned else "the replica is checking its blobs"
        problem = f"the replica has blob_count={len(self._pending_ids)} blobs to check or copy"
        return f"{problem}; {self._last_error}" if self._last_error else problem

    async def wait_until_complete(self) -> None:
        """Return once each blob referenced now is on this disk, is released or is on no replica."""
        # An operator may have restored a peer's files since the last attempt.
        self.add_unchecked(list(itertools.islice(self.lost_ids, _RECHECKED_LOSS_COUNT)))
        while not self._is_scanned:
            await self._has_progress.wait()
        end_number = next(self._sequence_numbers)
        self._queue.expedite_ids()
        while next(iter(self._pending_ids.values()), end_number) < end_number:
            await self._has_progress.wait()

    def _notify_progress(self) -> None:
        self._has_progress.set()
        self._has_progress.clear()

    async def _scan_on_request(self) -> None:
        while await self._is_scan_requested.wait():
            self._is_scan_requested.clear()
            after_id = b""
            while blob_ids := self._host.list_referenced_blobs(after_id, MAX_BLOB_BATCH_COUNT):
                after_id = blob_ids[-1]
                self.add_unchecked(await self._find_missing_blobs(blob_ids))
                while len(self._pending_ids) > MAX_BLOB_QUEUE_LENGTH // 2:
                    await self._has_progress.wait()
            self._is_scanned = not self._is_scan_requested.is_set()
            self._notify_progress()

    async def _repair_continuously(self) -> None:
        while True:
            blob_ids = await self._queue.take_batch()
            # Uploads go first, but not for so long that the copies fall ever further behind.
            if not self._is_behind:
                self._batch_deadline = asyncio.get_running_loop().time() + _BACKGROUND_DURATION_S
            self._is_behind = len(blob_ids) == MAX_BLOB_BATCH_COUNT
            missing_ids = self._host.find_referenced_blobs(await self._find_missing_blobs(blob_ids))
            complete_ids = set(blob_ids) - missing_ids
            self.lost_ids -= complete_ids
            self._remove_pending(complete_ids)
            await run_pipelined(self._repair_blob, list(missing_ids), _CONCURRENT_REPAIR_COUNT)

    def _remove_pending(self, blob_ids: Collection[BlobId]) -> None:
        for blob_id in blob_ids:
            if blob_id not in self._queue:  # Otherwise it may have changed during its check.
                self._pending_ids.pop(blob_id, None)
        if not self._pending_ids:
            self._last_error = None
        self._notify_progress()

    async def _find_missing_blobs(self, blob_ids: list[BlobId]) -> list[BlobId]:
        """Return those of `blob_ids` that have no copy, or a suspected one that is corrupt."""
        missing_ids = await self._storage.find_missing_blobs(blob_ids)
        self.suspected_ids.difference_update(missing_ids)
        for blob_id in self.suspected_ids.intersection(blob_ids):
            if await self._storage.verify_blob(blob_id) is None:
                missing_ids.append(blob_id)
                self.corrupt_ids.add(blob_id)
            else:
                self.suspected_ids.discard(blob_id)
        self.corrupt_ids &= self.suspected_ids
        return missing_ids

    async def _report_losses(self) -> None:
        while True:
            earlier_ids = self.lost_ids.copy()
            self.add_unchecked(earlier_ids)
            await asyncio.sleep(LOSS_REPORT_DELAY_S)
            blob_ids = list(earlier_ids & self.lost_ids)[:_RECHECKED_LOSS_COUNT]
            for blob_id in self._host.find_referenced_blobs(blob_ids):
                logger.error("no replica has blob_id=%s, which a run references", blob_id.hex())

    async def _repair_blob(self, blob_id: BlobId) -> None:
        links = self._get_peer_links()
        missing_count = 0
        for link in sorted(links, key=lambda link: (link.is_suspected, random.random())):
            try:
                await self._copy_blob(link, blob_id)
            except BlobMissingError:
                missing_count += 1
            except (CaravelError, OSError) as error:
                self._last_error = f"cannot repair blob_id={blob_id.hex()}: {error}"
                if isinstance(error, OSError):
                    self._failures.record_failure(self._last_error)
            else:
                self._on_copied([blob_id])
                self.suspected_ids.discard(blob_id)
                self.corrupt_ids.discard(blob_id)
                self.lost_ids.discard(blob_id)
                self._remove_pending([blob_id])
                return
        if missing_count < len(links):
            self.add_unchecked([blob_id])
        else:
            # Waiting for a blob that no replica has would stall the shard and save nothing.
            self.lost_ids.add(blob_id)
        self._remove_pending([blob_id])

    async def _copy_blob(self, link: BlobLink, blob_id: BlobId) -> None:
        download = ReplicaDownload(link, None, blob_id, _SILENCE_TIMEOUT_S)
        download.reserve_link = functools.partial(
            self._scheduler.reserve_link, self._batch_deadline, BLOB_CHUNK_SIZE
        )
        first_chunk = await download.read_chunk(0)
        if len(first_chunk.data) == first_chunk.blob_size:
            await self._storage.write_blobs({blob_id: first_chunk.data})
            return
        writer = self._storage.open_writer(blob_id, first_chunk.blob_size)
        try:
            await download.stream_chunks(first_chunk, lambda _, data: writer.write_chunks([data]))
            try:
                await writer.commit_blob()
            except BlobTransferError:  # The digest differs. A failure of the disk is an `OSError`.
                raise download.report_corruption() from None
        except BaseException:
            await writer.abort_blob()
            raise
