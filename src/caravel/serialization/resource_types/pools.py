"""Rebuilds process pools. See `ResourceType`. A `ThreadPoolExecutor` is pickled instead."""

from typing import Any

from caravel.serialization.resource_types.base import (
    ResourceStateError,
    ResourceType,
    Settings,
    defer_import,
)


def _read_process_executor(pool: Any) -> Settings:
    if pool._shutdown_thread:
        raise ResourceStateError("it is shut down")
    names = "max_workers", "mp_context", "initializer", "initargs"
    return {name: getattr(pool, f"_{name}") for name in names}


def _read_pool(pool: Any) -> Settings:
    if pool._state != "RUN":
        raise ResourceStateError("it is closed")
    return {name: getattr(pool, f"_{name}") for name in ("processes", "initializer", "initargs")}


RESOURCE_TYPES = {
    "concurrent.ProcessPoolExecutor": ResourceType(
        _read_process_executor, defer_import("concurrent.futures:ProcessPoolExecutor"), is_lazy=True
    ),
    **{
        f"multiprocessing.{name}": ResourceType(
            _read_pool, defer_import(f"multiprocessing.pool:{name}"), is_lazy=True
        )
        for name in ("Pool", "ThreadPool")
    },
}
