"""Bounds the outputs that workers store only because a recomputation may give other bytes."""

import time
from collections import deque

from caravel.protocol.blob_messages import DiskSpace
from caravel.protocol.limits import GIB
from caravel.store.runs.table import RunTable

RESERVE_SIZE = 8 * GIB  # Or half of the file system, if that is less.
# Each heartbeat renews an allowance before the uploads show, and replicas may share a disk.
SAFETY_FACTOR = 4
GRANT_LIFETIME_S = 30.0  # By then, the upload shows in the free space.
UNLIMITED_SIZE = 1 << 62


class UploadAllowances:
    """Such outputs take at most half of the space that the fullest replica has beyond a reserve."""

    def __init__(self, table: RunTable, uses_bucket: bool) -> None:
        self._table = table
        self._uses_bucket = uses_bucket
        self._spare_size = 0
        self._grants: deque[tuple[float, int]] = deque()  # The expiry time and the size of each.
        self._granted_size = 0

    def compute_allowance(self, worker_count: int, requested_size: int) -> tuple[int, int]:
        """Return `Ownership.upload_allowance` and `Ownership.max_upload_request_size`."""
        if self._uses_bucket:
            return UNLIMITED_SIZE, 0
        now, total_size = time.monotonic(), max(self._spare_size, 0) // SAFETY_FACTOR
        while self._grants and self._grants[0][0] <= now:
            self._granted_size -= self._grants.popleft()[1]
        allowance = total_size // max(worker_count, 1)
        if allowance < requested_size <= total_size - self._granted_size:
            self._grants.append((now + GRANT_LIFETIME_S, allowance := requested_size))
            self._granted_size += requested_size
        return allowance, max(total_size - self._granted_size, 0)

    def record_disks(self, disks: list[DiskSpace]) -> None:
        sizes = (disk.free_size - min(RESERVE_SIZE, disk.total_size // 2) for disk in disks)
        held_size = sum([run.record.temporary_size for run in self._table.runs.values()])
        self._spare_size = min(sizes, default=0) - held_size
