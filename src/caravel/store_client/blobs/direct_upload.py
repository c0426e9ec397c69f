"""A node's uploads of outputs straight to the bucket, and when they use a replica instead."""

import asyncio
import logging
import time
import weakref

from caravel.protocol.blob_messages import (
    BlobsSaved,
    MultipartUrls,
    ObjectsSaved,
    ObjectUrls,
    SavedObject,
    SignedUpload,
    SignUpload,
)
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import DIGEST_SIZE
from caravel.protocol.limits import MAX_CONCURRENT_BUCKET_UPLOADS
from caravel.protocol.tasks import BlobReceipt
from caravel.store_client.blobs.bucket_upload import MultipartUpload, check_buffer, put_object
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.hedging import RequestHedger
from caravel.store_client.blobs.link import BlobLink
from caravel.store_client.blobs.sending import BufferSource, ReplicaUpload

logger = logging.getLogger(__name__)

# With the rest, a small result passes a map's queue.
_MAX_RUN_REQUEST_COUNT = MAX_CONCURRENT_BUCKET_UPLOADS // 2
_TOLERATED_FAILURE_COUNT = 2
_MAX_DIVERSION_S = 600.0


class DirectUploader:
    """An upload that fails goes through a replica. After three in a row, so do the next ones.

    Only a failure that the replica does not share counts, so an outage diverts no later upload.
    """

    def __init__(self) -> None:
        self.diverted_until = 0.0
        self._hedger = RequestHedger(MAX_CONCURRENT_BUCKET_UPLOADS)
        self._run_slots = weakref.WeakValueDictionary[bytes, asyncio.Semaphore]()
        self._failure_count = 0  # Since the last success.
        self._first_failure_time = 0.0

    async def upload_output(
        self, source: BufferSource, link: BlobLink, silence_timeout_s: float
    ) -> BlobReceipt:
        replica_upload = ReplicaUpload(link, silence_timeout_s, is_sole_recipient=True)
        if time.monotonic() < self.diverted_until:
            return await replica_upload.send_parts([source])

        async def sign_upload() -> SignedUpload | BlobsSaved:
            request = SignUpload(source.blob_id, source.blob_size)
            result = await link.send_request(request, silence_timeout_s)
            assert isinstance(result, SignedUpload | BlobsSaved)
            return result

        unused_uploads = [upload := await sign_upload()]

        async def put_to_new_key() -> SignedUpload | BlobsSaved | None:
            upload = unused_uploads.pop() if unused_uploads else await sign_upload()
            if isinstance(upload, BlobsSaved):
                return upload
            assert isinstance(upload.urls, ObjectUrls)
            return upload if await put_object(upload.urls, source.blob_id, source.data) else None

        try:
            saved_upload: SignedUpload | BlobsSaved | None
            if isinstance(upload, SignedUpload) and isinstance(upload.urls, MultipartUrls):
                saved_upload = upload if await self._upload_parts(upload.urls, source) else None
            else:
                async with self._get_run_slots(source):
                    saved_upload = await self._hedger.run_request(put_to_new_key, source.blob_size)
            if saved_upload is None:
                raise BlobTransferError("the bucket's ETag is not the MD5 digest of the upload")
        except BlobTransferError as error:
            receipt = await replica_upload.send_parts([source])
            self._record_failure(error)
            return receipt
        if isinstance(saved_upload, SignedUpload):
            self._failure_count, self.diverted_until = 0, 0.0
            saved_object = SavedObject(source.blob_id, saved_upload.key, source.blob_size)
            link.send_notice(ObjectsSaved([saved_object], needs_forwarding=True))
        return saved_upload.receipt

    async def _upload_parts(self, urls: MultipartUrls, source: BufferSource) -> bool:
        async def upload_remaining_parts(_: int) -> None:
            for part_index in part_indices:
                offset = part_index * urls.part_size
                async with self._get_run_slots(source):
                    with source.data[offset : offset + urls.part_size] as data:
                        await upload.upload_part(part_index, data)

        # Unlike a window, a shared iterator lets later parts pass a stalled one.
        part_indices, count = iter(range(len(urls.part_urls))), _MAX_RUN_REQUEST_COUNT
        async with MultipartUpload(urls, self._hedger) as upload:
            await run_pipelined(upload_remaining_parts, range(count), count)
            await check_buffer(source.blob_id, source.data)
            return await upload.complete_upload()

    def _get_run_slots(self, source: BufferSource) -> asyncio.Semaphore:
        run_key = source.blob_id[1 + DIGEST_SIZE :]  # An output's ID ends in that of its run.
        return self._run_slots.setdefault(run_key, asyncio.Semaphore(_MAX_RUN_REQUEST_COUNT))

    def _record_failure(self, error: BlobTransferError) -> None:
        """Divert for as long as the failures have lasted."""
        now = time.monotonic()
        if self._failure_count == 0:
            self._first_failure_time = now
        self._failure_count += 1
        if self._failure_count > _TOLERATED_FAILURE_COUNT and now >= self.diverted_until:
            delay_s = min(1.0 + now - self._first_failure_time, _MAX_DIVERSION_S)
            self.diverted_until = now + delay_s
            logger.warning("%s; uploads use the replicas for delay_s=%.0f", error, delay_s)
