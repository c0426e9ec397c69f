"""Lets the submissions of one client upload an equal literal only once to each shard.

A replica skips the data of a blob that it has. An upload's largest blob stands for all of them.
"""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Mapping

from caravel.protocol.identifiers import BlobId, is_content_blob
from caravel.store_client.blobs.sending import BufferSource, UploadPart

_random = random.SystemRandom()


class EqualUploads:
    def __init__(self) -> None:
        self._end_events: dict[tuple[int, BlobId], asyncio.Event] = {}  # By shard index and blob.
        self._literal_rotation: int | None = None

    @contextlib.asynccontextmanager
    async def follow_first_upload(
        self, shard_index: int, blobs: Mapping[BlobId, bytes | memoryview]
    ) -> AsyncIterator[None]:
        """Wait for the end of an equal upload, if one is in progress."""
        key = shard_index, max(blobs, key=lambda blob_id: len(blobs[blob_id]))
        if key in self._end_events:
            await self._end_events[key].wait()
        elif is_content_blob(key[1]):
            self._end_events[key] = asyncio.Event()
            try:
                yield
            finally:
                self._end_events.pop(key).set()
            return
        yield

    def select_rotation(self, parts: list[UploadPart]) -> int:
        """Equal literals go to the same majority, since the other replicas copy them only later.

        Other uploads get a random one, which lets a repeat avoid a replica with stale receipts.
        """
        sources = (part for part in parts if isinstance(part, BufferSource))
        blob_id = max(sources, key=lambda source: source.blob_size).blob_id
        if self._literal_rotation is not None and is_content_blob(blob_id):
            return blob_id[1] + self._literal_rotation
        return _random.getrandbits(16)

    def change_replicas(self) -> None:
        """Fix the majority of each literal. The caller must repeat this after stale receipts."""
        self._literal_rotation = _random.getrandbits(16)
