"""Removes the entries of deleted data from the disk, without waiting for later writes."""

import asyncio
import shutil
import time
from pathlib import Path

from caravel.protocol.limits import MIN_FREE_LOG_DISK_SIZE
from caravel.raft.background import WalWriter
from caravel.raft.compaction import SnapshotManager
from caravel.raft.core import RaftCore
from caravel.raft.messages import Trust

ERASURE_DELAY_S = 0.5  # One snapshot covers the deletions within this time.
MIN_ERASURE_INTERVAL_S = 5.0
MAX_ERASURE_INTERVAL_S = 60.0
MAX_SNAPSHOT_TIME_FRACTION = 0.02
_POLL_INTERVAL_S = 0.05


class LogEraser:
    def __init__(
        self, directory: Path, core: RaftCore, snapshots: SnapshotManager, writer: WalWriter
    ) -> None:
        self._directory = directory
        self._core = core
        self._snapshots = snapshots
        self._writer = writer
        self._requested_index = 0
        self._is_requested = asyncio.Event()
        # A crash may have interrupted an erasure, and earlier releases erased nothing.
        self._is_requested.set()

    def request_erasure(self, index: int) -> None:
        """Erase the entries up to `index`, which must be applied or in an installed snapshot."""
        self._requested_index = max(self._requested_index, index)
        self._is_requested.set()

    async def erase_continuously(self) -> None:
        while await self._is_requested.wait():
            await asyncio.sleep(ERASURE_DELAY_S)
            while not self._can_erase():
                await asyncio.sleep(ERASURE_DELAY_S)
            self._is_requested.clear()
            index, start_time = self._requested_index, time.monotonic()
            while self._snapshots.durable_index < index:
                await self._wait_for_members(index)
                if self._core.log.snapshot.index < index:
                    start_time = time.monotonic()
                    await self._snapshots.save_optional_snapshot()
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._writer.start_erasure()
            if index:
                interval_s = (time.monotonic() - start_time) / MAX_SNAPSHOT_TIME_FRACTION
                interval_s = max(interval_s, MIN_ERASURE_INTERVAL_S)
                await asyncio.sleep(min(interval_s, MAX_ERASURE_INTERVAL_S))

    async def _wait_for_members(self, index: int) -> None:
        """While a member is down or lags, each snapshot would be discarded."""
        log = self._core.log
        applied_index = log.applied_index
        # An ordinary snapshot can cover the requested entries meanwhile.
        while log.replicated_index < applied_index and log.snapshot.index < index:
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _can_erase(self) -> bool:
        """A corrupt log may have the last copy of a record. An overwrite can need disk space."""
        return (
            self._core.voter.trust is Trust.VERIFIED
            and self._directory.exists()
            and shutil.disk_usage(self._directory).free >= MIN_FREE_LOG_DISK_SIZE
        )
