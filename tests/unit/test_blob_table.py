import sqlite3

from caravel.protocol.identifiers import compute_content_blob_id
from caravel.store.blobs.table import BlobTable


def test_read_of_more_blobs_than_a_statement_has_parameters(tmp_path):
    blobs = {compute_content_blob_id(bytes(size)): bytes(size) for size in range(1, 11)}
    table = BlobTable(tmp_path / "small.sqlite")
    table.write_blobs(blobs)
    table._reader.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 4)
    assert table.read_blobs(list(blobs)) == blobs
