"""The SQLite table of small blobs."""

from types import SimpleNamespace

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
