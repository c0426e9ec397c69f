"""Tells a transfer that no repeat can complete from an outage of the store, which ends."""

import asyncio
import contextlib
from collections.abc import Callable

from caravel.protocol.blob_messages import Ping
from caravel.protocol.errors import BlobMissingError, CaravelError
from caravel.protocol.identifiers import BlobId, RunId, get_shard_index
from caravel.protocol.limits import MAX_EXCLUDED_WORKER_COUNT
from caravel.protocol.tasks import TaskFailure, TaskSpec
from caravel.store.blobs.client import BlobClient
from caravel.store.blobs.download import ReplicaDownload
from caravel.store.blobs.link import BlobLink

PROBE_TIMEOUT_S = 5.0


class BlobFaultError(Exception):
    def __init__(self, failure: TaskFailure) -> None:
        self.failure = failure


class BlobFaultDetector:
    """A verdict needs a shard that has answered since `period`, from before the failed attempt."""

    def __init__(
        self, blob_client: BlobClient, get_shard_period: Callable[[RunId], int | None]
    ) -> None:
        self._blob_client = blob_client
        self.get_shard_period = get_shard_period

    async def check_read(self, run_id: RunId, period: int | None, blob_id: BlobId) -> None:
        """Raise `BlobFaultError` if every replica says that it lacks the blob."""

        async def is_missing(link: BlobLink) -> bool:
            try:
                await ReplicaDownload(link, run_id, blob_id, PROBE_TIMEOUT_S).read_chunk(0)
            except CaravelError as error:
                return isinstance(error, BlobMissingError)
            return False

        if not self._is_uninterrupted(run_id, period):
            return
        links = self._blob_client.list_links(get_shard_index(run_id))
        answers = await asyncio.gather(*map(is_missing, links))
        if all(answers) and self._is_uninterrupted(run_id, period):
            message = (
                f"no replica has blob_id={blob_id.hex()}, which the task needs; restore it from a "
                "backup and retry the run, or submit the run again"
            )
            raise BlobFaultError(TaskFailure("worker_loss", "BlobLost", message))

    async def check_upload(self, spec: TaskSpec, worker_id: str, period: int | None) -> None:
        """Raise `BlobFaultError` if this worker reaches no majority, and has not said so before."""

        async def is_reachable(link: BlobLink) -> bool:
            with contextlib.suppress(CaravelError):
                await link.send_request(Ping(), PROBE_TIMEOUT_S)
                return True
            return False

        excluded_ids = spec.excluded_worker_ids
        if (
            worker_id in excluded_ids
            or len(excluded_ids) >= MAX_EXCLUDED_WORKER_COUNT
            or not self._is_uninterrupted(spec.run_id, period)
        ):
            return
        links = self._blob_client.list_links(get_shard_index(spec.run_id))
        reachable_count = sum(await asyncio.gather(*map(is_reachable, links)))
        if 2 * reachable_count <= len(links) and self._is_uninterrupted(spec.run_id, period):
            message = f"the worker reaches {reachable_count} of the shard's {len(links)} replicas"
            raise BlobFaultError(TaskFailure("worker_fault", "StoreUnreachable", message))

    def _is_uninterrupted(self, run_id: RunId, period: int | None) -> bool:
        return period is not None and period == self.get_shard_period(run_id)
