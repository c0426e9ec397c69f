"""Saves an output on the disks where it is durable soonest. A large result uses all shards."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import random
import time
from collections.abc import Callable
from typing import NamedTuple

from caravel.protocol.blob_pins import build_pin_id
from caravel.protocol.errors import CaravelError, ClusterUnavailableError
from caravel.protocol.identifiers import build_output_blob_id, get_shard_index
from caravel.protocol.limits import KIB
from caravel.protocol.tasks import BlobReceipt, TaskSpec
from caravel.store_client.blobs.backlogs import ShardBacklog, is_clearly_slower, measure_backlogs
from caravel.store_client.blobs.client import BlobClient
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.store_client.blobs.majority_upload import MAX_UNRELAYED_SIZE
from caravel.store_client.blobs.sending import NO_HINTS, UploadHints
from caravel.worker.execution.pin_requests import PinRequests
from caravel.worker.execution.upload_queue import UploadQueue

logger = logging.getLogger(__name__)

MIN_SPREAD_RESULT_SIZE = 32_000_000
MIN_SPREAD_BLOB_SIZE = 256 * KIB  # Smaller ones share requests, and a pin would double their cost.
# Another shard also gets an upload that is this late, and the first to finish counts.
MIN_HEDGE_DELAY_S = 1.0
_HEDGE_DURATION_FACTOR = 3
_HEDGE_POLL_INTERVAL_S = 0.1
_INITIAL_UPLOAD_RATE = 40e6
_RATE_SMOOTHING = 0.3
_SUSPICION_DURATION_S = 10.0
CLEANUP_DELAY_S = 2.0  # A replica may still be syncing the blob of an abandoned attempt.
_INVERSE_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class SavedOutput(NamedTuple):
    blob_shard_index: int | None  # None for the run's shard.
    receipts: list[BlobReceipt]  # Another shard has checked its own.


@dataclasses.dataclass
class _Upload:
    """One output, with its attempts on different shards."""

    spec: TaskSpec
    digest: bytes
    data: bytes | memoryview
    timeout_s: float
    release_slot: Callable[[], None]
    untried_indices: set[int]
    attempts: dict[asyncio.Task[SavedOutput], int] = dataclasses.field(default_factory=dict)
    last_error: CaravelError | None = None
    start_time: float = dataclasses.field(default_factory=time.monotonic)
    peak_size: int = 0  # Of the worker's active uploads since `start_time`.


def _should_spread(spec: TaskSpec, size: float) -> bool:
    return size >= MIN_SPREAD_BLOB_SIZE and size * spec.durable_task_count >= MIN_SPREAD_RESULT_SIZE


def list_first_choices(spec: TaskSpec, shard_count: int) -> list[int]:
    """Return up to two shards. A run's only output prefers the run's own, which needs no pin."""
    first_index = get_shard_index(spec.run_id)
    if shard_count == 1:
        return [first_index]
    if spec.durable_task_count > 1:
        # Multiples of this ratio are evenly distributed, also for task indices with a stride.
        first_index += int(spec.task_index * _INVERSE_GOLDEN_RATIO % 1 * shard_count)
    offset = 1 + hash((spec.run_id, spec.task_index)) % (shard_count - 1)
    return [first_index % shard_count, (first_index + offset) % shard_count]


class OutputSpreader:
    """Its owner updates `shards` in place."""

    def __init__(self, shards: list[list[str]], blob_client: BlobClient, pins: PinRequests) -> None:
        self.queue = UploadQueue()
        self._shards = shards
        self._blob_client = blob_client
        self._pins = pins
        self._suspected_until: dict[int, float] = {}  # By shard index.
        self._upload_rate = _INITIAL_UPLOAD_RATE  # Of all active uploads together.

    def prepare_upload(self, spec: TaskSpec, size: float) -> None:
        """Connect to the replicas that `save_output` would probe for an output of `size`."""
        shard_indices = [get_shard_index(spec.run_id)] if size > MAX_UNRELAYED_SIZE else []
        if _should_spread(spec, size):
            shard_indices = list_first_choices(spec, len(self._shards))
        for shard_index in shard_indices:
            for link in self._blob_client.list_links(shard_index):
                link.start_connecting()
        if not shard_indices:
            self._blob_client.prepare_upload(get_shard_index(spec.run_id))

    async def save_output(
        self, spec: TaskSpec, digest: bytes, data: bytes | memoryview, timeout_s: float
    ) -> SavedOutput:
        size = len(data)
        if not _should_spread(spec, size):
            return SavedOutput(None, await self._save_on_own_shard(spec, digest, data, timeout_s))
        async with self.queue.admit_upload(size, size * spec.durable_task_count) as release_slot:
            shard_indices = set(range(len(self._shards)))
            upload = _Upload(spec, digest, data, timeout_s, release_slot, shard_indices)
            try:
                return await self._try_shards(upload)
            finally:
                await cancel_tasks(upload.attempts)

    async def _save_on_own_shard(
        self, spec: TaskSpec, digest: bytes, data: bytes | memoryview, timeout_s: float
    ) -> list[BlobReceipt]:
        shard_index, size, hints = get_shard_index(spec.run_id), len(data), NO_HINTS
        is_small_result = 0 < size * spec.durable_task_count < MIN_SPREAD_RESULT_SIZE
        with self.queue.track_small_upload() if is_small_result else contextlib.nullcontext():
            # A chain is as slow as its slowest replica, so avoiding one is worth a round trip.
            if size > MAX_UNRELAYED_SIZE and (
                backlog := await self._choose_shard(spec, [shard_index], size)
            ):
                hints = UploadHints(replica_indices=backlog.replica_indices)
            blobs = {build_output_blob_id(spec.run_id, digest): data}
            return await self._blob_client.upload_blobs(shard_index, blobs, timeout_s, hints=hints)

    async def _try_shards(self, upload: _Upload) -> SavedOutput:
        """Try the better of two shards, then of two others, then the run's own."""
        own_index = get_shard_index(upload.spec.run_id)
        for first_choices in (list_first_choices(upload.spec, len(self._shards)), []):
            candidates = self._select_candidates(upload, first_choices)
            if backlog := await self._choose_shard(upload.spec, candidates, len(upload.data)):
                self._start_attempt(upload, backlog)
                if saved_output := await self._wait_for_attempts(upload, backlog.duration_s):
                    return saved_output
            else:
                upload.untried_indices -= set(candidates) - {own_index}
        if own_index in upload.untried_indices:
            self._start_attempt(upload, ShardBacklog(own_index, 0.0, []))
        if saved_output := await self._wait_for_attempts(upload, 0.0):
            return saved_output
        upload.release_slot()  # The outputs of other runs may be able to use other shards.
        if saved_output := await self._wait_for_attempts(upload, math.inf):
            return saved_output
        raise ClusterUnavailableError(f"no shard has saved the output: {upload.last_error}")

    def _select_candidates(self, upload: _Upload, first_choices: list[int]) -> list[int]:
        """Return up to two shards. Random ones replace those of `first_choices` that are down."""
        now, own_index = time.monotonic(), get_shard_index(upload.spec.run_id)
        other_indices = list(upload.untried_indices.difference(first_choices))
        random.shuffle(other_indices)
        return [
            index
            for index in (*first_choices, *other_indices)
            if self._pins.may_use_shard(own_index, index)
            and self._suspected_until.get(index, 0.0) <= now
        ][:2]

    async def _choose_shard(
        self, spec: TaskSpec, candidates: list[int], size: int
    ) -> ShardBacklog | None:
        links = {index: self._blob_client.list_links(index) for index in candidates}
        # Another irrational factor than that of the shard, and an offset that differs between runs.
        rotation = (spec.task_index * math.sqrt(2) + int(spec.run_id[-2:], 16) / 256) % 1
        backlogs = await measure_backlogs(links, size, rotation)
        if len(backlogs) < 2:
            return next(iter(backlogs), None)
        first, second = backlogs
        return second if is_clearly_slower(first.duration_s, second.duration_s) else first

    def _estimate_duration_s(self, upload: _Upload, backlog_s: float) -> float:
        """If this worker's own link is the bottleneck, a second attempt only slows the first."""
        upload.peak_size = max(upload.peak_size, self.queue.active_size, len(upload.data))
        return max(backlog_s, upload.peak_size / self._upload_rate)

    def _start_attempt(self, upload: _Upload, backlog: ShardBacklog) -> None:
        shard_index, backlog_s, replica_indices = backlog
        upload.untried_indices.remove(shard_index)
        result_size = len(upload.data) * upload.spec.durable_task_count
        expected_s = self._estimate_duration_s(upload, backlog_s)
        hints = UploadHints(result_size, replica_indices, expected_s, self.queue.small_uploads)
        task = asyncio.create_task(self._save_on_shard(upload, shard_index, hints))
        upload.attempts[task] = shard_index

    async def _save_on_shard(
        self, upload: _Upload, shard_index: int, hints: UploadHints
    ) -> SavedOutput:
        run_id, client = upload.spec.run_id, self._blob_client
        blob_id = build_output_blob_id(run_id, upload.digest)
        try:
            receipts = await client.upload_blobs(
                shard_index, {blob_id: upload.data}, upload.timeout_s, hints=hints
            )
            upload.release_slot()
            if shard_index == get_shard_index(run_id):
                return SavedOutput(None, receipts)
            await self._pins.request_pin(build_pin_id(run_id, upload.digest, shard_index), receipts)
            return SavedOutput(shard_index, [])
        except BaseException:
            loop = asyncio.get_running_loop()
            loop.call_later(CLEANUP_DELAY_S, client.abandon_upload, shard_index, blob_id)
            raise

    async def _wait_for_attempts(self, upload: _Upload, backlog_s: float) -> SavedOutput | None:
        """Return None once all attempts have failed, or are late."""
        start_time, attempts = time.monotonic(), upload.attempts
        while attempts:
            duration_s = self._estimate_duration_s(upload, backlog_s)
            delay_s = MIN_HEDGE_DELAY_S + _HEDGE_DURATION_FACTOR * duration_s
            if time.monotonic() > start_time + delay_s:
                return None
            done, _ = await asyncio.wait(
                attempts, timeout=_HEDGE_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                try:
                    saved_output = task.result()
                except CaravelError as error:
                    upload.last_error = error
                    self._suspect_shard(attempts.pop(task), str(error))
                else:
                    self._record_success(upload, attempts[task])
                    return saved_output
        return None

    def _record_success(self, upload: _Upload, shard_index: int) -> None:
        rate = upload.peak_size / (time.monotonic() - upload.start_time)
        self._upload_rate += _RATE_SMOOTHING * (rate - self._upload_rate)
        started_indices = list(upload.attempts.values())
        for overtaken_index in started_indices[: started_indices.index(shard_index)]:
            self._suspect_shard(overtaken_index, f"a later upload to {shard_index=} finished first")

    def _suspect_shard(self, shard_index: int, reason: str) -> None:
        now = time.monotonic()
        if self._suspected_until.get(shard_index, 0.0) <= now:
            logger.warning("large results avoid shard_index=%d for now: %s", shard_index, reason)
        self._suspected_until[shard_index] = now + _SUSPICION_DURATION_S
