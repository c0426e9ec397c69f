"""Reducers for library objects whose pickles depend on the process that opened their storage."""

import copy
import os
import pickle
import pkgutil
import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.serialization.classes import get_package_name

_is_accessible = os.access  # Before `WorkingDirectory` wraps it: an unused store is no error.
_GLOBAL_LOCK_NAMES = (
    ("rioxarray._io", "RASTERIO_LOCK"),
    ("xarray.backends.locks", "HDF5_LOCK"),
    ("xarray.backends.locks", "NETCDFC_LOCK"),
)


def _is_from_package(value: object, *package_names: str) -> bool:
    return get_package_name(type(value)) in package_names


def _reduce_local_store(store: Any) -> Any:
    """Make the path absolute. In another directory, Zarr would silently read only fill values."""
    if not _is_from_package(store, "zarr"):
        return NotImplemented
    store = copy.copy(store)
    store.root = store.root.absolute()
    reduction = store.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return (*reduction[:3], None, None, set_store_state) if store._is_open else reduction


def set_store_state(store: Any, state: dict[str, Any]) -> None:
    """A machine without the store must neither read fill values nor create a store of its own."""
    vars(store).update(state)
    if not _is_accessible(store.root, os.F_OK):
        store._is_open, store._read_only = False, True  # Any use raises `FileNotFoundError`.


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
    """The data must come from the same file as the metadata that this process has read."""
    if not _is_from_package(manager, "xarray", "rioxarray"):
        return NotImplemented
    constructor, arguments, state, *_ = manager.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    opener, open_arguments, *options = state
    match open_arguments:
        case (str() | os.PathLike() as path, *remainder):
            if not os.path.isabs(path) and os.path.exists(path):
                open_arguments = (os.path.realpath(path), *remainder)
    return constructor, arguments, (opener, open_arguments, *options)


def reduce_file_manager_without_id(manager: Any) -> Any:
    """Even a loaded dataset holds its manager, whose random ID would change an output's digest."""
    if (reduction := _reduce_file_manager(manager)) is NotImplemented:
        return reduction
    constructor, arguments, state = reduction
    state = tuple(None if item is manager._manager_id else item for item in state)
    return constructor, arguments, state


def _find_global_lock_name(lock: Any) -> str:
    for module_name, name in _GLOBAL_LOCK_NAMES:
        global_lock = getattr(sys.modules.get(module_name), name, None)
        if type(global_lock) is type(lock) and vars(global_lock) == vars(lock):
            return f"{module_name}:{name}"
    return ""


def _reduce_lock(lock: Any) -> Any:
    """Use the receiver's own lock of a library, instead of a copy with a random token."""
    name = _find_global_lock_name(lock)
    return (pkgutil.resolve_name, (name,)) if name else NotImplemented


def _reduce_combined_lock(lock: Any) -> Any:
    """The order of `lock.locks` depends on their addresses."""
    if not _is_from_package(lock, "xarray"):
        return NotImplemented
    return type(lock), (sorted(lock.locks, key=_find_global_lock_name),)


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
    "CombinedLock": _reduce_combined_lock,
    "LocalStore": _reduce_local_store,
    "MemoryFileSystem": _reduce_memory_file_system,
    "SerializableLock": _reduce_lock,
    "URIManager": _reduce_file_manager,
    "ZipStore": _reduce_zip_store,
}
