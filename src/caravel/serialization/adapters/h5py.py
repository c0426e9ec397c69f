"""h5py: open files, groups and datasets."""

import importlib
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter, WriterType
from caravel.serialization.resource_types.base import (
    ResourceType,
    Settings,
    defer_import,
    require_state,
)
from caravel.serialization.resource_types.files import WRITING_REASON, resolve_path


def _read_hdf5_file(file: Any) -> Settings:
    require_state(file.mode == "r", WRITING_REASON)
    require_state(file.driver == "sec2", f"it has driver={file.driver!r}")
    return {"name": resolve_path(file.filename, file.id.get_vfd_handle()), "mode": "r"}


def _read_hdf5_item(item: Any) -> Settings:
    return {"file_settings": _read_hdf5_file(item.file), "name": item.name}


def _open_hdf5_item(file_settings: Settings, name: str) -> Any:
    return importlib.import_module("h5py").File(**file_settings)[name]


_HDF5_ITEM_TYPE = ResourceType(_read_hdf5_item, _open_hdf5_item, select_configuration=None)

ADAPTER = LibraryAdapter(
    resource_types={
        "h5py.File": ResourceType(
            _read_hdf5_file, defer_import("h5py:File"), select_configuration=None
        ),
        **dict.fromkeys(("h5py.Dataset", "h5py.Group"), _HDF5_ITEM_TYPE),
    },
    writer_types=[
        WriterType(
            "flush",
            "h5py",
            "HLObject",
            lambda item: item and item.file.mode != "r",
            lambda item: item.file.flush(),
        )
    ],
)
