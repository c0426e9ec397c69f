"""The schema of the history file, and its migrations."""

import sqlite3
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from caravel.protocol.errors import CorruptStateError, IncompatibleVersionError
from caravel.store.sqlite_checks import verify_schema

# The change index of an event that has not occurred, or that `roll_back_changes` has undone.
NEVER_INDEX = 1 << 62

_VERSION_2_SCRIPT = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE progress (written_index INTEGER NOT NULL);
INSERT INTO progress VALUES (0);
CREATE TABLE runs (
    run_id TEXT PRIMARY KEY, finished_index INTEGER NOT NULL, user TEXT NOT NULL,
    status TEXT NOT NULL, name BLOB, submitted_at REAL NOT NULL, info BLOB NOT NULL
);
CREATE INDEX runs_by_time ON runs (submitted_at, name);
CREATE INDEX runs_by_user ON runs (user, submitted_at, name);
CREATE INDEX runs_by_status ON runs (status, submitted_at, name);
CREATE INDEX runs_by_user_status ON runs (user, status, submitted_at, name);
CREATE INDEX runs_by_name ON runs (name, submitted_at, user, status);
CREATE TABLE run_details (run_id TEXT PRIMARY KEY, result BLOB NOT NULL, archive BLOB NOT NULL);
CREATE TABLE blob_references (
    blob_id BLOB, run_id TEXT, PRIMARY KEY (blob_id, run_id)
) WITHOUT ROWID;
CREATE INDEX blob_references_by_run ON blob_references (run_id);
-- The references of deleted runs, for the replay of entries older than the deletion.
CREATE TABLE released_references (
    blob_id BLOB, deleted_index INTEGER, finished_index INTEGER,
    PRIMARY KEY (blob_id, deleted_index, finished_index) ON CONFLICT IGNORE
) WITHOUT ROWID;
CREATE TABLE tombstones (
    run_id TEXT PRIMARY KEY, finished_index INTEGER NOT NULL, deleted_index INTEGER NOT NULL
) WITHOUT ROWID;
CREATE TABLE idempotency_keys (
    user TEXT, key TEXT, run_id TEXT NOT NULL, change_index INTEGER NOT NULL,
    PRIMARY KEY (user, key)
) WITHOUT ROWID;
PRAGMA user_version = 2;
-- A second copy, which tells a damaged version from that of another release.
PRAGMA application_id = 2;
COMMIT;
"""

_VERSION_3_SCRIPT = """
BEGIN;
CREATE INDEX progress_mirror ON progress (written_index);
CREATE INDEX runs_mirror ON runs (run_id, finished_index);
CREATE INDEX blob_references_mirror ON blob_references (blob_id, run_id);
CREATE INDEX released_references_mirror
    ON released_references (blob_id, deleted_index, finished_index);
CREATE INDEX tombstones_mirror ON tombstones (run_id, finished_index, deleted_index);
CREATE INDEX idempotency_keys_mirror ON idempotency_keys (user, key, run_id, change_index);
-- A replay cannot start before this change index: it would need pruned `released_references`.
CREATE TABLE replay_limit (min_replay_index INTEGER NOT NULL);
INSERT INTO replay_limit VALUES (0);
PRAGMA user_version = 3;
PRAGMA application_id = 3;
COMMIT;
"""

_VERSION_4_SCRIPT = """
BEGIN;
ALTER TABLE idempotency_keys ADD COLUMN fingerprint BLOB NOT NULL DEFAULT x'';
DROP INDEX idempotency_keys_mirror;
CREATE INDEX idempotency_keys_mirror
    ON idempotency_keys (user, key, run_id, change_index, fingerprint);
PRAGMA user_version = 4;
PRAGMA application_id = 4;
COMMIT;
"""

_VERSION_5_SCRIPT = """
BEGIN;
-- These are NULL in the rows of earlier versions, until `count_earlier_runs` has read the run.
ALTER TABLE runs ADD COLUMN finished_us INTEGER;
ALTER TABLE runs ADD COLUMN stored_size INTEGER;
ALTER TABLE runs ADD COLUMN retry_of TEXT;
CREATE INDEX runs_uncounted ON runs (stored_size) WHERE stored_size IS NULL;
CREATE INDEX runs_by_retry_of ON runs (retry_of, submitted_at) WHERE retry_of IS NOT NULL;
CREATE TABLE usage (
    level INTEGER, bucket INTEGER, user TEXT, run_count INTEGER, task_count INTEGER, slot_s REAL,
    wait_s REAL, stored_size INTEGER, PRIMARY KEY (level, bucket, user)
) WITHOUT ROWID;
-- A run held a mean of `slot_count` slots, for less than 2**span_exponent seconds.
CREATE TABLE slot_loads (
    span_exponent INTEGER, finished_at REAL, run_id TEXT, started_at REAL, user TEXT, pool TEXT,
    slot_count REAL, PRIMARY KEY (span_exponent, finished_at, run_id)
) WITHOUT ROWID;
PRAGMA user_version = 5;
PRAGMA application_id = 5;
COMMIT;
"""

_VERSION_6_SCRIPT = f"""
BEGIN;
CREATE TABLE blob_pins (
    blob_id BLOB, pin_id BLOB, added_index INTEGER, removed_index INTEGER NOT NULL,
    PRIMARY KEY (blob_id, pin_id, added_index)
) WITHOUT ROWID;
CREATE INDEX blob_pins_mirror ON blob_pins (blob_id, pin_id, added_index, removed_index);
CREATE INDEX blob_pins_removed ON blob_pins (removed_index) WHERE removed_index < {NEVER_INDEX};
-- Replaces `slot_loads` for a run with `task(pool=)` or `resources`. An empty resource is slots.
CREATE TABLE unit_loads (
    span_exponent INTEGER, finished_at REAL, run_id TEXT, started_at REAL, user TEXT, pool TEXT,
    slot_count REAL, resource TEXT, PRIMARY KEY (span_exponent, finished_at, run_id, pool, resource)
) WITHOUT ROWID;
PRAGMA user_version = 6;
PRAGMA application_id = 6;
COMMIT;
"""

# Each script is one transaction that produces its version from the one before. Any change to the
# text of a CREATE statement needs a new version: see `verify_schema`.
MIGRATION_SCRIPTS = {
    2: _VERSION_2_SCRIPT,
    3: _VERSION_3_SCRIPT,
    4: _VERSION_4_SCRIPT,
    5: _VERSION_5_SCRIPT,
    6: _VERSION_6_SCRIPT,
}

# A mirror is a covering index: a second copy of a table's lookup columns, on other pages. Unlike a
# checksum per row, a comparison with it also detects a row that a damaged page no longer yields.
_KEYED_TABLES = (
    "runs",
    "blob_references",
    "released_references",
    "tombstones",
    "idempotency_keys",
    "blob_pins",
)
PRIMARY_INDEX_CLAUSES = {
    "progress": "NOT INDEXED",
    **{table: f"INDEXED BY sqlite_autoindex_{table}_1" for table in _KEYED_TABLES},
}
MIRROR_INDEX_CLAUSES = {table: f"INDEXED BY {table}_mirror" for table in PRIMARY_INDEX_CLAUSES}


def select_mirrored(
    connection: sqlite3.Connection, statement: str, parameters: Sequence[Any]
) -> list[tuple[Any, ...]]:
    """Return the rows of `statement` if the tables and their mirrors give the same ones.

    `{TABLE}` in `statement` marks the position of that table's index clause.
    """
    # One statement reads both copies from one snapshot, while another thread writes.
    rows = connection.execute(
        f"SELECT 0, * FROM ({statement.format_map(PRIMARY_INDEX_CLAUSES)}) UNION ALL "
        f"SELECT 1, * FROM ({statement.format_map(MIRROR_INDEX_CLAUSES)})",
        parameters,
    ).fetchall()
    primary_rows, mirror_rows = ([row[1:] for row in rows if row[0] == copy] for copy in (0, 1))
    if primary_rows != mirror_rows:
        raise CorruptStateError("a table of the history differs from its mirror index")
    return primary_rows


def migrate_schema(connection: sqlite3.Connection, path: Path) -> None:
    """Verify the stored schema and bring it to the latest version. A new file has version 0."""
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    (version_copy,) = connection.execute("PRAGMA application_id").fetchone()
    if version != version_copy and MIGRATION_SCRIPTS.keys() & {version, version_copy}:
        raise CorruptStateError(f"schema_version={version} differs from {version_copy=}")
    if version != 0 and version not in MIGRATION_SCRIPTS:
        raise IncompatibleVersionError(
            f"{path} has schema_version={version}, and this release reads only "
            f"{list(MIGRATION_SCRIPTS)}; run the release that wrote it"
        )
    scripts = MIGRATION_SCRIPTS.items()
    verify_schema(connection, "".join(script for target, script in scripts if target <= version))
    connection.executescript("".join(script for target, script in scripts if target > version))
