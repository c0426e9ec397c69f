"""Reads the state of a PostgreSQL session that other threads may be using.

A query through a cursor would begin a transaction, which another thread could join before its
rollback. So the query goes directly to libpq, under the driver's lock of the connection.
"""

import contextlib
import ctypes
import functools
import importlib
import json
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from caravel.serialization.resource_types.base import ResourceStateError

# Hexadecimal digits are the same in every client encoding.
_SESSION_QUERY = b"""
    SELECT encode(convert_to(json_build_array(
        txid_current_if_assigned(),
        EXISTS (SELECT FROM pg_class WHERE relnamespace = pg_my_temp_schema()),
        ARRAY(SELECT ARRAY[name, setting] FROM pg_settings WHERE source = 'session'
            AND name NOT LIKE 'transaction%') || ARRAY[ARRAY['role', current_setting('role')]]
    )::text, 'UTF8'), 'hex')
"""
_IDLE_STATUS, _IN_TRANSACTION_STATUS = 0, 2  # libpq's PQTRANS_IDLE and PQTRANS_INTRANS.
_TRANSACTION_TIMEOUT_S = 0.5
_POLL_INTERVAL_S = 0.005

_Execute = Callable[[bytes], bytes | None]
"""Returns the first value of a statement's result, if it has one."""

# Many calls of `bind` wait only once for one transaction.
_long_transaction_ids = weakref.WeakKeyDictionary[Any, int]()


class Session(NamedTuple):
    transaction_id: int | None  # Set if the session has uncommitted writes.
    has_temporary_tables: bool
    variables: list[list[str]]


def read_session(connection: Any) -> Session:
    """Writes that another thread commits within the timeout do not count as uncommitted."""
    session = _query_session(connection)
    if (first_id := session.transaction_id) is None:
        return session
    if _has_other_threads() and _wait_for_transaction(connection, first_id):
        return _query_session(connection)._replace(transaction_id=None)
    return session


def _wait_for_transaction(connection: Any, transaction_id: int) -> bool:
    """Return whether the transaction has ended."""
    if _long_transaction_ids.get(connection) != transaction_id:
        for _ in range(round(_TRANSACTION_TIMEOUT_S / _POLL_INTERVAL_S)):
            time.sleep(_POLL_INTERVAL_S)
            if _query_session(connection).transaction_id != transaction_id:
                return True
        _long_transaction_ids[connection] = transaction_id
    return False


def _has_other_threads() -> bool:
    threads = set(threading.enumerate()) - {threading.current_thread()}
    return not all(thread.name.startswith("caravel-") for thread in threads)


def _query_session(connection: Any) -> Session:
    if connection.closed:
        raise ResourceStateError("it is closed")
    lock_connection = _lock_psycopg if hasattr(connection, "pgconn") else _lock_psycopg2
    with lock_connection(connection) as execute:
        status = connection.info.transaction_status
        if status == _IDLE_STATUS:
            value = execute(_SESSION_QUERY)
        elif status == _IN_TRANSACTION_STATUS:
            execute(b"SAVEPOINT caravel_session")  # An error must not abort the user's transaction.
            try:
                value = execute(_SESSION_QUERY)
            finally:
                execute(b"ROLLBACK TO caravel_session; RELEASE caravel_session")
        else:
            raise ResourceStateError("its transaction has failed, or a command is in progress")
    assert value is not None
    return Session(*json.loads(bytes.fromhex(value.decode())))


def _require_no_error(message: bytes | None) -> None:
    if message:
        raise ResourceStateError(message.decode(errors="replace").strip())


@contextlib.contextmanager
def _lock_psycopg(connection: Any) -> Iterator[_Execute]:
    def execute(statement: bytes) -> bytes | None:
        result = connection.pgconn.exec_(statement)
        _require_no_error(result.error_message)
        return result.get_value(0, 0) if result.ntuples else None

    with connection.lock:
        yield execute


@functools.cache
def _load_psycopg2_library() -> Any:
    """The extension's handle also resolves the symbols of its libpq and of the C library."""
    library = ctypes.CDLL(importlib.import_module("psycopg2._psycopg").__file__)
    library.PQexec.restype = ctypes.c_void_p
    library.PQgetvalue.restype = library.PQerrorMessage.restype = ctypes.c_char_p
    return library


@contextlib.contextmanager
def _lock_psycopg2(connection: Any) -> Iterator[_Execute]:
    if sys.platform == "win32":  # That build exports no symbols.
        with _use_cursor(connection) as execute_with_cursor:
            yield execute_with_cursor
        return
    library, handle = _load_psycopg2_library(), ctypes.c_void_p(connection.pgconn_ptr)

    def execute(statement: bytes) -> bytes | None:
        result = ctypes.c_void_p(library.PQexec(handle, statement))
        try:
            _require_no_error(library.PQerrorMessage(handle))
            return library.PQgetvalue(result, 0, 0) if library.PQntuples(result) else None
        finally:
            library.PQclear(result)

    # The first field of `connectionObject` in psycopg/connection.h.
    mutex = ctypes.c_void_p(id(connection) + object.__basicsize__)
    try:
        library.pthread_mutex_lock(mutex)  # A signal's exception is raised only after it returns.
        yield execute
    finally:
        library.pthread_mutex_unlock(mutex)


@contextlib.contextmanager
def _use_cursor(connection: Any) -> Iterator[_Execute]:
    if _has_other_threads():
        raise ResourceStateError("another thread may be using it")
    was_idle = connection.info.transaction_status == _IDLE_STATUS
    cursor = importlib.import_module("psycopg2.extensions").cursor(connection)

    def execute(statement: bytes) -> bytes | None:
        cursor.execute(statement)
        return cursor.fetchone()[0].encode() if cursor.description else None

    try:
        yield execute
    finally:
        if was_idle:
            connection.rollback()
