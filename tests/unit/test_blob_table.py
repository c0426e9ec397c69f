"""The SQLite table of small blobs."""

from caravel.store.blobs.table import BlobTable


def test_deleted_blob_leaves_no_bytes_in_the_table_files(tmp_path):
    table = BlobTable(tmp_path / "small.sqlite")
    blobs = {bytes([index]) * 33: b"password" * 10**index for index in range(1, 5)}
    table.write_blobs({**blobs, bytes(33): b"other"})
    table.delete_blobs(blobs)
    assert table.read_blob(bytes(33)) == b"other"
    assert [path for path in tmp_path.iterdir() if b"password" in path.read_bytes()] == []
