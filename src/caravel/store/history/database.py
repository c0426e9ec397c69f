"""The queries and writes of the history file. Every function blocks."""

import contextlib
import dataclasses
import json
import math
import sqlite3
import zlib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Literal

import xxhash

from caravel.protocol.client_messages import ListRuns, RunInfo
from caravel.protocol.errors import CorruptStateError
from caravel.protocol.identifiers import DIGEST_SIZE, BlobId, RunId
from caravel.protocol.key_buckets import KeyRow
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.time_slices import (
    SlicedCall,
)
from caravel.protocol.usage_messages import ListUsage, RunUsage, UserUsage
from caravel.store.history import pin_table, usage_tables
from caravel.store.history.schema import NEVER_INDEX, migrate_schema, select_mirrored
from caravel.store.history.search import plan_search
from caravel.store.runs.record import decode_record
from caravel.store.runs.reports import build_run_info
from caravel.store.runs.usage import compute_run_usage
from caravel.store.sqlite_checks import (
    SQLITE_ERRORS,
    execute_with_rows,
    open_connection,
    split_parameters,
)
from caravel.store.sqlite_space import (
    enable_incremental_vacuum,
    suppress_full_disk_error,
    truncate_wal,
)

# A larger file is checked as it is read, so that the restart time does not grow with the history.
MAX_FULLY_CHECKED_SIZE = 128 * MIB
# A name prefix with more matches than this is found sooner by a scan in time order.
MAX_SORTED_NAME_MATCH_COUNT = 10_000
MIN_COMPRESSED_SIZE = 16 * KIB
# One transaction of `count_earlier_runs` holds the GIL and the write lock for a few milliseconds.
MAX_COUNTED_RUN_COUNT = 200
MAX_COUNTED_ARCHIVE_SIZE = 512 * KIB
# A transaction needs its size in free disk space, for SQLite's write-ahead log.
MAX_TRANSACTION_SIZE = 4 * MIB
MAX_TRANSACTION_CHANGE_COUNT = 256

_UNCOUNTED_RUNS = "FROM runs INDEXED BY runs_uncounted WHERE stored_size IS NULL"

DetailColumn = Literal["result", "archive"]


@dataclasses.dataclass(slots=True)
class RunRow:
    finished_index: int
    info: RunInfo
    blob_ids: set[BlobId]
    encoded_info: bytes
    result: bytes
    archive: bytes
    usage: RunUsage = dataclasses.field(default_factory=RunUsage)
    # Of a large run: they fill in the other fields. That of the result also sets `blob_ids`.
    calls: dict[DetailColumn, SlicedCall[None]] = dataclasses.field(default_factory=dict)


@dataclasses.dataclass
class ChangeSet:
    """The changes up to `last_index`, which one transaction writes."""

    last_index: int = 0
    runs: dict[RunId, RunRow] = dataclasses.field(default_factory=dict)
    # run_id -> (finished_index, deleted_index)
    tombstones: dict[RunId, tuple[int, int]] = dataclasses.field(default_factory=dict)
    # (user, key) -> (run_id, change_index, fingerprint)
    keys: dict[tuple[str, str], tuple[RunId, int, bytes]] = dataclasses.field(default_factory=dict)
    pins: pin_table.PinRows = dataclasses.field(default_factory=dict)
    min_replay_index: int = 0
    size: int = 0

    @property
    def is_full(self) -> bool:
        change_count = len(self.runs) + len(self.tombstones) + len(self.keys) + len(self.pins)
        return self.size >= MAX_TRANSACTION_SIZE or change_count >= MAX_TRANSACTION_CHANGE_COUNT


def pack_value(run_id: RunId, data: bytes) -> bytes:
    """Return a digest, a compression flag and `data`. SQLite has no checksums of its own."""
    body = (b"\1", zlib.compress(data, 1)) if _is_compressible(data) else (b"\0", data)
    return b"".join((_compute_row_digest(run_id, *body), *body))  # Unlike `+`, it releases the GIL.


def _is_compressible(data: bytes) -> bool:
    """zlib reads random bytes more slowly than runs can produce them, so changes would pile up."""
    if len(data) < 8 * MIN_COMPRESSED_SIZE:
        return len(data) >= MIN_COMPRESSED_SIZE
    offsets = range(0, len(data), len(data) // 8)
    sample = b"".join(data[offset : offset + 4 * KIB] for offset in offsets)
    return len(zlib.compress(sample, 1)) < 0.8 * len(sample)


def _compute_row_digest(run_id: RunId, *body: bytes | memoryview) -> bytes:
    # The digest covers `run_id` because a damaged index can lead to another run's intact row.
    hasher = xxhash.xxh3_128(str(run_id).encode())
    for part in body:
        hasher.update(part)
    return hasher.digest()


def verify_value(run_id: RunId, value: object) -> memoryview:
    if isinstance(value, bytes):
        body = memoryview(value)[DIGEST_SIZE:]
        if _compute_row_digest(run_id, body) == value[:DIGEST_SIZE]:
            return body
    raise CorruptStateError(f"the row of run_id={run_id!r} fails its checksum")


def unpack_value(run_id: RunId, value: object) -> bytes:
    body = verify_value(run_id, value)
    return zlib.decompress(body[1:]) if body[0] else bytes(body[1:])


def connect_database(path: Path) -> sqlite3.Connection:
    connection = open_connection(path)
    connection.execute("PRAGMA synchronous = FULL")
    connection.execute("PRAGMA secure_delete = FAST")  # A deleted run may hold a password.
    connection.execute(f"PRAGMA journal_size_limit = {64 * MIB}")
    return connection


def prepare_database(path: Path) -> int:
    """Create or check the file at `path`, and return the last change index that it holds."""
    with contextlib.closing(connect_database(path)) as connection:
        migrate_schema(connection, path)
        if path.stat().st_size <= MAX_FULLY_CHECKED_SIZE:
            check_integrity(connection)
        written_index = _read_written_index(connection)
        # This also syncs the commits that a failed sync has left only in the page cache.
        with suppress_full_disk_error():
            truncate_wal(connection)
        with suppress_full_disk_error():
            enable_incremental_vacuum(connection)
        return written_index


def _read_written_index(connection: sqlite3.Connection) -> int:
    match select_mirrored(connection, "SELECT written_index FROM progress {progress}", ()):
        case [(int(written_index),)]:
            return written_index
    raise CorruptStateError("the table progress does not hold one integer")


def check_readable(connection: sqlite3.Connection) -> None:
    """Read the header and the most recently written pages from the files, not from the cache."""
    connection.execute("PRAGMA shrink_memory")
    _read_written_index(connection)


def check_change_index(connection: sqlite3.Connection, change_index: int) -> None:
    """Raise CorruptStateError unless a replay can start from a snapshot at `change_index`."""
    min_index, max_index = _read_min_replay_index(connection), _read_written_index(connection)
    if not min_index <= change_index <= max_index:
        raise CorruptStateError(
            f"the file has change indices {min_index} to {max_index}, "
            f"and the snapshot requires {change_index=}"
        )


def _read_min_replay_index(connection: sqlite3.Connection) -> int:
    match connection.execute("SELECT min_replay_index FROM replay_limit").fetchall():
        case [(int(min_replay_index),)]:
            return min_replay_index
    raise CorruptStateError("the table replay_limit does not hold one integer")


def check_structure(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA shrink_memory")  # Cached pages would hide damage to the file.
    (check_result,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if check_result != "ok":
        raise CorruptStateError(f"the history file fails its integrity check: {check_result}")


def check_integrity(connection: sqlite3.Connection) -> None:
    check_structure(connection)
    statement = "SELECT run_id, info, result, archive FROM runs NATURAL JOIN run_details"
    for run_id, *values in connection.execute(statement):
        for value in values:
            verify_value(run_id, value)


def may_have_runs(path: Path) -> bool:
    with (
        contextlib.suppress(*SQLITE_ERRORS),
        contextlib.closing(open_connection(path)) as connection,
    ):
        if not connection.execute("SELECT 1 FROM sqlite_master LIMIT 1").fetchall():
            return False  # A crash came before its schema was written.
        statements = "SELECT 1 FROM runs LIMIT 1", "SELECT 1 FROM blob_pins LIMIT 1"
        return any(connection.execute(statement).fetchall() for statement in statements)
    return True


def remove_database(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        path.with_name(path.name + suffix).unlink(missing_ok=True)


def write_changes(connection: sqlite3.Connection, changes: ChangeSet) -> None:
    runs = changes.runs.items()
    rows_by_table: dict[str, list[tuple[Any, ...]]] = {
        "runs": [_get_run_columns(row) for _, row in runs],
        "run_details": [
            (run_id, pack_value(run_id, row.result), pack_value(run_id, row.archive))
            for run_id, row in runs
        ],
        "blob_references": [(blob_id, run_id) for run_id, row in runs for blob_id in row.blob_ids],
        "tombstones": [(run_id, *indices) for run_id, indices in changes.tombstones.items()],
        "idempotency_keys": [(*key, *value) for key, value in changes.keys.items()],
    }
    with connection:
        counted_ids = _remove_undone_tombstones(connection, changes)
        for table, rows in rows_by_table.items():
            execute_with_rows(connection, f"INSERT INTO {table} VALUES %s", rows)
        new_runs = [(row.info, row.usage) for run_id, row in runs if run_id not in counted_ids]
        usage_tables.add_runs(connection, new_runs)
        usage_tables.add_stored_sizes(connection, counted_ids, sign=1)
        execute_with_rows(
            connection,
            "INSERT INTO released_references SELECT blob_id, deleted_index, finished_index "
            "FROM tombstones NATURAL JOIN blob_references WHERE run_id IN (VALUES %s)",
            [(run_id,) for run_id in changes.tombstones],
        )
        _delete_runs(connection, list(changes.tombstones))
        pin_table.write_rows(connection, changes.pins, changes.min_replay_index)
        if changes.min_replay_index:
            for statement in (
                "DELETE FROM released_references WHERE deleted_index <= ?",
                "UPDATE replay_limit SET min_replay_index = max(min_replay_index, ?)",
            ):
                connection.execute(statement, (changes.min_replay_index,))
        connection.execute("UPDATE progress SET written_index = ?", (changes.last_index,))


def _delete_runs(connection: sqlite3.Connection, run_ids: list[RunId]) -> None:
    if not run_ids:
        return
    _count_archives(connection, _select_uncounted_runs(connection, run_ids), math.inf)
    usage_tables.add_stored_sizes(connection, run_ids, sign=-1)
    for table in ("runs", "run_details", "blob_references"):
        statement = f"DELETE FROM {table} WHERE run_id IN (VALUES %s)"
        execute_with_rows(connection, statement, [(run_id,) for run_id in run_ids])


def roll_back_changes(connection: sqlite3.Connection, change_index: int) -> None:
    """Make every lookup answer as if no change after `change_index` had been written.

    A later run becomes a tombstone that has never finished, which records that its usage is
    counted. An earlier run that was deleted later keeps its state and its references, though not
    its result.
    """
    parameters = {"index": change_index, "never": NEVER_INDEX}
    with connection:
        connection.execute("UPDATE progress SET written_index = :index", parameters)
        statement = "SELECT run_id FROM runs INDEXED BY runs_mirror WHERE finished_index > :index"
        run_ids = [run_id for (run_id,) in connection.execute(statement, parameters)]
        _delete_runs(connection, run_ids)
        pin_table.roll_back_rows(connection, change_index)
        rows = [(run_id, NEVER_INDEX, NEVER_INDEX) for run_id in run_ids]
        execute_with_rows(connection, "INSERT INTO tombstones VALUES %s", rows)
        for statement in (
            "UPDATE tombstones SET deleted_index = :never, finished_index = "
            "CASE WHEN finished_index > :index THEN :never ELSE finished_index END "
            "WHERE deleted_index > :index",
            "DELETE FROM released_references WHERE finished_index > :index",
            "UPDATE released_references SET deleted_index = :never WHERE deleted_index > :index",
            "DELETE FROM idempotency_keys WHERE change_index > :index",
        ):
            connection.execute(statement, parameters)


def _remove_undone_tombstones(connection: sqlite3.Connection, changes: ChangeSet) -> set[RunId]:
    """Prepare for changes that recur after a rollback. Return the added runs that had finished."""
    statement = (
        "SELECT run_id FROM json_each(?) CROSS JOIN tombstones ON run_id = value "
        f"WHERE deleted_index = {NEVER_INDEX}"
    )
    changed_ids = json.dumps(list(changes.runs.keys() | changes.tombstones.keys()))
    run_ids = {run_id for (run_id,) in connection.execute(statement, (changed_ids,))}
    rows = [(run_id,) for run_id in run_ids]
    execute_with_rows(connection, "DELETE FROM tombstones WHERE run_id IN (VALUES %s)", rows)
    if indices := [changes.tombstones[run_id] for run_id in run_ids - changes.runs.keys()]:
        deleted_indices = dict(indices)  # By finished index, which identifies the run.
        statement = (
            "SELECT blob_id, finished_index FROM released_references WHERE deleted_index = ?"
        )
        connection.executemany(
            "UPDATE released_references SET deleted_index = ? "
            f"WHERE blob_id = ? AND deleted_index = {NEVER_INDEX} AND finished_index = ?",
            [
                (deleted_indices[index], blob_id, index)
                for blob_id, index in connection.execute(statement, (NEVER_INDEX,)).fetchall()
                if index in deleted_indices
            ],
        )
    return run_ids & changes.runs.keys()


def erase_details(connection: sqlite3.Connection, run_id: RunId) -> None:
    """Free most of the space of a run whose tombstone waits behind changes that do not fit."""
    value = pack_value(run_id, b"")
    with connection:
        _count_archives(connection, _select_uncounted_runs(connection, [run_id]), math.inf)
        connection.execute(
            "UPDATE run_details SET result = ?1, archive = ?1 WHERE run_id = ?2 AND archive != ?1",
            (value, run_id),
        )


def _get_run_columns(row: RunRow) -> tuple[Any, ...]:
    info = row.info
    name = None if info.name is None else info.name.encode()
    status, packed_info = info.status.value, pack_value(info.id, row.encoded_info)
    columns = info.id, row.finished_index, info.user, status, name, info.submitted_at, packed_info
    return *columns, *_get_usage_columns(info, row.usage)


def _get_usage_columns(info: RunInfo, usage: RunUsage) -> tuple[Any, ...]:
    finished_us = usage_tables.convert_to_microseconds(info.finished_at or 0.0)
    return finished_us, usage.stored_size, info.retry_of


def has_uncounted_runs(connection: sqlite3.Connection) -> bool:
    return bool(connection.execute(f"SELECT 1 {_UNCOUNTED_RUNS} LIMIT 1").fetchall())


def count_uncounted_runs(connection: sqlite3.Connection) -> int:
    return int(connection.execute(f"SELECT count(*) {_UNCOUNTED_RUNS}").fetchone()[0])


def count_earlier_runs(connection: sqlite3.Connection) -> None:
    """Add some runs from before schema version 5 to the usage."""
    statement = f"SELECT run_id {_UNCOUNTED_RUNS} LIMIT {MAX_COUNTED_RUN_COUNT}"
    run_ids = [run_id for (run_id,) in connection.execute(statement)]
    with connection:
        _count_archives(connection, run_ids, MAX_COUNTED_ARCHIVE_SIZE)


def _count_archives(connection: sqlite3.Connection, run_ids: list[RunId], max_size: float) -> None:
    runs, total_size = [], 0
    for run_id in run_ids:
        if (archive := read_detail(connection, run_id, "archive")) is None:
            raise CorruptStateError(f"{run_id=} has no archive")
        if archive:
            record = decode_record(archive)
            runs.append((build_run_info(record), compute_run_usage(record)))
        else:  # Lost to corruption.
            connection.execute("UPDATE runs SET stored_size = 0 WHERE run_id = ?", (run_id,))
        if (total_size := total_size + len(archive)) > max_size:
            break
    usage_tables.add_runs(connection, runs)
    connection.executemany(
        "UPDATE runs SET finished_us = ?, stored_size = ?, retry_of = ? WHERE run_id = ?",
        [(*_get_usage_columns(info, usage), info.id) for info, usage in runs],
    )


def _select_uncounted_runs(connection: sqlite3.Connection, run_ids: Iterable[RunId]) -> list[RunId]:
    statement = (
        "SELECT run_id FROM json_each(?) CROSS JOIN runs ON run_id = value "
        "WHERE stored_size IS NULL"
    )
    return [run_id for (run_id,) in connection.execute(statement, (json.dumps(list(run_ids)),))]


def read_usage(
    connection: sqlite3.Connection, query: ListUsage, user: str | None, run_ids: Iterable[RunId]
) -> tuple[list[UserUsage], set[RunId]]:
    """Also return those of `run_ids` that had finished in the same snapshot of the file."""
    statement = (
        "SELECT value FROM json_each(?) WHERE value IN (SELECT run_id FROM runs) "
        "OR value IN (SELECT run_id FROM tombstones)"
    )
    with connection:
        connection.execute("BEGIN")
        rows = connection.execute(statement, (json.dumps(list(run_ids)),))
        finished_ids = {run_id for (run_id,) in rows}
        return usage_tables.read_usage(connection, query.since, query.until, user), finished_ids


def read_run_indices(
    connection: sqlite3.Connection, run_id: RunId
) -> tuple[int, int | None] | None:
    """Return the change indices at which the run finished and was deleted."""
    statement = (
        "SELECT finished_index, NULL FROM runs {runs} WHERE run_id = ?1 UNION ALL "
        "SELECT finished_index, deleted_index FROM tombstones {tombstones} WHERE run_id = ?1"
    )
    return next(iter(select_mirrored(connection, statement, (run_id,))), None)


def _verify_absence(connection: sqlite3.Connection, run_id: RunId) -> None:
    """Require that two indices agree on `run_id`, since a damaged one omits rows silently."""
    (is_consistent,) = connection.execute(
        "SELECT EXISTS (SELECT 1 FROM runs WHERE run_id = :run_id) = "
        "EXISTS (SELECT 1 FROM run_details WHERE run_id = :run_id)",
        {"run_id": run_id},
    ).fetchone()
    if not is_consistent:
        raise CorruptStateError(f"only one of two indices has run_id={run_id}")


def read_keyed_run(
    connection: sqlite3.Connection, user: str, key: str, max_index: int
) -> tuple[RunId, bytes] | None:
    statement = (
        "SELECT run_id, fingerprint FROM idempotency_keys {idempotency_keys} "
        "WHERE user = ?1 AND key = ?2 AND change_index <= ?3"
    )
    rows = select_mirrored(connection, statement, (user, key, max_index))
    return rows[0] if rows else None


def read_keys(
    connection: sqlite3.Connection, after: tuple[str, str], after_index: int, limit: int
) -> list[KeyRow]:
    statement = (
        "SELECT user, key, run_id, fingerprint FROM idempotency_keys {idempotency_keys} "
        "WHERE (user, key) > (?1, ?2) AND change_index > ?3 ORDER BY user, key LIMIT ?4"
    )
    return select_mirrored(connection, statement, (*after, after_index, limit))


def read_detail(
    connection: sqlite3.Connection, run_id: RunId, column: DetailColumn
) -> bytes | None:
    statement = f"SELECT {column} FROM run_details WHERE run_id = ?"
    row = connection.execute(statement, (run_id,)).fetchone()
    if row is None:
        _verify_absence(connection, run_id)
        return None
    return unpack_value(run_id, row[0])


def read_run_infos(connection: sqlite3.Connection, query: ListRuns, limit: int) -> list[bytes]:
    """Return encoded `RunInfo` records that match `query`, and include the newest `limit`."""
    parameters: dict[str, Any] = {
        "user": query.user,
        "status": query.status,
        "retry_of": query.retry_of,
        "before": float("inf") if query.submitted_before is None else query.submitted_before,
        "before_run_id": query.before_run_id,
        "limit": limit,
    }
    equal_columns = [column for column in ("user", "status") if parameters[column] is not None]
    conditions = [
        "submitted_at <= :before AND (submitted_at < :before OR run_id < :before_run_id)",
        *(f"{column} = :{column}" for column in equal_columns),
    ]
    index_suffix = "_".join(equal_columns) or "time"
    if query.name_prefix:
        prefix = query.name_prefix.encode()
        parameters.update(low=prefix, high=prefix + b"\xff")  # UTF-8 never contains 0xff.
        conditions.append("name >= :low AND name < :high")
        excess_match = connection.execute(
            f"SELECT 1 FROM runs INDEXED BY runs_by_name WHERE {conditions[-1]} "
            f"LIMIT 1 OFFSET {MAX_SORTED_NAME_MATCH_COUNT}",
            parameters,
        ).fetchone()
        if excess_match is None:
            index_suffix = "name"
    if query.retry_of is not None:
        conditions.append("retry_of = :retry_of")
        index_suffix = "retry_of"
    index_name, filter_condition = f"runs_by_{index_suffix}", " AND ".join(conditions)
    scans = [(index_name, "1")]
    if query.search:
        scans = plan_search(connection, query.search, index_name, filter_condition, parameters)
    elif index_suffix == "name":
        # The index lacks `run_id`, so without this bound the sort reads the row of every match.
        page_times = (
            f"SELECT submitted_at FROM runs INDEXED BY {index_name} WHERE {filter_condition} "
            "ORDER BY submitted_at DESC LIMIT :limit"
        )
        scans = [(index_name, f"submitted_at >= (SELECT min(submitted_at) FROM ({page_times}))")]
    values: dict[RunId, bytes] = {}
    for index_name, condition in scans:
        statement = (
            "SELECT run_id, info FROM runs WHERE rowid IN (SELECT rowid FROM runs "
            f"INDEXED BY {index_name} WHERE {condition} AND {filter_condition} "
            "ORDER BY submitted_at DESC, run_id DESC LIMIT :limit)"
        )
        values.update(connection.execute(statement, parameters))
    return [unpack_value(run_id, value) for run_id, value in values.items()]


def read_run_blob_ids(connection: sqlite3.Connection, run_id: RunId) -> set[BlobId]:
    rows = connection.execute("SELECT blob_id FROM blob_references WHERE run_id = ?", (run_id,))
    return {blob_id for (blob_id,) in rows}


def find_referenced_blobs(
    connection: sqlite3.Connection,
    blob_ids: Sequence[BlobId],
    change_index: int,
    excluded_run_ids: set[RunId],
) -> set[BlobId]:
    """Return those of `blob_ids` that a finished run referenced at `change_index`."""
    return {
        blob_id
        for batch in split_parameters(connection, blob_ids)
        for blob_id in _find_referenced_batch(connection, batch, change_index, excluded_run_ids)
    }


def _find_referenced_batch(
    connection: sqlite3.Connection,
    blob_ids: Sequence[BlobId],
    change_index: int,
    excluded_run_ids: set[RunId],
) -> set[BlobId]:
    candidates = ",".join(f"(?{index + 3})" for index in range(len(blob_ids)))
    statement = f"""
        SELECT column1 AS blob_id FROM (VALUES {candidates}) WHERE EXISTS (
            SELECT 1 FROM blob_references AS reference {{blob_references}}
            CROSS JOIN runs {{runs}} USING (run_id)
            WHERE reference.blob_id = column1 AND finished_index <= ?1
            AND run_id NOT IN (SELECT value FROM json_each(?2))
        ) OR EXISTS (
            SELECT 1 FROM released_references AS reference {{released_references}}
            WHERE reference.blob_id = column1 AND deleted_index > ?1 AND finished_index <= ?1
            -- The log has repeated a deletion that `roll_back_changes` had undone.
            AND finished_index NOT IN (
                SELECT finished_index FROM json_each(?2)
                CROSS JOIN tombstones {{tombstones}} ON run_id = value
            )
        )"""
    parameters = [change_index, json.dumps(list(excluded_run_ids)), *blob_ids]
    return {blob_id for (blob_id,) in select_mirrored(connection, statement, parameters)}


def read_blob_ids(
    connection: sqlite3.Connection, after_id: BlobId, limit: int, excluded_run_ids: set[RunId]
) -> list[BlobId]:
    """Return the `limit` lowest referenced blob IDs above `after_id`."""
    # One seek per blob: a million runs may share one.
    statement = """
        WITH RECURSIVE found (blob_id) AS (
            VALUES (?1) UNION ALL SELECT (
                SELECT blob_id FROM blob_references {blob_references} WHERE blob_id > found.blob_id
                AND run_id NOT IN (SELECT value FROM json_each(?2)) ORDER BY blob_id LIMIT 1
            ) FROM found WHERE blob_id IS NOT NULL LIMIT ?3 + 1
        ) SELECT blob_id FROM found WHERE blob_id > ?1"""
    parameters = [after_id, json.dumps(list(excluded_run_ids)), limit]
    return [blob_id for (blob_id,) in select_mirrored(connection, statement, parameters)]
