"""SQLAlchemy: engines, session factories and mapped classes."""

import importlib
import inspect
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.adapters.sqlite3 import read_defaults, read_pragmas
from caravel.serialization.resource_types.base import (
    ResourceType,
    Settings,
    defer_import,
    is_user_callback,
    require_state,
)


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
            is_default = read_pragmas(connection) == read_defaults()[0]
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


ADAPTER = LibraryAdapter(
    traits={"stateful": ["Connection", "Engine", "Session", "scoped_session"]},
    resource_types={
        "sqlalchemy.Engine": ResourceType(_read_engine, _create_engine),
        "sqlalchemy.sessionmaker": ResourceType(
            _read_session_factory, defer_import("sqlalchemy.orm:sessionmaker")
        ),
    },
    is_lazy_attribute=lambda name: name in ("__mapper__", "__table__"),
)
