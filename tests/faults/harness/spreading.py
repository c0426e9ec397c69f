"""Patches and checks for results that are saved on several shards."""

import asyncio
import contextlib
import os
import shutil
import signal
import sqlite3
from pathlib import Path
from unittest.mock import patch

from caravel.store.blobs import collector
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.leader import worker_gateway
from caravel.store.snapshot_files import HISTORY_FILE_NAME
from caravel.worker.execution import output_spreading
from caravel.worker.execution.pin_requests import PinRequests
from tests.blob_shard import query_table
from tests.live_files import glob_paths

FAULTY_SHARD_FILE_NAME = "faulty-shard"
KILLED_WORKER_FILE_NAME = "killed-worker"


def spread_small_results():
    return patch.multiple(output_spreading, MIN_SPREAD_RESULT_SIZE=1, MIN_SPREAD_BLOB_SIZE=1)


def stripe_small_outputs():
    """Each stored result or checkpoint then has one stripe per shard."""
    return patch.multiple(output_spreading, MIN_STRIPED_SIZE=16, MIN_STRIPE_SIZE=1)


def stripe_medium_outputs():
    """A load then has stripes beside whole blobs with pins."""
    return patch.multiple(output_spreading, MIN_STRIPED_SIZE=500_000, MIN_STRIPE_SIZE=100_000)


def collect_orphan_blobs_soon():
    """A loaded machine can delay an abandoned upload beyond its writer's request to delete it."""
    return patch.object(collector, "ORPHAN_DELAY_S", 15.0)


def select_faulty_shard(directory, shard_index):
    """Apply `fill_disks` or `hang_disks` to the replicas of `shard_index` from now on."""
    (directory / FAULTY_SHARD_FILE_NAME).symlink_to(f"store-{shard_index}-")


def _is_in_faulty_shard(path):
    link_path = Path(os.environ["FAULT_DIRECTORY"], FAULTY_SHARD_FILE_NAME)
    return link_path.is_symlink() and os.readlink(link_path) in str(path)


def fill_disks():
    measure_disk = shutil.disk_usage

    def measure_full_disk(path):
        usage = measure_disk(path)
        return usage._replace(free=200 << 20) if _is_in_faulty_shard(path) else usage

    return patch.object(shutil, "disk_usage", measure_full_disk)


def hang_disks():
    """The replicas answer probes, and never finish an upload."""
    find_durable_blobs = DiskStorage.find_durable_blobs

    async def find_or_hang(storage, blob_ids):
        if _is_in_faulty_shard(storage._files.table_path):
            await asyncio.Event().wait()
        return await find_durable_blobs(storage, blob_ids)

    return patch.object(DiskStorage, "find_durable_blobs", find_or_hang)


def kill_worker_after_first_pin():
    """The first worker that obtains a pin dies, while its other stripes are in any state."""
    request_pin = PinRequests.request_pin

    async def request_and_die(*arguments):
        await request_pin(*arguments)
        with contextlib.suppress(FileExistsError):
            Path(os.environ["FAULT_DIRECTORY"], KILLED_WORKER_FILE_NAME).touch(exist_ok=False)
            os.kill(os.getpid(), signal.SIGKILL)

    return patch.object(PinRequests, "request_pin", request_and_die)


def ignore_pin_requests():
    return patch.object(worker_gateway, "grant_pin", lambda *arguments: None)


def list_output_blobs(replica_directory):
    """Return the file names of a replica's output blobs, which omits those up to 256 KiB."""
    return {path.name for path in glob_paths(replica_directory, f"blobs/v1/??/{b'o'.hex()}*")}


def count_small_blobs(replica_directory):
    """The replica notices this access, and revokes its receipts."""
    return query_table(Path(replica_directory, "blobs"), "SELECT count(*) FROM blobs")[0][0]


def count_pins(cluster, shard_index):
    """Count the rows in the leader's history file, which may include removed pins."""
    path = cluster.get_directory(cluster.find_leader(shard_index)) / HISTORY_FILE_NAME
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
        return connection.execute("SELECT count(*) FROM blob_pins").fetchone()[0]
