"""xarray: the files behind lazy arrays, locks, options and accessors."""

import os
import pickle
import pkgutil
import sys
import warnings
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, OptionAccess
from caravel.serialization.adapters.open_datasets import (
    find_dataset_file,
    has_local_file,
    is_dataset,
    make_absolute,
)
from caravel.serialization.context.option_helpers import Options, select_changes
from caravel.serialization.resource_types.file_identity import VerifyingOpener

_PATH_TYPES = str, os.PathLike
FILE_MANAGER_NAMES = "CachingFileManager", "URIManager"
_GLOBAL_LOCK_NAMES = (
    ("rioxarray._io", "RASTERIO_LOCK"),
    ("xarray.backends.locks", "HDF5_LOCK"),
    ("xarray.backends.locks", "NETCDFC_LOCK"),
)
_LAZY_DATA_REASON = (
    "it has an xarray variable whose data is still in the owner's file; the owner can call load() "
    "on each variable"
)


def get_open_dataset(manager: Any) -> Any:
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
    dataset = get_open_dataset(manager) if is_reader and "memory" not in manager._kwargs else None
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
    if type(manager).__name__ not in FILE_MANAGER_NAMES:
        return False
    opener, _ = _find_manager_source(manager)
    return type(opener) is VerifyingOpener and opener.identity is None


def reduce_file_manager(manager: Any) -> Any:
    """The data must come from the same file as the metadata that this process has read."""
    constructor, arguments, state, *_ = manager.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    opener, opener_arguments = _find_manager_source(manager)
    is_replaced = opener is not manager._opener and opener.identity is None
    if is_replaced and hasattr(get_open_dataset(manager), "block_windows"):
        # rioxarray reads a loaded raster's profile. `reduce_lazy_array` refuses unread pixels.
        opener = opener.opener
    return constructor, arguments, (opener, opener_arguments, *state[2:])


def reduce_file_manager_without_id(manager: Any) -> Any:
    """Even a loaded dataset holds its manager. Its random ID and an inode would vary the digest."""
    constructor, arguments, (opener, *state) = reduce_file_manager(manager)
    if type(opener) is VerifyingOpener and opener.identity and opener is not manager._opener:
        opener = opener.opener
    manager_id = getattr(manager, "_manager_id", None)
    return constructor, arguments, (opener, *(None if x is manager_id else x for x in state))


def get_array_manager(array: Any) -> Any:
    """Return the file manager of an xarray `BackendArray`, or None."""
    manager = getattr(array, "manager", None)
    return manager or getattr(getattr(array, "datastore", None), "_manager", None)


def reduce_lazy_array(array: Any) -> Any:
    """In an output, only unread data has its file's identity. Such an output is stored durably."""
    manager = get_array_manager(array)
    if type(manager).__name__ not in FILE_MANAGER_NAMES:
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


def reduce_lock(lock: Any) -> Any:
    """Use the receiver's own lock of a library, instead of a copy with a random token."""
    name = _find_global_lock_name(lock)
    return (pkgutil.resolve_name, (name,)) if name else NotImplemented


def _reduce_combined_lock(lock: Any) -> Any:
    """The order of `lock.locks` depends on their addresses."""
    return type(lock), (sorted(lock.locks, key=_find_global_lock_name),)


def reduce_file_manager_0_4(manager: Any) -> Any:
    constructor, arguments, state, *_ = manager.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    opener, open_arguments, *options = state
    match open_arguments:
        case (str() | os.PathLike() as path, *remainder):
            if not os.path.isabs(path) and os.path.exists(path):
                open_arguments = (os.path.realpath(path), *remainder)
    return constructor, arguments, (opener, open_arguments, *options)


def _reduce_without_id_0_4(manager: Any) -> Any:
    constructor, arguments, state = reduce_file_manager_0_4(manager)
    state = tuple(None if item is manager._manager_id else item for item in state)
    return constructor, arguments, state


def _record_source_path(pickler: Any, value: Any) -> Any:
    if type(value).__name__ in ("Variable", "Dataset"):
        pickler.has_source_path |= "source" in (value._encoding or ())
    return NotImplemented


_LOCK_REDUCERS = {"CombinedLock": _reduce_combined_lock, "SerializableLock": reduce_lock}


def _write_xarray_options(xarray: Any, options: Options) -> None:
    with warnings.catch_warnings(action="ignore"):
        xarray.set_options(**select_changes(xarray.get_options(), options))


def _has_default_options(xarray: Any, options: object) -> bool:
    """It keeps no copy of its defaults, but the module that defines them has no side effects."""
    module = xarray.core.options
    namespace = {"__name__": module.__name__}
    exec(module.__loader__.get_code(module.__name__), namespace)
    return bool(options == namespace["OPTIONS"])


def _list_components(value: Any, hash_value: Callable[[Any], bytes]) -> object:
    """xarray fills the dicts of dimensions, coordinates and indexes in hash order."""
    mappings = value.coords.variables, value.xindexes
    digests = [sorted(map(hash_value, mapping.items())) for mapping in mappings]
    if type(value).__name__ == "DataArray":
        return value.name, value.variable, digests
    variables = [(name, value.variables[name]) for name in value.data_vars]
    # The properties would replace None, and so change the fingerprint of 0.4.0.
    return variables, value._attrs or {}, value._encoding or {}, digests


ADAPTER = LibraryAdapter(
    reducers={
        "CachingFileManager": reduce_file_manager,
        **{f"{name}ArrayWrapper": reduce_lazy_array for name in ("H5NetCDF", "NetCDF4", "Scipy")},
        **_LOCK_REDUCERS,
    },
    output_reducers={"CachingFileManager": reduce_file_manager_without_id},
    reducers_0_4={"CachingFileManager": _reduce_without_id_0_4, **_LOCK_REDUCERS},
    copy_conditions={"flush_only_netcdf_file": lambda attributes: attributes.get("mode") == "r"},
    stable_classes=[
        *("DataArray", "Dataset", "Variable", "IndexVariable"),
        *("PandasIndex", "PandasIndexingAdapter"),
    ],
    reduce_output=_record_source_path,
    options={
        "xarray": OptionAccess(
            lambda xarray: xarray.core.options.OPTIONS,
            _write_xarray_options,
            is_default=_has_default_options,
        )
    },
    option_objects=["xarray.core.options:OPTIONS"],
    accessor_classes=["xarray:DataArray", "xarray:Dataset", "xarray:DataTree"],
    listed_calls=r"set_options|register_\w+_accessor",
    has_stateless_locks=True,
    identifying_lengths={"CachingFileManager": 5},  # The sixth item is a random ID.
    ordered_components=dict.fromkeys(("DataArray", "Dataset"), _list_components),
    allowed_globals=AllowedGlobals(
        data_names=(
            "DataArray DataTree Dataset Frozen IndexVariable MemoryCachedArray "
            "NumpyIndexingAdapter PandasExtensionArray PandasIndex PandasIndexingAdapter "
            "PandasMultiIndex PandasMultiIndexingAdapter Variable"
        ),
        base_names="CFTimeIndex",
        handle_name="_close",
        refusal_reasons={"xarray.core.indexing": _LAZY_DATA_REASON},
    ),
    traits={"indexed": ["DataArray", "Dataset"]},
)

keep_stored_names(__name__)
