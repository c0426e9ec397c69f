"""Reads back the files that a running replica only writes, but that its next start needs."""

import asyncio
import sqlite3
from pathlib import Path

from caravel.protocol.errors import CorruptStateError
from caravel.raft.node import RaftNode
from caravel.raft.snapshots import verify_manifest
from caravel.store.history.run_history import RunHistory

_REMEDY = "restart this replica before any other"


class FileChecker:
    """Concurrent callers share one check, so a hung disk blocks only one thread."""

    def __init__(self, raft: RaftNode, history: RunHistory) -> None:
        self._raft = raft
        self._history = history
        self._task: asyncio.Task[str | None] | None = None
        self._verified_files: set[tuple[Path, int, int]] = set()  # With size and change time.

    async def find_problem(self) -> str | None:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._check_files())
        return await asyncio.shield(self._task)

    async def _check_files(self) -> str | None:
        try:
            if not await asyncio.to_thread(self._raft.is_wal_intact):
                return f"the write-ahead log was overwritten; {_REMEDY}"
        except OSError as error:
            return f"cannot read the write-ahead log: {error}; {_REMEDY}"
        if (directory := self._raft.snapshot_directory) is not None:
            try:
                await asyncio.to_thread(self._verify_snapshot, directory)
            except (OSError, CorruptStateError) as error:
                if directory == self._raft.snapshot_directory:  # Otherwise it was just replaced.
                    return f"{error}; {_REMEDY}"
        try:
            self._history.check_readable()
        except sqlite3.Error as error:
            return f"cannot read the history: {error}"
        return None

    def _verify_snapshot(self, directory: Path) -> None:
        statuses = {path: path.stat() for path in directory.iterdir()}
        files = {(path, status.st_size, status.st_ctime_ns) for path, status in statuses.items()}
        if files != self._verified_files:
            verify_manifest(directory)
            self._verified_files = files
