"""A replica's reads of the bucket, which are repeated when they are late."""

import contextlib
import errno
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from obstore.exceptions import BaseError
from obstore.store import S3Store

from caravel.protocol.blob_messages import SavedObject
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MAX_CONCURRENT_BUCKET_READS
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.hedging import RequestHedger
from caravel.store_client.blobs.verification import BlobVerifier

if TYPE_CHECKING:
    from obstore import ObjectMeta

_VERIFICATION_WINDOW_COUNT = 16


@contextlib.contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except (BaseError, OSError, BlobTransferError) as error:
        summary = str(error).partition("\n\nDebug source")[0]
        raise OSError(errno.EIO, f"object storage failed: {summary:.1000}") from error


class BucketReader:
    def __init__(self, bucket: S3Store) -> None:
        self.bucket = bucket
        self._hedger = RequestHedger(MAX_CONCURRENT_BUCKET_READS)

    async def list_objects(self, prefix: str) -> Sequence["ObjectMeta"]:
        return await self._hedger.run_request(lambda: self.bucket.list(prefix).collect_async(), 0)

    async def read_range(self, item: SavedObject, offset: int, size: int) -> memoryview:
        if (end := min(item.size, offset + size)) <= offset:
            return memoryview(b"")
        data = await self._hedger.run_request(
            lambda: self.bucket.get_range_async(item.key, start=offset, end=end), end - offset
        )
        return memoryview(data)

    async def verify_upload(self, item: SavedObject) -> None:
        """Read a new object back, and delete it unless it is intact."""
        key, size = item.key, item.size
        try:
            metadata = await self._hedger.run_request(lambda: self.bucket.head_async(key), 0)
            if (stored_size := metadata["size"]) != size:
                raise BlobTransferError(f"the upload of {key=} has {stored_size=}, not {size=}")
            await self.verify_object(item)
        except BaseException:
            await self.bucket.delete_async(key)
            raise

    async def find_intact_object(
        self, blob_id: BlobId, items: Sequence[SavedObject]
    ) -> SavedObject:
        for item in items:
            with contextlib.suppress(BlobTransferError, FileNotFoundError):
                await self.verify_object(item)
                return item
        raise BlobTransferError(f"every object of blob_id={blob_id.hex()} is damaged")

    async def verify_object(self, item: SavedObject) -> None:
        """Read in ranges, so that no request's duration grows with the object's size."""
        verifier = BlobVerifier(item.blob_id)

        async def add_chunk(data: memoryview) -> None:
            verifier.add_chunk(data)

        await run_pipelined(
            lambda offset: self.read_range(item, offset, BLOB_CHUNK_SIZE),
            range(0, item.size, BLOB_CHUNK_SIZE),
            _VERIFICATION_WINDOW_COUNT,
            add_chunk,
        )
        if not verifier.is_intact():
            raise BlobTransferError(f"the upload of key={item.key!r} was damaged on its way")
