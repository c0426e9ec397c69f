"""Saves the outputs of a large result on all shards, each where it is durable soonest."""

import asyncio
import logging
import math
import random
import time
from typing import NamedTuple

from caravel.protocol.blob_pins import build_pin_id
from caravel.protocol.errors import CaravelError, ClusterUnavailableError
from caravel.protocol.identifiers import build_output_blob_id, get_shard_index
from caravel.protocol.limits import KIB
from caravel.protocol.tasks import BlobReceipt, TaskSpec
from caravel.store_client.blobs.backlogs import ShardBacklog, measure_backlogs
from caravel.store_client.blobs.client import BlobClient, UploadHints
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.worker.execution.pin_requests import PinRequests

logger = logging.getLogger(__name__)

MIN_SPREAD_RESULT_SIZE = 32_000_000
MIN_SPREAD_BLOB_SIZE = 256 * KIB  # Smaller ones share requests, and a pin would double their cost.
# Simultaneous writers see equal backlogs, so they keep their evenly spread first choices unless
# the second is better by this factor and this time.
_MIN_GAIN_FACTOR = 1.5
_MIN_GAIN_S = 0.02
# Another shard also gets an upload that is this late, and the first to finish counts.
MIN_HEDGE_DELAY_S = 1.0
_HEDGE_DURATION_FACTOR = 3
_HEDGE_POLL_INTERVAL_S = 0.1
_INITIAL_UPLOAD_RATE = 40e6
_RATE_SMOOTHING = 0.3
SUSPICION_DURATION_S = 10.0
_CLEANUP_DELAY_S = 2.0  # A replica may still be syncing the blob of an abandoned attempt.
_INVERSE_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class SavedOutput(NamedTuple):
    blob_shard_index: int | None  # None for the run's shard.
    receipts: list[BlobReceipt]  # Another shard has checked its own.


def list_first_choices(spec: TaskSpec, shard_count: int) -> list[int]:
    """Return two shard indices. A run's only output prefers the run's shard, which needs no pin."""
    first_index = get_shard_index(spec.run_id)
    if spec.durable_task_count > 1:
        # Multiples of this ratio are evenly distributed, also for task indices with a stride.
        first_index += int(spec.task_index * _INVERSE_GOLDEN_RATIO % 1 * shard_count)
    offset = 1 + hash((spec.run_id, spec.task_index)) % (shard_count - 1)
    return [first_index % shard_count, (first_index + offset) % shard_count]


class OutputSpreader:
    """Its owner updates `shards` in place."""

    def __init__(self, shards: list[list[str]], blob_client: BlobClient, pins: PinRequests) -> None:
        self._shards = shards
        self._blob_client = blob_client
        self._pins = pins
        self._suspected_until: dict[int, float] = {}  # By shard index.
        self._unfinished_size = 0
        self._upload_rate = _INITIAL_UPLOAD_RATE  # Of all concurrent uploads of this worker.

    def should_spread(self, spec: TaskSpec, size: float) -> bool:
        return (
            size >= MIN_SPREAD_BLOB_SIZE
            and size * spec.durable_task_count >= MIN_SPREAD_RESULT_SIZE
            and len(self._shards) > 1
        )

    def prepare_upload(self, spec: TaskSpec) -> None:
        for shard_index in list_first_choices(spec, len(self._shards)):
            for link in self._blob_client.list_links(shard_index):
                link.start_connecting()

    async def save_output(
        self, spec: TaskSpec, digest: bytes, data: bytes | memoryview, timeout_s: float
    ) -> SavedOutput:
        """Try the better of two shards, then of two others, then the run's own."""
        own_index, size = get_shard_index(spec.run_id), len(data)
        attempts: dict[asyncio.Task[SavedOutput], int] = {}  # With their shard indices.
        errors: list[BaseException] = []
        untried_indices = set(range(len(self._shards)))
        start_time, peak_size = time.monotonic(), 0

        def start_attempt(shard_index: int, replica_indices: list[int] | None) -> None:
            untried_indices.remove(shard_index)
            upload = self._upload_blob(spec, digest, data, shard_index, replica_indices, timeout_s)
            attempts[asyncio.create_task(upload)] = shard_index

        async def wait_for_attempts(expected_s: float) -> SavedOutput | None:
            """Return None once all attempts have failed, or are late."""
            nonlocal peak_size
            wait_start_time = time.monotonic()
            while attempts:
                # On this worker's own link, a second attempt would only slow the first.
                peak_size = max(peak_size, self._unfinished_size)
                duration_s = max(expected_s, peak_size / self._upload_rate)
                delay_s = MIN_HEDGE_DELAY_S + _HEDGE_DURATION_FACTOR * duration_s
                if time.monotonic() > wait_start_time + delay_s:
                    logger.warning(
                        "an upload of run_id=%s to shard_indices=%s exceeds delay_s=%.1f",
                        spec.run_id,
                        list(attempts.values()),
                        delay_s,
                    )
                    break
                done, _ = await asyncio.wait(
                    attempts, timeout=_HEDGE_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    if (error := task.exception()) is None:
                        self._record_success(list(attempts.values()), attempts[task])
                        rate = peak_size / (time.monotonic() - start_time)
                        self._upload_rate += _RATE_SMOOTHING * (rate - self._upload_rate)
                        return task.result()
                    if not isinstance(error, CaravelError):
                        raise error
                    logger.warning("cannot save an output of run_id=%s: %s", spec.run_id, error)
                    errors.append(error)
                    self._suspect_shard(attempts.pop(task))
            return None

        self._unfinished_size += size
        try:
            for first_choices in (list_first_choices(spec, len(self._shards)), []):
                candidates = self._select_candidates(first_choices, untried_indices)
                if backlog := await self._choose_shard(candidates, size):
                    start_attempt(backlog.shard_index, backlog.replica_indices)
                    if saved_output := await wait_for_attempts(backlog.duration_s):
                        return saved_output
                else:
                    untried_indices -= set(candidates) - {own_index}
            if own_index in untried_indices:
                start_attempt(own_index, None)
            if saved_output := await wait_for_attempts(math.inf):
                return saved_output
            raise ClusterUnavailableError(f"no shard has saved the output: {errors[-1]}")
        finally:
            self._unfinished_size -= size
            await cancel_tasks(attempts)

    def _select_candidates(self, first_choices: list[int], untried_indices: set[int]) -> list[int]:
        """Return up to two shards. Random ones replace those of `first_choices` that are down."""
        now = time.monotonic()
        other_indices = list(untried_indices.difference(first_choices))
        random.shuffle(other_indices)
        return [
            index
            for index in (*first_choices, *other_indices)
            if self._pins.is_connected(index) and self._suspected_until.get(index, 0.0) <= now
        ][:2]

    async def _choose_shard(self, candidates: list[int], size: int) -> ShardBacklog | None:
        links = {index: self._blob_client.list_links(index) for index in candidates}
        backlogs = await measure_backlogs(links, size)
        if len(backlogs) < 2:
            return next(iter(backlogs), None)
        first, second = backlogs
        is_second_better = _MIN_GAIN_FACTOR * second.duration_s + _MIN_GAIN_S < first.duration_s
        return second if is_second_better else first

    async def _upload_blob(
        self,
        spec: TaskSpec,
        digest: bytes,
        data: bytes | memoryview,
        shard_index: int,
        replica_indices: list[int] | None,
        timeout_s: float,
    ) -> SavedOutput:
        blob_id = build_output_blob_id(spec.run_id, digest)
        hints = UploadHints(len(data) * spec.durable_task_count, replica_indices)
        try:
            receipts = await self._blob_client.upload_blobs(
                shard_index, {blob_id: data}, timeout_s, hints=hints
            )
            if shard_index == get_shard_index(spec.run_id):
                return SavedOutput(None, receipts)
            await self._pins.request_pin(build_pin_id(spec.run_id, digest, shard_index), receipts)
            return SavedOutput(shard_index, [])
        except BaseException:
            abandon_upload = self._blob_client.abandon_upload
            asyncio.get_running_loop().call_later(
                _CLEANUP_DELAY_S, abandon_upload, shard_index, blob_id
            )
            raise

    def _record_success(self, started_indices: list[int], shard_index: int) -> None:
        for overtaken_index in started_indices[: started_indices.index(shard_index)]:
            self._suspect_shard(overtaken_index)

    def _suspect_shard(self, shard_index: int) -> None:
        self._suspected_until[shard_index] = time.monotonic() + SUSPICION_DURATION_S
