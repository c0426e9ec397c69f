"""Zarr: the paths of stores, stores that are missing, codecs and options."""

import copy
import os
import pickle
import sys
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, OptionAccess
from caravel.serialization.adapters.numcodecs import CODEC_NAMES
from caravel.serialization.context.option_helpers import Options

_is_accessible = os.access  # Before `WorkingDirectory` wraps it: an unused store is no error.


def _reduce_local_store(store: Any) -> Any:
    """Make the path absolute. In another directory, Zarr would silently read only fill values."""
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
    return *node.__reduce_ex__(pickle.HIGHEST_PROTOCOL)[:3], None, None, set_zarr_node_state


def set_zarr_node_state(node: Any, state: dict[str, Any]) -> None:
    from caravel.serialization.adapters.zarr_paths import verify_node  # It imports Zarr.

    vars(node).update(state)
    verify_node(node)


def _reduce_zip_store(store: Any) -> Any:
    if hasattr(store, "read_only") and not store.read_only:
        raise GraphError(
            f"each task would reopen the writable {store!r}, which truncates or corrupts it; "
            "open it with mode='r', or write to a directory and archive that"
        )
    return _reduce_zip_path(store)


def _reduce_zip_path(store: Any) -> Any:
    if not hasattr(store, "read_only"):
        return NotImplemented
    constructor, arguments, state, *_ = store.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    return constructor, arguments, {**state, "path": store.path.absolute()}


def _write_zarr_config(module: Any, options: Options) -> None:
    module.config.refresh()  # An update alone would keep the keys that a task has added.
    module.config.update(options)


def _has_default_options(module: Any, options: object) -> bool:
    """Zarr merges its defaults with files and variables, which count as changes."""
    return bool(options == sys.modules["donfig.config_obj"].merge(*module.config.defaults))


def _parse_variables(module: Any, variables: dict[str, str]) -> Any:
    return sys.modules["donfig.config_obj"].collect_env("ZARR_", variables)


ADAPTER = LibraryAdapter(
    reducers={
        "AsyncArray": _reduce_zarr_node,
        "AsyncGroup": _reduce_zarr_node,
        "LocalStore": _reduce_local_store,
        "ZipStore": _reduce_zip_store,
    },
    reducers_0_4={"LocalStore": _reduce_local_store, "ZipStore": _reduce_zip_path},
    options={
        "zarr.core.config": OptionAccess(
            lambda module: module.config.config,
            _write_zarr_config,
            is_default=_has_default_options,
            parse_variables=_parse_variables,
        )
    },
    option_objects=["zarr.core.config:config"],
    listed_calls=r"config\.\w+",
    allowed_globals=AllowedGlobals(
        data_names=(
            f"{CODEC_NAMES} BloscCodec BytesCodec Crc32cCodec GzipCodec TransposeCodec "
            "VLenBytesCodec VLenUTF8Codec ZstdCodec"
        ),
        module_names="zarr.codecs",
    ),
)

keep_stored_names(__name__)
