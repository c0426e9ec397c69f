"""Reads a blob from one replica."""

import asyncio
import contextlib
import ctypes
import mmap
import sys
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager

from caravel.protocol.blob_messages import (
    BlobResult,
    Chunk,
    ReadChunk,
    ReportCorruption,
)
from caravel.protocol.blob_pins import resolve_blob_id
from caravel.protocol.errors import BlobMissingError, BlobTransferError
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.limits import (
    BLOB_CHUNK_SIZE,
    BLOB_WINDOW_CHUNK_COUNT,
    MAX_BLOB_READS_PER_CONNECTION,
)
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.link import BlobLink
from caravel.store_client.blobs.read_monitor import LinkLister
from caravel.store_client.blobs.verification import BlobVerifier

_MADV_POPULATE_WRITE = 23
_DISK_TIMEOUT_FACTOR = 4  # Like the silence timeout, it grows with each round over the replicas.

Allocator = Callable[[int], memoryview]
"""Takes the size of a blob, and returns the buffer for it."""

SizeRecorder = Callable[[int], object]
"""Takes the number of bytes that arrived."""


class ReplicaDownload:
    """One attempt to read a blob from one replica. It continues on a faster one of `list_links`."""

    def __init__(
        self,
        link: BlobLink,
        run_id: RunId | None,
        blob_id: BlobId,
        silence_timeout_s: float,
        read_token: bytes = b"",
    ) -> None:
        self._read_token = read_token
        self.reserve_link: Callable[[], AbstractAsyncContextManager[SizeRecorder | None]] = (
            contextlib.nullcontext
        )
        self.list_links: LinkLister[BlobLink] = list
        self._link = link
        self._initial_failure_count = link.failure_count
        self._run_id = run_id
        self._blob_id = resolve_blob_id(blob_id)
        self._silence_timeout_s = silence_timeout_s

    async def read_blob(self, allocate: Allocator | None) -> memoryview:
        first_chunk = await self.read_chunk(0)
        blob_size = first_chunk.blob_size
        buffer = allocate(blob_size) if allocate else allocate_buffer(blob_size)
        if len(buffer) < blob_size:
            # `allocate` returned a buffer of the committed size, which this copy exceeds.
            raise self.report_corruption()
        verifier = BlobVerifier(self._blob_id)

        async def copy_chunk(offset: int, data: memoryview) -> None:
            verifier.add_chunk(data)
            buffer[offset : offset + len(data)] = data

        await self.stream_chunks(first_chunk, copy_chunk)
        if not verifier.is_intact():
            raise self.report_corruption()
        return buffer[:blob_size]

    async def read_chunk(self, offset: int) -> Chunk:
        request = ReadChunk(self._run_id, self._blob_id, offset, self._read_token)
        request.disk_timeout_s = _DISK_TIMEOUT_FACTOR * self._silence_timeout_s
        async with self.reserve_link() as record_size:
            while (result := await self._send_read(request)) is None:
                pass
            if record_size is not None and isinstance(result, Chunk):
                record_size(len(result.data))
        if not isinstance(result, Chunk):
            raise BlobMissingError(f"address={self._link.address} has no copy")
        return result

    async def _send_read(self, request: ReadChunk) -> BlobResult | None:
        """Return None if the request must be sent again, to the current link."""
        link = self._link
        async with link.read_slots:
            faster_link = link.read_monitor.get_faster_link()
            if faster_link is not None and faster_link in self.list_links():
                self._link, self._initial_failure_count = faster_link, faster_link.failure_count
            if link is not self._link:
                return None
            if request.offset == 0 and link.failure_count != self._initial_failure_count:
                # Each queued read would otherwise wait for its own timeout, a few at a time.
                raise BlobTransferError(f"address={link.address} has just failed a request")
            return await link.read_monitor.send_read(
                request, self._silence_timeout_s, self.list_links
            )

    async def stream_chunks(
        self, first_chunk: Chunk, on_chunk: Callable[[int, memoryview], Awaitable[None]]
    ) -> None:
        """Pass each offset and chunk to `on_chunk` in order. The caller verifies the digest."""
        received_size = 0

        async def consume_chunk(chunk: Chunk) -> None:
            nonlocal received_size
            if chunk.blob_size != first_chunk.blob_size:
                raise BlobTransferError(f"address={self._link.address} replaced its copy")
            await on_chunk(received_size, chunk.data)
            received_size += len(chunk.data)

        await consume_chunk(first_chunk)
        if offsets := range(BLOB_CHUNK_SIZE, first_chunk.blob_size, BLOB_CHUNK_SIZE):
            is_distant = first_chunk.is_from_bucket
            window_size = MAX_BLOB_READS_PER_CONNECTION if is_distant else BLOB_WINDOW_CHUNK_COUNT
            await run_pipelined(self.read_chunk, offsets, window_size, consume_chunk)

    def report_corruption(self) -> BlobMissingError:
        self._link.send_notice(ReportCorruption(self._blob_id))
        return BlobMissingError(f"address={self._link.address} has a corrupt copy")


def allocate_buffer(size: int) -> memoryview:
    # `bytearray` zeroes all its pages at once, which would stall the event loop for a large blob.
    if size <= BLOB_CHUNK_SIZE:
        return memoryview(bytearray(size))
    buffer = mmap.mmap(-1, size, access=mmap.ACCESS_COPY)
    if sys.platform == "linux":
        asyncio.get_running_loop().run_in_executor(None, _populate_pages, buffer)
    return memoryview(buffer)


def _populate_pages(buffer: mmap.mmap) -> None:
    """Take the page faults, half the cost of a read, off the event loop. A failure is harmless."""
    madvise = ctypes.CDLL(None).madvise
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    # Each call holds a lock that other threads need to allocate memory.
    for offset in range(0, len(buffer), BLOB_CHUNK_SIZE):
        size = min(BLOB_CHUNK_SIZE, len(buffer) - offset)
        madvise(ctypes.c_void_p(address + offset), ctypes.c_size_t(size), _MADV_POPULATE_WRITE)
