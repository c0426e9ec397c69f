"""The SQLite table of small blobs."""

import os
from types import SimpleNamespace

import pytest

from caravel.store.blobs.table import BlobTable


def test_deleted_blob_leaves_no_bytes_in_the_table_files(tmp_path):
    table = BlobTable(tmp_path / "small.sqlite")
    blobs = {bytes([index]) * 33: b"password" * 10**index for index in range(1, 5)}
    table.write_blobs({**blobs, bytes(33): b"other"})
    table.delete_blobs(blobs)
    assert table.read_blob(bytes(33)) == b"other"
    assert [path for path in tmp_path.iterdir() if b"password" in path.read_bytes()] == []


def test_deletion_keeps_the_write_ahead_log_small(tmp_path, monkeypatch):
    table, wal_sizes = BlobTable(tmp_path / "small.sqlite"), []
    blobs = {bytes([index]) * 33: bytes([index]) * 200_000 for index in range(100)}
    table.write_blobs(blobs)
    table.reopen_file()
    monkeypatch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=2_000_000))
    table._writer.set_trace_callback(
        lambda _: wal_sizes.append((tmp_path / "small.sqlite-wal").stat().st_size)
    )
    table.delete_blobs(list(blobs)[:50])
    assert max(wal_sizes) < 1_000_000
    assert (tmp_path / "small.sqlite").stat().st_size < 11_000_000


@pytest.mark.parametrize("is_written_later", [False, True])
def test_only_a_write_by_another_process_is_a_change(tmp_path, is_written_later):
    table = BlobTable(path := tmp_path / "small.sqlite")
    table.write_blobs({bytes([index]) * 33: bytes(100_000) for index in range(3)})
    table.delete_blobs([bytes(33)])
    table.read_blob(bytes([1]) * 33)
    assert not table.detect_change()
    os.truncate(path, path.stat().st_size + 8192)
    if is_written_later:
        table.write_blobs({bytes(33): b"data"})
    assert table.detect_change()
