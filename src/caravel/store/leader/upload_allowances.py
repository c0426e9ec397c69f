"""Bounds the outputs that workers store only because a recomputation may give other bytes."""

import time
from collections import deque

from caravel.protocol.blob_messages import DiskSpace
from caravel.protocol.limits import GIB
from caravel.store.commands import ReleaseConsumedOutputs
from caravel.store.runs.table import RunTable

RESERVE_SIZE = 8 * GIB  # Or half of the file system, if that is less.
# Each heartbeat renews an allowance before the uploads show, and replicas may share a disk.
SAFETY_FACTOR = 4
GRANT_LIFETIME_S = 30.0  # By then, the upload shows in the free space.
RELEASE_INTERVAL_S = 1.0
UNLIMITED_SIZE = 1 << 62


class UploadAllowances:
    """Such outputs take at most half of the space that the fullest replica has beyond a reserve."""

    def __init__(self, table: RunTable, uses_bucket: bool) -> None:
        self._table = table
        self._uses_bucket = uses_bucket
        self._spare_size = 0
        self._grants: deque[tuple[float, int]] = deque()  # The expiry time and the size of each.
        self._granted_size = 0
        self._is_below_reserve = False
        self._next_release_time = 0.0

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
        min_size = min(sizes, default=0)
        self._spare_size, self._is_below_reserve = min_size - held_size, min_size < 0

    def list_due_releases(self) -> list[ReleaseConsumedOutputs]:
        """Durable outputs need the space more. Call this at each tick."""
        now = time.monotonic()
        if self._uses_bucket or not self._is_below_reserve or now < self._next_release_time:
            return []
        self._next_release_time = now + RELEASE_INTERVAL_S
        return [
            ReleaseConsumedOutputs(run_id)
            for run_id, run in self._table.runs.items()
            if run.record.temporary_indices and run.list_consumed_temporary_indices()
        ]
