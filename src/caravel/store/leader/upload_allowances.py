"""Bounds the outputs that workers store only because a recomputation may give other bytes."""

import asyncio
import contextlib
from collections.abc import Callable

from caravel.protocol.blob_messages import DiskSpace, MeasureDisk
from caravel.protocol.errors import CaravelError
from caravel.protocol.limits import GIB
from caravel.store.blobs.client import BlobClient
from caravel.store.blobs.link import BlobLink
from caravel.store.runs.table import RunTable
from caravel.transport.credentials import Credentials

RESERVE_SIZE = 8 * GIB  # Or half of the file system, if that is less.
MEASUREMENT_INTERVAL_S = 0.2
MEASUREMENT_TIMEOUT_S = 1.0
# Each heartbeat renews an allowance before the uploads show, and replicas may share a disk.
SAFETY_FACTOR = 4
UNLIMITED_SIZE = 1 << 62


class UploadAllowances:
    """Such outputs take at most half of the space that the fullest replica has beyond a reserve."""

    def __init__(
        self,
        table: RunTable,
        shard_index: int,
        get_shards: Callable[[], list[list[str]]] | None,
        credentials: Credentials,
    ) -> None:
        """`get_shards` is None if the blobs are in a bucket."""
        self._table = table
        self._spare_size = 0
        self._task = None
        if get_shards is not None:
            self._task = asyncio.create_task(
                self._measure_disks(shard_index, get_shards, credentials)
            )

    def compute_allowance(self, worker_count: int) -> int:
        """Return the bytes that one worker may upload until its next heartbeat."""
        if self._task is None:
            return UNLIMITED_SIZE
        return max(self._spare_size, 0) // (SAFETY_FACTOR * max(worker_count, 1))

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _measure_disks(
        self, shard_index: int, get_shards: Callable[[], list[list[str]]], credentials: Credentials
    ) -> None:
        """A replica that does not answer keeps its last measurement."""
        sizes: dict[BlobLink, int] = {}

        async def measure_disk(link: BlobLink) -> None:
            with contextlib.suppress(CaravelError):
                disk = await link.send_request(MeasureDisk(), MEASUREMENT_TIMEOUT_S)
                if isinstance(disk, DiskSpace):
                    sizes[link] = disk.free_size - min(RESERVE_SIZE, disk.total_size // 2)

        shards: list[list[str]] = []
        with contextlib.closing(BlobClient(shards, credentials)) as blob_client:
            while True:
                shards[:] = get_shards()
                links = blob_client.list_links(shard_index)
                await asyncio.gather(*map(measure_disk, links))
                sizes = {link: sizes[link] for link in links if link in sizes}
                held_size = sum([run.record.temporary_size for run in self._table.runs.values()])
                self._spare_size = min(sizes.values(), default=0) - held_size
                await asyncio.sleep(MEASUREMENT_INTERVAL_S)
