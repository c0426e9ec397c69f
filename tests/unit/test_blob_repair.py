"""When a replica copies a blob from its peers, and how it verifies the copy."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from caravel.protocol.blob_messages import Chunk, ReportCorruption
from caravel.protocol.errors import BlobMissingError
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store.blobs import repair
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.files import BlobFiles
from caravel.store_client.blobs.concurrency import cancel_tasks
from caravel.store_client.blobs.verification import BlobVerifier
from tests.blob_shard import TIMEOUT_S, generate_blob, run_in_event_loop
from tests.support import wait_until_async

LITERAL_ID = compute_content_blob_id(b"literal")


@contextlib.asynccontextmanager
async def start_repairer(monkeypatch, delay_s):
    """Yield a repairer that lacks every blob, and the list of those that it has copied."""
    monkeypatch.setattr(repair, "REPAIR_DELAY_S", 0)
    monkeypatch.setattr(repair, "LITERAL_COPY_DELAY_S", delay_s)
    monkeypatch.setattr(repair.BlobRepairer, "_copy_blob", AsyncMock())
    storage = Mock(find_missing_blobs=AsyncMock(side_effect=list))
    host = Mock(find_referenced_blobs=set, list_referenced_blobs=Mock(return_value=[]))
    links, copied_ids = [Mock(is_suspected=False)], []
    repairer = repair.BlobRepairer(storage, host, lambda: links, copied_ids.extend, Mock(), Mock())
    repairer.request_scan()
    tasks = list(map(asyncio.create_task, repairer.create_coroutines()))
    try:
        yield repairer, copied_ids
    finally:
        await cancel_tasks(tasks)


@run_in_event_loop
async def test_literal_is_copied_after_its_delay(monkeypatch):
    async with start_repairer(monkeypatch, 0.3) as (repairer, copied_ids):
        repairer.add_referenced([LITERAL_ID])
        await wait_until_async(lambda: repairer.describe_problem() is None)
        assert copied_ids == [LITERAL_ID]
        assert not repairer._copy_times


@pytest.mark.parametrize("event", ["wait", "suspicion"])
@run_in_event_loop
async def test_delay_of_a_literal_holds_up_nothing_else(monkeypatch, event):
    async with start_repairer(monkeypatch, 3600) as (repairer, copied_ids):
        output_id, _ = generate_blob(1)
        repairer.add_referenced([LITERAL_ID, output_id])
        await wait_until_async(lambda: copied_ids)
        assert copied_ids == [output_id]
        assert "blob_count=1" in repairer.describe_problem()
        if event == "wait":
            await asyncio.wait_for(repairer.wait_until_complete(), TIMEOUT_S)
        else:
            repairer.add_suspected(LITERAL_ID)
            await wait_until_async(lambda: repairer.describe_problem() is None)
        assert copied_ids == [output_id, LITERAL_ID]


@run_in_event_loop
async def test_literal_that_is_released_during_its_delay_is_not_copied(monkeypatch):
    async with start_repairer(monkeypatch, 3600) as (repairer, copied_ids):
        output_id, _ = generate_blob(1)
        repairer.add_referenced([LITERAL_ID, output_id])
        await wait_until_async(lambda: copied_ids)
        repairer._host.find_referenced_blobs = lambda blob_ids: set()
        await wait_until_async(lambda: repairer.describe_problem() is None)
        assert copied_ids == [output_id]
        assert not repairer._copy_times


@run_in_event_loop
async def test_corrupt_source_is_reported_after_one_hash_of_each_chunk(tmp_path, mocker):
    chunk = Chunk(2 * BLOB_CHUNK_SIZE, memoryview(bytes(BLOB_CHUNK_SIZE)))
    mocker.patch.object(repair.ReplicaDownload, "read_chunk", AsyncMock(return_value=chunk))
    add_chunk = mocker.spy(BlobVerifier, "add_chunk")
    files, link = BlobFiles(tmp_path / "blobs"), Mock()
    repairer = repair.BlobRepairer(DiskStorage(files), Mock(), list, Mock(), Mock(), Mock())
    with pytest.raises(BlobMissingError, match="corrupt copy"):
        await repairer._copy_blob(link, LITERAL_ID)
    link.send_notice.assert_called_once_with(ReportCorruption(LITERAL_ID))
    assert sum(call.args[1] is chunk.data for call in add_chunk.call_args_list) == 2
    assert not files.get_path(LITERAL_ID).exists()
    assert not list(files.partial_directory.iterdir())
