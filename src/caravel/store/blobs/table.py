"""Small blobs as rows of one SQLite file, so that a single sync makes many of them durable."""

import contextlib
import errno
import logging
import sqlite3
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from caravel.protocol.identifiers import BlobId
from caravel.store.blobs.storage import get_partition_name, is_valid_blob_id
from caravel.store.sqlite_checks import (
    SQLITE_ERRORS,
    is_corruption_error,
    open_connection,
    split_parameters,
    verify_schema,
)
from caravel.store.sqlite_space import (
    is_full_disk_error,
    shrink_file,
    suppress_full_disk_error,
    truncate_wal,
)
from caravel.system.file_system import sync_path

logger = logging.getLogger(__name__)

# Any change to the text of the CREATE statement needs a new blob format version.
_SETUP_SCRIPT = """
PRAGMA page_size = 8192;
PRAGMA auto_vacuum = INCREMENTAL;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = FAST;
CREATE TABLE IF NOT EXISTS blobs (key BLOB PRIMARY KEY, data BLOB NOT NULL);
-- Syncs the rows that a crashed process wrote but did not sync.
PRAGMA wal_checkpoint(TRUNCATE);
"""


class BlobTable:
    """Every call blocks, is thread-safe and raises `OSError`. Reads do not wait for writes."""

    def __init__(self, path: Path) -> None:
        self.reset_count = 0  # How often a damaged file was replaced with an empty one.
        self._path = path
        self._read_lock = threading.Lock()
        self._write_lock = threading.Lock()
        self._connections = contextlib.ExitStack()
        self._file_versions: list[tuple[int, int] | None] = []  # After this process's last write.
        self._has_foreign_change = False
        self.reopen_file()

    def reopen_file(self) -> None:
        """Open the file that now has the table's path, and discard the cached pages."""
        try:
            with self._write_lock, self._read_lock:
                self._connect()
        except SQLITE_ERRORS as error:
            if not is_corruption_error(error):
                raise OSError(errno.EIO, f"cannot open path={self._path}: {error}") from error
            self._reset_file(self.reset_count)

    def detect_change(self) -> bool:
        """Return True once after another process has written the files. This waits for no lock.

        inotify cannot tell such a write from this process's own.
        """
        if not self._write_lock.acquire(blocking=False):
            return False
        try:
            self._compare_file_versions()
            has_change, self._has_foreign_change = self._has_foreign_change, False
            return has_change
        finally:
            self._write_lock.release()

    def _read_file_versions(self) -> list[tuple[int, int] | None]:
        versions: list[tuple[int, int] | None] = []
        for path in (self._path, Path(f"{self._path}-wal")):
            try:
                status = path.stat()
                versions.append((status.st_size, status.st_mtime_ns))
            except OSError:
                versions.append(None)
        return versions

    def _compare_file_versions(self) -> None:
        versions, self._file_versions = self._file_versions, self._read_file_versions()
        self._has_foreign_change |= versions != self._file_versions

    @contextlib.contextmanager
    def _lock_for_write(self) -> Iterator[None]:
        with self._write_lock:
            self._compare_file_versions()
            try:
                yield
            finally:
                self._file_versions = self._read_file_versions()

    def write_blobs(self, blobs: Mapping[BlobId, memoryview]) -> None:
        rows = [(_build_key(blob_id), data) for blob_id, data in blobs.items()]
        with self._use_connection(is_write=True) as connection, connection:
            connection.executemany("INSERT OR REPLACE INTO blobs VALUES (?, ?)", rows)

    def delete_blobs(self, blob_ids: Iterable[BlobId]) -> None:
        rows = [(_build_key(blob_id),) for blob_id in blob_ids]
        with self._use_connection(is_write=True) as connection:
            self._delete_rows(connection, rows)

    def _delete_rows(self, connection: sqlite3.Connection, rows: list[tuple[bytes]]) -> None:
        try:
            with connection:
                cursor = connection.executemany("DELETE FROM blobs WHERE key = ?", rows)
        except sqlite3.OperationalError as error:
            if not is_full_disk_error(error) or len(rows) <= 1:
                raise
            with suppress_full_disk_error():
                truncate_wal(connection)
            self._delete_rows(connection, rows[: len(rows) // 2])
            self._delete_rows(connection, rows[len(rows) // 2 :])
            return
        # An interrupted deletion leaves free pages, which its repetition must still remove.
        if cursor.rowcount > 0 or connection.execute("PRAGMA freelist_count").fetchone() != (0,):
            shrink_file(connection, self._path)

    def read_blob(self, blob_id: BlobId) -> bytes | None:
        return self.read_blobs([blob_id]).get(blob_id)

    def read_blobs(self, blob_ids: Sequence[BlobId]) -> dict[BlobId, bytes]:
        """Return those of `blob_ids` that are stored."""
        query = "SELECT substr(key, 2), CAST(data AS BLOB) FROM blobs WHERE key IN (%s)"
        keys = list(map(_build_key, blob_ids))
        blobs: dict[BlobId, bytes] = {}
        with self._use_connection(is_write=False) as connection:
            for batch in split_parameters(connection, keys):
                blobs.update(connection.execute(query % ",".join("?" * len(batch)), batch))
        return blobs

    def find_missing_blobs(self, blob_ids: Sequence[BlobId]) -> list[BlobId]:
        query = f"SELECT substr(key, 2) FROM blobs WHERE key IN ({','.join('?' * len(blob_ids))})"
        stored_ids = set(self._select_column(query, list(map(_build_key, blob_ids))))
        return [blob_id for blob_id in blob_ids if blob_id not in stored_ids]

    def list_partition(self, partition_index: int) -> list[BlobId]:
        query = "SELECT substr(key, 2) FROM blobs WHERE key BETWEEN ? AND ?"
        prefix = bytes([partition_index])
        blob_ids = self._select_column(query, [prefix, prefix + b"\xff" * 255])
        return list(filter(is_valid_blob_id, blob_ids))

    def _select_column(self, query: str, parameters: list[bytes]) -> list[bytes]:
        with self._use_connection(is_write=False) as connection:
            return [row[0] for row in connection.execute(query, parameters)]

    @contextlib.contextmanager
    def _use_connection(self, is_write: bool) -> Iterator[sqlite3.Connection]:
        try:
            with self._lock_for_write() if is_write else self._read_lock:
                reset_count = self.reset_count
                yield self._writer if is_write else self._reader
        except SQLITE_ERRORS as error:
            if is_corruption_error(error):
                self._reset_file(reset_count)
            raise OSError(errno.EIO, f"cannot use path={self._path}: {error}") from error

    def _connect(self) -> None:
        self._connections.close()
        self._writer, self._reader = (
            self._connections.enter_context(contextlib.closing(open_connection(self._path)))
            for _ in range(2)
        )
        self._writer.executescript(_SETUP_SCRIPT)
        verify_schema(self._writer, _SETUP_SCRIPT)
        sync_path(self._path.parent)
        self._file_versions, self._has_foreign_change = self._read_file_versions(), False

    def _reset_file(self, expected_reset_count: int) -> None:
        with self._write_lock, self._read_lock:
            if self.reset_count != expected_reset_count:
                return
            self._connections.close()
            # Kept, since it may hold the last copy of a blob that an operator can still recover.
            suffix = f".damaged-{time.time_ns()}"
            logger.error("path=%s is damaged; it is renamed with suffix=%s", self._path, suffix)
            for path in self._path.parent.glob(f"{self._path.name}*"):
                path.rename(path.with_stem(path.stem + suffix))
            self.reset_count += 1
            try:
                self._connect()
            except SQLITE_ERRORS as error:
                raise OSError(errno.EIO, f"cannot create path={self._path}: {error}") from error


def _build_key(blob_id: BlobId) -> bytes:
    """Prefix the partition, which makes each partition one range of the index."""
    return bytes.fromhex(get_partition_name(blob_id)) + blob_id
