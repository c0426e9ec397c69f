"""Psycopg 2 and 3: connections to PostgreSQL."""

import importlib
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.adapters.psycopg_session import read_session
from caravel.serialization.resource_types.base import (
    ResourceType,
    Settings,
    require_committed_writes,
    require_state,
)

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


_POSTGRES_TYPE = ResourceType(
    _read_postgres_connection, _create_postgres_connection, is_lazy=True, has_transactions=True
)

ADAPTER = LibraryAdapter(
    resource_types=dict.fromkeys(("psycopg.Connection", "psycopg2.connection"), _POSTGRES_TYPE),
)
