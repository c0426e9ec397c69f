"""Composes a worker's object store, data server and fetcher."""

from pathlib import Path

import msgspec

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.datagrams import DatagramEndpoint
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.object_fetch import BlobReader
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.pool import ConnectionPool
from caravel.worker.data.prefetcher import Prefetcher
from caravel.worker.data.server import DataServer
from caravel.worker.data.wire import DATA_CHANNEL

SPILL_DIRECTORY_NAME = "spill"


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
        self.store = store = ObjectStore(memory_limit, directory / SPILL_DIRECTORY_NAME, counters)
        self.pool = ConnectionPool(credentials, counters)
        self._datagrams = DatagramEndpoint(worker_id, credentials.secret, store, counters)
        self.fetcher = Fetcher(worker_id, store, self.pool, self._datagrams, blob_client, counters)
        self.prefetcher = Prefetcher(store, self.fetcher)
        self._server = DataServer(store, self.fetcher.get_download, credentials.uses_tls, counters)
        listener.add_raw_channel(DATA_CHANNEL, self._server.create_protocol)

    def release_run(self, run_id: RunId) -> None:
        self.fetcher.release_run(run_id)
        self._server.relay_tree.release_run(run_id)
        self.store.release_run(run_id)
        self.prefetcher.release_run(run_id)

    def get_metrics(self) -> dict[str, float]:
        totals = msgspec.structs.asdict(self.counters)
        return {
            **{f"worker_{name}_total": value for name, value in totals.items()},
            "worker_objects": self.store.count_objects(),
            "worker_object_memory_bytes": self.store.memory.used_size,
            "worker_peak_unevictable_bytes": self.store.memory.peak_unevictable_size,
            "worker_arena_resident_bytes": self.store.memory.arena.get_resident_size(),
            "worker_spill_file_bytes": self.store.memory.spill.size,
            "worker_active_fetches": self.fetcher.count_fetches(),
            "worker_data_connections": self.pool.count_connections(),
        }

    def close(self) -> None:
        self.fetcher.close()
        self._datagrams.close()
        self.pool.close()
        self._server.close()
        self.store.memory.close()
