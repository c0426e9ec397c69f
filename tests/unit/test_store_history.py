import _sqlite3
import asyncio
import contextlib
import ctypes
import itertools
import os
import random
import sqlite3

import pytest

from caravel.protocol.client_messages import ListRuns, RunInfo, RunResult, RunStatus
from caravel.protocol.errors import (
    CaravelError,
    ClusterUnavailableError,
    CorruptStateError,
    IncompatibleVersionError,
)
from caravel.store.history import database, run_history, schema, scrub
from caravel.store.history.run_history import RunHistory, matches_query
from tests.support import wait_until_async

NAMES = [None, "flood", "flood-map", "Flood", "100%", "100_", "crop'--", "ü", "üb"]
STATUSES = [RunStatus.COMPLETED, RunStatus.FAILED]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "history.sqlite"


@pytest.fixture
def history(path):
    with contextlib.closing(RunHistory(path)) as run_history:
        run_history.open(min_index=0)
        yield run_history


def add_run(history, index, archive=b"archive-bytes", blob_ids=()):
    choose = random.Random(index).choice
    name, user, status = choose(NAMES), choose(["ada", "bob"]), choose(STATUSES)
    info = RunInfo(str(index), name, user, 0, status, 1, 1, float(index), float(index), None, [])
    history.add_run(index, RunResult(info, [], b""), archive, set(blob_ids))
    return info


async def copy_export(history, target_path):
    async with history.export_file() as file:
        target_path.write_bytes(await file.read_range(0, file.size))


def verify_received_file(path, change_index, accepts_loss=False):
    """Verify as a replica with an empty history does."""
    with contextlib.closing(RunHistory(path.with_name("empty"))) as recipient:
        recipient.open(min_index=0)
        asyncio.run(recipient.verify_replacement(path, change_index, accepts_loss))


@pytest.fixture
def raise_on_abort(monkeypatch):
    def raise_error(error):
        raise error

    monkeypatch.setattr(run_history, "abort_process", raise_error)


@pytest.mark.parametrize("sorted_match_count", [1, 1000])
def test_every_filter_covers_written_and_unwritten_runs(history, monkeypatch, sorted_match_count):
    monkeypatch.setattr(database, "MAX_SORTED_NAME_MATCH_COUNT", sorted_match_count)

    async def check_queries():
        infos = [add_run(history, index) for index in range(1, 200)]
        await history.sync()
        infos += [add_run(history, index) for index in range(200, 205)]
        for change_index, info in enumerate(infos[-12::2], start=300):
            history.delete_run(change_index, info.id)
            infos.remove(info)
        for filters in itertools.product([None, "ada"], [None, *RunStatus], NAMES, [None, 90.0]):
            query = ListRuns(5, *filters)
            listed = sorted(await history.list_runs(query), key=lambda info: info.submitted_at)
            assert listed[-5:] == [info for info in infos if matches_query(info, query)][-5:]

    asyncio.run(check_queries())


def test_exported_file_replaces_another_history(history, tmp_path):
    archive = b"compressible" * 10_000

    async def transfer_history():
        add_run(history, 1, archive)
        await history.sync()
        await copy_export(history, tmp_path / "exported")
        with contextlib.closing(RunHistory(tmp_path / "other")) as other:
            other.open(min_index=0)
            add_run(other, 2)
            other.replace_file(tmp_path / "exported")
            other.open(min_index=1)
            return [await other.read_detail(run_id, "archive") for run_id in "12"]

    assert asyncio.run(transfer_history()) == [archive, None]


async def wait_for_size(history, path, max_size):
    writer = asyncio.create_task(history.write_periodically())
    await wait_until_async(
        lambda: sum(item.stat().st_size for item in path.parent.glob(f"{path.name}*")) < max_size
    )
    writer.cancel()


def test_deletion_frees_disk_space(history, path):
    add_run(history, 1, random.randbytes(4_000_000))
    asyncio.run(history.sync())
    history.delete_run(2, "1")
    asyncio.run(history.sync())
    asyncio.run(wait_for_size(history, path, 1_000_000))


def test_file_older_than_the_snapshot_is_refused(history):
    add_run(history, 1)
    asyncio.run(history.sync())
    with pytest.raises(CorruptStateError, match="requires change_index=2"):
        history.open(min_index=2)


@pytest.mark.parametrize(
    "corrupt_data",
    [
        lambda data: b"",
        lambda data: data[: len(data) // 2],
        lambda data: b"\xff" * 100 + data[100:],
        lambda data: data[:8192] + b"\xff" * (len(data) - 8192),
        lambda data: data.replace(b"archive-bytes", b"archive-bytez"),
    ],
)
def test_corrupt_file_is_refused(history, path, corrupt_data):
    add_run(history, 1)
    asyncio.run(history.sync())
    history.close()
    path.write_bytes(corrupt_data(path.read_bytes()))
    with pytest.raises(CorruptStateError):
        history.open(min_index=1)


def test_unknown_schema_version_is_refused(history, path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript("PRAGMA user_version = 99; PRAGMA application_id = 99")
    with pytest.raises(IncompatibleVersionError, match="schema_version=99"):
        history.open(min_index=0)


def test_version_2_file_is_migrated_with_all_its_rows(path, monkeypatch):
    with contextlib.closing(database.connect_database(path)) as connection, connection:
        connection.executescript(schema.MIGRATION_SCRIPTS[2])
        connection.executescript("""
            INSERT INTO idempotency_keys VALUES ('ada', 'key', 'kept', 1);
            INSERT INTO blob_references VALUES (x'61', 'kept');
            INSERT INTO released_references VALUES (x'62', 4, 3);
            INSERT INTO tombstones VALUES ('deleted', 3, 4);
            UPDATE progress SET written_index = 4;
        """)
        info, *details = (database.pack_value("kept", x) for x in (b"info", b"result", b"archive"))
        connection.execute(
            "INSERT INTO runs VALUES ('kept', 2, 'ada', 'failed', NULL, 1, ?)", [info]
        )
        connection.execute("INSERT INTO run_details VALUES ('kept', ?, ?)", details)

    with contextlib.closing(RunHistory(path)) as history:
        with monkeypatch.context() as patches:
            failing_script = schema.MIGRATION_SCRIPTS[3].replace("COMMIT", "SELECT interruption()")
            patches.setitem(schema.MIGRATION_SCRIPTS, 3, failing_script)
            with pytest.raises(sqlite3.OperationalError, match="interruption"):
                history.open(min_index=0)
        for min_index in (0, 4):
            history.open(min_index)
            assert history.get_keyed_run(4, "ada", "key") == ("kept", b"")
            assert history.get_run_state(4, "deleted") == "deleted"
            assert history.find_referenced_blobs(3, [b"a", b"b"]) == {b"a", b"b"}
            assert history.find_referenced_blobs(4, [b"a", b"b"]) == {b"a"}
            assert asyncio.run(history.read_detail("kept", "archive")) == b"archive"


def test_pruned_file_keeps_later_references_and_refuses_an_older_snapshot(history, path):
    for index in (1, 2):
        add_run(history, index, blob_ids=[bytes([index])])
    history.delete_run(3, "1")
    history.delete_run(4, "2")
    history.prune_references(min_replay_index=3)
    asyncio.run(history.sync())
    with contextlib.closing(sqlite3.connect(path)) as connection:
        rows = connection.execute("SELECT blob_id FROM released_references").fetchall()
    assert rows == [(b"\2",)]
    history.open(min_index=3)
    assert history.find_referenced_blobs(3, [b"\1", b"\2"]) == {b"\2"}
    assert history.get_run_state(4, "1") == "deleted"
    with pytest.raises(CorruptStateError, match="requires change_index=2"):
        history.open(min_index=2)


def test_batches_of_many_sizes_retain_little_sqlite_memory(history):
    get_used_size = ctypes.CDLL(getattr(_sqlite3, "__file__", None)).sqlite3_memory_used
    blob_ids = [index.to_bytes(17) for index in range(512)]
    initial_size = get_used_size()
    for blob_count in range(384, 512):
        history.find_referenced_blobs(1, blob_ids[:blob_count])
    assert get_used_size() - initial_size < 4_000_000


def test_export_is_constant_during_later_writes_and_needs_no_copy(history, path, tmp_path):
    async def export_during_writes():
        add_run(history, 1)
        await history.sync()
        async with history.export_file() as file:
            first_page = await file.read_range(0, 4096)
            for index in range(2, 6):  # Each exceeds the size of an automatic checkpoint.
                add_run(history, index, random.randbytes(5_000_000))
                await history.sync()
            assert all(item.name.startswith(path.name) for item in tmp_path.iterdir())
            return first_page + await file.read_range(4096, file.size - 4096)

    (exported_path := tmp_path / "exported").write_bytes(asyncio.run(export_during_writes()))
    verify_received_file(exported_path, 1)
    with pytest.raises(CorruptStateError, match="requires change_index=2"):
        verify_received_file(exported_path, 2)


def test_removed_file_is_exported_with_its_runs(history, path, tmp_path):
    add_run(history, 1)
    asyncio.run(history.sync())
    path.unlink()
    asyncio.run(copy_export(history, tmp_path / "exported"))
    verify_received_file(tmp_path / "exported", 1)


@pytest.mark.parametrize("text", [b"archive-bytes", b"completed", b"failed"])
def test_damage_is_found_by_the_recipient_and_by_the_sender_at_any_size(
    history, path, tmp_path, monkeypatch, raise_on_abort, text
):
    monkeypatch.setattr(database, "MAX_FULLY_CHECKED_SIZE", 0)
    for index in range(1, 20):
        add_run(history, index)
    asyncio.run(history.sync())
    asyncio.run(history.verify_file())
    asyncio.run(copy_export(history, tmp_path / "exported"))
    with path.open("r+b") as file:
        file.seek(path.read_bytes().rindex(text))
        file.write(b"#")
    asyncio.run(copy_export(history, tmp_path / "exported"))
    with pytest.raises(CorruptStateError):
        verify_received_file(tmp_path / "exported", 19)
    with pytest.raises(CorruptStateError):
        asyncio.run(history.verify_file())


def test_read_error_ends_the_replica(history, path, raise_on_abort):
    add_run(history, 1, random.randbytes(100_000))
    asyncio.run(history.sync())
    os.truncate(f"{path}-wal", 0)
    with pytest.raises(OSError, match="disk I/O error"):
        asyncio.run(history.read_detail("1", "archive"))


def test_deletion_overtakes_a_run_that_does_not_fit(history):
    async def write_on_full_disk():
        add_run(history, 1, random.randbytes(4_000_000))
        await history.sync()
        history._write_connection.execute("PRAGMA max_page_count = 1")  # The current size.
        add_run(history, 2, archive := random.randbytes(3_000_000))
        writer = asyncio.create_task(history.sync())
        await wait_until_async(lambda: history.write_problem)
        history.delete_run(3, "1")
        await writer
        await history.sync()
        assert history.write_problem is None and history.unwritten_size == 0
        assert [await history.read_detail(run_id, "archive") for run_id in "12"] == [None, archive]

    asyncio.run(write_on_full_disk())


def test_deletion_of_the_oldest_runs_is_a_small_transaction(history, path):
    for index in range(1, 11):
        add_run(history, index, random.randbytes(2_000_000))
    asyncio.run(history.sync())
    history.open(min_index=10)
    for index in range(1, 6):
        history.delete_run(10 + index, str(index))
    asyncio.run(history.sync())
    assert os.path.getsize(f"{path}-wal") < 500_000
    asyncio.run(wait_for_size(history, path, 11_000_000))


@pytest.mark.parametrize("index_name", [*scrub._LIST_INDEX_COLUMNS][:-1])
def test_damaged_index_of_a_large_file_omits_no_run(
    history, path, monkeypatch, raise_on_abort, index_name
):
    monkeypatch.setattr(database, "MAX_FULLY_CHECKED_SIZE", 0)
    for index in range(1, 20):
        add_run(history, index)
    asyncio.run(history.sync())
    history.open(min_index=19)
    assert len(asyncio.run(history.list_runs(ListRuns(100)))) == 19
    statement = "SELECT rootpage FROM sqlite_master WHERE name = ?"
    (page_number,) = history._loop_connection.execute(statement, (index_name,)).fetchone()
    history.close()
    with path.open("r+b") as file:
        file.seek((page_number - 1) * 4096 + 4)  # The page's cell count.
        file.write(bytes([18]))
    history.open(min_index=19)
    assert len(asyncio.run(history.list_runs(ListRuns(100)))) == 19
    assert scrub.verify_list_indices(history._loop_connection, 0) == 19


def test_damaged_column_of_a_large_file_fails_lists_and_keeps_the_runs(history, path, monkeypatch):
    monkeypatch.setattr(database, "MAX_FULLY_CHECKED_SIZE", 0)
    status = add_run(history, 1).status.value.encode()
    asyncio.run(history.sync())
    history.close()
    path.write_bytes(path.read_bytes().replace(status, b"#" + status[1:], 1))
    history.open(min_index=1)
    with pytest.raises(ClusterUnavailableError, match="cannot rebuild the indices"):
        asyncio.run(history.list_runs(ListRuns(100)))
    assert asyncio.run(history.read_detail("1", "archive")) == b"archive-bytes"


@pytest.mark.parametrize("has_own_copy", [True, False])
def test_corrupt_row_of_a_received_file_costs_at_most_its_run(history, tmp_path, has_own_copy):
    add_run(history, 1, b"first-archive")
    add_run(history, 2, b"second-archive")
    asyncio.run(history.sync())
    asyncio.run(copy_export(history, received_path := tmp_path / "received"))
    received_path.write_bytes(received_path.read_bytes().replace(b"first-", b"firzt-"))
    if has_own_copy:
        asyncio.run(history.verify_replacement(received_path, 2, accepts_loss=False))
    else:
        verify_received_file(received_path, 2, accepts_loss=True)
    history.replace_file(received_path)
    history.open(min_index=2)
    assert asyncio.run(history.read_detail("2", "archive")) == b"second-archive"
    if has_own_copy:
        assert asyncio.run(history.read_detail("1", "archive")) == b"first-archive"
    else:
        with pytest.raises(CaravelError, match="lost to disk corruption"):
            asyncio.run(history.read_detail("1", "archive"))


def test_file_without_a_schema_replaces_no_kept_history(history, path):
    add_run(history, 1)
    asyncio.run(history.sync())
    history.keep_unusable_file()
    path.touch()  # A crash follows the creation of the next file.
    history.keep_unusable_file()
    assert path.with_suffix(".corrupt").stat().st_size > 0
