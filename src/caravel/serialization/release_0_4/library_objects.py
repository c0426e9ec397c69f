"""The reductions of some libraries' objects."""

import copy
import functools
import os
import pickle
import pkgutil
import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.library_objects import _view_storage, load_storage, set_attributes
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.storage_objects import set_store_state
from caravel.serialization.user_classes.classes import get_package_name

# The 8-byte fields of SciPy's `ckdtreenode` are split_dim, children, split, start_idx, end_idx,
# the pointers less and greater, and the indices from which a load recomputes those pointers.
_TREE_NODE_FIELD_COUNT = 9
_PICKLING_METHOD_NAMES = "__reduce__", "__reduce_ex__", "__setstate__"
_GLOBAL_LOCK_NAMES = (
    ("rioxarray._io", "RASTERIO_LOCK"),
    ("xarray.backends.locks", "HDF5_LOCK"),
    ("xarray.backends.locks", "NETCDFC_LOCK"),
)


def _reduce_storage(storage: Any) -> Any:
    """PyTorch writes the address of a storage into its pickle, as a key."""
    untyped_storage = getattr(storage, "_untyped_storage", storage)
    data = pickle.PickleBuffer(_view_storage(untyped_storage.cpu()))
    return load_storage, (data, getattr(storage, "dtype", None), str(untyped_storage.device))


def _reduce_tensor(tensor: Any) -> Any:
    """A slice would be stored with all of its base, which is no part of its value."""
    torch = sys.modules["torch"]
    if type(tensor) is not torch.Tensor or tensor.layout != torch.strided or vars(tensor):
        return NotImplemented
    if tensor.is_nested or tensor.untyped_storage().nbytes() <= tensor.nbytes:
        return NotImplemented
    compact_tensor = tensor.detach().clone().requires_grad_(tensor.requires_grad)
    return compact_tensor.__reduce_ex__(PICKLE_PROTOCOL)


def _reduce_kd_tree(tree: Any) -> Any:
    constructor, arguments, state, *_ = tree.__reduce_ex__(PICKLE_PROTOCOL)
    if type(state) is not tuple or len(state[0]) != tree.size * _TREE_NODE_FIELD_COUNT * 8:
        return NotImplemented
    node_bytes = state[0].copy()
    nodes = node_bytes.view("i8").reshape(tree.size, _TREE_NODE_FIELD_COUNT)
    nodes[:, 5:7] = 0
    return constructor, arguments, (node_bytes, *state[1:])


def _reduce_arrow_array(array: Any) -> Any:
    """Arrow pickles whole buffers, with their uninitialized capacity."""
    pyarrow = sys.modules["pyarrow"]
    try:
        if array.get_total_buffer_size() <= array.nbytes:
            return NotImplemented
        return pyarrow.concat_arrays([array]).__reduce__()
    except pyarrow.ArrowException:  # Some types support neither operation.
        return NotImplemented


def _reduce_plot_transform(transform: Any) -> Any:
    """Matplotlib keys the parents of a transform by their addresses, which a load never uses."""
    constructor, arguments, state, *_ = transform.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, state | {"_parents": dict(enumerate(state["_parents"].values()))}


def _reduce_array_subclass(array: Any) -> Any:
    """NumPy's own pickle omits the attributes of an instance, such as a `nodata` value."""
    if not (attributes := getattr(array, "__dict__", None)):
        return NotImplemented
    array_class = sys.modules["numpy"].ndarray
    arguments = array_class.view(array, array_class), type(array)
    return array_class.view, arguments, attributes, None, None, set_attributes


def _reduce_data_frame(frame: Any) -> Any:
    """The pickle of pandas omits an attribute that the user has added, such as `frame.sensor`."""
    attributes = {
        name: value
        for name, value in vars(frame).items()
        if not name.startswith("_") and not hasattr(type(frame), name)
    }
    if not attributes:
        return NotImplemented
    constructor, arguments, state, *_ = frame.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, attributes | state


_REDUCERS: dict[tuple[str, str], Callable[[Any], Any]] = {
    ("torch", "Tensor"): _reduce_tensor,
    ("torch.storage", "TypedStorage"): _reduce_storage,
    ("torch.storage", "UntypedStorage"): _reduce_storage,
    ("scipy.spatial._ckdtree", "cKDTree"): _reduce_kd_tree,
    ("pandas.core.generic", "NDFrame"): _reduce_data_frame,
    ("geopandas.base", "GeoPandasBase"): _reduce_data_frame,
    ("pyarrow.lib", "Array"): _reduce_arrow_array,
    ("matplotlib.transforms", "TransformNode"): _reduce_plot_transform,
}


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def find_stable_reducer(cls: type) -> Callable[[Any], Any] | None:
    """A subclass from another package may pickle differently, so it gets none."""
    package_name = get_package_name(cls)
    array_class = getattr(sys.modules.get("numpy"), "ndarray", None)
    if array_class in cls.__mro__ and package_name != "numpy":
        has_own_pickling = any(
            getattr(cls, name) is not getattr(array_class, name) for name in _PICKLING_METHOD_NAMES
        )
        return None if has_own_pickling else _reduce_array_subclass
    for base in cls.__mro__:
        reducer = _REDUCERS.get((base.__module__, base.__name__))
        if reducer is not None and get_package_name(base) == package_name:
            return reducer
    return None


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


def _reduce_zip_store(store: Any) -> Any:
    if not _is_from_package(store, "zarr") or not hasattr(store, "read_only"):
        return NotImplemented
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


STORAGE_REDUCERS: dict[str, Callable[[Any], Any]] = {
    "CachingFileManager": reduce_file_manager_without_id,
    "CombinedLock": _reduce_combined_lock,
    "LocalStore": _reduce_local_store,
    "SerializableLock": _reduce_lock,
    "URIManager": _reduce_file_manager,
    "ZipStore": _reduce_zip_store,
}
