"""Every type that a worker rebuilds, by package and class name. Stored pickles have these keys."""

import functools

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.resource_types import clients, databases, files, sqlite
from caravel.serialization.user_classes.classes import get_package_name

RESOURCE_TYPES = (
    sqlite.RESOURCE_TYPES | databases.RESOURCE_TYPES | clients.RESOURCE_TYPES | files.RESOURCE_TYPES
)
# These packages generate a subclass for each service. Any other subclass may have its own state.
_GENERATING_MODULE_PREFIXES = "botocore.client", "boto3.resources.factory"
# A copy of one would pickle without its connection, and a new one would lack the client's data.
_STATEFUL_TYPE_NAMES = frozenset(
    {f"sqlalchemy.{name}" for name in ("Connection", "Engine", "Session", "scoped_session")}
    | {"_duckdb.DuckDBPyConnection", "duckdb.DuckDBPyConnection", "sqlite3.Connection"}
)


def _get_type_name(cls: type) -> str:
    return f"{get_package_name(cls)}.{cls.__name__}"


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def find_type_name(cls: type) -> str | None:
    """Return the key of `cls` in `RESOURCE_TYPES`, if it has one."""
    is_generated = str(cls.__module__).startswith(_GENERATING_MODULE_PREFIXES)
    names = map(_get_type_name, cls.__mro__ if is_generated else (cls,))
    return next(filter(RESOURCE_TYPES.__contains__, names), None)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def is_stateful_type(cls: type) -> bool:
    return not _STATEFUL_TYPE_NAMES.isdisjoint(map(_get_type_name, cls.__mro__))
