"""Stray names, failing deletions and large deletions stop neither a replica nor later work."""

import asyncio
import functools

import pytest

from caravel.store.blobs import collector, pacing, queues, service, sweeper
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.integer_files import save_integer
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.blobs.server import BlobServer
from tests.blob_shard import (
    BlobReplica,
    generate_blob,
    get_blob_path,
    open_blob_shard,
    run_in_event_loop,
)
from tests.support import wait_until_async

FILE_SIZE = 300_000


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr(service, "SCAN_DELAY_S", 0.0)
    monkeypatch.setattr(service, "_MIN_SCAN_INTERVAL_S", 0.0)
    monkeypatch.setattr(collector, "RETRY_DELAY_S", 0.2)


def list_collected_ids(shard):
    commands = [entry[1] for entry in shard.log if isinstance(entry[1], CollectBlobs)]
    return {blob_id for command in commands for blob_id in command.blob_ids}


def write_orphan(replica):
    while (blob := generate_blob(FILE_SIZE))[0][1] < 0x80:
        pass
    (path := get_blob_path(replica.directory, blob[0])).write_bytes(blob[1])
    replica.service.handle_snapshot()  # Requests a scan.
    return path


async def check_later_deletion(shard):
    blob_id, data = generate_blob(FILE_SIZE)
    await shard.save_blobs({blob_id: data})
    await wait_until_async(lambda: shard.count_copies(blob_id) == 3)
    shard.release_blobs([blob_id])
    await wait_until_async(lambda: shard.count_copies(blob_id) == 0)
    for replica in shard.replicas:
        await replica.service.wait_until_intact()


@pytest.mark.parametrize("replica_index", [0, 1], ids=["leader", "follower"])
@run_in_event_loop
async def test_log_advances_to_the_swept_epoch_of_a_replica(tmp_path, replica_index):
    async with open_blob_shard(tmp_path) as shard:
        replica = shard.replicas[replica_index]
        replica.stop()
        save_integer(replica.directory / "v1/swept-epoch", 1000)
        await replica.start()
        shard.apply_log()
        await wait_until_async(lambda: replica.ledger.gc_epoch >= 1000)
        await check_later_deletion(shard)


@run_in_event_loop
async def test_stray_names_are_not_logged(tmp_path, monkeypatch):
    monkeypatch.setattr(collector, "ORPHAN_DELAY_S", 0.1)
    async with open_blob_shard(tmp_path) as shard:
        leader = shard.replicas[0]
        (leader.directory / "v1/3f/3f").mkdir()
        for name in ("00", "6f3f", "6f00" + "00" * 21):
            (leader.directory / "v1/3f" / name).touch()
        orphan_path = write_orphan(leader)
        await wait_until_async(lambda: not orphan_path.exists())
        assert list_collected_ids(shard) == {bytes.fromhex(orphan_path.name)}
        await check_later_deletion(shard)


@run_in_event_loop
async def test_logged_tombstones_that_cannot_be_executed_are_skipped(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, _ = generate_blob(1)
        for replica in shard.replicas:
            get_blob_path(replica.directory, blob_id).mkdir()
        shard.append_entry(BlobReplica.apply_collection, CollectBlobs([b"\x3f", b"", blob_id]))
        await asyncio.wait_for(check_later_deletion(shard), 60)


@run_in_event_loop
async def test_error_in_one_partition_hides_no_later_orphan(tmp_path, monkeypatch):
    list_partition = DiskStorage.list_partition

    async def fail_first_partition(storage, partition_index):
        if partition_index == 0:
            raise IndexError("unexpected key")
        return await list_partition(storage, partition_index)

    monkeypatch.setattr(collector, "ORPHAN_DELAY_S", 0.1)
    monkeypatch.setattr(DiskStorage, "list_partition", fail_first_partition)
    async with open_blob_shard(tmp_path) as shard:
        orphan_path = write_orphan(shard.replicas[1])
        await wait_until_async(lambda: not orphan_path.exists())


@pytest.fixture
def few_tombstones(monkeypatch):
    """Keep 16 tombstones, in epochs of two."""
    apply_collection = functools.partialmethod(BlobLedger.apply_collection, max_tombstone_count=16)
    monkeypatch.setattr(BlobLedger, "apply_collection", apply_collection)
    monkeypatch.setattr(sweeper, "MAX_BLOB_TOMBSTONE_COUNT", 16)
    monkeypatch.setattr(queues, "MAX_BLOB_BATCH_COUNT", 2)
    monkeypatch.setattr(queues, "_BATCHING_DELAY_S", 0.001)
    monkeypatch.setattr(pacing, "MAX_UNSWEPT_EPOCH_COUNT", 2)


@pytest.fixture
def save_all_copies(monkeypatch):
    """A copy is visible before its write ends, and a later end would start its orphan delay."""
    execute_request, active_requests = BlobServer._execute_request, []

    async def record_request(*args):
        active_requests.append(None)
        try:
            return await execute_request(*args)
        finally:
            active_requests.pop()

    async def save_blobs(shard, blobs):
        await shard.save_blobs(blobs)
        await wait_until_async(lambda: sum(map(shard.count_copies, blobs)) == 3 * len(blobs))
        await wait_until_async(lambda: not active_requests)

    monkeypatch.setattr(BlobServer, "_execute_request", record_request)
    return save_blobs


@pytest.mark.parametrize("slow_count", [1, 2, 3])
@run_in_event_loop
async def test_large_deletion_keeps_uploads_valid_and_leaves_no_blob(
    tmp_path, few_tombstones, save_all_copies, slow_count
):
    blobs = dict(map(generate_blob, [100] * 60))
    async with open_blob_shard(tmp_path) as shard:
        await save_all_copies(shard, blobs)
        locks = [replica.service._sweeper._lock for replica in shard.replicas[-slow_count:]]
        for lock in locks:
            await lock.acquire()
        shard.release_blobs(list(blobs))
        if slow_count == 1:
            await wait_until_async(lambda: list_collected_ids(shard) == blobs.keys())
        else:
            await asyncio.sleep(1.0)
            blob_id, data = generate_blob(100)
            assert shard.commit_blobs([blob_id], await shard.upload_blobs({blob_id: data}))
        for lock in locks:
            lock.release()
        await wait_until_async(lambda: not any(map(shard.count_copies, blobs)))


@run_in_event_loop
async def test_scan_during_a_late_sweep_delays_no_missed_deletion(
    tmp_path, few_tombstones, save_all_copies
):
    blobs = dict(map(generate_blob, [100] * 30))
    async with open_blob_shard(tmp_path) as shard:
        await save_all_copies(shard, blobs)
        late_service = shard.replicas[2].service
        async with late_service._sweeper._lock:
            shard.release_blobs(list(blobs))
            await wait_until_async(lambda: list_collected_ids(shard) == blobs.keys())
            await late_service._scan_for_orphans()
        await wait_until_async(lambda: not any(map(shard.count_copies, blobs)))
