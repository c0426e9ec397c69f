"""A repeated upload skips the read of a blob only while its file is known to be intact."""

import time
from unittest.mock import Mock

import pytest

from caravel.protocol.identifiers import compute_content_blob_id
from caravel.store.blobs import files as files_module

DATA = bytes(100_000)
BLOB_ID = compute_content_blob_id(DATA)


@pytest.fixture
def files(tmp_path):
    files = files_module.BlobFiles(tmp_path / "blobs")
    files.write_blob(BLOB_ID, memoryview(DATA))
    time.sleep(2 * files_module.CHANGE_TIME_RESOLUTION_NS / 1e9)
    assert files.find_durable_blobs([BLOB_ID]) == [BLOB_ID]
    return files


def test_unchanged_file_is_read_again_only_after_the_lifetime(files, monkeypatch):
    files.verify_blob = Mock(wraps=files.verify_blob)
    assert files.find_durable_blobs([BLOB_ID]) == [BLOB_ID]
    files.verify_blob.assert_not_called()
    monkeypatch.setattr(files_module, "VERIFICATION_LIFETIME_NS", 0)
    assert files.find_durable_blobs([BLOB_ID]) == [BLOB_ID]
    files.verify_blob.assert_called_once()


@pytest.mark.parametrize("damage", ["deletion", "overwrite", "failed_verification"])
def test_damaged_file_is_not_durable(files, monkeypatch, damage):
    if damage == "deletion":
        files.get_path(BLOB_ID).unlink()
    elif damage == "overwrite":
        files.get_path(BLOB_ID).write_bytes(b"x" * len(DATA))
    else:
        monkeypatch.setattr(files_module.BlobVerifier, "is_intact", lambda _: False)
        assert files.verify_blob(BLOB_ID) is None
    assert files.find_durable_blobs([BLOB_ID]) == []


def test_merged_own_events_hide_no_foreign_rename(files, tmp_path):
    files.watcher.start_watching()
    for _ in range(2):
        files.write_blob(BLOB_ID, memoryview(DATA))
    assert not files.watcher.detect_change()
    (tmp_path / "foreign").write_bytes(b"other")
    (tmp_path / "foreign").rename(files.get_path(BLOB_ID))
    assert files.watcher.detect_change()
    files.watcher.close()
