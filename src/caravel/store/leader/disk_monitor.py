"""The free space on the disks of a shard's replicas."""

import asyncio
import contextlib
import dataclasses
import shutil
import time
from collections.abc import Callable, Sized
from pathlib import Path

from caravel.protocol.blob_messages import DiskSpace, MeasureDisk
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import (
    DIGEST_SIZE,
    RunId,
    build_output_blob_id,
    get_blob_namespace,
)
from caravel.protocol.limits import MIB, MIN_FREE_COMMIT_DISK_SIZE
from caravel.store.leader.admission import get_min_free_size
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.link import BlobLink
from caravel.transport.credentials import Credentials

MEASUREMENT_INTERVAL_S = 0.2
MEASUREMENT_TIMEOUT_S = 1.0
MAX_REPORTED_AGE_S = 10.0  # `on_measurement` omits a replica that has been silent for longer.
# Each log byte since a measurement counts this many times, because the replica's history and
# snapshots take space concurrently. The log therefore grows in ever smaller steps near the limit.
UNMEASURED_LOG_FACTOR = 8
MAX_UNMEASURED_LOG_SIZE = 1 * MIB  # In a term, before a majority's first requests have ended.


def _get_commit_reserve_size(total_size: int) -> int:
    return min(MIN_FREE_COMMIT_DISK_SIZE, total_size // 32)


def _get_low_free_size(total_size: int) -> int:
    """While a majority has less, one replica without its commit reserve holds back the commits."""
    return 3 * _get_commit_reserve_size(total_size)


@dataclasses.dataclass(slots=True)
class _Measurement:
    disk: DiskSpace | None = None  # A replica that does not answer keeps its last one.
    log_size: int = 0  # Of the entries that were proposed in this term before its request.
    is_current: bool = False  # Whether the last request was answered.
    measured_at: float = dataclasses.field(default_factory=time.monotonic)


class DiskMonitor:
    """`pending_size` is what each replica has yet to write, such as the history's backlog."""

    def __init__(
        self,
        directory: Path,
        shard_index: int,
        get_shards: Callable[[], list[list[str]]],
        credentials: Credentials,
        get_log_size: Callable[[], int],
        on_measurement: Callable[[list[DiskSpace]], None],
    ) -> None:
        self._directory = directory
        self._get_log_size = get_log_size
        self._on_measurement = on_measurement
        self._measurements: dict[BlobLink, _Measurement] = {}
        self._links: list[BlobLink] = []  # By replica index.
        self._task = asyncio.create_task(self._measure_disks(shard_index, get_shards, credentials))

    def is_own_disk_full(self, pending_size: int) -> bool:
        with contextlib.suppress(OSError):  # The health check reports a missing directory.
            disk = shutil.disk_usage(self._directory)
            return disk.free - pending_size < _get_commit_reserve_size(disk.total)
        return False

    def is_majority_full(self, pending_size: int) -> bool:
        """Return whether a majority lacked the space for commits at its last measurement."""
        return self._is_majority(self._list_replicas_below(_get_commit_reserve_size, pending_size))

    def must_hold_commits(self, pending_size: int) -> bool:
        """Return whether further commits could fill a disk that the shard needs."""
        full_indices, low_indices = (
            self._list_replicas_below(get_limit, pending_size, UNMEASURED_LOG_FACTOR)
            for get_limit in (_get_commit_reserve_size, _get_low_free_size)
        )
        if self._is_majority(full_indices):
            return True
        # Equal disks differ by a history transaction or a snapshot, so one of them fills first.
        # The shard also needs a full replica in place of a silent one.
        silent_indices = set(self._list_silent_replicas())
        if self._is_majority(silent_indices.union(low_indices)):
            return not silent_indices.issuperset(full_indices)
        unmeasured_links = [link for link in self._links if link not in self._measurements]
        is_unmeasured = self._is_majority(unmeasured_links)
        return is_unmeasured and self._get_log_size() > MAX_UNMEASURED_LOG_SIZE

    def is_refusing_uploads(self, run_id: RunId) -> bool:
        namespace = get_blob_namespace(build_output_blob_id(run_id, bytes(DIGEST_SIZE)))
        disks = (item.disk for item in self._measurements.values() if item.is_current)
        return self._is_majority(
            [disk for disk in disks if disk and namespace in disk.refused_namespaces]
        )

    def list_unfit_replicas(self, pending_size: int) -> list[list[int]]:
        """Return shrinking lists of the replica indices that a leadership transfer should avoid."""
        silent_indices = self._list_silent_replicas()
        return [
            self._list_replicas_below(get_min_free_size, pending_size) + silent_indices,
            self._list_replicas_below(_get_commit_reserve_size, pending_size) + silent_indices,
            silent_indices,
            [],
        ]

    def close(self) -> None:
        self._task.cancel()

    def _is_majority(self, replicas: Sized) -> bool:
        return 2 * len(replicas) > len(self._links)

    def _list_silent_replicas(self) -> list[int]:
        measurements = enumerate(map(self._measurements.get, self._links))
        return [index for index, item in measurements if item is not None and not item.is_current]

    def _list_replicas_below(
        self, get_min_size: Callable[[int], int], pending_size: int, log_factor: int = 0
    ) -> list[int]:
        """Return the indices of those with less free space than `get_min_size(total_size)`."""
        indices = []
        for index, measurement in enumerate(map(self._measurements.get, self._links)):
            if measurement is not None and (disk := measurement.disk) is not None:
                unmeasured_size = self._get_log_size() - measurement.log_size
                free_size = disk.free_size - pending_size - log_factor * unmeasured_size
                if free_size < get_min_size(disk.total_size):
                    indices.append(index)
        return indices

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
                self._measurements = {link: self._measurements[link] for link in links}
                min_time = time.monotonic() - MAX_REPORTED_AGE_S
                disks = (
                    item.disk
                    for item in self._measurements.values()
                    if item.is_current or item.measured_at > min_time
                )
                self._on_measurement([disk for disk in disks if disk is not None])
                await asyncio.sleep(MEASUREMENT_INTERVAL_S)

    async def _measure_disk(self, link: BlobLink) -> None:
        log_size = self._get_log_size()
        with contextlib.suppress(CaravelError):
            disk = await link.send_request(MeasureDisk(), MEASUREMENT_TIMEOUT_S)
            if isinstance(disk, DiskSpace):
                self._measurements[link] = _Measurement(disk, log_size, is_current=True)
                return
        self._measurements.setdefault(link, _Measurement()).is_current = False
