"""Opens files and datasets again, if they are open for reading. See `ResourceType`."""

import contextlib
import gc
import importlib
import io
import operator
import os
from collections.abc import Callable
from typing import Any

from caravel.serialization.adapters.open_datasets import (
    DatasetFile,
    find_dataset_file,
    has_local_file,
)
from caravel.serialization.resource_types.base import (
    ResourceStateError,
    ResourceType,
    Settings,
    defer_import,
    require_state,
)
from caravel.serialization.resource_types.file_identity import FileIdentity, describe_missing_file

_MAX_COPIED_MAP_SIZE = 256 * 2**20
_GRID_OPTIONS: tuple[Settings, ...] = (
    {},
    {"GTIFF_POINT_GEO_IGNORE": True},
    {"GDAL_DISABLE_READDIR_ON_OPEN": "EMPTY_DIR"},
    {"GDAL_PAM_ENABLED": False},
    {"GDAL_GEOREF_SOURCES": "INTERNAL"},
    {"GDAL_GEOREF_SOURCES": "WORLDFILE,PAM,INTERNAL"},
)
_WRITING_REASON = "it is open for writing"


def _resolve_path(path: object, descriptor: int) -> str:
    require_state(isinstance(path, str | bytes | os.PathLike), "it has no path")
    absolute_path = os.path.abspath(os.fsdecode(path))  # type: ignore[arg-type]
    is_same_file = os.path.isfile(absolute_path) and os.path.samestat(
        os.stat(absolute_path), os.fstat(descriptor)
    )
    if not is_same_file:
        raise ResourceStateError(f"its file is no longer at {absolute_path!r}")
    return absolute_path


def _read_file(file: Any) -> Settings:
    require_state(not file.writable(), _WRITING_REASON)
    binary_file = getattr(file, "buffer", file)
    require_state(type(getattr(binary_file, "raw", binary_file)) is io.FileIO, "it is a stream")
    options: Settings = {"mode": "rb", "buffering": 0 if type(file) is io.FileIO else -1}
    if type(file) is io.TextIOWrapper:
        options = {"encoding": file.encoding, "errors": file.errors, "newline": _get_newline(file)}
    return {
        "path": _resolve_path(file.name, file.fileno()),
        "size": os.fstat(file.fileno()).st_size,
        "position": file.tell(),
        "options": options,
    }


def _get_newline(file: io.TextIOWrapper) -> str | None:
    """Return the `newline` argument of `open`, which only the garbage collector exposes."""
    # After the buffer, the encoding and the decoder come `newline` unless it is None, the decoded
    # text and the decoder's state if there are any, and `errors`.
    first, second = [item for item in gc.get_referents(file) if item is not type(file)][3:5]
    return first if type(first) is type(second) is str else None


def _open_file(path: str, size: int, position: int, options: Settings) -> Any:
    if (actual_size := os.path.getsize(path)) != size:
        raise OSError(f"{path!r} has size={actual_size} here, and had {size=} on the client")
    file = open(path, **options)  # noqa: SIM115
    file.seek(position)
    return file


def _read_archive(archive: Any) -> Settings:
    require_state(archive.mode == "r", _WRITING_REASON)
    require_state(archive.pwd is None, "it has a password")
    return {"file": _resolve_path(archive.filename, archive.fp.fileno())}


def _is_copied_memory_map(array: Any) -> bool:
    """A copy also serves workers that lack the file. A view does not record its offset."""
    is_large_map = array.nbytes > _MAX_COPIED_MAP_SIZE and type(array.base).__name__ == "mmap"
    return array.mode in (None, "c") or (array.mode == "r" and not is_large_map)


def _read_memory_map(array: Any) -> Settings:
    require_state(array.mode == "r", "it is a writable memory map")
    order = "C" if array.flags.c_contiguous else "F"
    names = "filename", "dtype", "mode", "offset", "shape"
    return {"order": order} | {name: getattr(array, name) for name in names}


def _require_dataset_file(dataset: Any, name: str, open_copy: Callable[[str], Any]) -> DatasetFile:
    if (file := find_dataset_file(dataset, name, open_copy)) is None:
        raise ResourceStateError(describe_missing_file(name))
    return file


def _read_raster(dataset: Any) -> Settings:
    require_state(not dataset.closed, "it is closed")
    require_state("/vsimem/" not in dataset.name, "its file is in memory")
    path, identity = dataset.name, None
    options = {"driver": dataset.driver, **dataset.options}
    if has_local_file(dataset, path):
        file = _require_dataset_file(dataset, path, lambda x: _open_raster(x, **options))
        path, identity = file.name, file.identity
        if file.path != path:
            options["file_path"] = file.path
    elif os.path.exists(path):
        path = os.path.abspath(path)
    return {"fp": path, "file_identity": identity, "grid": _describe_grid(dataset), **options}


def _describe_grid(dataset: Any) -> str:
    return (
        f"shape={dataset.shape}, transform={tuple(dataset.transform)[:6]}, "
        f"has_crs={bool(dataset.crs)}, nodata={dataset.nodatavals}, scales={dataset.scales}, "
        f"offsets={dataset.offsets}"
    )


def _open_raster(
    fp: str,
    file_identity: FileIdentity | None = None,
    grid: str | None = None,
    file_path: str | None = None,
    **options: Any,
) -> Any:
    """A dataset does not record the GDAL options of its `open`, so this tries the likely ones."""
    if file_identity is not None:
        file_identity.verify_file(file_path or fp)
    rasterio, grids = importlib.import_module("rasterio"), []
    for gdal_options in _GRID_OPTIONS:
        with rasterio.Env(**gdal_options) if gdal_options else contextlib.nullcontext():
            dataset = rasterio.open(fp, **options)
            grids.append(_describe_grid(dataset))
        if grid in (None, grids[-1]):
            return dataset
        dataset.close()
    raise OSError(
        f"{fp!r} has {grids[0]} here, and had {grid} on the client; it was opened with other GDAL "
        "options or sidecar files"
    )


def _read_hdf5_file(file: Any) -> Settings:
    require_state(file.mode == "r", _WRITING_REASON)
    require_state(file.driver == "sec2", f"it has driver={file.driver!r}")
    return {"name": _resolve_path(file.filename, file.id.get_vfd_handle()), "mode": "r"}


def _read_hdf5_item(item: Any) -> Settings:
    return {"file_settings": _read_hdf5_file(item.file), "name": item.name}


def _open_hdf5_item(file_settings: Settings, name: str) -> Any:
    return importlib.import_module("h5py").File(**file_settings)[name]


def _read_netcdf_dataset(dataset: Any) -> Settings:
    file = _require_dataset_file(dataset, dataset.filepath(), type(dataset))
    path = os.path.realpath(file.path)
    # The dataset does not record its mode.
    open_files = importlib.import_module("psutil").Process().open_files()
    modes = {getattr(item, "mode", "r") for item in open_files if item.path == path}
    if not modes:
        raise ResourceStateError(f"its file is not at {path!r}")
    require_state(modes == {"r"}, _WRITING_REASON)
    return {"path": path, "flags": _read_variable_flags(dataset), "file_identity": file.identity}


_get_variable_flags = operator.attrgetter("mask", "scale", "always_mask", "chartostring")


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


_FILE_TYPE = ResourceType(_read_file, _open_file, select_configuration=None)
_HDF5_ITEM_TYPE = ResourceType(_read_hdf5_item, _open_hdf5_item, select_configuration=None)
RESOURCE_TYPES = {
    **dict.fromkeys(("_io.FileIO", "_io.BufferedReader", "_io.TextIOWrapper"), _FILE_TYPE),
    **dict.fromkeys(("_io.BufferedWriter", "_io.BufferedRandom"), _FILE_TYPE),
    "zipfile.ZipFile": ResourceType(_read_archive, defer_import("zipfile:ZipFile")),
    "numpy.memmap": ResourceType(
        _read_memory_map, defer_import("numpy:memmap"), is_copied=_is_copied_memory_map
    ),
    "rasterio.DatasetReader": ResourceType(_read_raster, _open_raster, select_configuration=None),
    "h5py.File": ResourceType(
        _read_hdf5_file, defer_import("h5py:File"), select_configuration=None
    ),
    **dict.fromkeys(("h5py.Dataset", "h5py.Group"), _HDF5_ITEM_TYPE),
    "netCDF4.Dataset": ResourceType(_read_netcdf_dataset, _open_netcdf_dataset),
    "netCDF4.Variable": ResourceType(_read_netcdf_variable, lambda group, name: group[name]),
}
