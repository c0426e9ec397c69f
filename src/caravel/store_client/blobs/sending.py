"""Sends blobs to one replica."""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

from caravel.protocol import blob_messages as messages
from caravel.protocol.errors import BlobTransferError, SharedBlobStorageError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_CHUNK_SIZE, KIB, MAX_BLOB_BATCH_COUNT
from caravel.protocol.tasks import BlobReceipt
from caravel.store_client.blobs.concurrency import cancel_tasks, run_pipelined
from caravel.store_client.blobs.link import BlobLink

Batch = dict[BlobId, memoryview]
"""Small blobs that together fit in one chunk. They are sent without a grant."""

MAX_BATCHED_BLOB_SIZE = 64 * KIB
# Up to this size, sending a batch is cheaper than asking whether the replica has it.
MAX_UNCONDITIONAL_BATCH_SIZE = 256 * KIB
_MAX_FRAME_DATA_SIZE = 512 * KIB
_WINDOW_PART_COUNT = 8
MAX_PAUSE_S = 0.5


class UploadHints(NamedTuple):
    result_size: int = 0  # See `UploadBlob`.
    replica_indices: Sequence[int] = ()  # The order in which to prefer the replicas' disks.
    expected_s: float = 0.0  # Given the replicas' backlogs and the writer's other uploads.
    # While this has items, the upload pauses for them, up to `MAX_PAUSE_S` in total.
    urgent_uploads: Collection[asyncio.Future[None]] = ()


NO_HINTS = UploadHints()


class BlobSource(Protocol):
    blob_id: BlobId
    blob_size: int
    result_size: int  # See `UploadBlob`.

    def get_available_size(self) -> int: ...

    async def wait_for_data(self, offset: int) -> None:
        """Return once more than `offset` bytes are available."""

    async def read_range(self, offset: int, size: int) -> memoryview:
        """Return at least one and at most `size` of the available bytes."""


class BufferSource:
    """A `BlobSource`. `is_offered` is set once its first replica knows of the upload."""

    def __init__(self, blob_id: BlobId, data: memoryview, hints: UploadHints = NO_HINTS) -> None:
        self.blob_id, self.blob_size = blob_id, len(data)
        self.result_size = hints.result_size
        self._urgent_uploads = hints.urgent_uploads
        self._remaining_pause_s = MAX_PAUSE_S
        self.data = data
        self.last_read_time = time.monotonic()
        self.is_offered = asyncio.Event()

    def get_available_size(self) -> int:
        return self.blob_size

    async def wait_for_data(self, offset: int) -> None:
        pass

    async def read_range(self, offset: int, size: int) -> memoryview:
        if not self.is_offered.is_set():
            self.is_offered.set()
            await asyncio.sleep(0)  # The relay's request would otherwise follow a whole window.
        if self._urgent_uploads and self._remaining_pause_s > 0:
            start_time = time.monotonic()
            self.last_read_time = start_time + self._remaining_pause_s  # A pause is no stall.
            await asyncio.wait(self._urgent_uploads, timeout=self._remaining_pause_s)
            self._remaining_pause_s -= time.monotonic() - start_time
        self.last_read_time = time.monotonic()
        return self.data[offset : offset + size]


UploadPart = Batch | BufferSource


@contextlib.contextmanager
def split_into_parts(
    blobs: Mapping[BlobId, bytes | memoryview], hints: UploadHints
) -> Iterator[list[UploadPart]]:
    views = {blob_id: memoryview(data) for blob_id, data in blobs.items()}
    sources: list[BufferSource] = []
    batches: list[Batch] = []
    batch_size = 0
    for blob_id, view in views.items():
        if len(view) > MAX_BATCHED_BLOB_SIZE:
            sources.append(BufferSource(blob_id, view, hints))
            continue
        batch_size += len(view)
        if not batches or batch_size > BLOB_CHUNK_SIZE or len(batches[-1]) == MAX_BLOB_BATCH_COUNT:
            batches.append({})
            batch_size = len(view)
        batches[-1][blob_id] = view
    try:
        yield [*batches, *sources]
    finally:
        # A traceback may outlive the upload, and a view in it would keep the caller's map open.
        for view in views.values():
            view.release()


def merge_receipts(receipts: set[BlobReceipt]) -> BlobReceipt:
    """Return one receipt that covers the blobs of all of one replica's `receipts`."""
    if len({(receipt.replica_index, receipt.nonce) for receipt in receipts}) != 1:
        raise BlobTransferError("a replica lost state during the upload")
    return min(receipts, key=lambda receipt: receipt.gc_epoch)


@dataclasses.dataclass
class ReplicaUpload:
    """One attempt to make blobs durable through the replica of `link`."""

    link: BlobLink
    silence_timeout_s: float
    is_sole_recipient: bool = False
    is_background: bool = False
    relay_link: BlobLink | None = None  # Its replica gets the large blobs, and sends them on.
    _receipts: set[BlobReceipt] = dataclasses.field(default_factory=set)

    async def send_parts(self, parts: list[UploadPart]) -> BlobReceipt:
        await run_pipelined(self._send_part, parts, _WINDOW_PART_COUNT)
        return merge_receipts(self._receipts)

    async def stream_blob(self, source: BlobSource) -> messages.BlobResult:
        """Send each range of `source` when the replica grants it."""
        link, upload_id = self.link, self.link.generate_upload_id()
        grants = asyncio.Queue[int]()
        await source.wait_for_data(0)
        available_size = source.get_available_size()
        body = messages.UploadBlob(
            upload_id, source.blob_id, source.blob_size, available_size, self.is_background
        )
        body.result_size = source.result_size
        body.read_token = link.read_tokens.get(source.blob_id, b"")

        async def announce_data(announced_size: int) -> None:
            while announced_size < source.blob_size:
                await source.wait_for_data(announced_size)
                announced_size = source.get_available_size()
                link.send_notice(messages.DataAvailable(upload_id, announced_size))

        async def send_granted_data() -> messages.BlobResult:
            offset, granted_size = 0, await grants.get()
            tasks.append(asyncio.create_task(announce_data(available_size)))
            while True:
                while offset >= granted_size or not grants.empty():
                    granted_size = await grants.get()
                await source.wait_for_data(offset)
                size = min(granted_size - offset, _MAX_FRAME_DATA_SIZE)
                with await source.read_range(offset, size) as data:
                    link.send_notice(messages.WriteChunk(upload_id, data))
                    offset += len(data)

        link.grant_handlers[upload_id] = grants.put_nowait
        request = asyncio.create_task(self._send_request(body))
        sender = asyncio.create_task(send_granted_data())  # It ends only with an error.
        tasks: list[asyncio.Task[object]] = [request, sender]
        try:
            await asyncio.wait([request, sender], return_when=asyncio.FIRST_COMPLETED)
            return (request if request.done() else sender).result()
        except BaseException:
            link.send_notice(messages.AbortUpload(upload_id))
            raise
        finally:
            del link.grant_handlers[upload_id]
            await cancel_tasks(tasks)

    async def _send_part(self, part: UploadPart) -> None:
        if isinstance(part, dict):
            await self._send_batch(part)
        elif self.relay_link is None:
            self._record_result(await self.stream_blob(part))
            part.is_offered.set()
        else:
            await part.is_offered.wait()
            body = messages.RelayBlob(
                part.blob_id, part.blob_size, self.link.address, part.result_size
            )
            self._record_result(await self.relay_link.send_request(body, self.silence_timeout_s))

    async def _send_batch(self, batch: Batch) -> None:
        if sum(map(len, batch.values())) > MAX_UNCONDITIONAL_BATCH_SIZE:
            tokens = {key: token for key in batch if (token := self.link.read_tokens.get(key))}
            result = await self._send_request(messages.FindBlobs(list(batch), tokens))
            saved_ids = self._record_result(result)
            batch = {blob_id: data for blob_id, data in batch.items() if blob_id not in saved_ids}
        if batch:
            self._record_result(await self._send_request(messages.WriteBlobs(batch)))

    async def _send_request(self, body: messages.RequestBody) -> messages.BlobResult:
        return await self.link.send_request(body, self.silence_timeout_s, self.is_sole_recipient)

    def _record_result(self, result: messages.BlobResult) -> set[BlobId]:
        """Return the IDs of the blobs that `result` reports as durable."""
        if isinstance(result, messages.SoleRecipientRequired):
            raise SharedBlobStorageError(f"address={self.link.address} uses object storage")
        if isinstance(result, messages.RelayFailed):
            raise self.link.record_failure(result.reason)
        if not isinstance(result, messages.BlobsSaved) or not result.blob_ids:
            return set()
        self._receipts.add(result.receipt)
        for blob_id, token in result.read_tokens.items():
            self.link.read_tokens[blob_id] = token
            self.link.read_tokens.move_to_end(blob_id)
        return set(result.blob_ids)
