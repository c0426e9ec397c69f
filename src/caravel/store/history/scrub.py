"""Finds and repairs damage to the history without discarding the file. Every function blocks."""

import contextlib
import errno
import logging
import sqlite3
from pathlib import Path

import msgspec

from caravel.protocol.client_messages import RunInfo, RunResult
from caravel.protocol.errors import CorruptStateError
from caravel.protocol.identifiers import RunId
from caravel.store.history import database
from caravel.store.history.schema import migrate_schema
from caravel.store.sqlite_checks import SQLITE_ERRORS, is_corruption_error

logger = logging.getLogger(__name__)

_INDEXED_ROW_COUNT = 2000  # Per transaction, which is short so that it delays no checkpoint.
_VALUE_QUERY = (
    "SELECT run_id, finished_index, info, result, archive FROM runs NATURAL JOIN run_details"
)

# The indices that `read_run_infos` scans, with their columns.
_LIST_INDEX_COLUMNS = {
    "runs_by_time": ("submitted_at", "name"),
    "runs_by_user": ("user", "submitted_at", "name"),
    "runs_by_status": ("status", "submitted_at", "name"),
    "runs_by_user_status": ("user", "status", "submitted_at", "name"),
    "runs_by_name": ("name", "submitted_at", "user", "status"),
    "runs_by_retry_of": ("retry_of", "submitted_at"),
}


def _build_presence_test(index_name: str, columns: tuple[str, ...]) -> str:
    is_partial = index_name == "runs_by_retry_of"
    conditions = (f"{column} {'=' if is_partial else 'IS'} run.{column}" for column in columns)
    test = (
        f"EXISTS (SELECT 1 FROM runs INDEXED BY {index_name} "
        f"WHERE {' AND '.join(conditions)} AND rowid = run.rowid)"
    )
    return f"(run.retry_of IS NULL OR {test})" if is_partial else test


_PRESENCE_TEST = " AND ".join(_build_presence_test(*item) for item in _LIST_INDEX_COLUMNS.items())


def verify_list_indices(connection: sqlite3.Connection, after_row_id: int) -> int | None:
    """Check the next rows, and return the last row ID among them, or None after the last row."""
    last_row_id, is_intact = connection.execute(
        f"SELECT max(id), min(is_present) FROM (SELECT rowid AS id, {_PRESENCE_TEST} AS is_present "
        f"FROM runs AS run NOT INDEXED WHERE rowid > ? ORDER BY rowid LIMIT {_INDEXED_ROW_COUNT})",
        (after_row_id,),
    ).fetchone()
    if is_intact == 0:
        raise CorruptStateError(f"an index lacks a run with a row ID up to {last_row_id}")
    return None if last_row_id is None else int(last_row_id)


def repair_list_indices(connection: sqlite3.Connection) -> None:
    """Rebuild the indices from the table, or raise CorruptStateError if the table is damaged."""
    statement = (
        "SELECT run_id, info, stored_size, user, status, name, submitted_at, retry_of "
        f"FROM runs AS run NOT INDEXED WHERE NOT ({_PRESENCE_TEST})"
    )
    for run_id, value, stored_size, *columns in connection.execute(statement).fetchall():
        info = msgspec.msgpack.decode(database.unpack_value(run_id, value), type=RunInfo)
        name = None if info.name is None else info.name.encode()
        retry_of = None if stored_size is None else info.retry_of  # Set when the run is counted.
        if columns != [info.user, info.status.value, name, info.submitted_at, retry_of]:
            raise CorruptStateError(f"the columns of {run_id=} differ from its checksummed info")
    connection.executescript("".join(f"REINDEX {name};" for name in _LIST_INDEX_COLUMNS))


def verify_received_file(
    path: Path, change_index: int, own_connection: sqlite3.Connection, accepts_loss: bool = False
) -> None:
    """Check every page, index and row of the file at `path`, at any size.

    A corrupt row is replaced by this replica's own. If it has none, the file is refused, or with
    `accepts_loss` the run is left without its details.
    """
    try:
        with contextlib.closing(database.connect_database(path)) as connection:
            migrate_schema(connection, path)
            if accepts_loss:
                repair_list_indices(connection)
            database.check_structure(connection)
            database.check_change_index(connection, change_index)
            rows = connection.execute(_VALUE_QUERY)
            for run_id, index, *values in [x for x in rows if not _are_intact(x[0], x[2:])]:
                own_values = _read_own_values(own_connection, run_id, index)
                _replace_values(connection, run_id, values, own_values, accepts_loss)
    except SQLITE_ERRORS as error:
        if is_corruption_error(error):
            raise CorruptStateError(f"the received history is corrupt: {error}") from error
        raise OSError(errno.EIO, f"cannot verify {path}: {error}") from error


def repair_own_file(path: Path, change_index: int, accepts_loss: bool) -> None:
    """Rebuild the list indices. With `accepts_loss`, also drop the details that are corrupt."""
    with contextlib.closing(database.connect_database(path)) as connection:
        migrate_schema(connection, path)
        repair_list_indices(connection)
        verify_received_file(path, change_index, connection, accepts_loss)


def _are_intact(run_id: RunId, values: tuple[object, ...]) -> bool:
    try:
        for value in values:
            database.verify_value(run_id, value)
    except CorruptStateError:
        return False
    return True


def _read_own_values(connection: sqlite3.Connection, run_id: RunId, index: int) -> list[bytes]:
    statement = f"{_VALUE_QUERY} WHERE run_id = ? AND finished_index = ?"
    with contextlib.suppress(*SQLITE_ERRORS):
        for row in connection.execute(statement, (run_id, index)).fetchall():
            return list(row[2:])
    return [b""] * 3


def _replace_values(
    connection: sqlite3.Connection,
    run_id: RunId,
    values: list[bytes],
    own_values: list[bytes],
    accepts_loss: bool,
) -> None:
    info, result, archive = (
        next((value for value in copies if _are_intact(run_id, (value,))), None)
        for copies in zip(values, own_values, strict=True)
    )
    if info is None and result is not None and (data := database.unpack_value(run_id, result)):
        decoded_info = msgspec.msgpack.decode(data, type=RunResult).info
        info = database.pack_value(run_id, msgspec.msgpack.encode(decoded_info))
    if info is None or not (accepts_loss or (result and archive)):
        raise CorruptStateError(f"the row of {run_id=} fails its checksum")
    if not (result and archive):
        logger.error("no intact copy of run_id=%s has reached this replica", run_id)
    empty_value = database.pack_value(run_id, b"")
    with connection:
        connection.execute("UPDATE runs SET info = ? WHERE run_id = ?", (info, run_id))
        connection.execute(
            "UPDATE run_details SET result = ?, archive = ? WHERE run_id = ?",
            (result or empty_value, archive or empty_value, run_id),
        )
