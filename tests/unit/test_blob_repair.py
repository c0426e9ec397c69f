"""How a replica verifies a blob that it copies from a peer."""

from unittest.mock import AsyncMock, Mock

import pytest

from caravel.protocol.blob_messages import Chunk, ReportCorruption
from caravel.protocol.errors import BlobMissingError
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.limits import BLOB_CHUNK_SIZE
from caravel.store.blobs import repair
from caravel.store.blobs.disk_storage import DiskStorage
from caravel.store.blobs.files import BlobFiles
from caravel.store_client.blobs.verification import BlobVerifier
from tests.blob_shard import run_in_event_loop

LITERAL_ID = compute_content_blob_id(b"literal")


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
