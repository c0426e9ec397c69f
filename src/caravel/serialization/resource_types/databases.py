"""Rebuilds PostgreSQL connections and SQLAlchemy engines. See `ResourceType`."""

import importlib
import inspect
from typing import Any

from caravel.serialization.resource_types import sqlite
from caravel.serialization.resource_types.base import (
    ResourceType,
    Settings,
    defer_import,
    is_user_callback,
    require_committed_writes,
    require_state,
)
from caravel.serialization.resource_types.postgres_session import read_session

_POSTGRES_ATTRIBUTE_NAMES = (
    *("autocommit", "isolation_level", "read_only", "readonly", "deferrable"),
    *("row_factory", "cursor_factory"),
)


def _read_postgres_connection(connection: Any) -> Settings:
    package_name = type(connection).__module__.partition(".")[0]
    is_version_2, info = package_name == "psycopg2", connection.info
    parameters = info.dsn_parameters if is_version_2 else info.get_parameters()
    session = read_session(connection)
    require_committed_writes(session.transaction_id is None)
    require_state(not session.has_temporary_tables, "it has temporary tables")
    names = [name for name in _POSTGRES_ATTRIBUTE_NAMES if hasattr(connection, name)]
    return {
        "package_name": package_name,
        "parameters": parameters | {"password": info.password, "passfile": None},
        "variables": session.variables,
        "attributes": {name: getattr(connection, name) for name in names},
    }


def _create_postgres_connection(
    package_name: str, parameters: Settings, variables: list[list[str]], attributes: Settings
) -> Any:
    connection = importlib.import_module(package_name).connect(**parameters)
    with connection.cursor() as cursor:
        cursor.executemany("SELECT set_config(%s, %s, false)", variables)
    connection.commit()
    for name, value in attributes.items():
        setattr(connection, name, value)
    return connection


def _read_engine(engine: Any) -> Settings:
    pool, url, dialect = engine.pool, engine.url, engine.dialect
    # `create_engine` keeps `connect_args` only in the closure of its function that connects.
    closure = inspect.getclosurevars(pool._creator).nonlocals
    require_state("cparams" in closure, "it has its own creator")
    require_state(not engine._has_events, "it has listeners of execution events")
    listeners = [
        (name, listener)
        for name in pool.dispatch._event_names
        for listener in getattr(pool.dispatch, name)
        if is_user_callback(listener)
    ]
    if dialect.name == "sqlite":
        is_file = url.database not in (None, "", ":memory:") and url.query.get("mode") != "memory"
        require_state(is_file, "its database is in memory; keep it in a file")
        if "uri" not in url.query:  # The engine has resolved a relative path.
            url = url.set(database=(closure.get("cargs") or closure["cargs_tup"])[0])
        if not listeners:
            _require_default_pragmas(pool)
    options = {
        "connect_args": dict(closure["cparams"]),
        "echo": engine.echo,
        "execution_options": dict(engine.get_execution_options()),
        "isolation_level": dialect._on_connect_isolation_level,
        "json_serializer": getattr(dialect, "_json_serializer", None),
        "json_deserializer": getattr(dialect, "_json_deserializer", None),
        "poolclass": type(pool),
        "pool_pre_ping": pool._pre_ping,
        "pool_recycle": pool._recycle,
    }
    options = {name: value for name, value in options.items() if value is not None}
    if hasattr(pool, "_max_overflow"):
        options |= {"pool_size": pool.size(), "max_overflow": pool._max_overflow}
    return {"url": url, "options": options, "listeners": listeners}


def _require_default_pragmas(pool: Any) -> None:
    for record in list(getattr(getattr(pool, "_pool", None), "queue", ())):
        if (connection := record.dbapi_connection) is not None:
            is_default = sqlite.read_pragmas(connection) == sqlite.read_defaults()[0]
            require_state(is_default, "a pooled connection has a pragma; set it on 'connect'")


def _create_engine(url: object, options: Settings, listeners: list[tuple[str, object]]) -> Any:
    sqlalchemy = importlib.import_module("sqlalchemy")
    engine = sqlalchemy.create_engine(url, **options)
    for name, listener in listeners:
        sqlalchemy.event.listen(engine, name, listener)
    return engine


def _read_session_factory(factory: Any) -> Settings:
    (base_class,) = factory.class_.__bases__  # Each factory derives its own class.
    return {"class_": base_class, **factory.kw}


_POSTGRES_TYPE = ResourceType(
    _read_postgres_connection, _create_postgres_connection, is_lazy=True, has_transactions=True
)
RESOURCE_TYPES = {
    "psycopg.Connection": _POSTGRES_TYPE,
    "psycopg2.connection": _POSTGRES_TYPE,
    "sqlalchemy.Engine": ResourceType(_read_engine, _create_engine),
    "sqlalchemy.sessionmaker": ResourceType(
        _read_session_factory, defer_import("sqlalchemy.orm:sessionmaker")
    ),
}
