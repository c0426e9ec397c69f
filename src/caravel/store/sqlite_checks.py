"""Opens SQLite files and recognizes damage in them. SQLite has no checksums of its own."""

import contextlib
import itertools
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

from caravel.protocol.errors import CorruptStateError

# `sqlite3` raises `UnicodeDecodeError` if SQLite's own error message quotes damaged text.
SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError, CorruptStateError)

_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
# A damaged file header or record header. These errors have no code of their own.
_CORRUPTION_MESSAGES = ("unsupported file format", "Could not decode to UTF-8")
_SCHEMA_QUERY = "SELECT type, name, tbl_name, sql FROM sqlite_master ORDER BY name"
# The text of a batch statement varies with its row count. With the default of 128, the compiled
# forms retained up to 18 MiB per replica (journal/soak.md).
_MAX_CACHED_STATEMENT_COUNT = 8
_MAX_ITEMS_PER_STATEMENT = 1000
_MAX_FIXED_PARAMETERS = 2

ItemT = TypeVar("ItemT")


def open_connection(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(
        path, check_same_thread=False, cached_statements=_MAX_CACHED_STATEMENT_COUNT
    )


def split_parameters(
    connection: sqlite3.Connection, items: Sequence[ItemT], parameters_per_item: int = 1
) -> Iterator[Sequence[ItemT]]:
    """Yield parts of `items` that each fit in one statement. The limit can be 999 parameters."""
    max_count = connection.getlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER) - _MAX_FIXED_PARAMETERS
    item_count = min(max_count // parameters_per_item, _MAX_ITEMS_PER_STATEMENT)
    for start in range(0, len(items), item_count):
        yield items[start : start + item_count]


def execute_with_rows(
    connection: sqlite3.Connection, statement: str, rows: list[tuple[Any, ...]]
) -> None:
    """Execute `statement` with `rows` in place of its `%s`."""
    # `executemany` would wait for the GIL once per row, behind a busy event loop.
    for chunk in split_parameters(connection, rows, len(rows[0]) if rows else 1):
        placeholders = ",".join([f"({','.join('?' * len(chunk[0]))})"] * len(chunk))
        connection.execute(statement % placeholders, list(itertools.chain.from_iterable(chunk)))


def is_corruption_error(error: Exception) -> bool:
    return (
        isinstance(error, CorruptStateError | UnicodeDecodeError)
        or getattr(error, "sqlite_errorcode", 0) & 0xFF in _CORRUPTION_CODES
        or str(error).startswith(_CORRUPTION_MESSAGES)
    )


def is_io_error(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_IOERR


def verify_schema(connection: sqlite3.Connection, creation_script: str) -> None:
    """Raise `CorruptStateError` unless the schema is the one that `creation_script` creates."""
    with contextlib.closing(sqlite3.connect(":memory:")) as reference:
        expected = reference.executescript(creation_script).execute(_SCHEMA_QUERY).fetchall()
    if connection.execute(_SCHEMA_QUERY).fetchall() != expected:
        raise CorruptStateError("the stored schema differs from that of the file's version")
