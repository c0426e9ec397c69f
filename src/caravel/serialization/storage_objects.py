"""Reducers for library objects whose pickles depend on the process that opened their storage."""

import contextlib
import copy
import os
import pickle
import pkgutil
import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.serialization.open_datasets import (
    VerifyingOpener,
    find_dataset_file,
    has_local_file,
    is_dataset,
    make_absolute,
)
from caravel.serialization.user_classes.classes import get_package_name

_is_accessible = os.access  # Before `WorkingDirectory` wraps it: an unused store is no error.
_PATH_TYPES = str, os.PathLike
_FILE_MANAGER_NAMES = "CachingFileManager", "URIManager"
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


def _reduce_zarr_node(node: Any) -> Any:
    if not _is_from_package(node, "zarr"):
        return NotImplemented
    return *node.__reduce_ex__(pickle.HIGHEST_PROTOCOL)[:3], None, None, set_zarr_node_state


def set_zarr_node_state(node: Any, state: dict[str, Any]) -> None:
    from caravel.serialization.zarr_paths import verify_node  # It imports Zarr.

    vars(node).update(state)
    verify_node(node)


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


def _get_open_dataset(manager: Any) -> Any:
    if hasattr(manager, "_cache"):
        return manager._cache.get(manager._key)
    return getattr(manager._local.thread_manager, "_file_handle", None)


def _find_manager_source(manager: Any) -> tuple[Any, Any]:
    """Return the opener and the arguments with which another process reads the same file."""
    opener, arguments = manager._opener, manager._args
    name = os.fspath(arguments[0]) if arguments and isinstance(arguments[0], _PATH_TYPES) else None
    if type(name) is not str or type(opener) is VerifyingOpener:
        return opener, arguments
    has_mode = type(manager._mode) is str
    is_reader = not has_mode or manager._mode in ("r", "rb")
    dataset = _get_open_dataset(manager) if is_reader and "memory" not in manager._kwargs else None
    path = make_absolute(name) if os.path.isabs(name) or os.path.exists(name) else name
    # A closed manager opens its path again in this process too.
    if is_dataset(dataset) and has_local_file(dataset, name):
        options = manager._kwargs | ({"mode": manager._mode} if has_mode else {})
        file = find_dataset_file(dataset, name, lambda x: opener(x, *arguments[1:], **options))
        file_path = file.path if file and file.path != file.name else None
        opener = VerifyingOpener(opener, file and file.identity, file_path)
        path = file.name if file else name
    return opener, arguments if path == name else (path, *arguments[1:])


def is_file_replaced(manager: Any) -> bool:
    """Whether only this process can read the file that an xarray file manager has open."""
    if type(manager).__name__ not in _FILE_MANAGER_NAMES:
        return False
    opener, _ = _find_manager_source(manager)
    return type(opener) is VerifyingOpener and opener.identity is None


def _reduce_file_manager(manager: Any) -> Any:
    """The data must come from the same file as the metadata that this process has read."""
    if not _is_from_package(manager, "xarray", "rioxarray"):
        return NotImplemented
    constructor, arguments, state, *_ = manager.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    opener, opener_arguments = _find_manager_source(manager)
    is_replaced = opener is not manager._opener and opener.identity is None
    if is_replaced and hasattr(_get_open_dataset(manager), "block_windows"):
        # rioxarray reads a loaded raster's profile. `_reduce_lazy_array` refuses unread pixels.
        opener = opener.opener
    return constructor, arguments, (opener, opener_arguments, *state[2:])


def reduce_file_manager_without_id(manager: Any) -> Any:
    """Even a loaded dataset holds its manager. Its random ID and an inode would vary the digest."""
    if (reduction := _reduce_file_manager(manager)) is NotImplemented:
        return reduction
    constructor, arguments, (opener, *state) = reduction
    if type(opener) is VerifyingOpener and opener.identity and opener is not manager._opener:
        opener = opener.opener
    manager_id = getattr(manager, "_manager_id", None)
    return constructor, arguments, (opener, *(None if x is manager_id else x for x in state))


class RasterFile:
    """Replaces `array.rio._manager`. Stored pickles call this by name.

    rioxarray reads `nodata` and `profile` from the file even for a loaded array, whose file may be
    gone. Then this object also replaces the dataset.
    """

    def __init__(self, manager: Any, nodata: Any, profile: dict[str, Any]) -> None:
        self._manager, self.nodata, self.profile = manager, nodata, profile

    def __reduce__(self) -> Any:
        return RasterFile, (self._manager, self.nodata, self.profile)

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(
            f"{name=} requires the raster's file, which has been replaced or removed; "
            "use from_disk=False"
        )

    def acquire(self) -> Any:
        if self._manager is not None:
            with contextlib.suppress(OSError):
                # The manager of an output opens whichever file has the path now.
                if self._has_same_profile(dataset := self._manager.acquire()):
                    return dataset
        return RasterFile(None, self.nodata, self.profile.copy())  # `to_raster` changes it.

    def _has_same_profile(self, dataset: Any) -> bool:
        profile = {**dataset.profile, "nodata": repr(dataset.nodata)}  # It may be NaN.
        return profile == {**self.profile, "nodata": repr(self.nodata)}


def _reduce_raster_accessor(accessor: Any) -> Any:
    manager = getattr(accessor, "_manager", None)
    if (
        not _is_from_package(accessor, "rioxarray")
        or type(manager).__name__ not in _FILE_MANAGER_NAMES
    ):
        return NotImplemented
    dataset = _get_open_dataset(manager)
    # A warped view needs the dataset itself.
    if getattr(dataset, "closed", True) or getattr(accessor, "_vrt_params", None):
        return NotImplemented
    constructor, arguments, state, *_ = accessor.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    manager = None if is_file_replaced(manager) else manager
    file = RasterFile(manager, dataset.nodata, dict(dataset.profile))
    return constructor, arguments, {**state, "_manager": file}


def get_array_manager(array: Any) -> Any:
    """Return the file manager of an xarray `BackendArray`, or None."""
    manager = getattr(array, "manager", None)
    return manager or getattr(getattr(array, "datastore", None), "_manager", None)


def _reduce_lazy_array(array: Any) -> Any:
    """In an output, only unread data has its file's identity. Such an output is stored durably."""
    manager = get_array_manager(array) if _is_from_package(array, "xarray", "rioxarray") else None
    if type(manager).__name__ not in _FILE_MANAGER_NAMES:
        return NotImplemented
    if type(opener := _find_manager_source(manager)[0]) is not VerifyingOpener:
        return NotImplemented
    constructor, arguments, *remainder = array.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return create_lazy_array, (constructor, arguments, manager, opener[1:]), *remainder


def create_lazy_array(constructor: Any, arguments: Any, manager: Any, identity: Any) -> Any:
    if type(manager._opener) is not VerifyingOpener:
        manager._opener = VerifyingOpener(manager._opener, *identity)
    return constructor(*arguments)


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


def _reduce_zip_file_system(file_system: Any) -> Any:
    if _is_from_package(file_system, "fsspec") and file_system.mode != "r":
        raise GraphError(
            "each task would reopen the writable ZIP file system, which truncates or corrupts it; "
            "open it with mode='r', or write to a directory and archive that"
        )
    return NotImplemented


STORAGE_REDUCERS: dict[str, Callable[[Any], Any]] = {
    "AsyncArray": _reduce_zarr_node,
    "AsyncGroup": _reduce_zarr_node,
    "CachingFileManager": _reduce_file_manager,
    "CombinedLock": _reduce_combined_lock,
    "H5NetCDFArrayWrapper": _reduce_lazy_array,
    "LocalStore": _reduce_local_store,
    "MemoryFileSystem": _reduce_memory_file_system,
    "NetCDF4ArrayWrapper": _reduce_lazy_array,
    "RasterArray": _reduce_raster_accessor,
    "RasterioArrayWrapper": _reduce_lazy_array,
    "ScipyArrayWrapper": _reduce_lazy_array,
    "SerializableLock": _reduce_lock,
    "URIManager": _reduce_file_manager,
    "ZipFileSystem": _reduce_zip_file_system,
    "ZipStore": _reduce_zip_store,
}
