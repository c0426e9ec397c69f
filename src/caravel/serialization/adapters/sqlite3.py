"""Rebuilds SQLite connections and cursors. See `ResourceType`."""

import contextlib
import ctypes
import functools
import importlib
import pathlib
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.modules.code_paths import ANY_ITEM
from caravel.serialization.resource_types.base import (
    ResourceType,
    Settings,
    require_committed_writes,
    require_state,
)

# The pragmas of a connection that can change a result. Reading them takes no lock.
_PRAGMA_NAMES = (
    *("automatic_index", "foreign_keys", "full_column_names", "ignore_check_constraints"),
    *("legacy_alter_table", "query_only", "recursive_triggers", "reverse_unordered_selects"),
    *("short_column_names", "trusted_schema"),
)
_ATTRIBUTE_NAMES = "isolation_level", "autocommit", "row_factory", "text_factory"


class _ConnectionHeader(ctypes.Structure):
    """The start of CPython's `pysqlite_Connection`, which has no attributes for these fields."""

    _fields_ = (
        ("object_header", ctypes.c_char * object.__basicsize__),
        ("database", ctypes.c_void_p),
        ("module_state", ctypes.c_void_p),
        ("detect_types", ctypes.c_int),
    )


def _execute_query(connection: Any, query: str) -> list[Any]:
    text_factory, connection.text_factory = connection.text_factory, str
    try:
        cursor = connection.cursor()
        cursor.row_factory = None
        return list(cursor.execute(query))
    finally:
        connection.text_factory = text_factory


def read_pragmas(connection: Any) -> dict[str, int]:
    pragmas = {name: _execute_query(connection, f"PRAGMA {name}") for name in _PRAGMA_NAMES}
    pragmas["case_sensitive_like"] = _execute_query(connection, "SELECT 'a' NOT LIKE 'A'")
    return {name: rows[0][0] for name, rows in pragmas.items() if rows}


def _list_extensions(connection: Any) -> set[str]:
    """Return the names of the collations, and of the functions that are not built in."""
    functions = _execute_query(connection, "PRAGMA function_list")
    names = {name for name, is_builtin, *_ in functions if not is_builtin} - {"like"}
    return names | {row[1] for row in _execute_query(connection, "PRAGMA collation_list")}


@functools.cache
def read_defaults() -> tuple[dict[str, int], set[str]]:
    """Return the pragmas and the extensions of a new connection."""
    with contextlib.closing(importlib.import_module("sqlite3").connect(":memory:")) as connection:
        return read_pragmas(connection), _list_extensions(connection)


@functools.cache
def _load_library() -> Any:
    return ctypes.CDLL(getattr(importlib.import_module("_sqlite3"), "__file__", None))


def _build_uri(header: _ConnectionHeader, name: str, path: str) -> str:
    # A static build of Python may not export the function.
    is_read_only = getattr(_load_library(), "sqlite3_db_readonly", lambda *_: False)
    mode = "ro" if is_read_only(ctypes.c_void_p(header.database), name.encode()) else "rw"
    return f"{pathlib.Path(path).as_uri()}?mode={mode}" if path else ":memory:"


def _read_connection(connection: Any) -> Settings:
    require_committed_writes(not connection.in_transaction)
    header, uris = _ConnectionHeader.from_address(id(connection)), {}
    for _, name, path in _execute_query(connection, "PRAGMA database_list"):
        query = 'SELECT 1 FROM "{}".sqlite_master LIMIT 1'.format(name.replace('"', '""'))
        is_empty = path or not _execute_query(connection, query)
        require_state(is_empty, f"its database {name!r} has tables in memory; keep them in a file")
        if name != "temp":
            uris[name] = _build_uri(header, name, path)
    names = sorted(_list_extensions(connection) - read_defaults()[1])
    require_state(not names, f"it has its own functions or collations {names}")
    ((timeout_ms,),) = _execute_query(connection, "PRAGMA busy_timeout")
    names = [name for name in _ATTRIBUTE_NAMES if hasattr(connection, name)]
    return {
        "uris": uris,
        "detect_types": header.detect_types,
        "pragmas": read_pragmas(connection) | {"busy_timeout": timeout_ms},
        "attributes": {name: getattr(connection, name) for name in names},
    }


def _create_connection(
    uris: dict[str, str], detect_types: int, pragmas: dict[str, int], attributes: Settings
) -> Any:
    connection = importlib.import_module("sqlite3").connect(
        uris["main"], detect_types=detect_types, uri=True, check_same_thread=False
    )
    for name, uri in list(uris.items())[1:]:
        connection.execute("ATTACH ? AS ?", (uri, name))
    for name, value in pragmas.items():
        connection.execute(f"PRAGMA {name} = {value:d}")
    for name, value in attributes.items():
        setattr(connection, name, value)
    return connection


def _create_write_counter(connection: Any) -> Callable[[], int] | None:
    ignore_closed_connection = contextlib.suppress(connection.ProgrammingError)
    write_count = 0

    def count_writes() -> int:
        nonlocal write_count
        with ignore_closed_connection:
            write_count = connection.total_changes
        return write_count

    with ignore_closed_connection:
        (_, _, path), *_ = _execute_query(connection, "PRAGMA database_list")
        if not path:
            return count_writes
    return None


def _read_cursor(cursor: Any) -> Settings:
    settings = {name: getattr(cursor, name) for name in ("connection", "row_factory", "arraysize")}
    return settings | {"has_query": cursor.description is not None}


def _create_cursor(connection: Any, row_factory: object, arraysize: int, has_query: bool) -> Any:
    cursor = connection.cursor(_define_guarded_cursor()) if has_query else connection.cursor()
    cursor.row_factory, cursor.arraysize = row_factory, arraysize
    return cursor


@functools.cache
def _define_guarded_cursor() -> type:
    """Return a cursor class that refuses to fetch the rows of the client's last query."""
    base_class = importlib.import_module("sqlite3").Cursor

    def fetch_rows(cursor: Any, name: str, /, *args: object, **kwargs: object) -> object:
        if cursor.description is None:
            raise SerializationError(
                "a cursor's rows cannot be sent; execute its query in the task"
            )
        return getattr(base_class, name)(cursor, *args, **kwargs)

    names = "fetchone", "fetchmany", "fetchall", "__next__"
    methods = {name: functools.partialmethod(fetch_rows, name) for name in names}
    return type("Cursor", (base_class,), methods)


_RESOURCE_TYPES = {
    "sqlite3.Connection": ResourceType(
        _read_connection,
        _create_connection,
        has_transactions=True,
        create_write_counter=_create_write_counter,
    ),
    "sqlite3.Cursor": ResourceType(
        _read_cursor, _create_cursor, select_configuration=lambda item: item | {"has_query": False}
    ),
}
ADAPTER = LibraryAdapter(
    traits={"stateful": ["Connection"]},
    listed_calls=r"register_(adapter|converter)",
    registries={
        "register_adapter": [f"sqlite3:adapters.{ANY_ITEM}"],
        "register_converter": [f"sqlite3:converters.{ANY_ITEM}"],
    },
    resource_types=_RESOURCE_TYPES,
)
