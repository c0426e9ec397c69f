"""Finds the file behind an open raster or netCDF dataset, and verifies it in another process.

A dataset records only the name that it was opened by, and exposes no descriptor. That name gives
another file after `os.chdir`, a replacement, or on a machine with other mounts.
"""

import contextlib
import importlib
import math
import os
import re
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from caravel.serialization.resource_types.base import ResourceStateError
from caravel.serialization.resource_types.file_identity import (
    FileIdentity,
    describe_missing_file,
    read_identity,
)

# Listing the files of a remote dataset sends requests. HDF5 has "://" after the file's name.
_URL_PATTERN = re.compile(r"/vsi|(^|[:\"])[a-z0-9+]+://")
_COMPARED_ITEM_COUNT = 2**22


class DatasetFile(NamedTuple):
    path: str
    identity: FileIdentity
    name: str  # The path, or the name of a GDAL subdataset that contains it.


# By the `id` of a live dataset. Only the first search has to guess from the open descriptors.
_dataset_files: dict[int, DatasetFile | None] = {}


def is_dataset(value: object) -> bool:
    """Whether it is a dataset of rasterio, netCDF4, h5netcdf or SciPy."""
    is_readable = hasattr(value, "block_windows") or hasattr(value, "variables")
    return is_readable and bool(type(value).__weakrefoffset__)


def is_local_file_name(name: str) -> bool:
    """False for a URL, a name of GDAL such as "netcdf:rain.nc:total", and a directory."""
    is_special = name.startswith(("/vsi", "<")) or ":" in os.path.splitdrive(name)[1]
    return os.path.isfile(name) or not (is_special or os.path.exists(name))


def _split_dataset_name(dataset: Any, name: str) -> tuple[str, str, str] | None:
    """Return the path of the dataset's local file, and the text of `name` before and after it."""
    if is_local_file_name(name):
        return "", name, ""
    if ":" in name and not name.startswith("<") and not _URL_PATTERN.search(name):
        for path in getattr(dataset, "files", [])[:1]:
            if (start := name.find(path, name.index(":"))) > 0 and is_local_file_name(path):
                return name[:start], path, name[start + len(path) :]
    return None


def has_local_file(dataset: Any, name: str) -> bool:
    return id(dataset) in _dataset_files or _split_dataset_name(dataset, name) is not None


def make_absolute(path: str) -> str:
    """A link stays one, since readers look for sidecar files beside it."""
    if os.path.isabs(path):
        return path
    directory, name = os.path.split(path)
    return os.path.join(os.path.realpath(directory), name)


def find_dataset_file(
    dataset: Any, name: str, open_copy: Callable[[str], Any]
) -> DatasetFile | None:
    """Return None if no path has the contents of `dataset`, which was opened as `name`."""
    if (key := id(dataset)) not in _dataset_files:
        weakref.finalize(dataset, _dataset_files.pop, key, None)
    elif (file := _dataset_files[key]) is None or _has_inode(file):
        return file
    prefix, path, suffix = _split_dataset_name(dataset, name) or ("", name, "")
    file = None
    if found_path := _search_file(dataset, path, lambda x: open_copy(prefix + x + suffix)):
        file = DatasetFile(found_path, read_identity(found_path), prefix + found_path + suffix)
    _dataset_files[key] = file
    return file


def _has_inode(file: DatasetFile) -> bool:
    return os.path.isfile(file.path) and os.stat(file.path).st_ino == file.identity.inode


def _search_file(dataset: Any, name: str, open_copy: Callable[[str], Any]) -> str | None:
    """The dataset has one of the open descriptors. If several fit, the contents decide."""
    path, open_files = make_absolute(name), list(_iterate_open_files())
    suffix = os.sep + os.path.normpath(name).rpartition(os.pardir + os.sep)[2]
    paths = [item for item, _ in open_files if not os.path.isabs(name) and item.endswith(suffix)]
    is_open = has_rival = False
    if os.path.isfile(path):
        status, real_path = os.stat(path), os.path.realpath(path)
        for other_path, other_status in open_files:
            if os.path.samestat(status, other_status):
                is_open = True
            elif other_path in paths or _may_have_had_name(
                other_path, other_status, path, real_path
            ):
                has_rival = True
        if is_open and not has_rival:
            return path
        paths = [path, *(item for item in paths if item != real_path)]
    for candidate in dict.fromkeys(paths):
        # GDAL's netCDF driver would return its handle of the old file for an equal name.
        alias = os.path.join(os.path.dirname(candidate), os.curdir, os.path.basename(candidate))
        with contextlib.suppress(Exception), contextlib.closing(open_copy(alias)) as copy:
            if _has_equal_contents(dataset, copy, is_open):
                return candidate
    return None


def _iterate_open_files() -> Iterator[tuple[str, os.stat_result]]:
    """A replaced file is listed with its former path."""
    for file in importlib.import_module("psutil").Process().open_files():
        with contextlib.suppress(OSError):
            yield file.path, os.stat(file.fd if file.fd >= 0 else file.path)


def _may_have_had_name(
    other_path: str, other_status: os.stat_result, path: str, real_path: str
) -> bool:
    """Whether `path` may have named another open file, before a replacement, rename or new link."""
    if os.path.dirname(other_path) != os.path.dirname(real_path):
        return False
    stem, extension = os.path.splitext(real_path)
    # "day10" and "B8A" are other members of a series than "day1" and "B8", and not their backups.
    is_in_series = stem[-1].isdigit() and other_path[len(stem) : len(stem) + 1].isalnum()
    has_backup_name = other_path.startswith(stem) and not is_in_series
    is_renamed = has_backup_name and other_status.st_ctime > other_status.st_mtime
    was_linked = os.path.islink(path) and other_path.endswith(extension)
    return other_path == real_path or is_renamed or was_linked


def _has_equal_contents(dataset: Any, copy: Any, has_descriptor: bool) -> bool:
    if hasattr(dataset, "block_windows"):
        if repr(dataset.meta) != repr(copy.meta):
            return False
        if not has_descriptor and dataset.driver in ("VRT", "GTI", "WMS", "WMTS"):
            return True  # These keep no file open, and their pixels are elsewhere.
        windows = (window for _, window in dataset.block_windows(1)) if dataset.count else ()
        return all(_is_equal(dataset.read(window=x), copy.read(window=x)) for x in windows)
    return _has_equal_variables(dataset, copy)


def _has_equal_variables(group: Any, copy: Any) -> bool:
    for name, variable in group.variables.items():
        other = copy.variables[name]
        if hasattr(variable, "set_auto_scale"):
            other.set_auto_scale(variable.scale)
            other.set_auto_mask(variable.mask)
            other.set_auto_chartostring(variable.chartostring)
        indices: list[Any] = [...]
        if shape := variable.shape:
            step = max(_COMPARED_ITEM_COUNT // max(math.prod(shape[1:]), 1), 1)
            indices = [slice(start, start + step) for start in range(0, shape[0], step)]
        if shape != other.shape or not all(_is_equal(variable[x], other[x]) for x in indices):
            return False
    children = getattr(group, "groups", {}).items()
    return all(_has_equal_variables(child, copy.groups[name]) for name, child in children)


def _is_equal(first: Any, second: Any) -> bool:
    first, second = map(importlib.import_module("numpy").asarray, (first, second))
    if first.dtype.hasobject:
        return repr(first.tolist()) == repr(second.tolist())
    return bool(first.dtype == second.dtype and first.tobytes() == second.tobytes())


def require_dataset_file(dataset: Any, name: str, open_copy: Callable[[str], Any]) -> DatasetFile:
    if (file := find_dataset_file(dataset, name, open_copy)) is None:
        raise ResourceStateError(describe_missing_file(name))
    return file
