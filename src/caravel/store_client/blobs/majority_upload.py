"""Makes blobs durable on a majority of a shard's disks."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from caravel.protocol.blob_messages import Ping
from caravel.protocol.errors import BlobTransferError, SharedBlobStorageError
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MIB
from caravel.protocol.tasks import BlobReceipt
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.store_client.blobs.link import MAX_SILENCE_S, REJECTION_ERRORS, BlobLink
from caravel.store_client.blobs.read_monitor import MIN_SPEEDUP
from caravel.store_client.blobs.sending import BufferSource, ReplicaUpload, UploadPart

# Calls its second argument with the link of a replica index until that succeeds.
Retrier = Callable[[int, Callable[[BlobLink], Awaitable[BlobReceipt]]], Awaitable[BlobReceipt]]

HEDGE_DELAY_S = 0.3
# Up to this size, a second copy on the writer's link takes less time than a relay's round trips.
MAX_UNRELAYED_SIZE = 4 * MIB
_MIN_EXPECTED_RATE = 40e6
_PING_INTERVAL_S = 0.15
_STRAGGLER_TIMEOUT_S = 0.5
_RATE_INTERVAL_S = 0.15
_MIN_REMAINING_S = 1.0


class Lag(NamedTuple):
    """The oldest GC epoch among an upload's receipts, and how long it waited for a newer one."""

    gc_epoch: int
    timeout_s: float


class MajorityUpload:
    """The first majority of `links` gets the streamed blobs, the large ones through one relay.

    The other replicas copy them once they are referenced. If the upload stalls, they get them
    at the lowest priority. If they finish first even so, or if a replica fails, is silent
    or trickles, the writer sends to every replica itself.
    """

    def __init__(self, links: dict[int, BlobLink], parts: list[UploadPart], retry: Retrier) -> None:
        self.previous_lag: Lag | None = None  # Of an earlier upload of the same blobs.
        self.expected_s = 0.0  # See `UploadHints`.
        self.lag: Lag | None = None  # Set if the receipts may be stale.
        self._links = links
        self._parts = parts
        self._retry = retry
        self._majority_count = len(links) // 2 + 1
        self._sources = [part for part in parts if isinstance(part, BufferSource)]
        self._streamed_size = sum(source.blob_size for source in self._sources)
        self._is_direct = asyncio.Event()
        self._receipts: dict[int, BlobReceipt] = {}

    async def collect_receipts(self, is_relayed: bool) -> list[BlobReceipt]:
        first_index, *other_indices = self._links
        relayed_indices = other_indices[: self._majority_count - 1]
        if self._streamed_size:
            uploads = {self._send_directly(first_index): first_index}
            for index in other_indices:
                if index in relayed_indices and not is_relayed:
                    uploads[self._send_directly(index)] = index
                elif index in relayed_indices:
                    uploads[self._send_through_relay(index, first_index)] = index
                    uploads[self._send_after_failure(index)] = index
                else:
                    uploads[self._send_as_hedge(index)] = index
            for index in (first_index, *relayed_indices) if is_relayed else ():
                uploads[self._detect_silence(index)] = index
            if is_relayed and len(other_indices) > len(relayed_indices):
                uploads[self._detect_trickle(first_index, other_indices[-1])] = other_indices[-1]
        else:
            uploads = {self._send_directly(index): index for index in self._links}
        tasks = {asyncio.create_task(upload): index for upload, index in uploads.items()}
        try:
            await self._wait_for_majority(tasks, is_relayed)
        finally:
            await cancel_tasks(tasks)
        if self._streamed_size:
            for index in {first_index, *relayed_indices} - self._receipts.keys():
                self._links[index].record_failure("other replicas were faster")
        return list(self._receipts.values())

    async def _send_directly(self, index: int, is_background: bool = False) -> BlobReceipt | None:
        async def send_parts(link: BlobLink) -> BlobReceipt:
            upload = ReplicaUpload(link, MAX_SILENCE_S, is_background=is_background)
            try:
                return await upload.send_parts(self._parts)
            except (BlobTransferError, *REJECTION_ERRORS):
                if not is_background:
                    self._is_direct.set()
                raise

        return await self._retry(index, send_parts)

    async def _send_through_relay(self, index: int, relay_index: int) -> BlobReceipt | None:
        link, relay_link = self._links[index], self._links[relay_index]
        with contextlib.suppress(BlobTransferError, *REJECTION_ERRORS):
            upload = ReplicaUpload(link, MAX_SILENCE_S, relay_link=relay_link)
            return await upload.send_parts(self._parts)
        self._is_direct.set()
        return None

    async def _detect_silence(self, index: int) -> BlobReceipt | None:
        """Unlike a lack of progress, silence shows a paused replica whatever the upload's size."""
        await asyncio.sleep(_PING_INTERVAL_S)
        while index not in self._receipts and not self._is_direct.is_set():
            try:
                await self._links[index].send_request(Ping(), HEDGE_DELAY_S)
            except (BlobTransferError, *REJECTION_ERRORS):
                self._is_direct.set()
            await asyncio.sleep(_PING_INTERVAL_S)
        return None

    async def _detect_trickle(self, index: int, spare_index: int) -> BlobReceipt | None:
        """If the upload is late, a short one to a spare replica shows whose link limits it."""
        link, spare_link = self._links[index], self._links[spare_index]
        end_size = link.written_size + self._streamed_size

        async def measure_sizes() -> tuple[int, int]:
            size, spare_size = link.written_size, spare_link.written_size
            await asyncio.sleep(_RATE_INTERVAL_S)
            return link.written_size - size, spare_link.written_size - spare_size

        await asyncio.sleep(HEDGE_DELAY_S + self.expected_s)
        delay_s = 4 * HEDGE_DELAY_S
        while index not in self._receipts and not self._is_direct.is_set():
            size, _ = await measure_sizes()
            if (end_size - link.written_size) * _RATE_INTERVAL_S <= _MIN_REMAINING_S * size:
                continue
            trial = asyncio.create_task(self._send_directly(spare_index, is_background=True))
            try:
                await asyncio.sleep(_RATE_INTERVAL_S)  # The first grant only fills buffers.
                size, spare_size = await measure_sizes()
                if trial.done() or spare_size > MIN_SPEEDUP * max(size, BLOB_CHUNK_SIZE // 2):
                    self._is_direct.set()
                    return trial.result() if trial.done() else None
            finally:
                await cancel_tasks([trial])
            await asyncio.sleep(delay_s)
            delay_s *= 4
        return None

    async def _send_after_failure(self, index: int) -> BlobReceipt | None:
        await self._is_direct.wait()
        return await self._send_directly(index)

    async def _send_as_hedge(self, index: int) -> BlobReceipt | None:
        delay_s = HEDGE_DELAY_S + max(self._streamed_size / _MIN_EXPECTED_RATE, self.expected_s)
        # While the upload advances, the writer's own link may be its bottleneck.
        while not self._is_direct.is_set():
            idle_s = time.monotonic() - max(source.last_read_time for source in self._sources)
            if idle_s >= delay_s:
                break
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_s - idle_s):
                    await self._is_direct.wait()
        receipt = await self._send_directly(index, is_background=not self._is_direct.is_set())
        asyncio.get_running_loop().call_later(HEDGE_DELAY_S, self._is_direct.set)
        return receipt

    async def _wait_for_majority(
        self, tasks: dict[asyncio.Task[BlobReceipt | None], int], is_relayed: bool
    ) -> None:
        pending, failed_indices = set(tasks), set()
        while pending and len(self._receipts) < len(self._links):
            timeout_s = None
            if len(self._receipts) >= self._majority_count:
                epochs = [receipt.gc_epoch for receipt in self._receipts.values()]
                if is_relayed or epochs.count(max(epochs)) >= self._majority_count:
                    return
                # A fast replica that lags behind the log would make every attempt's receipts stale.
                timeout_s = _STRAGGLER_TIMEOUT_S
                if self.previous_lag is not None and self.previous_lag.gc_epoch == min(epochs):
                    timeout_s = 8 * self.previous_lag.timeout_s  # That replica does not advance.
                self._is_direct.set()
            done, pending = await asyncio.wait(
                pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                self.lag = Lag(min(epochs), timeout_s or 0.0)
                return
            for task in done:
                if (error := task.exception()) is not None:
                    failed_indices.add(tasks[task])
                    is_possible = len(self._links) - len(failed_indices) >= self._majority_count
                    if isinstance(error, SharedBlobStorageError) or not is_possible:
                        raise error
                elif (receipt := task.result()) is not None:
                    self._receipts[tasks[task]] = receipt
