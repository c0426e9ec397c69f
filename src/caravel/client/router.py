"""The client's connections to all shards, and its copy of the shard map."""

import asyncio
import collections
import contextlib
import functools
import math
import os
import random
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from caravel.client.abandoned_runs import AbandonedRuns
from caravel.client.deadline import Deadline
from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.protocol.client_messages import (
    GetReplicaStatus,
    PingLeader,
    ReplicaStatus,
    RequestBody,
    RunResult,
    WatchRun,
)
from caravel.protocol.errors import CaravelError, ClusterUnavailableError, RunNotFoundError
from caravel.protocol.identifiers import RunId, get_shard_index
from caravel.protocol.shard_map import ShardMap
from caravel.store_client.connection import ShardConnection

if TYPE_CHECKING:
    from caravel.store_client.blobs.client import BlobClient

REQUEST_TIMEOUT_S = 30.0
SHARD_MAP_TIMEOUT_S = 2.0
# With a single random shard, large runs collide and saturate its leader (journal/scale-out.md).
SHARD_SAMPLE_SIZE = 2
# The load in a ping's reply is kept for this long, since it omits the submissions in transit.
HEALTH_MAX_AGE_S = 0.25
# After the first reply to a ping, the other pings get the same time again, plus this.
PING_MARGIN_S = 0.01
# After this long without an answer to a ping, the next shard is pinged as well.
PING_HEDGE_DELAY_S = 0.2
# Longer than an election, so that a change of leader does not restart an upload.
LEADER_LOSS_TIMEOUT_S = 3.0
# A shard that missed a ping is tried last for this long.
SUSPICION_DURATION_S = 5.0
DELETION_POLL_INTERVAL_S = 1.0


class ShardRouter:
    """Sends requests to shard leaders. An idle router sends nothing."""

    def __init__(self, config: ClusterConfig, cluster_file: Path | None = None) -> None:
        self._config, self._cluster_file = config, cluster_file
        self.client_id = os.urandom(16)
        self.credentials = config.credentials
        self._shard_map = config.build_shard_map()
        self.shards = self._shard_map.shards
        self.abandoned_runs = AbandonedRuns(self.call)
        self.is_closed = False
        self.checked_pools: set[str] = set()  # Each has had a worker.
        self._connections = list(map(self._create_connection, range(len(self.shards))))
        self._answered_at: dict[int, float] = collections.defaultdict(lambda: -math.inf)
        # Per shard: the outstanding tasks at its last ping, plus those routed to it since.
        self._task_counts: dict[int, int] = {}
        self._suspected_until: dict[int, float] = collections.defaultdict(lambda: -math.inf)
        self._refusing_until: dict[int, float] = {}
        self._loop: asyncio.AbstractEventLoop | None = None

    @functools.cached_property
    def blob_client(self) -> "BlobClient":
        from caravel.store_client.blobs.client import BlobClient

        client = BlobClient(self.shards, self.credentials)
        client.change_literal_replicas()
        if self.is_closed:
            client.close()
        return client

    def create_copy(self) -> "ShardRouter":
        """Return a router for another event loop. The caller closes it."""
        config = replace(self._config, shards=list(map(list, self.shards)), unadded_shards=[])
        return ShardRouter(config)

    def bind_event_loop(self) -> None:
        """Require the loop of the first call, to which the connections belong."""
        loop = asyncio.get_running_loop()
        self._loop = self._loop or loop
        if loop is not self._loop:
            raise ClusterUnavailableError(
                "the client belongs to another event loop; call caravel.connect_async() in this one"
            )

    async def call(
        self, shard_index: int, body: RequestBody, result_type: Any, timeout_s: float
    ) -> Any:
        self.bind_event_loop()
        return await self._connections[shard_index].call(body, result_type, timeout_s)

    async def call_all_shards(
        self, body: RequestBody, result_type: Any, timeout_s: float, *, allow_partial: bool = False
    ) -> list[Any]:
        """Return each shard's reply. With `allow_partial`, one available shard is enough."""
        outcomes = await asyncio.gather(
            *(self.call(index, body, result_type, timeout_s) for index in range(len(self.shards))),
            return_exceptions=True,
        )
        replies = [outcome for outcome in outcomes if not isinstance(outcome, BaseException)]
        for outcome in outcomes:
            is_skipped = allow_partial and replies and isinstance(outcome, ClusterUnavailableError)
            if isinstance(outcome, BaseException) and not is_skipped:
                raise outcome
        return replies

    async def call_current_shards(
        self, body: RequestBody, result_type: Any, timeout_s: float, *, allow_partial: bool = False
    ) -> list[Any]:
        """Like `call_all_shards`, including the shards that this client's map lacks."""
        replies: list[Any] = []
        shard_count = 0
        # Concurrent requests wait only once for an unavailable shard. A new shard repeats them.
        while shard_count < len(self.shards):
            shard_count = len(self.shards)
            replies, _ = await asyncio.gather(
                self.call_all_shards(body, result_type, timeout_s, allow_partial=allow_partial),
                self.refresh_shard_map(timeout_s, allow_partial=allow_partial),
            )
        return replies

    def has_leader(self, shard_index: int) -> bool:
        return self._connections[shard_index].has_leader

    @contextlib.asynccontextmanager
    async def interrupt_on_deletion(self, run_id: RunId) -> AsyncIterator[None]:
        """Raise `RunNotFoundError` in a download, which would wait for a repair of its blobs."""

        async def poll_run() -> RunNotFoundError:
            request = WatchRun(run_id, timeout_s=0.0, include_outputs=False)
            while True:
                await asyncio.sleep(DELETION_POLL_INTERVAL_S)
                try:
                    await self.call(get_shard_index(run_id), request, RunResult, REQUEST_TIMEOUT_S)
                except RunNotFoundError as error:
                    interruption.reschedule(0)
                    return error
                except CaravelError:
                    continue  # Replicas serve blobs without a leader.

        try:
            async with asyncio.timeout(None) as interruption:
                poller = asyncio.create_task(poll_run())
                try:
                    yield
                finally:
                    poller.cancel()
        except TimeoutError:
            if interruption.expired():
                raise poller.result() from None
            raise

    async def locate_run(self, run_id: RunId, deadline: Deadline) -> None:
        """Make sure that the shard of `run_id` is in the shard map."""
        shard_index = get_shard_index(run_id)
        # Only the answers of all shards prove that the shard does not exist.
        for allow_partial, timeout_s in ((True, SHARD_MAP_TIMEOUT_S), (False, math.inf)):
            if shard_index >= len(self.shards):
                timeout_s = min(timeout_s, deadline.remaining_s)
                await self.refresh_shard_map(timeout_s, allow_partial=allow_partial)
        if shard_index >= len(self.shards):
            raise RunNotFoundError(
                f"run_id={run_id} names shard_index={shard_index}, and this cluster has "
                f"shard_count={len(self.shards)}; check the ID and the cluster file"
            )

    async def refresh_shard_map(self, timeout_s: float, *, allow_partial: bool) -> None:
        statuses: list[ReplicaStatus] = await self.call_all_shards(
            GetReplicaStatus(), ReplicaStatus, timeout_s, allow_partial=allow_partial
        )
        for status in statuses:
            self.update_shard_map(status)

    def update_shard_map(self, status: ReplicaStatus) -> None:
        leader_shard_index = status.shard_index if status.is_leader else None
        self._adopt_shard_map(leader_shard_index, status.get_shard_map())

    def _create_connection(self, shard_index: int) -> ShardConnection:
        min_version = self._config.get_min_membership_version(shard_index)
        connection = ShardConnection(
            self.shards[shard_index], self.credentials, min_version, shard_index
        )
        connection.on_shard_map = functools.partial(self._adopt_shard_map, shard_index)
        connection.on_missing_leader = functools.partial(self._reload_addresses, shard_index)
        return connection

    def _reload_addresses(self, shard_index: int) -> None:
        """Also try the cluster file's current addresses: every known replica may be retired."""
        if self._cluster_file is None or not os.path.isfile(self._cluster_file):
            return
        with contextlib.suppress(CaravelError):
            config = load_cluster_config(self._cluster_file)
            shards = config.build_shard_map().shards
            if config.cluster_id == self._config.cluster_id and shard_index < len(shards):
                addresses = self.shards[shard_index] + shards[shard_index]
                connection = self._connections[shard_index]
                connection.addresses = list(dict.fromkeys(addresses))
                min_version = config.get_min_membership_version(shard_index)
                connection.raise_min_membership_version(min_version)

    def _adopt_shard_map(self, leader_shard_index: int | None, shard_map: ShardMap) -> None:
        if self.is_closed:
            return
        connected = set(filter(self.has_leader, range(len(self._connections))))
        for index in self._shard_map.merge_newer_entries(shard_map, leader_shard_index, connected):
            if index == len(self._connections):
                self._connections.append(self._create_connection(index))
            else:
                self._connections[index].addresses = self.shards[index]

    async def choose_healthy_shard(self, task_count: int, deadline: Deadline) -> int:
        """Route `task_count` tasks to the least loaded of a few random shards that answer."""
        now = time.monotonic()
        candidates = random.SystemRandom().sample(range(len(self.shards)), len(self.shards))
        candidates.sort(key=lambda index: self._suspected_until[index] > now)
        sample = candidates
        # A submission cannot leave a shard once it is sent, so an earlier reply does not suffice.
        if len(candidates) > 1 or not self.has_leader(0) or self._is_load_outdated(0):
            sample = await self._ping_until_answered(candidates, deadline)
        if len(self.shards) > len(candidates):  # A reply has announced further shards.
            return await self.choose_healthy_shard(task_count, deadline)
        shard_index = min(sample, key=lambda x: (self._is_refusing(x), self._task_counts[x]))
        self._task_counts[shard_index] += task_count
        return shard_index

    async def find_other_shard(
        self, refusing_index: int, retry_after_s: float, deadline: Deadline
    ) -> int | None:
        """Avoid a shard that has refused a run. Return one that answers, and has refused none."""
        expiry_time = time.monotonic() + max(retry_after_s, SUSPICION_DURATION_S)
        self._refusing_until[refusing_index] = self._suspected_until[refusing_index] = expiry_time
        indices = random.SystemRandom().sample(range(len(self.shards)), len(self.shards))
        if candidates := [index for index in indices if not self._is_refusing(index)]:
            with contextlib.suppress(ClusterUnavailableError):
                ping_deadline = Deadline(min(SHARD_MAP_TIMEOUT_S, deadline.remaining_s / 2))
                return (await self._ping_until_answered(candidates, ping_deadline))[0]
        return None

    def _is_refusing(self, shard_index: int) -> bool:
        return self._refusing_until.get(shard_index, -math.inf) > time.monotonic()

    async def wait_until_unavailable(self, shard_index: int) -> None:
        """Return when the shard has had no leader for `LEADER_LOSS_TIMEOUT_S`."""
        with contextlib.suppress(CaravelError):
            while True:
                await asyncio.sleep(HEALTH_MAX_AGE_S)
                await self.ping_leader(shard_index, LEADER_LOSS_TIMEOUT_S)

    def close(self) -> None:
        self.is_closed = True
        for connection in self._connections:
            connection.close()
        if "blob_client" in vars(self):
            self.blob_client.close()

    async def ping_leader(self, shard_index: int, timeout_s: float) -> int:
        """Record the shard's load, and return `shard_index`."""
        task_count = await self.call(shard_index, PingLeader(), int, timeout_s)
        if self._is_load_outdated(shard_index):
            self._task_counts[shard_index] = task_count
            self._answered_at[shard_index] = time.monotonic()
        return shard_index

    def _is_load_outdated(self, shard_index: int) -> bool:
        return time.monotonic() - self._answered_at[shard_index] >= HEALTH_MAX_AGE_S

    async def _ping_until_answered(self, candidates: list[int], deadline: Deadline) -> list[int]:
        """Return the first of `candidates` to answer, and those that answer soon after it."""
        pings: list[asyncio.Task[int]] = []
        try:
            for ping_count in range(min(SHARD_SAMPLE_SIZE, len(candidates)), len(candidates) + 1):
                sent_at, new_indices = time.monotonic(), candidates[len(pings) : ping_count]
                pings += [
                    asyncio.create_task(self.ping_leader(index, deadline.remaining_s))
                    for index in new_indices
                ]
                delay_s = None if ping_count == len(candidates) else PING_HEDGE_DELAY_S
                finished_pings, _ = await asyncio.wait(
                    pings, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED
                )
                if finished_pings:
                    break
                for index in new_indices:
                    self._suspected_until[index] = time.monotonic() + SUSPICION_DURATION_S
            reply_time_s = min(time.monotonic() - sent_at, PING_HEDGE_DELAY_S)
            await asyncio.wait(pings, timeout=reply_time_s + PING_MARGIN_S)
            indices = [ping.result() for ping in pings if ping.done() and not ping.exception()]
            return indices or [finished_pings.pop().result()]  # Raises the first error.
        finally:
            for ping in pings:
                ping.cancel()
            await asyncio.gather(*pings, return_exceptions=True)
