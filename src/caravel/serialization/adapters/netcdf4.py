"""netCDF4: open datasets and their variables."""

import importlib
import operator
import os
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter, WriterType
from caravel.serialization.adapters.open_datasets import require_dataset_file
from caravel.serialization.resource_types.base import (
    ResourceStateError,
    ResourceType,
    Settings,
    require_state,
)
from caravel.serialization.resource_types.file_identity import FileIdentity
from caravel.serialization.resource_types.files import WRITING_REASON

_get_variable_flags = operator.attrgetter("mask", "scale", "always_mask", "chartostring")


def _read_netcdf_dataset(dataset: Any) -> Settings:
    file = require_dataset_file(dataset, dataset.filepath(), type(dataset))
    path = os.path.realpath(file.path)
    # The dataset does not record its mode.
    open_files = importlib.import_module("psutil").Process().open_files()
    modes = {getattr(item, "mode", "r") for item in open_files if item.path == path}
    if not modes:
        raise ResourceStateError(f"its file is not at {path!r}")
    require_state(modes == {"r"}, WRITING_REASON)
    return {"path": path, "flags": _read_variable_flags(dataset), "file_identity": file.identity}


def _read_variable_flags(group: Any) -> dict[str, tuple[bool, ...]]:
    flags: Settings = {
        f"{group.path}/{key}": _get_variable_flags(x) for key, x in group.variables.items()
    }
    for child in group.groups.values():
        flags |= _read_variable_flags(child)
    return flags


def _open_netcdf_dataset(
    path: str, flags: dict[str, tuple[bool, ...]], file_identity: FileIdentity | None = None
) -> Any:
    if file_identity is not None:
        file_identity.verify_file(path)
    dataset = importlib.import_module("netCDF4").Dataset(path)
    for name, (is_masked, is_scaled, is_always_masked, converts_characters) in flags.items():
        variable = dataset[name.lstrip("/")]
        variable.set_auto_mask(is_masked)
        variable.set_auto_scale(is_scaled)
        variable.set_always_mask(is_always_masked)
        variable.set_auto_chartostring(converts_characters)
    return dataset


def _read_netcdf_variable(variable: Any) -> Settings:
    return {"group": variable.group(), "name": variable.name}


ADAPTER = LibraryAdapter(
    resource_types={
        "netCDF4.Dataset": ResourceType(_read_netcdf_dataset, _open_netcdf_dataset),
        "netCDF4.Variable": ResourceType(_read_netcdf_variable, lambda group, name: group[name]),
    },
    writer_types=[
        WriterType(
            "flush",
            "netCDF4",
            "Dataset",
            lambda dataset: dataset.isopen() and "://" not in dataset.filepath(),
            lambda dataset: dataset.sync(),
        )
    ],
)
