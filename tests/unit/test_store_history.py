import asyncio
import contextlib
import itertools
import random
import sqlite3

import pytest

from caravel.protocol.client_messages import ListRuns, RunInfo, RunResult, RunStatus
from caravel.protocol.errors import CorruptStateError, IncompatibleVersionError
from caravel.store.history import database
from caravel.store.history.run_history import RunHistory, matches_query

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


def add_run(history, index, archive=b"archive-bytes"):
    choose = random.Random(index).choice
    name, user, status = choose(NAMES), choose(["ada", "bob"]), choose(STATUSES)
    info = RunInfo(str(index), name, user, 0, status, 1, 1, float(index), float(index), None, [])
    history.add_run(index, RunResult(info, [], b""), archive, set())
    return info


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
        await history.export_file(tmp_path / "exported")
        with contextlib.closing(RunHistory(tmp_path / "other")) as other:
            other.open(min_index=0)
            add_run(other, 2)
            other.replace_file(tmp_path / "exported")
            other.open(min_index=1)
            return [await other.read_detail(run_id, "archive") for run_id in "12"]

    assert asyncio.run(transfer_history()) == [archive, None]


def test_deletion_frees_disk_space(history, path):
    add_run(history, 1, random.randbytes(4_000_000))
    asyncio.run(history.sync())
    history.delete_run(2, "1")
    asyncio.run(history.sync())
    history.close()
    assert path.stat().st_size < 1_000_000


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


def test_failed_export_raises_an_error_that_the_snapshot_sender_retries(history, tmp_path):
    with pytest.raises(OSError, match="cannot copy"):
        asyncio.run(history.export_file(tmp_path / "absent" / "history.sqlite"))
