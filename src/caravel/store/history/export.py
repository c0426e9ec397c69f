"""Reads a consistent image of the history file while the replica goes on writing it."""

import errno
import os
import shutil
import sqlite3
from pathlib import Path

from caravel.store.sqlite_space import truncate_wal


class HistoryExport:
    """Keeps the main file constant, so that it needs no copy. Every method blocks.

    No checkpoint passes an open read transaction. One that starts on an empty write-ahead log
    therefore keeps all later commits out of the main file.

    `descriptor` must stay open for as long as any connection to the file, since closing it would
    release the process's POSIX locks.
    """

    def __init__(self, path: Path, descriptor: int, connection: sqlite3.Connection) -> None:
        self._path = path
        self._descriptor = descriptor
        self._connection = connection

    def start_export(self) -> int:
        """Return the size of the file. No other connection may write during this call."""
        if not truncate_wal(self._connection):
            raise OSError(errno.EBUSY, f"a long read delays the checkpoint of {self._path}")
        self._connection.execute("BEGIN")
        self._connection.execute("SELECT * FROM progress").fetchall()
        return os.fstat(self._descriptor).st_size

    def read_range(self, offset: int, size: int) -> bytes:
        free_size, wal_path = shutil.disk_usage(self._path.parent).free, Path(f"{self._path}-wal")
        if wal_path.exists() and (wal_size := wal_path.stat().st_size) > free_size:
            raise OSError(
                errno.ENOSPC,
                f"the commits during the export of {self._path} have {wal_size=}, "
                f"over {free_size=}",
            )
        return os.pread(self._descriptor, size, offset)

    def finish_export(self) -> None:
        self._connection.rollback()
