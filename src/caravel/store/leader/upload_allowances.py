"""Bounds the outputs that workers store only because a recomputation may give other bytes."""

from caravel.protocol.blob_messages import DiskSpace
from caravel.protocol.limits import GIB
from caravel.store.runs.table import RunTable

RESERVE_SIZE = 8 * GIB  # Or half of the file system, if that is less.
# Each heartbeat renews an allowance before the uploads show, and replicas may share a disk.
SAFETY_FACTOR = 4
UNLIMITED_SIZE = 1 << 62


class UploadAllowances:
    """Such outputs take at most half of the space that the fullest replica has beyond a reserve."""

    def __init__(self, table: RunTable, uses_bucket: bool) -> None:
        self._table = table
        self._uses_bucket = uses_bucket
        self._spare_size = 0

    def compute_allowance(self, worker_count: int) -> int:
        """Return the bytes that one worker may upload until its next heartbeat."""
        if self._uses_bucket:
            return UNLIMITED_SIZE
        return max(self._spare_size, 0) // (SAFETY_FACTOR * max(worker_count, 1))

    def record_disks(self, disks: list[DiskSpace]) -> None:
        sizes = (disk.free_size - min(RESERVE_SIZE, disk.total_size // 2) for disk in disks)
        held_size = sum([run.record.temporary_size for run in self._table.runs.values()])
        self._spare_size = min(sizes, default=0) - held_size
