import contextlib
from types import SimpleNamespace

import pytest

from caravel.protocol.limits import GIB, MAX_TABLE_BLOB_SIZE, MIB, MIN_FREE_BLOB_DISK_SIZE
from caravel.store.blobs import files
from caravel.store.blobs.disk_storage import DiskStorage
from tests.blob_shard import generate_blob, run_in_event_loop


@pytest.mark.parametrize(("spare_size", "is_refused"), [(20 * MIB, True), (40 * MIB, False)])
@run_in_event_loop
async def test_group_of_small_blobs_leaves_the_reserve(
    tmp_path, monkeypatch, spare_size, is_refused
):
    blob_files = files.BlobFiles(tmp_path / "blobs", "disk")
    usage = SimpleNamespace(free=MIN_FREE_BLOB_DISK_SIZE + spare_size, total=100 * GIB)
    monkeypatch.setattr(files.shutil, "disk_usage", lambda path: usage)
    blobs = dict(generate_blob(MAX_TABLE_BLOB_SIZE) for _ in range(64))
    expectation = pytest.raises(OSError, match="full") if is_refused else contextlib.nullcontext()
    with contextlib.closing(blob_files.watcher), expectation:
        storage = DiskStorage(blob_files)
        await storage.write_blobs(blobs)
    table_paths = blob_files.table_path.parent.glob(f"{blob_files.table_path.name}*")
    assert sum(path.stat().st_size for path in table_paths) <= spare_size
    assert len(await storage.find_durable_blobs(list(blobs))) == (0 if is_refused else len(blobs))
