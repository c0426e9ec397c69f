"""Streams a blob that arrives at a replica to the bucket, as a multipart upload."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from datetime import timedelta
from pathlib import PurePosixPath

from caravel.protocol.blob_messages import SavedObject
from caravel.protocol.errors import BlobTransferError
from caravel.store.blobs.bucket_requests import BucketReader, translate_errors
from caravel.store.blobs.bucket_signing import start_multipart_upload
from caravel.store_client.blobs.bucket_upload import MultipartUpload
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.store_client.blobs.hedging import RequestHedger
from caravel.store_client.blobs.verification import BlobVerifier

_CONCURRENT_PART_COUNT = 5
_URL_LIFETIME = timedelta(days=1)  # The sender sets the pace, and the URLs stay in this process.


class ObjectWriter:
    """Some services store a damaged part despite its checksum.

    The key of `item` must therefore be unique, so that such an object replaces no other.
    """

    def __init__(
        self,
        reader: BucketReader,
        hedger: RequestHedger,
        item: SavedObject,
        verify_access: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self._reader = reader
        self._hedger = hedger
        self._item = item
        self._verify_access = verify_access
        self._verifier = BlobVerifier(item.blob_id)
        self._chunks: asyncio.Queue[memoryview | None] = asyncio.Queue()  # None ends the input.
        self._is_verified = False
        self.task = asyncio.create_task(self._upload_object())

    def read_range(self, offset: int, size: int) -> bytes:
        raise BlobTransferError("replicas that share object storage relay no blob")

    async def write_chunks(self, chunks: list[memoryview]) -> None:
        for data in chunks:
            self._verifier.add_chunk(data)
            self._chunks.put_nowait(data)
        consumed = asyncio.create_task(self._chunks.join())
        try:
            await asyncio.wait([consumed, self.task], return_when=asyncio.FIRST_COMPLETED)
        finally:
            consumed.cancel()
        if self.task.done():
            await self._wait_for_upload()

    async def commit_blob(self) -> None:
        self._verifier.check_digest()
        self._is_verified = True
        self._chunks.put_nowait(None)
        await self._wait_for_upload()

    async def abort_blob(self) -> None:
        self._chunks.put_nowait(None)

    async def _wait_for_upload(self) -> None:
        if (error := await asyncio.shield(self.task)) is not None:
            raise error

    async def _upload_object(self) -> Exception | None:
        bucket, item = self._reader.bucket, self._item
        try:
            if self._verify_access is not None:
                await self._verify_access()
            with translate_errors():
                urls = await start_multipart_upload(
                    bucket, item.key, item.size, self._hedger, _URL_LIFETIME
                )
                async with MultipartUpload(urls, self._hedger) as upload:
                    await self._upload_parts(upload, urls.part_size)
                    is_verified = await upload.complete_upload()
                if is_verified:
                    await self._delete_duplicates(upload.compute_etag())
                else:
                    await self._reader.verify_upload(item)
        except OSError as error:
            return error
        return None

    async def _upload_parts(self, upload: MultipartUpload, part_size: int) -> None:
        tasks: set[asyncio.Task[None]] = set()

        async def wait_for_parts(max_count: int) -> None:
            while len(tasks) > max_count:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                tasks.remove(task := done.pop())
                task.result()

        part_index = 0
        try:
            async with contextlib.aclosing(self._iterate_parts(part_size)) as parts:
                async for data in parts:
                    tasks.add(asyncio.create_task(upload.upload_part(part_index, data)))
                    part_index += 1
                    await wait_for_parts(_CONCURRENT_PART_COUNT - 1)
            await wait_for_parts(0)
        finally:
            await cancel_tasks(tasks)

    async def _iterate_parts(self, part_size: int) -> AsyncGenerator[memoryview, None]:
        part = bytearray()
        while (data := await self._chunks.get()) is not None:
            part += data
            self._chunks.task_done()
            while len(part) >= part_size:
                full_part, part = memoryview(part)[:part_size], part[part_size:]
                yield full_part
        if not self._is_verified:
            raise BlobTransferError("the upload was aborted")
        if part:
            yield memoryview(part)

    async def _delete_duplicates(self, etag: str) -> None:
        """Keep the intact object with the greatest key, which no concurrent call deletes."""
        path = PurePosixPath(self._item.key)
        intact_keys = sorted(
            metadata["path"]
            for metadata in await self._reader.list_objects(str(path.parent))
            if PurePosixPath(metadata["path"]).stem == path.stem
            and str(metadata["e_tag"]).strip('"') == etag
        )
        for duplicate_key in intact_keys[:-1]:
            await self._reader.bucket.delete_async(duplicate_key)
