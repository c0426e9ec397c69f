"""Uploads blobs to a majority of a shard's replicas, and reads them from any replica."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, TypeVar

from caravel.protocol.blob_messages import RequestCollection
from caravel.protocol.blob_pins import find_blob_shard, is_pin_id
from caravel.protocol.blob_stripes import list_stripes, split_blob_id
from caravel.protocol.errors import (
    BlobTransferError,
    ClusterUnavailableError,
    SharedBlobStorageError,
)
from caravel.protocol.identifiers import BlobId, RunId, is_content_blob, is_output_blob
from caravel.protocol.limits import MAX_DIRECT_BUCKET_UPLOAD_SIZE
from caravel.protocol.tasks import BlobReceipt
from caravel.store_client.blobs.concurrency import run_pipelined
from caravel.store_client.blobs.download import Allocator, ReplicaDownload
from caravel.store_client.blobs.equal_uploads import EqualUploads
from caravel.store_client.blobs.link import MAX_SILENCE_S, REJECTION_ERRORS, BlobLink, LinkPool
from caravel.store_client.blobs.majority_upload import MAX_UNRELAYED_SIZE, Lag, MajorityUpload
from caravel.store_client.blobs.read_window import ReadWindow
from caravel.store_client.blobs.sending import (
    MAX_BATCHED_BLOB_SIZE,
    MAX_UNCONDITIONAL_BATCH_SIZE,
    NO_HINTS,
    BufferSource,
    ReplicaUpload,
    UploadHints,
    UploadPart,
    merge_receipts,
    split_into_parts,
)
from caravel.store_client.blobs.striped_download import read_stripes
from caravel.transport.credentials import Credentials

if TYPE_CHECKING:
    from caravel.store_client.blobs.direct_upload import DirectUploader

ResultT = TypeVar("ResultT")

_Failures = dict[int, str]
"""The latest error of each replica index."""

_random = random.SystemRandom()  # A draw from the global generator would change a seeded program.

_INITIAL_SILENCE_TIMEOUT_S = 0.5
_INITIAL_RETRY_DELAY_S = 0.01
_MAX_RETRY_DELAY_S = 1.0
_FULL_DISK_POLL_INTERVAL_S = 0.1
_BUCKET_WINDOW_PART_COUNT = 8
_MAX_LAG_COUNT = 4096
_MAX_READ_TOKEN_COUNT = 100_000  # A blob whose token was dropped is uploaded again.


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
        self._streaming_size = 0  # Of all unfinished uploads, which share this machine's link.
        self._is_node = credentials.principal.role == "node"
        # A batch that waits here costs nothing if its caller times out, unlike one that was sent.
        self._bucket_batch_slots = defaultdict[int, asyncio.Semaphore](  # By shard index.
            lambda: asyncio.Semaphore(_BUCKET_WINDOW_PART_COUNT)
        )
        self._saved_part_counts = Counter[int]()  # In a bucket, by shard index.
        self._lags: dict[BlobId, Lag] = {}  # By the first blob of an upload.
        self._equal_uploads = EqualUploads()
        self._read_window = ReadWindow()
        self.change_literal_replicas = self._equal_uploads.change_replicas
        self._open_groups: dict[int, _UploadGroup] = {}  # By shard index.
        # Clients prefer different replicas, which spreads reads with one connection per shard.
        self._replica_offset = _random.getrandbits(16)

    async def upload_blobs(
        self,
        shard_index: int,
        blobs: Mapping[BlobId, bytes | memoryview],
        timeout_s: float | None,
        waits_for_queue: bool = False,
        hints: UploadHints = NO_HINTS,
    ) -> list[BlobReceipt]:
        """Make `blobs` durable. The caller may reuse its buffers once this returns or raises.

        With `waits_for_queue`, small blobs do not time out while the bucket accepts earlier ones.
        """
        if not blobs:
            return []
        operation = f"uploading blob_count={len(blobs)} to {shard_index=}"
        size = sum(map(len, blobs.values()))
        if size > MAX_BATCHED_BLOB_SIZE:
            async with (
                _limit_duration(operation, timeout_s, {}) as failures,
                self._equal_uploads.follow_first_upload(shard_index, blobs),
            ):
                return await self._upload_blobs(shard_index, blobs, failures, hints)
        group = self._open_groups.get(shard_index)
        if group is None or group.size + size > MAX_UNCONDITIONAL_BATCH_SIZE:
            group = self._open_group(shard_index)
        group.blobs.update((blob_id, bytes(data)) for blob_id, data in blobs.items())
        group.size += size
        group.caller_count += 1
        try:
            while True:
                saved_count = self._saved_part_counts[shard_index]
                try:
                    async with _limit_duration(operation, timeout_s, group.failures):
                        return await asyncio.shield(group.task)
                except ClusterUnavailableError:
                    has_advanced = saved_count != self._saved_part_counts[shard_index]
                    if not (waits_for_queue and has_advanced) or group.task.done():
                        raise
        finally:
            group.caller_count -= 1
            if group.caller_count == 0:
                group.task.cancel()

    def list_read_tokens(self, blob_ids: Iterable[BlobId]) -> list[bytes]:
        """Return the proofs that this user has uploaded `blob_ids`. Other roles have none."""
        tokens = self._links.read_tokens
        listed_tokens = [tokens.get(blob_id, b"") for blob_id in blob_ids] if tokens else []
        while len(tokens) > _MAX_READ_TOKEN_COUNT + len(listed_tokens):
            tokens.popitem(last=False)
        return listed_tokens

    def prepare_upload(self, shard_index: int) -> None:
        """Start to connect to the replicas of the next upload, which saves it three round trips."""
        with contextlib.suppress(ClusterUnavailableError):
            indices = self._order_replicas(shard_index)
            for index in indices[: len(indices) // 2 + 1]:
                self._get_link(shard_index, index).start_connecting()

    def abandon_upload(self, shard_index: int, blob_id: BlobId) -> None:
        """Ask the shard to delete the blob now if it is unreferenced. The request may be lost."""
        with contextlib.suppress(ClusterUnavailableError):
            for link in self.list_links(shard_index):
                link.send_notice(RequestCollection([blob_id]))

    async def read_blob(
        self,
        run_id: RunId,
        blob_id: BlobId,
        timeout_s: float | None,
        allocate: Allocator | None = None,
        semaphore: asyncio.Semaphore | None = None,
        read_token: bytes = b"",
    ) -> memoryview:
        """Return the verified content of a stored blob, or of an inline blob of the run's plan.

        `allocate(size)` supplies the buffer. It is called again when a read restarts.
        `semaphore` is held per attempt, so a blob that no replica has blocks no other read.
        """
        read_single_blob = functools.partial(self._read_single_blob, run_id, timeout_s, semaphore)
        if stripes := list_stripes(blob_id):
            return await read_stripes(stripes, read_single_blob, allocate, read_token)
        return await read_single_blob(blob_id, allocate, read_token)

    async def _read_single_blob(
        self,
        run_id: RunId,
        timeout_s: float | None,
        semaphore: asyncio.Semaphore | None,
        blob_id: BlobId,
        allocate: Allocator | None,
        read_token: bytes,
    ) -> memoryview:
        async def download_blob(link: BlobLink, silence_timeout_s: float) -> memoryview:
            download = ReplicaDownload(link, run_id, blob_id, silence_timeout_s, read_token)
            download.list_links = functools.partial(self.list_links, shard_index)
            if is_pin_id(blob_id):
                await link.connect(silence_timeout_s)  # A handshake needs no slot of the window.
                download.reserve_link = functools.partial(
                    self._read_window.reserve_chunk, run_id, itertools.count()
                )
            async with semaphore or contextlib.nullcontext():
                return await download.read_blob(allocate)

        shard_index = find_blob_shard(run_id, blob_id)
        operation = f"reading blob_id={blob_id.hex()} of run_id={run_id}"
        async with _limit_duration(operation, timeout_s, {}) as failures:
            # The tiles of one map come from all replicas.
            indices = self._order_replicas(
                shard_index, 0 if is_content_blob(blob_id) else blob_id[1]
            )
            return await self._retry_transfer(shard_index, indices, download_blob, failures)

    async def read_first_chunk(
        self, run_id: RunId, blob_id: BlobId, timeout_s: float, read_token: bytes
    ) -> bytes:
        """Return up to `BLOB_CHUNK_SIZE` bytes, which no digest verifies."""
        blob_id = split_blob_id(blob_id)[0]

        async def download_chunk(link: BlobLink, silence_timeout_s: float) -> bytes:
            download = ReplicaDownload(link, run_id, blob_id, silence_timeout_s, read_token)
            return bytes((await download.read_chunk(0)).data)

        shard_index = find_blob_shard(run_id, blob_id)
        operation = f"reading blob_id={blob_id.hex()} of run_id={run_id}"
        async with _limit_duration(operation, timeout_s, {}) as failures:
            indices = self._order_replicas(shard_index)
            return await self._retry_transfer(shard_index, indices, download_chunk, failures)

    async def wait_until_full(self, shard_index: int) -> None:
        """Return once a majority has refused an upload for lack of space since this call."""
        counts = {link: link.full_disk_count for link in self.list_links(shard_index)}
        while 2 * sum(link.full_disk_count > x for link, x in counts.items()) <= len(counts):
            await asyncio.sleep(_FULL_DISK_POLL_INTERVAL_S)

    def list_links(self, shard_index: int) -> list[BlobLink]:
        """Return no links for a shard that is not yet in the shard map."""
        replica_count = len(self._shards[shard_index]) if shard_index < len(self._shards) else 0
        return [self._get_link(shard_index, index) for index in range(replica_count)]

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
        self,
        shard_index: int,
        blobs: Mapping[BlobId, bytes | memoryview],
        failures: _Failures,
        hints: UploadHints = NO_HINTS,
    ) -> list[BlobReceipt]:
        with split_into_parts(blobs, hints) as parts:
            if not self._uses_object_storage:
                with contextlib.suppress(SharedBlobStorageError):
                    return await self._upload_to_majority(shard_index, parts, failures, hints)
                self._uses_object_storage = True
            return [await self._upload_to_bucket(shard_index, parts, failures)]

    async def _upload_to_bucket(
        self, shard_index: int, parts: list[UploadPart], failures: _Failures
    ) -> BlobReceipt:
        """Repeat each part on its own, so that no error discards the parts that are saved."""
        # A replica that lags behind the log issues stale receipts, so a repeat must try others.
        rotation = _random.getrandbits(16)
        receipts: set[BlobReceipt] = set()

        async def upload_part(part: UploadPart) -> None:
            is_batch = isinstance(part, dict)
            async with (
                self._bucket_batch_slots[shard_index] if is_batch else contextlib.nullcontext()
            ):
                indices = self._order_replicas(shard_index, rotation)
                send_part = functools.partial(self._send_part_to_bucket, part)
                receipts.add(await self._retry_transfer(shard_index, indices, send_part, failures))
            self._saved_part_counts[shard_index] += 1

        await run_pipelined(upload_part, parts, _BUCKET_WINDOW_PART_COUNT)
        return merge_receipts(receipts)

    async def _send_part_to_bucket(
        self, part: UploadPart, link: BlobLink, silence_timeout_s: float
    ) -> BlobReceipt:
        if (
            self._is_node
            and isinstance(part, BufferSource)
            and is_output_blob(part.blob_id)
            and part.blob_size <= MAX_DIRECT_BUCKET_UPLOAD_SIZE
        ):
            return await self._direct_uploader.upload_output(part, link, silence_timeout_s)
        upload = ReplicaUpload(link, silence_timeout_s, is_sole_recipient=True)
        return await upload.send_parts([part])

    @functools.cached_property
    def _direct_uploader(self) -> "DirectUploader":
        # Imported here because most clusters need no HTTP client.
        from caravel.store_client.blobs.direct_upload import DirectUploader

        return DirectUploader()

    async def _upload_to_majority(
        self,
        shard_index: int,
        parts: list[UploadPart],
        failures: _Failures,
        hints: UploadHints,
    ) -> list[BlobReceipt]:
        def retry_upload(
            index: int, upload: Callable[[BlobLink], Awaitable[BlobReceipt]]
        ) -> Awaitable[BlobReceipt]:
            return self._retry_transfer(
                shard_index, [index], lambda link, _: upload(link), failures
            )

        # A fixed order reuses connections. Another one spreads large blobs.
        size = sum(part.blob_size for part in parts if isinstance(part, BufferSource))
        competing_size = max(self._streaming_size + size, hints.result_size)
        is_relayed = size > 0 and competing_size > MAX_UNRELAYED_SIZE
        rotation = self._equal_uploads.select_rotation(parts) if is_relayed else 0
        indices = hints.replica_indices or self._order_replicas(shard_index, rotation)
        links = {index: self._get_link(shard_index, index) for index in indices}
        self._streaming_size += size
        upload = MajorityUpload(links, parts, retry_upload)
        key = next(iter(parts[0])) if isinstance(parts[0], dict) else parts[0].blob_id
        upload.expected_s = hints.expected_s
        upload.previous_lag = self._lags.pop(key, None)
        try:
            return await upload.collect_receipts(is_relayed)
        finally:
            self._streaming_size -= size
            if upload.lag is not None:
                if len(self._lags) >= _MAX_LAG_COUNT:
                    self._lags.clear()
                self._lags[key] = upload.lag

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
            await asyncio.sleep(delay_s * _random.uniform(0.5, 1.5))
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
        if replica_index >= len(self._shards[shard_index]):
            raise BlobTransferError(f"{replica_index=} has left the shard map")
        address = self._shards[shard_index][replica_index]
        return self._links.get_link(shard_index, replica_index, address)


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
