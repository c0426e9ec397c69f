"""urllib3: pools of connections."""

from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.resource_types.base import ResourceType, Settings, defer_import


def _read_pool_manager(manager: Any) -> Settings:
    return {"headers": dict(manager.headers), **manager.connection_pool_kw}


ADAPTER = LibraryAdapter(
    resource_types={
        "urllib3.PoolManager": ResourceType(_read_pool_manager, defer_import("urllib3:PoolManager"))
    },
)
