"""The unfinished multi-chunk uploads of one connection."""

import asyncio
from dataclasses import dataclass, field

from caravel.protocol.blob_messages import BlobsSaved, ChunkAccepted, WriteChunk
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_BLOB_UPLOADS_PER_CONNECTION
from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.storage import BlobStorage, BlobWriter


@dataclass
class _Upload:
    blob_id: BlobId
    blob_size: int
    writer: BlobWriter
    receipt: BlobReceipt  # Issued before the first write.
    written_size: int = 0
    # Waiters acquire it in arrival order, which is the order of the chunks.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class UploadTable:
    def __init__(self, storage: BlobStorage) -> None:
        self._storage = storage
        self._uploads: dict[int, _Upload] = {}

    async def write_chunk(
        self, chunk: WriteChunk, receipt: BlobReceipt
    ) -> BlobsSaved | ChunkAccepted:
        upload = self._uploads.get(chunk.upload_id) or self._open_upload(chunk, receipt)
        is_last = chunk.offset + len(chunk.data) >= upload.blob_size
        if is_last:
            # With all data here, finishing is cheaper than a repair even if the sender has left.
            del self._uploads[chunk.upload_id]
        try:
            async with upload.lock:
                if chunk.offset != upload.written_size:
                    raise BlobTransferError(
                        f"offset={chunk.offset} does not follow written_size={upload.written_size}"
                    )
                await upload.writer.write_chunk(chunk.data)
                upload.written_size += len(chunk.data)
                if not is_last:
                    return ChunkAccepted()
                await upload.writer.commit_blob()
                return BlobsSaved([upload.blob_id], upload.receipt)
        except BaseException:
            self._uploads.pop(chunk.upload_id, None)
            await upload.writer.abort_blob()
            raise

    async def abort_upload(self, upload_id: int) -> None:
        if (upload := self._uploads.pop(upload_id, None)) is not None:
            await upload.writer.abort_blob()

    async def abort_all(self) -> None:
        for upload_id in list(self._uploads):
            await self.abort_upload(upload_id)

    def _open_upload(self, chunk: WriteChunk, receipt: BlobReceipt) -> _Upload:
        if chunk.offset != 0:
            raise BlobTransferError(f"upload_id={chunk.upload_id} was aborted; start it again")
        if len(self._uploads) >= MAX_BLOB_UPLOADS_PER_CONNECTION:
            raise BlobTransferError(
                f"the connection has max_upload_count={MAX_BLOB_UPLOADS_PER_CONNECTION} "
                "unfinished uploads; finish or abort one"
            )
        writer = self._storage.open_writer(chunk.blob_id, chunk.blob_size)
        upload = _Upload(chunk.blob_id, chunk.blob_size, writer, receipt)
        self._uploads[chunk.upload_id] = upload
        return upload
