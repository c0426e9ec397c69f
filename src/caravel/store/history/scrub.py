"""Verifies the history in short transactions, which delay no checkpoint. Every function blocks.

Each function takes the last row ID that is verified, and returns the next such ID, or None at the
end of its table.
"""

import sqlite3

from caravel.protocol.errors import CorruptStateError
from caravel.protocol.limits import MIB
from caravel.store.history.database import verify_value

_INDEXED_ROW_COUNT = 2000
_MAX_DETAIL_ROW_COUNT = 100
_MAX_DETAIL_SIZE = MIB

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
    """A damaged index omits its runs from a list without an error."""
    last_row_id, is_intact = connection.execute(
        f"SELECT max(id), min(is_present) FROM (SELECT rowid AS id, {_PRESENCE_TEST} AS is_present "
        f"FROM runs AS run NOT INDEXED WHERE rowid > ? ORDER BY rowid LIMIT {_INDEXED_ROW_COUNT})",
        (after_row_id,),
    ).fetchone()
    if is_intact == 0:
        raise CorruptStateError(f"an index lacks a run with a row ID up to {last_row_id}")
    return None if last_row_id is None else int(last_row_id)


def verify_details(connection: sqlite3.Connection, after_row_id: int) -> int | None:
    rows = connection.execute(
        "SELECT details.rowid, run_id, info, result, archive FROM run_details AS details "
        "LEFT JOIN runs USING (run_id) WHERE details.rowid > ? ORDER BY details.rowid "
        f"LIMIT {_MAX_DETAIL_ROW_COUNT}",
        (after_row_id,),
    )
    last_row_id, total_size = None, 0
    for last_row_id, run_id, *values in rows:  # noqa: B007
        total_size += sum(len(verify_value(run_id, value)) for value in values)
        if total_size >= _MAX_DETAIL_SIZE:
            break
    rows.close()
    return last_row_id
