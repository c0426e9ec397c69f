"""The scheduler's host: the event loop's clock and the shard leaders."""

import asyncio
import functools
import time
from collections.abc import Callable

from caravel.configuration.cluster_file import ClusterConfig
from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.package_versions import format_package_versions
from caravel.protocol.shard_map import ShardMap
from caravel.protocol.transfer_limits import MIN_WIDE_DELEGATION_COUNT
from caravel.protocol.versions import PYTHON_VERSION
from caravel.protocol.worker_messages import (
    WORKER_CHANNEL,
    CommandResult,
    CommitTask,
    Delegate,
    Heartbeat,
    PinResult,
    Register,
    RequestHeartbeat,
    RequestPin,
    StoreToWorker,
    TaskCommand,
    WorkerToStore,
)
from caravel.serialization.context.distributions import read_installed_versions
from caravel.store_client.leader_link import LeaderLink
from caravel.transport.handshake import get_shard_channel
from caravel.transport.metrics import LatencyHistogram
from caravel.worker.execution.pin_requests import PinRequests

_ANSWERED_TYPES = TaskCommand, Heartbeat, Register, RequestPin


class WorkerNetwork:
    def __init__(
        self, worker_id: WorkerId, config: ClusterConfig, settings: WorkerSettings
    ) -> None:
        self.on_store_connect: Callable[[int], None]
        self.on_store_message: Callable[[int, StoreToWorker], None]
        self.on_fatal_error: Callable[[CaravelError], None]
        self._shard_map = ShardMap([], [])
        self.shards = self._shard_map.shards
        self.commit_latencies: list[LatencyHistogram] = []  # By shard index.
        self._commit_send_times: dict[int, float] = {}  # By request ID.
        self._config = config
        self._loop = asyncio.get_running_loop()
        self.get_time = time.monotonic
        self._links: list[LeaderLink] = []
        self.pins = PinRequests(self.send_to_store, lambda index: self._links[index].is_connected)
        package_versions = format_package_versions(read_installed_versions())
        self._registration = Register(
            worker_id,
            settings.name,
            settings.slots,
            PYTHON_VERSION,
            settings.memory_limit,
            settings.pool,
            package_versions=package_versions,
            lifetime=settings.lifetime,
            installs_packages=settings.package_cache is not None,
            resources=settings.resources,
        )

    def update_shards(self, shard_map: ShardMap, sender_index: int | None = None) -> None:
        if sender_index is not None:
            self.pins.shard_counts[sender_index] = len(shard_map.shards)
        connected_indices = {index for index, link in enumerate(self._links) if link.is_connected}
        changed = self._shard_map.merge_newer_entries(shard_map, sender_index, connected_indices)
        for shard_index in changed:
            addresses = self.shards[shard_index]
            if shard_index < len(self._links):
                self._links[shard_index].addresses = addresses
                continue
            labels = {"shard": str(shard_index)}
            self.commit_latencies.append(LatencyHistogram("worker_commit_seconds", labels))
            link = LeaderLink(
                addresses,
                self._config.credentials,
                get_shard_channel(WORKER_CHANNEL, shard_index),
                StoreToWorker,
                functools.partial(self._register_worker, shard_index),
                functools.partial(self._handle_message, shard_index),
                is_polled=True,
                min_membership_version=self._config.get_min_membership_version(shard_index),
            )
            link.on_fatal_error = self.on_fatal_error
            request = RequestHeartbeat()
            link.request_reply = functools.partial(self._handle_message, shard_index, request)
            self._links.append(link)
            link.start()

    def _register_worker(self, shard_index: int) -> None:
        self.send_to_store(shard_index, self._registration)
        self.on_store_connect(shard_index)

    def _handle_message(self, shard_index: int, message: StoreToWorker) -> None:
        if type(message) is CommandResult and (
            sent_at := self._commit_send_times.pop(message.request_id, None)
        ):
            self.commit_latencies[shard_index].add_sample(time.monotonic() - sent_at)
        if type(message) is PinResult:
            self.pins.handle_result(message)
        else:
            self.on_store_message(shard_index, message)

    def poll_links(self) -> None:
        for link in self._links:
            link.poll_silence()

    def describe_disconnection(self) -> str | None:
        indices = [index for index, link in enumerate(self._links) if not link.is_connected]
        if len(indices) == len(self._links):
            return "no shard is reachable"
        return f"shards={indices} are unreachable" if indices else None

    def close(self) -> None:
        for link in self._links:
            link.close()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_s, callback)

    def send_if_connected(self, shard_index: int, message: WorkerToStore) -> bool:
        self.send_to_store(shard_index, message)
        return self._links[shard_index].is_connected

    def send_to_store(self, shard_index: int, message: WorkerToStore) -> None:
        if type(message) is CommitTask:
            self._commit_send_times.setdefault(message.request_id, time.monotonic())
        self._links[shard_index].send(message, isinstance(message, _ANSWERED_TYPES))
        if type(message) is Delegate and len(message.delegations) >= MIN_WIDE_DELEGATION_COUNT:
            self._links[shard_index].flush()  # Its placement may continue in this loop iteration.
