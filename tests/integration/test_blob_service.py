import asyncio
import gc
import mmap
import os
import shutil
import threading
import time
import tracemalloc
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from caravel.protocol import limits
from caravel.protocol.blob_messages import Chunk, ReadChunk
from caravel.protocol.errors import (
    AuthenticationError,
    ClusterUnavailableError,
    ConfigurationError,
    IncompatibleVersionError,
)
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store.blobs import audit, collector, queues, reader, repair, service
from caravel.store.blobs.files import BlobFiles, PartialFile
from caravel.store.blobs.ledger import CollectBlobs
from caravel.store_client.blobs.client import BlobClient
from caravel.transport.credentials import create_node_credentials, issue_credentials
from tests.blob_shard import (
    RUN_ID,
    TIMEOUT_S,
    generate_blob,
    get_blob_path,
    open_blob_shard,
    query_table,
    run_in_event_loop,
)
from tests.live_files import glob_paths
from tests.support import REFUSAL_TIMEOUT_S, wait_until_async

LARGE_SIZE = 20 * BLOB_CHUNK_SIZE + 7


def block_method(monkeypatch, owner, method_name):
    """Make calls of a method that runs on a thread wait until `gate.opened` is set."""
    gate = SimpleNamespace(opened=threading.Event(), callers=[])
    method = getattr(owner, method_name)

    def call_when_open(instance, *arguments):
        gate.callers.append(instance)
        gate.opened.wait(TIMEOUT_S)
        return method(instance, *arguments)

    monkeypatch.setattr(owner, method_name, call_when_open)
    return gate


async def save_on_all_replicas(shard, size=100):
    blob_id, data = generate_blob(size)
    await shard.save_blobs({blob_id: data})
    await wait_until_async(lambda: shard.count_copies(blob_id) == 3)
    return blob_id, data


async def wipe_replica(replica):
    replica.stop()
    replica.directory = replica.directory.with_name(os.urandom(4).hex())
    await replica.start(has_new_nonce=True)
    replica.shard.apply_log()


@run_in_event_loop
async def test_blobs_of_all_sizes_round_trip_under_backpressure(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "MAX_PENDING_BLOB_REQUEST_SIZE", 2 * BLOB_CHUNK_SIZE)
    sizes = [0, 1, BLOB_CHUNK_SIZE, BLOB_CHUNK_SIZE + 1, LARGE_SIZE, *[50] * 600]
    blobs = dict(map(generate_blob, sizes))
    literal = os.urandom(2 * BLOB_CHUNK_SIZE)
    blobs[compute_content_blob_id(literal)] = literal
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs(blobs)
        assert await asyncio.gather(*map(shard.read_blob, blobs)) == list(blobs.values())


@run_in_event_loop
async def test_inline_blob_is_readable_and_unknown_blob_is_reported(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        blob_id = compute_content_blob_id(b"code")
        with pytest.raises(ClusterUnavailableError, match=blob_id.hex()):
            await shard.read_blob(blob_id, timeout_s=0.2)
        shard.inline_blobs[blob_id] = b"code"
        assert await shard.read_blob(blob_id) == b"code"


@run_in_event_loop
async def test_upload_skips_a_blob_that_the_replicas_have(tmp_path, monkeypatch):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, data = await save_on_all_replicas(shard, 2 * BLOB_CHUNK_SIZE)
        gate = block_method(monkeypatch, PartialFile, "write_chunks")
        receipts = await shard.upload_blobs({blob_id: data}, TIMEOUT_S / 2)
        gate.opened.set()
        assert shard.commit_blobs([blob_id], receipts)


@pytest.mark.parametrize("paused_index", range(3))
@run_in_event_loop
async def test_paused_replica_blocks_no_transfer_and_keeps_no_buffer(tmp_path, paused_index):
    async with open_blob_shard(tmp_path) as shard:
        await save_on_all_replicas(shard)
        links = [link for replica in shard.replicas for link in replica.service._get_peer_links()]
        for link in [*links, shard.client._get_link(0, paused_index)]:
            if link.address == shard.addresses[paused_index]:
                await link.connect(TIMEOUT_S)
                link._connection.pause_reading()
        blob_id, data = generate_blob(LARGE_SIZE)
        # Closing the map raises `BufferError` if the upload still refers to it.
        with mmap.mmap(-1, len(data)) as buffer:
            buffer[:] = data
            receipts = await shard.upload_blobs({blob_id: buffer})
        assert paused_index not in {receipt.replica_index for receipt in receipts}
        assert shard.commit_blobs([blob_id], receipts)
        assert await shard.read_blob(blob_id) == data
        await wait_until_async(lambda: shard.count_copies(blob_id) == 3)
        await wait_until_async(lambda: not glob_paths(tmp_path, "*/v1/partial/*"))


@run_in_event_loop
async def test_upload_fails_without_a_majority(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        for replica in shard.replicas[1:]:
            replica.nonce += 1  # Restarted, and the log does not have the new nonce yet.
        with pytest.raises(ClusterUnavailableError, match="still catching up"):
            await shard.upload_blobs(dict([generate_blob(10)]), timeout_s=REFUSAL_TIMEOUT_S)


@run_in_event_loop
async def test_credentials_of_another_cluster_are_rejected(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        client = BlobClient([shard.addresses], create_node_credentials())
        blob_id, data = generate_blob(10)
        with pytest.raises(AuthenticationError):
            await client.upload_blobs(0, {blob_id: data}, TIMEOUT_S)
        with pytest.raises(AuthenticationError):
            await client.read_blob(RUN_ID, blob_id, TIMEOUT_S)


@pytest.mark.parametrize("size", [10, 2 * BLOB_CHUNK_SIZE])
@run_in_event_loop
async def test_data_that_differs_from_its_id_is_refused(tmp_path, size):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, _ = generate_blob(size)
        with pytest.raises(ClusterUnavailableError, match="its blob ID has digest="):
            await shard.upload_blobs({blob_id: bytes(size)}, timeout_s=REFUSAL_TIMEOUT_S)
        assert shard.count_copies(blob_id) == 0


@run_in_event_loop
async def test_full_disk_refuses_uploads_but_reads_and_deletes(tmp_path, monkeypatch):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, data = await save_on_all_replicas(shard)
        usage = shutil.disk_usage(tmp_path)._replace(free=1000)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
        with pytest.raises(ClusterUnavailableError, match=r"disk is full.*caravel delete"):
            await shard.upload_blobs(dict([generate_blob(LARGE_SIZE)]), timeout_s=REFUSAL_TIMEOUT_S)
        assert await shard.read_blob(blob_id) == data
        shard.release_blobs([blob_id])
        await wait_until_async(lambda: shard.count_copies(blob_id) == 0)


@run_in_event_loop
async def test_wipe_between_upload_and_commit_rejects_the_commit(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        shard.replicas[2].stop()
        blob_id, data = generate_blob(10)
        receipts = await shard.upload_blobs({blob_id: data})
        await wipe_replica(shard.replicas[1])
        assert not shard.commit_blobs([blob_id], receipts)
        await shard.save_blobs({blob_id: data})
        assert shard.count_copies(blob_id) == 2


@run_in_event_loop
async def test_upload_during_an_unfinished_sweep_is_stale(tmp_path, monkeypatch):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, data = await save_on_all_replicas(shard)
        gate = block_method(monkeypatch, BlobFiles, "delete_blobs")
        shard.release_blobs([blob_id])
        await wait_until_async(lambda: len(gate.callers) == 3)
        receipts = await shard.upload_blobs({blob_id: data})
        gate.opened.set()
        assert not shard.commit_blobs([blob_id], receipts)
        await shard.save_blobs({blob_id: data})
        assert await shard.read_blob(blob_id) == data


@run_in_event_loop
async def test_log_replay_does_not_repeat_a_deletion(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, data = generate_blob(10)
        shard.replicas[0].propose_collection(CollectBlobs([blob_id]))
        entry_count = len(shard.log)
        await shard.save_blobs({blob_id: data})
        for replica in shard.replicas:
            replica.stop()
        for replica in shard.replicas:
            await replica.start()
            replica.apply_log(entry_count)
            await replica.service.wait_until_complete()
        assert shard.count_copies(blob_id) >= 2


@run_in_event_loop
async def test_lagging_replica_restores_a_copy_that_its_late_sweep_deleted(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        replica = shard.replicas[1]
        blob_id, data = await save_on_all_replicas(shard)
        replica.is_lagging = True
        shard.release_blobs([blob_id])
        await wait_until_async(lambda: shard.count_copies(blob_id) == 1)
        entry_count = len(shard.log)
        await shard.save_blobs({blob_id: data})
        await wait_until_async(lambda: not glob_paths(tmp_path, "*/v1/partial/*"))
        replica.apply_log(entry_count)
        await replica.service.wait_until_complete()
        assert shard.count_copies(blob_id) >= 2
        replica.apply_log()
        await wait_until_async(lambda: shard.count_copies(blob_id) == 3)


@run_in_event_loop
async def test_wiped_replica_is_complete_only_with_every_blob(tmp_path):
    blobs = dict(map(generate_blob, [LARGE_SIZE, *[20] * 600]))
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs(blobs)
        for replica in shard.replicas:
            await wipe_replica(replica)
            await replica.service.wait_until_complete()
            assert {blob_id: replica.read_copy(blob_id) for blob_id in blobs} == blobs


@run_in_event_loop
async def test_replay_reports_only_the_blobs_that_stay_referenced(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(repair, "LOSS_REPORT_DELAY_S", 0.5)
    async with open_blob_shard(tmp_path) as shard:
        replica = shard.replicas[0]
        released_id, _ = await save_on_all_replicas(shard)
        entry_count = len(shard.log)
        shard.release_blobs([released_id])
        await wait_until_async(lambda: shard.count_copies(released_id) == 0)
        lost_id, _ = await save_on_all_replicas(shard)
        replica.stop()
        for holder in shard.replicas:
            query_table(holder.directory, "DELETE FROM blobs")
        await replica.start()
        replica.apply_log(entry_count)
        await replica.service.wait_until_complete()
        replica.apply_log()
        await wait_until_async(lambda: f"no replica has blob_id={lost_id.hex()}" in caplog.text)
        assert released_id.hex() not in caplog.text


@pytest.mark.parametrize("resolution", ["released", "lost"])
@run_in_event_loop
async def test_unreachable_blob_delays_completion_until_resolved(tmp_path, resolution):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, _ = await save_on_all_replicas(shard)
        for replica in shard.replicas[1:]:
            replica.stop()
        await wipe_replica(shard.replicas[0])
        await wipe_replica(shard.replicas[1])
        completion = asyncio.create_task(shard.replicas[1].service.wait_until_complete())
        await asyncio.wait([completion], timeout=0.7)
        assert not completion.done()
        if resolution == "released":
            shard.release_blobs([blob_id])
        else:
            await wipe_replica(shard.replicas[2])
        await asyncio.wait_for(completion, TIMEOUT_S)


@pytest.mark.parametrize(
    ("size", "corrupt_size"),
    [(100, 100), (100, 0), (LARGE_SIZE, LARGE_SIZE), (300_000, LARGE_SIZE)],
)
@run_in_event_loop
async def test_read_skips_and_repairs_corrupt_copies(tmp_path, size, corrupt_size):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, data = await save_on_all_replicas(shard, size)
        indices = shard.client._order_replicas(0, blob_id[1])[:2]
        replicas = [shard.replicas[index] for index in indices]
        for replica in replicas:
            replica.write_copy(blob_id, bytes(corrupt_size))
        buffer = bytearray(size)
        await shard.client.read_blob(RUN_ID, blob_id, TIMEOUT_S, lambda _: memoryview(buffer))
        assert buffer == data
        await wait_until_async(
            lambda: all(replica.read_copy(blob_id) == data for replica in replicas)
        )


@run_in_event_loop
async def test_scrub_repairs_a_copy_that_nobody_reads(tmp_path, monkeypatch):
    monkeypatch.setattr(audit, "SCRUB_PARTITION_INTERVAL_S", 0.001)
    async with open_blob_shard(tmp_path) as shard:
        blob_id, data = await save_on_all_replicas(shard)
        shard.replicas[2].write_copy(blob_id, b"corrupt")
        await wait_until_async(lambda: shard.replicas[2].read_copy(blob_id) == data)


@run_in_event_loop
async def test_orphans_are_deleted_also_if_only_a_follower_has_them(tmp_path, monkeypatch):
    monkeypatch.setattr(collector, "ORPHAN_DELAY_S", 1.0)
    monkeypatch.setattr(service, "SCAN_DELAY_S", 0)
    async with open_blob_shard(tmp_path) as shard:
        kept_id, _ = await save_on_all_replicas(shard)
        follower = shard.replicas[2]
        follower.stop()
        follower_blob_id, data = generate_blob(10)
        follower.write_copy(follower_blob_id, data)
        await follower.start()
        follower.apply_log()
        uploaded_id, data = generate_blob(10)
        await shard.upload_blobs({uploaded_id: data})
        await wait_until_async(lambda: shard.count_copies(uploaded_id) == 0)
        await wait_until_async(lambda: shard.count_copies(follower_blob_id) == 0)
        assert shard.count_copies(kept_id) == 3


@run_in_event_loop
async def test_scan_deletes_the_blobs_that_overflowed_the_queue(tmp_path, monkeypatch):
    monkeypatch.setattr(collector, "ORPHAN_DELAY_S", 1.0)
    monkeypatch.setattr(queues, "MAX_BLOB_QUEUE_LENGTH", 6)
    monkeypatch.setattr(service, "_MIN_SCAN_INTERVAL_S", 0.1)
    blobs = dict(map(generate_blob, [10] * 10))
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs(blobs)
        shard.release_blobs(list(blobs))
        await wait_until_async(lambda: not any(map(shard.count_copies, blobs)))


@pytest.mark.parametrize("intact_size", [0, 8192])
@run_in_event_loop
async def test_damaged_table_is_set_aside_and_rebuilt(tmp_path, monkeypatch, intact_size):
    monkeypatch.setattr(service, "SCAN_DELAY_S", 0)
    blobs = dict(map(generate_blob, [5000] * 50))
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs(blobs)
        replica = shard.replicas[1]
        replica.stop()
        table_path = tmp_path / "restored" / "v1" / "small.sqlite"
        table_path.parent.mkdir(parents=True)
        query_table(replica.directory, "VACUUM INTO ?", str(table_path))
        content = table_path.read_bytes()
        table_path.write_bytes(content[:intact_size].ljust(len(content), b"\xff"))
        replica.directory = tmp_path / "restored"
        await replica.start()
        replica.apply_log()
        await wait_until_async(lambda: list(table_path.parent.glob("*.damaged-*")))
        await replica.service.wait_until_complete()
        assert {blob_id: replica.read_copy(blob_id) for blob_id in blobs} == blobs


@run_in_event_loop
async def test_cached_blob_expires_when_idle(monkeypatch):
    monkeypatch.setattr(reader, "CACHE_EXPIRY_INTERVAL_S", 0.001)
    blobs = {compute_content_blob_id(data): Chunk(4, data) for data in (b"idle", b"busy")}
    storage = AsyncMock(**{"read_chunk.side_effect": lambda blob_id, *_: blobs[blob_id]})
    blob_reader = reader.BlobReader(storage, host=None, on_corruption=pytest.fail)
    idle_request, busy_request = (ReadChunk(None, blob_id, 0) for blob_id in blobs)
    for request in (idle_request, busy_request):
        assert await blob_reader.read_chunk(request) == blob_reader.get_resident_chunk(request)
    eviction = asyncio.create_task(blob_reader.evict_idle_blobs())
    while idle_request.blob_id in blob_reader._cache:  # A read would renew it.
        assert blob_reader.get_resident_chunk(busy_request)
        await asyncio.sleep(0)
    assert blob_reader.get_resident_chunk(busy_request)
    eviction.cancel()


@run_in_event_loop
async def test_received_chunks_are_freed_without_the_cycle_collector(tmp_path):
    async with open_blob_shard(tmp_path) as shard:
        blob_id, _ = await save_on_all_replicas(shard, LARGE_SIZE)
        gc.disable()
        tracemalloc.start()
        try:
            for _ in range(3):
                await shard.read_blob(blob_id)
            retained_size, _ = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
            gc.enable()
        assert retained_size < LARGE_SIZE


def test_change_of_storage_kind_is_refused(tmp_path):
    for _ in range(2):
        BlobFiles(tmp_path, "disk")
    with pytest.raises(ConfigurationError, match="saved_kind='disk'"):
        BlobFiles(tmp_path, "object_storage")


def test_directory_of_another_format_version_is_refused(tmp_path):
    (tmp_path / "v2").mkdir()
    with pytest.raises(IncompatibleVersionError, match="blob format v2"):
        BlobFiles(tmp_path)


@pytest.mark.parametrize("size", [10, 2_000_000])
@run_in_event_loop
async def test_user_uploads_literals_but_no_outputs(tmp_path, size):
    output_blob_id, data = generate_blob(size)
    async with open_blob_shard(tmp_path) as shard:
        client = BlobClient([shard.addresses], issue_credentials(shard.config.credentials, "ada"))
        assert await client.upload_blobs(0, {compute_content_blob_id(data): data}, timeout_s=30)
        with pytest.raises(ClusterUnavailableError, match="only code and literals"):
            await client.upload_blobs(0, {output_blob_id: data}, timeout_s=REFUSAL_TIMEOUT_S)
        client.close()


@run_in_event_loop
async def test_concurrent_small_transfers_outlive_a_cancelled_caller(tmp_path):
    blobs = dict(generate_blob(16_000) for _ in range(50))
    async with open_blob_shard(tmp_path) as shard:
        uploads = [asyncio.create_task(shard.save_blobs(dict([item]))) for item in blobs.items()]
        await asyncio.sleep(0)
        uploads.pop().cancel()
        blobs.popitem()
        await asyncio.gather(*uploads)
        assert min(map(shard.count_copies, blobs)) >= 2
        assert await asyncio.gather(*map(shard.read_blob, blobs)) == list(blobs.values())


@run_in_event_loop
async def test_idle_connections_close_and_reopen(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "BULK_CONNECTION_LIFETIME_S", 0.05)
    blob_id, data = generate_blob(LARGE_SIZE)
    async with open_blob_shard(tmp_path) as shard:
        await shard.save_blobs({blob_id: data})
        await shard.save_blobs(dict([generate_blob(10)]))  # A small blob goes to every replica.
        links = shard.client._links._links.values()
        await wait_until_async(lambda: all(item._connection for item in links))
        await wait_until_async(lambda: sum(item._connection.is_closed for item in links) == 3)
        assert await shard.read_blob(blob_id) == data


@pytest.mark.parametrize("is_stopped", [False, True])
@run_in_event_loop
async def test_loss_of_files_between_upload_and_commit_rejects_the_commit(tmp_path, is_stopped):
    blob_id, data = generate_blob(BLOB_CHUNK_SIZE)
    async with open_blob_shard(tmp_path) as shard:
        receipts = await shard.upload_blobs({blob_id: data})
        for replica in shard.replicas:
            if is_stopped:
                replica.stop()
            shutil.rmtree(replica.directory, ignore_errors=True)
            if is_stopped:
                await replica.start()
                replica.apply_log()
            await replica.service.wait_until_intact()
        assert not shard.commit_blobs([blob_id], receipts)
        await shard.save_blobs({blob_id: data})
        assert await shard.read_blob(blob_id) == data


@run_in_event_loop
async def test_audit_reads_only_files_that_another_process_changed(tmp_path, monkeypatch, mocker):
    monkeypatch.setattr(audit, "CHECKPOINT_INTERVAL_S", 0.05)
    monkeypatch.setattr(audit, "TIMESTAMP_MARGIN_NS", 50_000_000)
    async with open_blob_shard(tmp_path) as shard:
        blobs = dict([await save_on_all_replicas(shard, BLOB_CHUNK_SIZE) for _ in range(4)])
        deleted_id, changed_id = list(blobs)[:2]
        request_audit = mocker.spy(audit.BlobAuditor, "request_audit")
        shard.release_blobs([deleted_id])
        await wait_until_async(lambda: shard.count_copies(deleted_id) == 0)
        await save_on_all_replicas(shard, BLOB_CHUNK_SIZE)
        replica, saved_time_ns = shard.replicas[1], time.time_ns()
        time_path = replica.directory / "v1" / "intact-time"
        await wait_until_async(lambda: audit.load_integer(time_path) > saved_time_ns)
        request_audit.assert_not_called()

        verify_blob = mocker.spy(BlobFiles, "verify_blob")
        get_blob_path(replica.directory, changed_id).write_bytes(bytes(BLOB_CHUNK_SIZE))
        await replica.service.wait_until_intact()
        assert replica.read_copy(changed_id) == blobs[changed_id]
        assert {call.args[1] for call in verify_blob.call_args_list} == {changed_id}
