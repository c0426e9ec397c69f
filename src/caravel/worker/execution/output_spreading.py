"""Saves an output on the disks where it is durable soonest. A large result uses all shards."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import random
import time
from collections.abc import Callable, Collection
from typing import NamedTuple

from caravel.protocol.blob_pins import build_pin_id
from caravel.protocol.blob_stripes import MAX_STRIPE_COUNT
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
MIN_STRIPED_SIZE = 16_000_000
MIN_STRIPE_SIZE = 4_000_000  # A smaller one would take less time than its round trips.
# Another shard also gets an upload that is this late, and the first to finish counts.
MIN_HEDGE_DELAY_S = 1.0
_HEDGE_DURATION_FACTOR = 3
# A stripe is late much sooner, once half of its output's stripes show how long one takes.
STRIPE_HEDGE_MARGIN_S = 0.05
_STRIPE_HEDGE_FACTOR = 1.5
_HEDGE_POLL_INTERVAL_S = 0.03
_INITIAL_UPLOAD_RATE = 40e6
_RATE_SMOOTHING = 0.3
_SUSPICION_DURATION_S = 10.0
CLEANUP_DELAY_S = 2.0  # A replica may still be syncing the blob of an abandoned attempt.
_INVERSE_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class SavedOutput(NamedTuple):
    blob_shard_index: int | None  # None for the run's shard.
    receipts: list[BlobReceipt]  # Another shard has checked its own.


@dataclasses.dataclass
class StripeGroup:
    """The stripes of one output. They share a link, so they should take equally long."""

    spec: TaskSpec
    size: int
    shard_indices: list[int]  # The first choices.
    finished_indices: list[int] = dataclasses.field(default_factory=list)  # Of the holders.
    max_duration_s: float = 0.0  # Of the finished stripes.

    def compute_hedge_delay_s(self) -> float:
        if 2 * len(self.finished_indices) < len(self.shard_indices):
            return math.inf
        return STRIPE_HEDGE_MARGIN_S + _STRIPE_HEDGE_FACTOR * self.max_duration_s


@dataclasses.dataclass
class _Upload:
    """One output or one of its stripes, with its attempts on different shards."""

    spec: TaskSpec
    digest: bytes
    data: bytes | memoryview
    timeout_s: float
    result_size: int  # An estimate for its whole run.
    first_choices: list[int]
    group: StripeGroup | None = None  # A stripe needs a pin even on its run's shard.
    urgent_uploads: Collection[asyncio.Future[None]] = ()
    release_slot: Callable[[], None] = lambda: None
    untried_indices: set[int] = dataclasses.field(default_factory=set)
    attempts: dict[asyncio.Task[SavedOutput], int] = dataclasses.field(default_factory=dict)
    last_error: CaravelError | None = None
    start_time: float = 0.0  # Of its admission by the queue.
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


def list_stripe_shards(spec: TaskSpec, size: float, shard_count: int) -> list[int]:
    """Return the first choice for each stripe, or no shards if the output is a single blob."""
    if size < MIN_STRIPED_SIZE or shard_count == 1 or not spec.durable_task_count:
        return []
    # Adjacent shards often share machines. A prefix is the same for any estimate of `size`.
    start, count = list_first_choices(spec, shard_count)[0], min(shard_count, MAX_STRIPE_COUNT)
    indices = [(start + index * shard_count // count) % shard_count for index in range(count)]
    return indices[: int(size // MIN_STRIPE_SIZE)]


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
        if stripe_shards := list_stripe_shards(spec, size, len(self._shards)):
            shard_indices = stripe_shards
        elif _should_spread(spec, size):
            shard_indices = list_first_choices(spec, len(self._shards))
        for shard_index in shard_indices:
            for link in self._blob_client.list_links(shard_index):
                link.start_connecting()
        if not shard_indices:
            self._blob_client.prepare_upload(get_shard_index(spec.run_id))

    def plan_stripes(self, spec: TaskSpec, size: int) -> StripeGroup | None:
        shard_indices = list_stripe_shards(spec, size, len(self._shards))
        return StripeGroup(spec, size, shard_indices) if shard_indices else None

    async def save_stripe(
        self, group: StripeGroup, index: int, digest: bytes, data: memoryview, timeout_s: float
    ) -> int:
        """Return the index of the shard that has logged the stripe's pin."""
        spec, choices = group.spec, [group.shard_indices[index]]
        result_size = group.size * spec.durable_task_count
        upload = _Upload(spec, digest, data, timeout_s, result_size, choices, group)
        shard_index, _ = await self._spread_upload(upload)
        assert shard_index is not None
        group.finished_indices.append(shard_index)
        group.max_duration_s = max(group.max_duration_s, time.monotonic() - upload.start_time)
        return shard_index

    async def save_output(
        self, spec: TaskSpec, digest: bytes, data: bytes | memoryview, timeout_s: float
    ) -> SavedOutput:
        size = len(data)
        if not _should_spread(spec, size):
            return SavedOutput(None, await self._save_on_own_shard(spec, digest, data, timeout_s))
        result_size = size * spec.durable_task_count
        choices = list_first_choices(spec, len(self._shards))
        return await self._spread_upload(
            _Upload(spec, digest, data, timeout_s, result_size, choices)
        )

    async def _spread_upload(self, upload: _Upload) -> SavedOutput:
        async with contextlib.AsyncExitStack() as stack:
            if upload.result_size < MIN_SPREAD_RESULT_SIZE:
                stack.enter_context(self.queue.track_small_upload())
            else:
                admission = self.queue.admit_upload(len(upload.data), upload.result_size)
                upload.release_slot = await stack.enter_async_context(admission)
                upload.urgent_uploads = self.queue.small_uploads
            stack.push_async_callback(cancel_tasks, upload.attempts)
            upload.start_time = time.monotonic()
            upload.untried_indices = set(range(len(self._shards)))
            return await self._try_shards(upload)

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
        for first_choices in (upload.first_choices, []):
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
        if upload.group is not None:  # The holders of its siblings are fast, and connected.
            other_indices.sort(key=upload.group.finished_indices.__contains__, reverse=True)
        return [
            index
            for index in (*first_choices, *other_indices)
            if self._pins.may_use_shard(own_index, index)
            and self._suspected_until.get(index, 0.0) <= now
        ][: len(first_choices) or 2]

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
        expected_s = self._estimate_duration_s(upload, backlog_s)
        hints = UploadHints(upload.result_size, replica_indices, expected_s, upload.urgent_uploads)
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
            if shard_index == get_shard_index(run_id) and upload.group is None:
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
            if upload.group is not None and backlog_s < math.inf:
                delay_s = min(delay_s, upload.group.compute_hedge_delay_s())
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
                    self._suspect_shard(attempts.pop(task), logging.WARNING, str(error))
                else:
                    self._record_success(upload, attempts[task])
                    return saved_output
        return None

    def _record_success(self, upload: _Upload, shard_index: int) -> None:
        rate = upload.peak_size / (time.monotonic() - upload.start_time)
        self._upload_rate += _RATE_SMOOTHING * (rate - self._upload_rate)
        started_indices = list(upload.attempts.values())
        for overtaken_index in started_indices[: started_indices.index(shard_index)]:
            # Stripes are repeated early, so that is routine on a busy store.
            level = logging.WARNING if upload.group is None else logging.DEBUG
            reason = f"a later upload to {shard_index=} finished first"
            self._suspect_shard(overtaken_index, level, reason)

    def _suspect_shard(self, shard_index: int, log_level: int, reason: str) -> None:
        now = time.monotonic()
        if self._suspected_until.get(shard_index, 0.0) <= now:
            logger.log(log_level, "large results avoid shard_index=%d: %s", shard_index, reason)
        self._suspected_until[shard_index] = now + _SUSPICION_DURATION_S
