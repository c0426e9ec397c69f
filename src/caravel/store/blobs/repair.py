"""Replaces a replica's missing and corrupt copies with those of its peers."""

import asyncio
import itertools
import logging
import random
from collections.abc import Callable, Collection, Coroutine, Iterator

from caravel.protocol.errors import BlobMissingError, CaravelError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_BLOB_BATCH_COUNT, MIB
from caravel.store.blobs.concurrency import run_pipelined
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.host import BlobHost
from caravel.store.blobs.link import BlobLink
from caravel.store.blobs.queues import DelayQueue
from caravel.store.blobs.storage import PARTITION_COUNT
from caravel.store.blobs.transfers import ReplicaDownload

logger = logging.getLogger(__name__)

REPAIR_DELAY_S = 0.5
"""The slowest replica's copy is usually still being written when the reference is applied."""

LOSS_REPORT_DELAY_S = 60.0
"""A replica that replays the log references blobs that its peers deleted at a later entry."""

SCRUB_PARTITION_INTERVAL_S = 60.0
_SCRUB_SIZE_PER_S = 8 * MIB
_SCRUB_BLOB_INTERVAL_S = 0.01
_COMPLETION_RETRY_DELAY_S = 0.2
_SILENCE_TIMEOUT_S = 2.0
_CONCURRENT_REPAIR_COUNT = 8


class BlobRepairer:
    def __init__(
        self,
        storage: DiskStorage,
        host: BlobHost,
        get_peer_links: Callable[[], list[BlobLink]],
        on_copied: Callable[[list[BlobId]], None],
        on_overflow: Callable[[], None],
    ) -> None:
        self._storage = storage
        self._host = host
        self._get_peer_links = get_peer_links
        self._on_copied = on_copied
        self._unchecked = DelayQueue(REPAIR_DELAY_S, on_overflow)
        self._suspected = DelayQueue(REPAIR_DELAY_S, on_overflow)
        self._absent = DelayQueue(LOSS_REPORT_DELAY_S, on_overflow)
        self._active_ids: set[BlobId] = set()

    def add_unchecked(self, blob_ids: Collection[BlobId]) -> None:
        """Fetch those of `blob_ids` that are referenced and have no local copy."""
        self._unchecked.add_ids(blob_ids)

    def add_suspected(self, blob_id: BlobId) -> None:
        """Verify the copy of `blob_id`, and replace it if it is corrupt."""
        self._suspected.add_ids([blob_id])

    def create_coroutines(self) -> list[Coroutine[None, None, None]]:
        return [
            self._repair_unchecked(),
            self._repair_suspected(),
            self._report_losses(),
            self._scrub_continuously(),
        ]

    async def scan_references(self) -> None:
        for blob_ids in self._iterate_reference_pages():
            self._unchecked.add_ids(await self._repair_missing(blob_ids))

    async def wait_until_complete(self) -> None:
        """Return once each referenced blob is on this disk, is released or is on no replica."""
        for blob_ids in self._iterate_reference_pages():
            while blob_ids := await self._repair_missing(blob_ids):
                await asyncio.sleep(_COMPLETION_RETRY_DELAY_S)

    def _iterate_reference_pages(self) -> Iterator[list[BlobId]]:
        after_id = b""
        while blob_ids := self._host.list_referenced_blobs(after_id, MAX_BLOB_BATCH_COUNT):
            after_id = blob_ids[-1]
            yield blob_ids

    async def _repair_unchecked(self) -> None:
        while True:
            blob_ids = await self._unchecked.take_batch()
            self._unchecked.add_ids(await self._repair_missing(blob_ids))

    async def _repair_suspected(self) -> None:
        while True:
            for blob_id in await self._suspected.take_batch():
                if await self._storage.verify_blob(blob_id) is None:
                    self._suspected.add_ids(await self._fetch_blobs([blob_id]))

    async def _report_losses(self) -> None:
        while True:
            for blob_id in self._host.find_referenced_blobs(await self._absent.take_batch()):
                if await self._storage.verify_blob(blob_id) is None:
                    logger.error("no replica has blob_id=%s, which a run references", blob_id.hex())

    async def _scrub_continuously(self) -> None:
        # The random start covers all partitions of a replica that restarts often.
        for step in itertools.count(random.randrange(PARTITION_COUNT)):
            await asyncio.sleep(SCRUB_PARTITION_INTERVAL_S)
            try:
                await self._scrub_partition(step % PARTITION_COUNT)
            except OSError as error:
                logger.warning("cannot list the blobs to verify: %s", error)

    async def _scrub_partition(self, partition_index: int) -> None:
        for blob_id in await self._storage.list_partition(partition_index):
            blob_size = await self._storage.verify_blob(blob_id)
            if blob_size is None:
                self.add_suspected(blob_id)
            await asyncio.sleep(_SCRUB_BLOB_INTERVAL_S + (blob_size or 0) / _SCRUB_SIZE_PER_S)

    async def _repair_missing(self, blob_ids: list[BlobId]) -> list[BlobId]:
        """Return the IDs that need another attempt."""
        missing_ids = await self._storage.find_missing_blobs(blob_ids)
        return await self._fetch_blobs(missing_ids) if missing_ids else []

    async def _fetch_blobs(self, blob_ids: list[BlobId]) -> list[BlobId]:
        failed_ids = []

        async def fetch_blob(blob_id: BlobId) -> None:
            if blob_id in self._active_ids:
                failed_ids.append(blob_id)
                return
            self._active_ids.add(blob_id)
            try:
                if not await self._fetch_from_peers(blob_id):
                    failed_ids.append(blob_id)
            finally:
                self._active_ids.remove(blob_id)

        referenced_ids = list(self._host.find_referenced_blobs(blob_ids))
        await run_pipelined(fetch_blob, referenced_ids, _CONCURRENT_REPAIR_COUNT)
        return failed_ids

    async def _fetch_from_peers(self, blob_id: BlobId) -> bool:
        """Return False if the blob was not copied although a peer may have it."""
        links = self._get_peer_links()
        missing_count = 0
        for link in sorted(links, key=lambda link: (link.is_suspected, random.random())):
            try:
                await self._copy_blob(link, blob_id)
            except BlobMissingError:
                missing_count += 1
            except (CaravelError, OSError) as error:
                logger.debug("cannot repair blob_id=%s yet: %s", blob_id.hex(), error)
            else:
                self._on_copied([blob_id])
                return True
        if missing_count < len(links):
            return False
        # Waiting for a blob that no replica has would stall the shard and save nothing.
        self._absent.add_ids([blob_id])
        return True

    async def _copy_blob(self, link: BlobLink, blob_id: BlobId) -> None:
        download = ReplicaDownload(link, None, blob_id, _SILENCE_TIMEOUT_S)
        first_chunk = await download.read_chunk(0)
        if len(first_chunk.data) == first_chunk.blob_size:
            await self._storage.write_blobs({blob_id: first_chunk.data})
            return
        writer = self._storage.open_writer(blob_id, first_chunk.blob_size)
        try:
            await download.stream_chunks(first_chunk, lambda _, data: writer.write_chunk(data))
            await writer.commit_blob()
        except BaseException:
            await writer.abort_blob()
            raise
