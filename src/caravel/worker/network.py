"""The scheduler's host: the event loop's clock, the shard leaders and the overlay."""

import asyncio
import functools
import time
from collections.abc import Callable

from caravel.configuration.cluster_file import ClusterConfig
from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.versions import PYTHON_VERSION
from caravel.protocol.worker_messages import WORKER_CHANNEL, Register, StoreToWorker, WorkerToStore
from caravel.store.leader_link import LeaderLink
from caravel.worker.overlay import Overlay


class WorkerNetwork:
    def __init__(
        self, worker_id: WorkerId, config: ClusterConfig, settings: WorkerSettings, overlay: Overlay
    ) -> None:
        self.on_store_connect: Callable[[int], None]
        self.on_store_message: Callable[[int, StoreToWorker], None]
        self.on_fatal_error: Callable[[CaravelError], None]
        self.shards: list[list[str]] = []
        self._credentials = config.credentials
        self._overlay = overlay
        self._loop = asyncio.get_running_loop()
        self.get_time = time.monotonic
        self.send_to_peer = overlay.send_message
        self.needs_peers = overlay.needs_peers
        self._links: list[LeaderLink] = []
        self._registration = Register(worker_id, settings.name, settings.slots, PYTHON_VERSION)

    def update_shards(self, shards: list[list[str]]) -> None:
        self.shards[: len(shards)] = shards
        for shard_index, addresses in enumerate(shards):
            if shard_index < len(self._links):
                self._links[shard_index].addresses = addresses
                continue
            link = LeaderLink(
                addresses,
                self._credentials,
                WORKER_CHANNEL,
                StoreToWorker,
                functools.partial(self._register_worker, shard_index),
                functools.partial(self.on_store_message, shard_index),
                is_polled=True,
            )
            link.on_fatal_error = self.on_fatal_error
            self._links.append(link)
            link.start()

    def _register_worker(self, shard_index: int) -> None:
        self.send_to_store(shard_index, self._registration)
        self.on_store_connect(shard_index)

    def poll_links(self) -> None:
        for link in self._links:
            link.poll_silence()

    def is_connected(self) -> bool:
        return any(link.is_connected for link in self._links)

    def close(self) -> None:
        for link in self._links:
            link.close()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_s, callback)

    def send_to_store(self, shard_index: int, message: WorkerToStore) -> None:
        # A neighbor can learn of a new shard, and delegate its tasks, before this worker does.
        if shard_index < len(self._links):
            self._links[shard_index].send(message)
