"""The upload to one replica and the download from one replica."""

import contextlib
import mmap
from collections.abc import Awaitable, Callable, Iterator, Mapping

from caravel.protocol.blob_messages import (
    AbortUpload,
    BlobsSaved,
    Chunk,
    FindBlobs,
    ReadChunk,
    ReportCorruption,
    SoleRecipientRequired,
    UploadBody,
    WriteBlobs,
    WriteChunk,
)
from caravel.protocol.errors import BlobMissingError, BlobTransferError, SharedBlobStorageError
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import (
    BLOB_CHUNK_SIZE,
    BLOB_WINDOW_CHUNK_COUNT,
    KIB,
    MAX_BLOB_BATCH_COUNT,
)
from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.concurrency import run_pipelined
from caravel.store.blobs.link import BlobLink
from caravel.store.blobs.verification import BlobVerifier

Batch = dict[BlobId, memoryview]
"""Blobs that together fit in one chunk, or a single larger blob."""

# Up to this size, sending a batch is cheaper than asking whether the replica has it.
MAX_UNCONDITIONAL_BATCH_SIZE = 256 * KIB
_WINDOW_BATCH_COUNT = 4


@contextlib.contextmanager
def split_into_batches(blobs: Mapping[BlobId, bytes | memoryview]) -> Iterator[list[Batch]]:
    batches: list[Batch] = []
    batch_size = 0
    for blob_id, data in blobs.items():
        view = memoryview(data)
        batch_size += len(view)
        if not batches or batch_size > BLOB_CHUNK_SIZE or len(batches[-1]) == MAX_BLOB_BATCH_COUNT:
            batches.append({})
            batch_size = len(view)
        batches[-1][blob_id] = view
    try:
        yield batches
    finally:
        # A traceback may outlive the upload, and a view in it would keep the caller's map open.
        for batch in batches:
            for view in batch.values():
                view.release()


class ReplicaUpload:
    """One attempt to make blobs durable through one replica."""

    def __init__(self, link: BlobLink, silence_timeout_s: float, is_sole_recipient: bool) -> None:
        self._link = link
        self._silence_timeout_s = silence_timeout_s
        self._is_sole_recipient = is_sole_recipient
        self._receipts: set[BlobReceipt] = set()

    async def send_batches(self, batches: list[Batch]) -> BlobReceipt:
        """Return one receipt that covers all of `batches`."""
        await run_pipelined(self._send_batch, batches, _WINDOW_BATCH_COUNT)
        if len({receipt.nonce for receipt in self._receipts}) != 1:
            raise BlobTransferError(f"address={self._link.address} lost state during the upload")
        return min(self._receipts, key=lambda receipt: receipt.gc_epoch)

    async def _send_batch(self, batch: Batch) -> None:
        batch_size = sum(map(len, batch.values()))
        if batch_size > MAX_UNCONDITIONAL_BATCH_SIZE:
            saved_ids = await self._send_request(FindBlobs(list(batch)))
            batch = {blob_id: data for blob_id, data in batch.items() if blob_id not in saved_ids}
        if batch_size > BLOB_CHUNK_SIZE:
            for blob_id, data in batch.items():
                await self._send_chunks(blob_id, data)
        elif batch:
            await self._send_request(WriteBlobs(batch))

    async def _send_chunks(self, blob_id: BlobId, data: memoryview) -> None:
        upload_id = self._link.generate_upload_id()

        async def send_chunk(offset: int) -> None:
            with data[offset : offset + BLOB_CHUNK_SIZE] as chunk:
                await self._send_request(WriteChunk(upload_id, blob_id, len(data), offset, chunk))

        async with self._link.upload_slots:
            try:
                offsets = range(0, len(data), BLOB_CHUNK_SIZE)
                await run_pipelined(send_chunk, offsets, BLOB_WINDOW_CHUNK_COUNT)
            except BaseException:
                self._link.send_notice(AbortUpload(upload_id))
                raise

    async def _send_request(self, body: UploadBody) -> set[BlobId]:
        """Return the IDs of the blobs that the reply reports as durable."""
        result = await self._link.send_request(
            body, self._silence_timeout_s, self._is_sole_recipient
        )
        if isinstance(result, SoleRecipientRequired):
            raise SharedBlobStorageError(f"address={self._link.address} uses object storage")
        if not isinstance(result, BlobsSaved) or not result.blob_ids:
            return set()
        self._receipts.add(result.receipt)
        return set(result.blob_ids)


class ReplicaDownload:
    """One attempt to read a blob from one replica."""

    def __init__(
        self,
        link: BlobLink,
        run_id: RunId | None,
        blob_id: BlobId,
        silence_timeout_s: float,
        read_token: bytes = b"",
    ) -> None:
        self._read_token = read_token
        self._link = link
        self._run_id = run_id
        self._blob_id = blob_id
        self._silence_timeout_s = silence_timeout_s

    async def read_blob(self, allocate: Callable[[int], memoryview] | None) -> memoryview:
        first_chunk = await self.read_chunk(0)
        blob_size = first_chunk.blob_size
        buffer = allocate(blob_size) if allocate else _allocate_buffer(blob_size)
        if len(buffer) < blob_size:
            # `allocate` returned a buffer of the committed size, which this copy exceeds.
            raise self._report_corruption()

        async def copy_chunk(offset: int, data: memoryview) -> None:
            buffer[offset : offset + len(data)] = data

        await self.stream_chunks(first_chunk, copy_chunk)
        return buffer[:blob_size]

    async def read_chunk(self, offset: int) -> Chunk:
        request = ReadChunk(self._run_id, self._blob_id, offset, self._read_token)
        async with self._link.read_slots:
            result = await self._link.send_request(request, self._silence_timeout_s)
        if not isinstance(result, Chunk):
            raise BlobMissingError(f"address={self._link.address} has no copy")
        return result

    async def stream_chunks(
        self, first_chunk: Chunk, on_chunk: Callable[[int, memoryview], Awaitable[None]]
    ) -> None:
        """Pass each offset and chunk to `on_chunk` in order, then verify the digest."""
        verifier = BlobVerifier(self._blob_id)
        received_size = 0

        async def consume_chunk(chunk: Chunk) -> None:
            nonlocal received_size
            if chunk.blob_size != first_chunk.blob_size:
                raise BlobTransferError(f"address={self._link.address} replaced its copy")
            verifier.add_chunk(chunk.data)
            await on_chunk(received_size, chunk.data)
            received_size += len(chunk.data)

        await consume_chunk(first_chunk)
        if offsets := range(BLOB_CHUNK_SIZE, first_chunk.blob_size, BLOB_CHUNK_SIZE):
            await run_pipelined(self.read_chunk, offsets, BLOB_WINDOW_CHUNK_COUNT, consume_chunk)
        if not verifier.is_intact():
            raise self._report_corruption()

    def _report_corruption(self) -> BlobMissingError:
        self._link.send_notice(ReportCorruption(self._blob_id))
        return BlobMissingError(f"address={self._link.address} has a corrupt copy")


def _allocate_buffer(size: int) -> memoryview:
    # `bytearray` zeroes all its pages at once, which would stall the event loop for a large blob.
    is_large = size > BLOB_CHUNK_SIZE
    return memoryview(mmap.mmap(-1, size, access=mmap.ACCESS_COPY) if is_large else bytearray(size))
