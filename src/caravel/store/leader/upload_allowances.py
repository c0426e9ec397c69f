"""Bounds the outputs that workers store only because a recomputation may give other bytes."""

import contextlib
import math
import shutil
import time
from pathlib import Path

from caravel.protocol.limits import GIB
from caravel.store.runs.table import RunTable

RESERVE_SIZE = 8 * GIB  # Or half of the file system, if that is less.
MEASUREMENT_LIFETIME_S = 0.2
# Each heartbeat renews an allowance before the uploads show, and replicas may share a disk.
SAFETY_FACTOR = 4
UNLIMITED_SIZE = 1 << 62


class UploadAllowances:
    """Such outputs take at most half of the space that is free beyond the reserve."""

    def __init__(self, table: RunTable, directory: Path | None) -> None:
        """`directory` is None if the blobs are in a bucket."""
        self._table = table
        self._directory = directory
        self._spare_size = 0
        self._expiry_time = -math.inf

    def compute_allowance(self, worker_count: int) -> int:
        """Return the bytes that one worker may upload until its next heartbeat."""
        if self._directory is None:
            return UNLIMITED_SIZE
        if (now := time.monotonic()) >= self._expiry_time:
            self._expiry_time, self._spare_size = now + MEASUREMENT_LIFETIME_S, 0
            with contextlib.suppress(OSError):
                disk = shutil.disk_usage(self._directory)
                held_size = sum([run.record.temporary_size for run in self._table.runs.values()])
                self._spare_size = disk.free - min(RESERVE_SIZE, disk.total // 2) - held_size
        return max(self._spare_size, 0) // (SAFETY_FACTOR * max(worker_count, 1))
