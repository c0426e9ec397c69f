"""Receives one streamed blob, and offers its bytes for a relay to another replica."""

import asyncio
import contextlib

from caravel.protocol.blob_messages import RelayBlob, UploadBlob
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store.blobs.link_scheduler import Flow, LinkScheduler
from caravel.store.blobs.storage import BlobStorage, BlobWriter
from caravel.store_client.blobs.verification import VerifyingWriter


class IncomingUpload:
    def __init__(self, request: UploadBlob, scheduler: LinkScheduler, flow: Flow) -> None:
        self.blob_id, self.blob_size = request.blob_id, request.blob_size
        self.writer: BlobWriter | None = None
        self.written_size = 0
        self.is_finished = False
        self.has_progress = asyncio.Event()
        self._scheduler = scheduler
        self._flow = flow
        flow.total_size = self.blob_size
        self._chunks: list[memoryview] = []  # They follow `written_size`.
        self._counted_size = 0  # The part of the received bytes that counts as unwritten.
        self._has_chunks = asyncio.Event()

    def set_available_size(self, size: int) -> None:
        self._flow.unreceived_size = max(min(size, self.blob_size) - self._flow.received_size, 0)
        self._scheduler.send_grants()

    def get_received_size(self) -> int:
        return self._flow.received_size if self.writer is not None else 0

    def read_range(self, offset: int, size: int) -> memoryview:
        """Return up to `size` received bytes. A relay that keeps up reads them from memory."""
        assert self.writer is not None
        start = self.written_size
        if offset < start:
            return memoryview(self.writer.read_range(offset, min(size, start - offset)))
        for data in self._chunks:
            if offset < start + len(data):
                return data[offset - start :][:size]
            start += len(data)
        raise AssertionError(f"{offset=} is beyond received_size={start}")

    def add_chunk(self, data: memoryview) -> None:
        """Bytes beyond the grant are dropped, so such an upload never passes verification."""
        flow = self._flow
        if flow.received_size + len(data) > flow.granted_size or not data:
            return
        self._chunks.append(data)
        # A blob that is written whole counts once it is complete: it needs grants until then.
        if self.writer is not None or flow.received_size + len(data) == self.blob_size:
            self._count_unwritten_size(flow.received_size + len(data) - self.written_size)
            self._has_chunks.set()
        self._scheduler.record_arrival(flow, len(data))
        if flow.received_size == self.blob_size:  # The link is free while the disk syncs.
            self._scheduler.close_flow(flow)
        self.has_progress.set()
        self.has_progress.clear()

    async def save_blob(self, storage: BlobStorage, may_skip_data: bool = True) -> None:
        """Without `may_skip_data`, the sender must prove that it has a blob that is durable."""
        try:
            is_durable = bool(await storage.find_durable_blobs([self.blob_id]))
            if not (is_durable and may_skip_data):
                if self.blob_size > BLOB_CHUNK_SIZE:
                    self.writer = (
                        VerifyingWriter(self.blob_id)
                        if is_durable
                        else storage.open_writer(self.blob_id, self.blob_size)
                    )
                with self._scheduler.open_flow(self._flow):
                    await self._write_chunks(storage)
        except BaseException:
            self._flow.granted_size, self.is_finished = 0, True
            if self.writer is not None:
                await self.writer.abort_blob()
            raise
        finally:
            self._count_unwritten_size(0)
            self.is_finished, self._chunks = True, []
            self.has_progress.set()

    async def _write_chunks(self, storage: BlobStorage) -> None:
        while self.written_size < self.blob_size:
            await self._has_chunks.wait()
            self._has_chunks.clear()
            chunks = self._chunks.copy()
            if self.writer is None:
                await storage.write_blobs({self.blob_id: memoryview(b"".join(chunks))})
                return
            await self.writer.write_chunks(chunks)
            del self._chunks[: len(chunks)]
            self.written_size += sum(map(len, chunks))
            self._count_unwritten_size(self._flow.received_size - self.written_size)
        assert self.writer is not None
        await self.writer.commit_blob()

    def _count_unwritten_size(self, size: int) -> None:
        difference, self._counted_size = size - self._counted_size, size
        self._scheduler.add_unwritten_size(difference)


class RelaySource:
    """A `BlobSource` that reads older bytes back from storage, so a slow peer costs no memory."""

    def __init__(
        self, storage: BlobStorage, request: RelayBlob, upload: IncomingUpload | None
    ) -> None:
        self.blob_id, self.blob_size = request.blob_id, request.blob_size
        self.result_size = request.result_size
        self._storage = storage
        self._upload = upload

    def get_available_size(self) -> int:
        upload = self._upload
        return (
            self.blob_size if upload is None or upload.is_finished else upload.get_received_size()
        )

    async def wait_for_data(self, offset: int) -> None:
        while self._upload is not None and self.get_available_size() <= offset:
            await self._upload.has_progress.wait()

    async def read_range(self, offset: int, size: int) -> memoryview:
        upload = self._upload
        if upload is not None and upload.writer is not None and not upload.is_finished:
            with contextlib.suppress(FileNotFoundError):  # An abort or a sweep is no disk failure.
                return upload.read_range(offset, size)
        chunk = await self._storage.read_chunk(self.blob_id, offset, size)
        if chunk is None or chunk.blob_size != self.blob_size:
            raise BlobTransferError(f"blob_id={self.blob_id.hex()} has not arrived for its relay")
        return chunk.data
