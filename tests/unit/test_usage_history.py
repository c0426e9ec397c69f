import asyncio
import contextlib
import math
import random
import sqlite3

import pytest

from caravel.protocol.client_messages import RunStatus
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.tasks import OutputReference
from caravel.protocol.usage_messages import ListUsage, RunUsage, UserUsage, merge_usage
from caravel.store.history import database, run_history, schema
from caravel.store.runs.record import Commit, RunHeader, create_record, encode_record
from caravel.store.runs.reports import build_run_result
from caravel.store.runs.usage import compute_run_usage
from tests.store_support import build_plan

START_TIME = 1_800_000_000
PLAN = build_plan()


@pytest.fixture
def history(tmp_path):
    with contextlib.closing(run_history.RunHistory(tmp_path / "history.sqlite")) as history:
        yield history


def build_record(index, finished_at, user="ada"):
    """The run's one task waits for 3 s, executes for 2 s, and stores 1000 bytes."""
    record = create_record(RunHeader(str(index), None, user, 0), PLAN, finished_at - 6)
    record.commits = [Commit("worker", 2, finished_at, finished_at - 2, 2.0, 1.0)]
    record.outputs = [OutputReference(0, b"digest", 1000, None, 0, None, True)]
    record.ready_indices, record.status, record.finished_at = [1], RunStatus.COMPLETED, finished_at
    return record


def read_usage(history, *period, user=None):
    return merge_usage(asyncio.run(history.read_usage(ListUsage(*period), user))[0])


def write_version_4_file(path, records):
    with contextlib.closing(database.connect_database(path)) as connection, connection:
        connection.executescript("".join(schema.MIGRATION_SCRIPTS[index] for index in (2, 3, 4)))
        for index, record in enumerate(records, start=1):
            run_id = record.header.run_id
            value = database.pack_value(run_id, encode_record(record))
            row = run_id, index, record.header.user, "completed", None, record.submitted_at, value
            connection.execute("INSERT INTO runs VALUES (?, ?, ?, ?, ?, ?, ?)", row)
            connection.execute("INSERT INTO run_details VALUES (?, ?, ?)", (run_id, value, value))
        connection.execute("UPDATE progress SET written_index = ?", (len(records),))


def test_reused_task_counts_only_as_stored_bytes():
    record = build_record(1, START_TIME)
    assert compute_run_usage(record) == RunUsage(1, 2.0, 3.0, 1000, START_TIME - 2, START_TIME)
    record.reused_indices[0] = None
    assert compute_run_usage(record) == RunUsage(0, 0.0, 0.0, 1000, START_TIME - 6, START_TIME)


def test_every_period_equals_the_sum_of_its_runs(history):
    history.open(min_index=0)
    generator = random.Random(0)
    # The times are not in log order, as after a change of leader, and they span every level.
    times = [
        START_TIME + generator.choice([-1, 1]) * 2 ** (index % 100 / 4) for index in range(600)
    ]
    records = [build_record(x, time, generator.choice("abc")) for x, time in enumerate(times)]
    for index, record in enumerate(records, start=1):
        history.add_run(index, build_run_result(record), b"", set())
        if index % 250 == 0:
            asyncio.run(history.sync())
    deleted_ids = {record.header.run_id for record in records[::7]}
    for index, run_id in enumerate(deleted_ids, start=len(records) + 1):
        history.delete_run(index, run_id)
    asyncio.run(history.sync())
    for _ in range(200):
        since, until = sorted(generator.sample([*times, *[-math.inf, math.inf] * 20], 2))
        user = generator.choice([None, "a"])
        expected = merge_usage(
            UserUsage(header.user, 1, 1, 2.0, 3.0, 1000 * (header.run_id not in deleted_ids))
            for header, time in zip((record.header for record in records), times, strict=True)
            if since <= time < until and user in (None, header.user)
        )
        assert read_usage(history, since, until, user=user) == expected


def test_replayed_run_is_not_counted_twice(history):
    for _ in range(2):
        history.open(min_index=0)
        history.add_run(1, build_run_result(build_record(1, START_TIME)), b"", set())
        history.delete_run(2, "1")
        asyncio.run(history.sync())
    assert read_usage(history) == [UserUsage("ada", 1, 1, 2.0, 3.0, 0)]


def test_runs_of_version_4_are_counted_once_across_restarts(history, tmp_path, monkeypatch):
    path = tmp_path / "history.sqlite"
    write_version_4_file(path, [build_record(index, START_TIME + index) for index in range(10)])
    monkeypatch.setattr(database, "MAX_COUNTED_RUN_COUNT", 3)
    monkeypatch.setattr(run_history, "COUNTING_TIMEOUT_S", 0)
    history.open(min_index=10)
    with contextlib.closing(database.connect_database(path)) as connection:
        database.count_earlier_runs(connection)
        connection.execute(
            "CREATE TEMP TRIGGER crash BEFORE UPDATE ON runs BEGIN SELECT raise(ABORT, 'x'); END"
        )
        with pytest.raises(sqlite3.IntegrityError):
            database.count_earlier_runs(connection)

    async def finish_counting():
        history.delete_run(11, "0")
        history.delete_run(12, "9")  # It is not counted yet.
        await history.sync()
        with pytest.raises(ClusterUnavailableError, match="run_count=6"):
            await history.read_usage(ListUsage())
        history.open(min_index=12)
        monkeypatch.setattr(run_history, "COUNTING_TIMEOUT_S", None)
        writer = asyncio.create_task(history.write_periodically())
        rows, _ = await history.read_usage(ListUsage())
        writer.cancel()
        return rows

    assert asyncio.run(finish_counting()) == [UserUsage("ada", 10, 10, 20.0, 30.0, 8000)]
