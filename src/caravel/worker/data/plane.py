"""Composes a worker's object store, fetcher and sender, and their connections."""

from pathlib import Path

import msgspec

from caravel.configuration.worker_settings import SPILL_DIRECTORY_NAME
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.transport.bulk_endpoint import BulkEndpoint
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener
from caravel.worker.data.clock import LoopClock
from caravel.worker.data.content_relay import ContentRelay
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.fetch_storage import BlobReader, LocalFetchStorage
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.local_store import LocalStore
from caravel.worker.data.part_bundles import LocalBundler
from caravel.worker.data.part_fetcher import PartFetcher
from caravel.worker.data.pool import ConnectionPool
from caravel.worker.data.sender import Sender
from caravel.worker.data.server import DataServer


class DataPlane:
    """Needs a running event loop. `worker_id` names the address of the started `listener`."""

    def __init__(
        self,
        listener: Listener,
        credentials: Credentials,
        worker_id: WorkerId,
        memory_limit: int,
        directory: Path,
        blob_client: BlobReader,
    ) -> None:
        self.counters = counters = DataCounters()
        self.store = store = LocalStore(memory_limit, directory / SPILL_DIRECTORY_NAME, counters)
        clock, storage = LoopClock(), LocalFetchStorage(store, blob_client)
        is_zero_copy = not credentials.uses_tls
        self.fetcher = Fetcher(worker_id, clock, store, storage, counters, is_zero_copy)
        self.relay = store.reads.relay = ContentRelay(self.fetcher)
        self.sender = Sender(clock, store, self.fetcher, counters, is_zero_copy)
        self._bundler = self.sender.bundler = LocalBundler(store)
        self.parts = PartFetcher(worker_id, store, self.fetcher, self._bundler)
        endpoint = self.endpoint = BulkEndpoint(listener, worker_id)
        self.pool = self.fetcher.network = ConnectionPool(
            endpoint, self.fetcher, counters, memory_limit
        )
        self.server = DataServer(endpoint, self.sender, store.arena.descriptor)

    def release_run(self, run_id: RunId) -> None:
        self.parts.release_run(run_id)
        self.fetcher.release_run(run_id)
        self.sender.release_run(run_id)
        self.store.release_run(run_id)

    def get_metrics(self) -> dict[str, float]:
        totals = msgspec.structs.asdict(self.counters)
        return {
            **{f"worker_{name}_total": value for name, value in totals.items()},
            "worker_objects": self.store.count_objects(),
            "worker_object_memory_bytes": self.store.memory.used_size,
            "worker_idle_content_bytes": self.store.shared.idle_size,
            "worker_peak_unevictable_bytes": self.store.memory.peak_unevictable_size,
            "worker_arena_resident_bytes": self.store.arena.get_resident_size(),
            "worker_spill_file_bytes": self.store.spill.size,
            "worker_active_fetches": self.fetcher.fetch_count,
            "worker_data_connections": len(self.pool.streams),
            "worker_link_bytes_per_second": self.fetcher.meter.rate,
        }

    def close(self) -> None:
        self.fetcher.close()
        self.pool.close()
        self.server.close()
        self._bundler.close()
        self.store.close()
