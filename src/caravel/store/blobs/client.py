"""Uploads blobs to a majority of a shard's replicas, and reads them from any replica."""

import asyncio
import contextlib
import dataclasses
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from caravel.protocol.errors import (
    BlobTransferError,
    ClusterUnavailableError,
    SharedBlobStorageError,
)
from caravel.protocol.identifiers import BlobId, RunId, get_shard_index
from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.concurrency import cancel_tasks
from caravel.store.blobs.link import MAX_SILENCE_S, REJECTION_ERRORS, BlobLink, LinkPool
from caravel.store.blobs.transfers import (
    MAX_UNCONDITIONAL_BATCH_SIZE,
    Batch,
    ReplicaDownload,
    ReplicaUpload,
    split_into_batches,
)
from caravel.transport.credentials import Credentials

ResultT = TypeVar("ResultT")

_Failures = dict[int, str]
"""The latest error of each replica index."""

_INITIAL_SILENCE_TIMEOUT_S = 0.5
_INITIAL_RETRY_DELAY_S = 0.01
_MAX_RETRY_DELAY_S = 1.0
_STRAGGLER_TIMEOUT_S = 0.5
_MAX_GROUPED_UPLOAD_SIZE = MAX_UNCONDITIONAL_BATCH_SIZE // 4


@dataclasses.dataclass(slots=True)
class _UploadGroup:
    """Small uploads of one event loop iteration, which share one request per replica."""

    task: asyncio.Task[list[BlobReceipt]]
    blobs: dict[BlobId, bytes]
    failures: _Failures
    size: int = 0
    caller_count: int = 0


class BlobClient:
    """Keeps at most one connection per replica. Its owner updates `shards` in place."""

    def __init__(self, shards: list[list[str]], credentials: Credentials) -> None:
        self._shards = shards
        self._links = LinkPool(credentials)
        self._uses_object_storage = False
        self._open_groups: dict[int, _UploadGroup] = {}  # By shard index.
        # Clients prefer different replicas, which spreads reads with one connection per shard.
        self._replica_offset = random.getrandbits(16)

    async def upload_blobs(
        self, shard_index: int, blobs: Mapping[BlobId, bytes | memoryview], timeout_s: float | None
    ) -> list[BlobReceipt]:
        """Make `blobs` durable. The caller may reuse its buffers once this returns or raises."""
        if not blobs:
            return []
        operation = f"uploading blob_count={len(blobs)} to {shard_index=}"
        size = sum(map(len, blobs.values()))
        if size > _MAX_GROUPED_UPLOAD_SIZE:
            async with _limit_duration(operation, timeout_s, {}) as failures:
                return await self._upload_blobs(shard_index, blobs, failures)
        group = self._open_groups.get(shard_index)
        if group is None or group.size + size > MAX_UNCONDITIONAL_BATCH_SIZE:
            group = self._open_group(shard_index)
        group.blobs.update((blob_id, bytes(data)) for blob_id, data in blobs.items())
        group.size += size
        group.caller_count += 1
        try:
            async with _limit_duration(operation, timeout_s, group.failures):
                return await asyncio.shield(group.task)
        finally:
            group.caller_count -= 1
            if group.caller_count == 0:
                group.task.cancel()

    async def read_blob(
        self,
        run_id: RunId,
        blob_id: BlobId,
        timeout_s: float | None,
        allocate: Callable[[int], memoryview] | None = None,
        semaphore: asyncio.Semaphore | None = None,
        read_token: bytes = b"",
    ) -> memoryview:
        """Return the verified content of a stored blob, or of an inline blob of the run's plan.

        `allocate(size)` supplies the buffer. It is called again when a read restarts.
        `semaphore` is held per attempt, so a blob that no replica has blocks no other read.
        """

        async def download_blob(link: BlobLink, silence_timeout_s: float) -> memoryview:
            async with semaphore or contextlib.nullcontext():
                download = ReplicaDownload(link, run_id, blob_id, silence_timeout_s, read_token)
                return await download.read_blob(allocate)

        shard_index = get_shard_index(run_id)
        operation = f"reading blob_id={blob_id.hex()} of run_id={run_id}"
        async with _limit_duration(operation, timeout_s, {}) as failures:
            indices = self._order_replicas(shard_index)
            return await self._retry_transfer(shard_index, indices, download_blob, failures)

    def close(self) -> None:
        self._links.close()

    def _open_group(self, shard_index: int) -> _UploadGroup:
        blobs: dict[BlobId, bytes] = {}
        failures: _Failures = {}
        # Callbacks run in order, so the group closes before its task starts or any caller resumes.
        asyncio.get_running_loop().call_soon(self._open_groups.pop, shard_index, None)
        task = asyncio.create_task(self._upload_blobs(shard_index, blobs, failures))
        self._open_groups[shard_index] = _UploadGroup(task, blobs, failures)
        return self._open_groups[shard_index]

    async def _upload_blobs(
        self, shard_index: int, blobs: Mapping[BlobId, bytes | memoryview], failures: _Failures
    ) -> list[BlobReceipt]:
        with split_into_batches(blobs) as batches:
            if not self._uses_object_storage:
                with contextlib.suppress(SharedBlobStorageError):
                    return await self._upload_to_majority(shard_index, batches, failures)
                self._uses_object_storage = True
            return [await self._upload_to_any(shard_index, batches, failures)]

    async def _upload_to_any(
        self, shard_index: int, batches: list[Batch], failures: _Failures
    ) -> BlobReceipt:
        def upload_batches(link: BlobLink, silence_timeout_s: float) -> Awaitable[BlobReceipt]:
            upload = ReplicaUpload(link, silence_timeout_s, is_sole_recipient=True)
            return upload.send_batches(batches)

        # A replica that lags behind the log issues stale receipts, so a repeat must try others.
        indices = self._order_replicas(shard_index, random.getrandbits(16))
        return await self._retry_transfer(shard_index, indices, upload_batches, failures)

    async def _upload_to_majority(
        self, shard_index: int, batches: list[Batch], failures: _Failures
    ) -> list[BlobReceipt]:
        def upload_batches(link: BlobLink, _: float) -> Awaitable[BlobReceipt]:
            # All replicas are tried at once, so an early timeout would only discard progress.
            return ReplicaUpload(link, MAX_SILENCE_S, is_sole_recipient=False).send_batches(batches)

        tasks = [
            asyncio.create_task(
                self._retry_transfer(shard_index, [index], upload_batches, failures)
            )
            for index in self._order_replicas(shard_index)
        ]
        try:
            return await _collect_receipts(tasks)
        finally:
            # A replica that has not received everything fetches the blobs once they are referenced.
            await cancel_tasks(tasks)

    async def _retry_transfer(
        self,
        shard_index: int,
        replica_indices: Sequence[int],
        transfer: Callable[[BlobLink, float], Awaitable[ResultT]],
        failures: _Failures,
    ) -> ResultT:
        """Call `transfer(link, silence_timeout_s)` on each replica in turn until it succeeds."""
        silence_timeout_s = _INITIAL_SILENCE_TIMEOUT_S
        delay_s = _INITIAL_RETRY_DELAY_S
        while True:
            rejection_count = 0
            for index in replica_indices:
                try:
                    result = await transfer(self._get_link(shard_index, index), silence_timeout_s)
                except BlobTransferError as error:
                    failures[index] = str(error)
                except REJECTION_ERRORS as error:
                    failures[index] = str(error)
                    rejection_count += 1
                    if rejection_count == len(replica_indices):
                        raise
                else:
                    failures.pop(index, None)
                    return result
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
            delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
            silence_timeout_s = min(2 * silence_timeout_s, MAX_SILENCE_S)

    def _order_replicas(self, shard_index: int, rotation: int = 0) -> list[int]:
        if shard_index >= len(self._shards):
            raise ClusterUnavailableError(
                f"{shard_index=} is not yet in the shard map of shard_count={len(self._shards)}"
            )
        count = len(self._shards[shard_index])
        indices = [(self._replica_offset + rotation + index) % count for index in range(count)]
        return sorted(indices, key=lambda index: self._get_link(shard_index, index).is_suspected)

    def _get_link(self, shard_index: int, replica_index: int) -> BlobLink:
        address = self._shards[shard_index][replica_index]
        return self._links.get_link(shard_index, replica_index, address)


async def _collect_receipts(tasks: list[asyncio.Task[BlobReceipt]]) -> list[BlobReceipt]:
    """Wait for the receipts of a majority of `tasks`."""
    majority_count = len(tasks) // 2 + 1
    pending = set(tasks)
    receipts: list[BlobReceipt] = []
    while pending:
        timeout_s = None
        if len(receipts) >= majority_count:
            epochs = [receipt.gc_epoch for receipt in receipts]
            if epochs.count(max(epochs)) >= majority_count:
                break
            # A fast replica that lags behind the log would make every attempt's receipts stale.
            timeout_s = _STRAGGLER_TIMEOUT_S
        done, pending = await asyncio.wait(
            pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
        )
        if not done:
            break
        errors = [error for task in done if (error := task.exception())]
        receipts += [task.result() for task in done if not task.exception()]
        for error in errors:
            is_majority_possible = len(receipts) + len(pending) >= majority_count
            if isinstance(error, SharedBlobStorageError) or not is_majority_possible:
                raise error
    return receipts


@contextlib.asynccontextmanager
async def _limit_duration(
    operation: str, timeout_s: float | None, failures: _Failures
) -> AsyncIterator[_Failures]:
    try:
        async with asyncio.timeout(timeout_s):
            yield failures
    except TimeoutError:
        reasons = "".join(f"; {reason}" for reason in failures.values())
        raise ClusterUnavailableError(
            f"{operation} did not finish within timeout_s={timeout_s:.3g}{reasons}"
        ) from None
