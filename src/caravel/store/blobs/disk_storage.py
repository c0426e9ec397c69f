"""A replica's own blob storage: a table for small blobs and files for large ones."""

import asyncio
import contextlib
import errno
import os
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from caravel.protocol.blob_messages import Chunk, DiskSpace
from caravel.protocol.identifiers import BlobId, is_blob_intact
from caravel.protocol.limits import MAX_TABLE_BLOB_SIZE
from caravel.store.blobs.files import BlobFiles, PartialFile
from caravel.store.blobs.table import BlobTable
from caravel.store_client.blobs.concurrency import CallBatcher, run_pipelined
from caravel.store_client.blobs.verification import check_blob

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")

_READ_THREAD_COUNT = 4
_FILE_THREAD_COUNT = 8


def _run_in_pool(
    pool: ThreadPoolExecutor, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
) -> Awaitable[ResultT]:
    return asyncio.get_running_loop().run_in_executor(pool, function, *arguments)


class DiskWriter:
    def __init__(self, file: PartialFile, pool: ThreadPoolExecutor) -> None:
        self._file = file
        self._pool = pool

    async def write_chunks(self, chunks: list[memoryview]) -> None:
        await _run_in_pool(self._pool, self._file.write_chunks, chunks)

    def read_range(self, offset: int, size: int) -> bytes:
        return self._file.read_range(offset, size)

    async def commit_blob(self) -> None:
        await _run_in_pool(self._pool, self._file.commit_blob)

    async def abort_blob(self) -> None:
        await _run_in_pool(self._pool, self._file.close)


class DiskStorage:
    """A `BlobStorage`. Reads and small writes have their own threads, apart from bulk work."""

    def __init__(self, files: BlobFiles) -> None:
        self._files = files
        self._table = BlobTable(files.table_path)
        self.on_table_loss: Callable[[], None] = lambda: None
        self._read_pool = ThreadPoolExecutor(_READ_THREAD_COUNT, "blob-read")
        self._file_pool = ThreadPoolExecutor(_FILE_THREAD_COUNT, "blob-file")
        table_pool = ThreadPoolExecutor(1, "blob-table")
        self._row_writes = CallBatcher[tuple[BlobId, memoryview], None](
            lambda rows: self._run_operation(table_pool, self._write_group, dict(rows))
        )
        # With a thread call per row, the hand-offs of the GIL cost more than the reads.
        self._row_reads = CallBatcher[BlobId, dict[BlobId, bytes]](
            lambda blob_ids: self._run_operation(self._read_pool, self._table.read_blobs, blob_ids)
        )

    async def reopen_files(self) -> None:
        """Recreate what another process has removed, and watch for its next change."""

        def reopen_files() -> None:
            self._files.create_directories()
            self._table.reopen_file()
            table_status = self._files.table_path.stat()
            self._files.watcher.start_watching()
            # A removal that is still in progress can precede the watch.
            self._files.partial_directory.stat()
            if not os.path.samestat(table_status, self._files.table_path.stat()):
                raise OSError(errno.ESTALE, f"path={self._files.table_path} was replaced")

        await self._run_operation(self._file_pool, reopen_files)

    def detect_change(self) -> bool:
        """Return True for the first change to the blobs by another process."""
        return self._files.watcher.detect_change() | self._table.detect_change()

    async def find_corrupt_blobs(self, partition_index: int, intact_time_ns: int) -> list[BlobId]:
        """Verify a partition's rows, and its files that changed after `intact_time_ns`."""
        files = self._files

        def find_blobs() -> list[BlobId]:
            row_ids = self._table.list_partition(partition_index)
            return [blob_id for blob_id in row_ids if self._verify_row(blob_id) is None] + [
                blob_id
                for blob_id in files.list_partition(partition_index)
                if files.has_changed(blob_id, intact_time_ns) and files.verify_blob(blob_id) is None
            ]

        return await self._run_operation(self._file_pool, find_blobs)

    async def find_durable_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        def find_blobs() -> list[BlobId]:
            row_ids = [blob_id for blob_id in blob_ids if self._verify_row(blob_id) is not None]
            return list({*row_ids, *self._files.find_durable_blobs(blob_ids)})

        return await self._run_operation(self._read_pool, find_blobs)

    async def find_missing_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        def find_blobs() -> list[BlobId]:
            missing_ids = blob_ids
            with contextlib.suppress(OSError):
                missing_ids = self._table.find_missing_blobs(blob_ids)
            return self._files.find_missing_blobs(missing_ids)

        return await self._run_operation(self._read_pool, find_blobs)

    async def verify_blob(self, blob_id: BlobId) -> int | None:
        """Return the size of the blob, or None if it is missing, unreadable or corrupt."""

        def verify_copy() -> int | None:
            row_size = self._verify_row(blob_id)
            return self._files.verify_blob(blob_id) if row_size is None else row_size

        return await self._run_operation(self._file_pool, verify_copy)

    async def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        async def write_file(blob_id: BlobId) -> None:
            await _run_in_pool(self._file_pool, self._files.write_blob, blob_id, blobs[blob_id])

        rows = {
            blob_id: data for blob_id, data in blobs.items() if len(data) <= MAX_TABLE_BLOB_SIZE
        }
        for blob_id, data in rows.items():
            check_blob(blob_id, data)
        if rows:
            await self._row_writes.submit_items(rows.items())
        if file_ids := list(blobs.keys() - rows.keys()):
            await run_pipelined(write_file, file_ids, _FILE_THREAD_COUNT)

    def open_writer(self, blob_id: BlobId, blob_size: int) -> DiskWriter:
        return DiskWriter(PartialFile(self._files, blob_id, blob_size), self._file_pool)

    async def measure_disk(self) -> DiskSpace:
        return await _run_in_pool(self._read_pool, self._files.measure_disk)

    async def read_chunk(self, blob_id: BlobId, offset: int, size: int) -> Chunk | None:
        if offset < MAX_TABLE_BLOB_SIZE:
            row = (await self._row_reads.submit_items([blob_id])).get(blob_id)
            if row is not None:
                return Chunk(len(row), memoryview(row)[offset : offset + size])
        return await _run_in_pool(self._read_pool, self._files.read_chunk, blob_id, offset, size)

    async def delete_blobs(self, tombstones: Mapping[BlobId, int]) -> dict[BlobId, str]:
        # Files go first: on a full disk they make room for the table's transaction.
        errors = await _run_in_pool(self._file_pool, self._files.delete_blobs, tombstones)
        await self._run_operation(self._file_pool, self._table.delete_blobs, tombstones)
        return errors

    async def list_partition(self, partition_index: int) -> list[BlobId]:
        def list_blobs() -> list[BlobId]:
            row_ids = self._table.list_partition(partition_index)
            return row_ids + self._files.list_partition(partition_index)

        return await self._run_operation(self._read_pool, list_blobs)

    async def _run_operation(
        self,
        pool: ThreadPoolExecutor,
        function: Callable[[*ArgumentsT], ResultT],
        *arguments: *ArgumentsT,
    ) -> ResultT:
        """Run a function that uses the table, which may find it damaged and reset it."""
        reset_count = self._table.reset_count
        try:
            return await _run_in_pool(pool, function, *arguments)
        finally:
            if self._table.reset_count != reset_count:
                self.on_table_loss()

    def _write_group(self, group: dict[BlobId, memoryview]) -> None:
        # SQLite writes the rows to its write-ahead log, and then again to the table.
        self._files.check_free_space(2 * sum(map(len, group.values())), group)
        self._table.write_blobs(group)

    def _verify_row(self, blob_id: BlobId) -> int | None:
        try:
            data = self._table.read_blob(blob_id)
        except OSError:
            return None
        return len(data) if data is not None and is_blob_intact(blob_id, data) else None
