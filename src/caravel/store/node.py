"""The entry points of a store replica's process."""

import asyncio
import contextlib
import gc
import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import uvloop

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.limits import KIB
from caravel.store.blobs.process.parent import BlobProcess
from caravel.store.endpoints import ReplicaEndpoints
from caravel.store.loopback_marker import check_loopback_marker, record_loopback_marker
from caravel.store.replica import Replica
from caravel.store.runs.columns import TaskColumn
from caravel.store.snapshot_files import HISTORY_FILE_NAME
from caravel.system.heap_trimming import limit_heap_fragmentation, trim_heap_periodically
from caravel.transport.listener import Listener
from caravel.transport.tls import verify_node_certificate

# Run state has no reference cycles, and each collection traverses its per-task lists.
GC_THRESHOLD = 50_000
# A stop removes SQLite's auxiliary files. This file keeps the space for them until the next start.
RESERVE_FILE_NAME = "start.reserve"
RESERVE_FILE_SIZE = 512 * KIB


def run_store_node(
    config: ClusterConfig,
    shard_index: int,
    replica_index: int,
    directory: Path,
    on_ready: Callable[[str], None],
    prepare_blob_process: Callable[[], None],
    lifetime: NodeLifetime,
    is_local: bool,
) -> None:
    """Serve until SIGTERM."""

    async def run_node() -> Replica:
        stop_request = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_request.set)
        await blobs.connect_sockets()
        with contextlib.closing(Listener(config.credentials)) as listener:
            await listener.start(config.shards[shard_index][replica_index], is_local)
            replica = Replica(config, shard_index, replica_index, directory, listener, blobs)
            await replica.start()
            record_loopback_marker(config, directory)
            if not is_local:
                replica.raft.delay_unverified_votes()
            ReplicaEndpoints(replica, lifetime).add_channels(listener)
            await blobs.wait_until_started()
            TaskColumn.release_loop = asyncio.get_running_loop()
            trim_heap_periodically()
            on_ready(listener.address)
            await stop_request.wait()
            await replica.stop()
        return replica

    verify_node_certificate(config.credentials)
    check_loopback_marker(config, directory)
    limit_heap_fragmentation()
    os.umask(0o077)  # The files hold users' code, outputs and environment variables.
    with contextlib.suppress(OSError):  # The replica's start reports an unusable directory.
        (directory / RESERVE_FILE_NAME).unlink()
    blob_directory = directory / "blobs"
    if config.object_storage is not None:
        # Imported here because obstore is an optional dependency.
        from caravel.store.blobs.bucket_ownership import prepare_claim

        prepare_claim(blob_directory, replica_index, config.shards[shard_index][replica_index])
    blobs = BlobProcess(config, shard_index, replica_index, blob_directory, prepare_blob_process)
    gc.set_threshold(GC_THRESHOLD)
    with contextlib.closing(blobs):
        stopped_replica = uvloop.run(run_node())
    # Open connections can read the history for as long as the event loop runs.
    stopped_replica.state.history.close()
    # A backup that is copied over this directory must also replace a later write-ahead log.
    with contextlib.suppress(OSError):
        (directory / f"{HISTORY_FILE_NAME}-wal").touch()
        reserve_size = min(RESERVE_FILE_SIZE, shutil.disk_usage(directory).free // 2)
        (directory / RESERVE_FILE_NAME).write_bytes(os.urandom(reserve_size))  # Incompressible.
