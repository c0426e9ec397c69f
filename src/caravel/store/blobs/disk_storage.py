"""Runs a replica's blob file operations on threads."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from caravel.protocol.blob_messages import Chunk
from caravel.protocol.identifiers import BlobId
from caravel.store.blobs.concurrency import run_pipelined
from caravel.store.blobs.files import BlobFiles, PartialFile

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")

_READ_THREAD_COUNT = 4
# The file system commits concurrent syncs in one journal transaction.
_WRITE_THREAD_COUNT = 16


def _run_in_pool(
    pool: ThreadPoolExecutor, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
) -> Awaitable[ResultT]:
    return asyncio.get_running_loop().run_in_executor(pool, function, *arguments)


class DiskWriter:
    def __init__(self, file: PartialFile, pool: ThreadPoolExecutor) -> None:
        self._file = file
        self._pool = pool

    async def write_chunk(self, data: memoryview) -> None:
        await _run_in_pool(self._pool, self._file.write_chunk, data)

    async def commit_blob(self) -> None:
        await _run_in_pool(self._pool, self._file.commit_blob)

    async def abort_blob(self) -> None:
        await _run_in_pool(self._pool, self._file.close)


class DiskStorage:
    """A `BlobStorage`. Reads have their own threads, so that they never queue behind syncs."""

    def __init__(self, files: BlobFiles) -> None:
        self._files = files
        self._read_pool = ThreadPoolExecutor(_READ_THREAD_COUNT, "blob-read")
        self._write_pool = ThreadPoolExecutor(_WRITE_THREAD_COUNT, "blob-write")

    async def find_durable_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        return await _run_in_pool(self._write_pool, self._files.find_durable_blobs, blob_ids)

    async def find_missing_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        return await _run_in_pool(self._read_pool, self._files.find_missing_blobs, blob_ids)

    async def verify_blob(self, blob_id: BlobId) -> int | None:
        return await _run_in_pool(self._write_pool, self._files.verify_blob, blob_id)

    async def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        async def write_blob(blob_id: BlobId) -> None:
            await _run_in_pool(self._write_pool, self._files.write_blob, blob_id, blobs[blob_id])

        await run_pipelined(write_blob, list(blobs), _WRITE_THREAD_COUNT)

    def open_writer(self, blob_id: BlobId, blob_size: int) -> DiskWriter:
        return DiskWriter(PartialFile(self._files, blob_id, blob_size), self._write_pool)

    async def read_chunk(self, blob_id: BlobId, offset: int) -> Chunk | None:
        return await _run_in_pool(self._read_pool, self._files.read_chunk, blob_id, offset)

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> None:
        await _run_in_pool(self._write_pool, self._files.delete_blobs, tombstones)

    async def list_partition(self, partition_index: int) -> list[BlobId]:
        return await _run_in_pool(self._read_pool, self._files.list_partition, partition_index)
