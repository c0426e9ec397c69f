"""Returns the space of deleted rows to the file system, also when that is nearly full.

With `auto_vacuum = FULL`, a deletion of N bytes moves N bytes through the write-ahead log in one
transaction. The store's files use `INCREMENTAL` instead, and `shrink_file` moves them in steps.
"""

import contextlib
import shutil
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from caravel.protocol.limits import KIB, MIB, MIN_FREE_LOG_DISK_SIZE

_INCREMENTAL_VACUUM_MODE = 2
_MIN_STEP_SIZE = 64 * KIB
_MAX_STEP_SIZE = 16 * MIB
# SQLite reports an exceeded quota as a failed write, and a full disk can also stop its -shm file.
_FULL_DISK_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_SHMSIZE)


def is_full_disk_error(error: Exception) -> bool:
    """SQLite has rolled back the transaction that raised such an error, so it can be repeated."""
    return getattr(error, "sqlite_errorcode", 0) in _FULL_DISK_CODES


@contextlib.contextmanager
def suppress_full_disk_error() -> Iterator[None]:
    try:
        yield
    except sqlite3.OperationalError as error:
        if not is_full_disk_error(error):
            raise


def compute_reserve_size(write_size: int) -> int:
    """Return the space that a write leaves to deletions, and to log entries that are in flight."""
    return write_size and max(min(write_size, _MAX_STEP_SIZE), MIN_FREE_LOG_DISK_SIZE)


def has_room(path: Path, write_size: int) -> bool:
    """A write needs its size twice, until its checkpoint. It must leave room for a deletion."""
    return shutil.disk_usage(path.parent).free >= 2 * write_size + compute_reserve_size(write_size)


def truncate_wal(connection: sqlite3.Connection) -> bool:
    """Move all commits to the main file. Return False if an open read prevents that."""
    (is_busy, _, _) = connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
    return not is_busy


def enable_incremental_vacuum(connection: sqlite3.Connection) -> None:
    if connection.execute("PRAGMA auto_vacuum").fetchone() != (_INCREMENTAL_VACUUM_MODE,):
        connection.executescript("PRAGMA auto_vacuum = INCREMENTAL")


def shrink_file(connection: sqlite3.Connection, path: Path) -> bool:
    """Remove all free pages, which still hold deleted bytes. Return False if a read prevents it."""
    (page_size,) = connection.execute("PRAGMA page_size").fetchone()
    previous_count = None
    while True:
        (free_page_count,) = connection.execute("PRAGMA freelist_count").fetchone()
        if free_page_count in (0, previous_count):
            return truncate_wal(connection)
        # A checkpoint that would grow the file succeeds once the steps have made it smaller.
        with suppress_full_disk_error():
            if not truncate_wal(connection):
                return False
        previous_count = free_page_count
        step_size = min(shutil.disk_usage(path.parent).free // 4, _MAX_STEP_SIZE)
        page_count = max(step_size, _MIN_STEP_SIZE) // page_size
        connection.executescript(f"PRAGMA incremental_vacuum({page_count})")
