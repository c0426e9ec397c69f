"""Random damage to the SQLite files of a replica gives a right answer or a corruption error."""

import asyncio
import contextlib
import random
import re
import shutil

import msgspec
import pytest

from caravel.protocol.client_messages import RunInfo, RunResult, RunStatus
from caravel.protocol.errors import CorruptStateError
from caravel.store.blobs.table import BlobTable
from caravel.store.history import database, run_history

RUN_IDS = [f"{index:028x}" for index in range(1, 2**100, 2**95)]


def generate_damaged_copies(data, offsets):
    generator = random.Random(0)
    for offset in offsets:
        damaged_data = bytearray(data)
        damaged_data[offset] ^= 1 << generator.randrange(8)
        yield offset, damaged_data


def list_schema_offsets(data):
    """Return the offsets of the file header, and a sample of those of the schema."""
    schema_start = data.index(b"CREATE ") - 50
    schema_offsets = range(schema_start, data.rindex(b"CREATE ") + 60)
    return [*range(120), *schema_offsets[:: len(schema_offsets) // 100]]


@pytest.fixture(scope="module")
def history_data(tmp_path_factory):
    path = tmp_path_factory.mktemp("history") / "history.sqlite"
    with contextlib.closing(run_history.RunHistory(path)) as history:
        history.open(min_index=0)
        for index, run_id in enumerate(RUN_IDS, start=1):
            info = RunInfo(run_id, None, "ada", 0, RunStatus.COMPLETED, 1, 1, 1.0, 2.0, None, [])
            history.add_run(index, RunResult(info, [], b""), b"archive", set())
        asyncio.run(history.sync())
    return path.read_bytes()


async def read_every_run(path):
    with contextlib.closing(run_history.RunHistory(path)) as history:
        history.open(min_index=len(RUN_IDS))
        for run_id in RUN_IDS:
            assert history.get_run_state(len(RUN_IDS), run_id) == "finished"
            data = await history.read_detail(run_id, "result")
            assert data is not None, "the run is missing"
            assert msgspec.msgpack.decode(data, type=RunResult).info.id == run_id


@pytest.mark.parametrize("is_checked_at_start", [True, False])
def test_damaged_history(history_data, is_checked_at_start, tmp_path, monkeypatch):
    def raise_error(error):
        raise error

    monkeypatch.setattr(run_history, "abort_process", raise_error)
    if not is_checked_at_start:
        monkeypatch.setattr(database, "MAX_FULLY_CHECKED_SIZE", 0)
    # Every copy of two run IDs, in rows and indices, with the record header and the row ID.
    pattern = "|".join(RUN_IDS[4:6]).encode()
    offsets = list_schema_offsets(history_data)
    for match in re.finditer(pattern, history_data):
        offsets += [
            *range(match.start() - 3, match.start() + 1),
            *range(match.end(), match.end() + 2),
        ]
    errors = {}
    for offset, data in generate_damaged_copies(history_data, offsets):
        path = tmp_path / "history.sqlite"
        database.remove_database(path)
        path.write_bytes(data)
        try:
            asyncio.run(read_every_run(path))
        except CorruptStateError:
            pass
        except Exception as error:
            errors[repr(error)[:60]] = offset
    assert not errors, "\n".join(map(str, errors.items()))


def read_replay_state(path):
    """Return every lookup that decides the outcome of a log entry."""
    with contextlib.closing(run_history.RunHistory(path)) as history:
        history.open(min_index=0)
        return [
            (
                history.get_keyed_run(change_index, "ada", "target-key"),
                history.get_run_state(change_index, "target-kept"),
                history.get_run_state(change_index, "target-deleted"),
                history.find_referenced_blobs(change_index, [b"target-kept", b"target-deleted"]),
                history.list_referenced_blobs(b"", 10),
            )
            for change_index in range(1, 7)
        ]


def test_damaged_keys_tombstones_and_blob_references(tmp_path, monkeypatch):
    def raise_error(error):
        raise error

    monkeypatch.setattr(run_history, "abort_process", raise_error)
    monkeypatch.setattr(database, "MAX_FULLY_CHECKED_SIZE", 0)
    path = tmp_path / "history.sqlite"
    with contextlib.closing(run_history.RunHistory(path)) as history:
        history.open(min_index=0)
        history.add_key(2, "ada", "target-key", "target-kept", b"fingerprint")
        for index, run_id in enumerate(["target-kept", "target-deleted"], start=3):
            info = RunInfo(run_id, None, "ada", 0, RunStatus.COMPLETED, 1, 1, 1.0, 2.0, None, [])
            history.add_run(index, RunResult(info, [], b""), b"", {run_id.encode()})
        history.delete_run(5, "target-deleted")
        asyncio.run(history.sync())
    original_data, expected_state = path.read_bytes(), read_replay_state(path)
    offsets = set()
    for match in re.finditer(b"target-(key|kept|deleted)", original_data):
        cell_count_offset = match.start() // 4096 * 4096 + 4
        offsets.update(range(match.start() - 5, match.start() + 1), [cell_count_offset])
        offsets.update(range(match.end(), min(match.end() + 2, len(original_data))))
    detection_count = 0
    for offset, data in generate_damaged_copies(original_data, sorted(offsets)):
        database.remove_database(path)
        path.write_bytes(data)
        try:
            assert read_replay_state(path) == expected_state, f"undetected damage at {offset=}"
        except CorruptStateError:
            detection_count += 1
    assert detection_count > len(offsets) // 4


def test_damaged_blob_table_opens_and_accepts_repairs(tmp_path):
    blobs = {bytes([index]) * 33: memoryview(bytes([index]) * 100) for index in range(20)}
    path = tmp_path / "original.sqlite"
    BlobTable(path).write_blobs(blobs)
    BlobTable(path)  # Moves the rows from SQLite's write-ahead log to the file.
    original_data, errors = path.read_bytes(), {}
    for offset, data in generate_damaged_copies(original_data, list_schema_offsets(original_data)):
        path = tmp_path / "damaged" / "small.sqlite"
        path.parent.mkdir()
        path.write_bytes(data)
        try:
            table = BlobTable(path)
            with contextlib.suppress(OSError):  # The first write may be what finds the damage.
                table.write_blobs(blobs)
            table.write_blobs(blobs)
            assert {blob_id: table.read_blob(blob_id) for blob_id in blobs} == blobs
        except Exception as error:
            errors[repr(error)[-60:]] = offset
        shutil.rmtree(path.parent)
    assert not errors, "\n".join(map(str, errors.items()))
