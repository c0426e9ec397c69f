"""Serves chunks from a cache, from plans and from storage."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Iterable

from caravel.protocol.blob_messages import Chunk, ReadChunk
from caravel.protocol.identifiers import BlobId, is_blob_intact, is_output_blob
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MAX_BLOB_CACHE_SIZE
from caravel.store.blobs.host import BlobHost
from caravel.store.blobs.storage import BlobStorage

CACHE_EXPIRY_INTERVAL_S = 10.0
_CACHE_ENTRY_OVERHEAD_SIZE = 512


class BlobReader:
    """Caches code and literals of one chunk, which every worker of a run reads."""

    def __init__(
        self, storage: BlobStorage, host: BlobHost, on_corruption: Callable[[BlobId], None]
    ) -> None:
        self.report_corruption = on_corruption
        self.is_corrupt: Callable[[BlobId], bool] = lambda blob_id: False
        self._storage = storage
        self._host = host
        self._cache: OrderedDict[BlobId, Chunk] = OrderedDict()
        self._cache_size = 0
        self._idle_ids: set[BlobId] = set()  # Cached, and not read in the current interval.

    def get_resident_chunk(self, request: ReadChunk) -> Chunk | None:
        """Return the chunk if that needs no I/O."""
        if request.offset != 0 or is_output_blob(request.blob_id):
            return None
        if (chunk := self._cache.get(request.blob_id)) is not None:
            self._cache.move_to_end(request.blob_id)
            self._idle_ids.discard(request.blob_id)
            return chunk
        if request.run_id is None:
            return None
        data = self._host.get_inline_blob(request.run_id, request.blob_id)
        return None if data is None else Chunk(len(data), memoryview(data))

    async def read_chunk(self, request: ReadChunk) -> Chunk | None:
        blob_id = request.blob_id
        # A peer that repairs its own copy must learn if no replica has an intact one.
        if request.run_id is None and self.is_corrupt(blob_id):
            return None
        try:
            chunk = await self._storage.read_chunk(blob_id, request.offset, BLOB_CHUNK_SIZE)
        except OSError:
            self.report_corruption(blob_id)
            raise
        if chunk is None or len(chunk.data) < chunk.blob_size:
            return chunk  # The recipient verifies a blob of several chunks.
        if not is_blob_intact(blob_id, chunk.data):
            self.report_corruption(blob_id)
            return None
        if not is_output_blob(blob_id) and blob_id not in self._cache:
            self._cache[blob_id] = chunk
            self._cache_size += chunk.blob_size + _CACHE_ENTRY_OVERHEAD_SIZE
            while self._cache_size > MAX_BLOB_CACHE_SIZE:
                self.evict_blobs([next(iter(self._cache))])
        return chunk

    async def evict_idle_blobs(self) -> None:
        """Runs are kept for weeks, so their blobs would otherwise keep the cache full."""
        while True:
            self._idle_ids = set(self._cache)
            await asyncio.sleep(CACHE_EXPIRY_INTERVAL_S)
            self.evict_blobs(self._idle_ids)

    def evict_blobs(self, blob_ids: Iterable[BlobId]) -> None:
        for blob_id in blob_ids:
            if (chunk := self._cache.pop(blob_id, None)) is not None:
                self._cache_size -= chunk.blob_size + _CACHE_ENTRY_OVERHEAD_SIZE
