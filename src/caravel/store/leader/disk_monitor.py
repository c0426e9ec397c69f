"""The free space on the disks of a shard's replicas."""

import asyncio
import contextlib
import shutil
from collections.abc import Callable
from pathlib import Path

from caravel.protocol.blob_messages import DiskSpace, MeasureDisk
from caravel.protocol.errors import CaravelError
from caravel.protocol.limits import MIN_FREE_COMMIT_DISK_SIZE
from caravel.store.blobs.client import BlobClient
from caravel.store.blobs.link import BlobLink
from caravel.store.leader.admission import get_min_free_size
from caravel.transport.credentials import Credentials

MEASUREMENT_INTERVAL_S = 0.2
MEASUREMENT_TIMEOUT_S = 1.0


def _lacks_commit_space(free_size: int, total_size: int) -> bool:
    return free_size < min(MIN_FREE_COMMIT_DISK_SIZE, total_size // 32)


class DiskMonitor:
    """A replica that does not answer keeps its last measurement."""

    def __init__(
        self,
        directory: Path,
        shard_index: int,
        get_shards: Callable[[], list[list[str]]],
        credentials: Credentials,
        on_measurement: Callable[[list[DiskSpace]], None],
    ) -> None:
        self._directory = directory
        self._on_measurement = on_measurement
        self._disks: dict[BlobLink, DiskSpace] = {}
        self._links: list[BlobLink] = []  # By replica index.
        self._task = asyncio.create_task(self._measure_disks(shard_index, get_shards, credentials))

    def is_own_disk_full(self, unwritten_size: int) -> bool:
        with contextlib.suppress(OSError):  # The health check reports a missing directory.
            disk = shutil.disk_usage(self._directory)
            return _lacks_commit_space(disk.free - unwritten_size, disk.total)
        return False

    def is_majority_full(self, unwritten_size: int) -> bool:
        _, holding_indices = self.list_full_replicas(unwritten_size)
        return 2 * len(holding_indices) > len(self._links)

    def list_full_replicas(self, unwritten_size: int) -> tuple[list[int], list[int]]:
        """Return the indices of those that would refuse runs, and that would hold back commits."""
        refusing_indices, holding_indices = [], []
        for index, link in enumerate(self._links):
            if (disk := self._disks.get(link)) is not None:
                free_size = disk.free_size - unwritten_size
                if free_size < get_min_free_size(disk.total_size):
                    refusing_indices.append(index)
                if _lacks_commit_space(free_size, disk.total_size):
                    holding_indices.append(index)
        return refusing_indices, holding_indices

    def close(self) -> None:
        self._task.cancel()

    async def _measure_disks(
        self, shard_index: int, get_shards: Callable[[], list[list[str]]], credentials: Credentials
    ) -> None:
        shards: list[list[str]] = []
        with contextlib.closing(BlobClient(shards, credentials)) as blob_client:
            while True:
                shards[:] = get_shards()
                links = blob_client.list_links(shard_index) if shard_index < len(shards) else []
                self._links = links
                await asyncio.gather(*map(self._measure_disk, links))
                self._disks = {link: self._disks[link] for link in links if link in self._disks}
                self._on_measurement(list(self._disks.values()))
                await asyncio.sleep(MEASUREMENT_INTERVAL_S)

    async def _measure_disk(self, link: BlobLink) -> None:
        with contextlib.suppress(CaravelError):
            disk = await link.send_request(MeasureDisk(), MEASUREMENT_TIMEOUT_S)
            if isinstance(disk, DiskSpace):
                self._disks[link] = disk
