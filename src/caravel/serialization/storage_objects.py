"""Reducers for library objects that would refer to other storage in another process."""

import copy
import os
import pickle
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import GraphError


def _is_from_package(value: object, *package_names: str) -> bool:
    return type(value).__module__.partition(".")[0] in package_names


def _reduce_local_store(store: Any) -> Any:
    """Make the path absolute. In another directory, Zarr would silently read only fill values."""
    if not _is_from_package(store, "zarr"):
        return NotImplemented
    store = copy.copy(store)
    store.root = store.root.absolute()
    return store.__reduce_ex__(pickle.HIGHEST_PROTOCOL)


def _reduce_zip_store(store: Any) -> Any:
    if not _is_from_package(store, "zarr") or not hasattr(store, "read_only"):
        return NotImplemented
    if not store.read_only:
        raise GraphError(
            f"each task would reopen the writable {store!r}, which truncates or corrupts it; "
            "open it with mode='r', or write to a directory and archive that"
        )
    constructor, arguments, state, *_ = store.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return constructor, arguments, {**state, "path": store.path.absolute()}


def _reduce_file_manager(manager: Any) -> Any:
    """A lazy array must read the file that gave it its metadata, not the worker's of that name."""
    if not _is_from_package(manager, "xarray", "rioxarray"):
        return NotImplemented
    constructor, arguments, state, *_ = manager.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    match state:
        case (opener, (str() | os.PathLike() as path, *open_arguments), *options):
            if not os.path.isabs(path) and os.path.exists(path):
                path = os.path.realpath(path)
                return constructor, arguments, (opener, (path, *open_arguments), *options)
    return NotImplemented


def _reduce_memory_file_system(file_system: Any) -> Any:
    if not _is_from_package(file_system, "fsspec"):
        return NotImplemented
    if getattr(file_system, "global_store", True):
        raise GraphError(
            "the files of a memory:// URL exist in one process only; use storage that the client "
            "and all workers share"
        )
    return NotImplemented


STORAGE_REDUCERS: dict[str, Callable[[Any], Any]] = {
    "CachingFileManager": _reduce_file_manager,
    "LocalStore": _reduce_local_store,
    "MemoryFileSystem": _reduce_memory_file_system,
    "URIManager": _reduce_file_manager,
    "ZipStore": _reduce_zip_store,
}
