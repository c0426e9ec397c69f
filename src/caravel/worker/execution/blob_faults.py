"""Tells a transfer that no repeat can complete from an outage of the store, which ends."""

import asyncio
import contextlib
from collections.abc import Callable

from caravel.protocol.blob_messages import Ping
from caravel.protocol.blob_pins import find_blob_shard
from caravel.protocol.blob_stripes import split_blob_id
from caravel.protocol.errors import BlobMissingError, CaravelError
from caravel.protocol.identifiers import BlobId, RunId, get_shard_index
from caravel.protocol.limits import MAX_EXCLUDED_WORKER_COUNT
from caravel.protocol.tasks import STORE_UNREACHABLE_TYPE_NAME, AttemptFailure, TaskSpec
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.download import ReplicaDownload
from caravel.store_client.blobs.link import BlobLink

PROBE_TIMEOUT_S = 5.0


class BlobFaultError(Exception):
    def __init__(self, failure: AttemptFailure) -> None:
        self.failure = failure


def may_report_upload_fault(
    spec: TaskSpec, worker_id: str, has_peers: bool, attempt_index: int
) -> bool:
    """Return whether the failure of upload attempt `attempt_index` may move the task.

    Each repeated report needs one more attempt, whose timeout doubles. So an upload still ends if
    every worker's link is only slow.
    """
    excluded_ids = spec.excluded_worker_ids
    if worker_id not in excluded_ids and len(excluded_ids) < MAX_EXCLUDED_WORKER_COUNT:
        return True
    return has_peers and attempt_index >= spec.repeated_upload_fault_count


class BlobFaultDetector:
    """A verdict needs a shard that has answered since `period`, from before the failed attempt."""

    def __init__(
        self, blob_client: BlobClient, get_shard_period: Callable[[RunId], int | None]
    ) -> None:
        self._blob_client = blob_client
        self.get_shard_period = get_shard_period

    async def check_read(self, run_id: RunId, period: int | None, blob_id: BlobId) -> None:
        """Raise `BlobFaultError` if every replica says that it lacks the blob, or one stripe."""
        for stripe_id in split_blob_id(blob_id):
            await self._check_blob(run_id, period, stripe_id)

    async def _check_blob(self, run_id: RunId, period: int | None, blob_id: BlobId) -> None:
        async def is_missing(link: BlobLink) -> bool:
            try:
                await ReplicaDownload(link, run_id, blob_id, PROBE_TIMEOUT_S).read_chunk(0)
            except CaravelError as error:
                return isinstance(error, BlobMissingError)
            return False

        if not self._is_uninterrupted(run_id, period):
            return
        links = self._blob_client.list_links(find_blob_shard(run_id, blob_id))
        answers = await asyncio.gather(*map(is_missing, links))
        if answers and all(answers) and self._is_uninterrupted(run_id, period):
            message = (
                f"no replica has blob_id={blob_id.hex()}, which the task needs; restore it from a "
                "backup and retry the run, or submit the run again"
            )
            raise BlobFaultError(AttemptFailure("worker_loss", "BlobLost", message))

    async def check_upload(self, run_id: RunId, period: int | None) -> None:
        """Raise `BlobFaultError` if this worker reaches no majority of the shard's replicas."""

        async def is_reachable(link: BlobLink) -> bool:
            with contextlib.suppress(CaravelError):
                await link.send_request(Ping(), PROBE_TIMEOUT_S)
                return True
            return False

        if not self._is_uninterrupted(run_id, period):
            return
        links = self._blob_client.list_links(get_shard_index(run_id))
        reachable_count = sum(await asyncio.gather(*map(is_reachable, links)))
        if 2 * reachable_count <= len(links) and self._is_uninterrupted(run_id, period):
            message = f"the worker reaches {reachable_count} of the shard's {len(links)} replicas"
            raise BlobFaultError(
                AttemptFailure("worker_fault", STORE_UNREACHABLE_TYPE_NAME, message)
            )

    def _is_uninterrupted(self, run_id: RunId, period: int | None) -> bool:
        return period is not None and period == self.get_shard_period(run_id)
