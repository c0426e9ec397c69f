"""rasterio: coordinate systems, open datasets, and the options of its GDAL."""

import contextlib
import importlib
import operator
import os
import re
from typing import Any

from caravel.serialization.adapters.gdal_options import read_gdal_options, write_gdal_options
from caravel.serialization.adapters.interface import (
    AllowedGlobals,
    LibraryAdapter,
    OptionAccess,
    WriterType,
)
from caravel.serialization.adapters.open_datasets import has_local_file, require_dataset_file
from caravel.serialization.resource_types.base import ResourceType, Settings, require_state
from caravel.serialization.resource_types.file_identity import FileIdentity

_LAST_AUTHORITY = re.compile(r'AUTHORITY\["EPSG","(\d+)"\]\]$')
_GRID_OPTIONS: tuple[Settings, ...] = (
    {},
    {"GTIFF_POINT_GEO_IGNORE": True},
    {"GDAL_DISABLE_READDIR_ON_OPEN": "EMPTY_DIR"},
    {"GDAL_PAM_ENABLED": False},
    {"GDAL_GEOREF_SOURCES": "INTERNAL"},
    {"GDAL_GEOREF_SOURCES": "WORLDFILE,PAM,INTERNAL"},
)


def _reduce_crs(crs: Any) -> Any:
    """Rasterio's pickle has only the WKT, which changes the `repr`."""
    if not (text := crs.to_wkt()):  # Its own pickle cannot be loaded.
        return type(crs), ()
    if (match := _LAST_AUTHORITY.search(text)) is None:
        return NotImplemented
    try:
        is_registered = crs.from_epsg(code := int(match[1])).to_wkt() == text
    except ValueError:
        return NotImplemented
    return (
        (operator.methodcaller("from_epsg", code), (type(crs),))
        if is_registered
        else NotImplemented
    )


def _read_raster(dataset: Any) -> Settings:
    require_state(not dataset.closed, "it is closed")
    require_state("/vsimem/" not in dataset.name, "its file is in memory")
    path, identity = dataset.name, None
    options = {"driver": dataset.driver, **dataset.options}
    if has_local_file(dataset, path):
        file = require_dataset_file(dataset, path, lambda x: _open_raster(x, **options))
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


ADAPTER = LibraryAdapter(
    reducers={"CRS": _reduce_crs},
    stable_classes=["CRS", "Profile", "Window", "BoundingBox", "ColorInterp", "Resampling"],
    is_geospatial=True,
    traits={"constant": ["CRS"]},
    options={
        "rasterio": OptionAccess(
            read_gdal_options,
            write_gdal_options,
            is_default=lambda _, options: options == {"global": {}, "env": None},
        )
    },
    listed_calls=r"env\.(set|del)_gdal_config",
    resource_types={
        "rasterio.DatasetReader": ResourceType(
            _read_raster, _open_raster, select_configuration=None
        )
    },
    writer_types=[
        WriterType("close", "rasterio.io", "DatasetWriterBase", lambda dataset: not dataset.closed)
    ],
    allowed_globals=AllowedGlobals(data_names="BoundingBox CRS Window"),
)
