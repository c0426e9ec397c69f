"""GDAL's own bindings: options, and whether errors raise."""

import sys
from typing import Any

from caravel.serialization.adapters.gdal_options import MACHINE_OPTIONS
from caravel.serialization.adapters.interface import LibraryAdapter, Setting


def _read_options() -> dict[str, str]:
    options: Any = getattr(sys.modules.get("osgeo.gdal"), "GetConfigOptions", dict)()
    return {name: value for name, value in options.items() if name not in MACHINE_OPTIONS}


def _write_options(options: dict[str, str]) -> None:
    if gdal := sys.modules.get("osgeo.gdal"):
        for name in _read_options() | options:
            gdal.SetConfigOption(name, options.get(name))


def _read_exception_flags() -> dict[str, int]:
    names = filter(sys.modules.__contains__, ("osgeo.gdal", "osgeo.ogr", "osgeo.osr"))
    return {name: sys.modules[name].GetUseExceptions() for name in names}


def _write_exception_flags(flags: dict[str, int]) -> None:
    for name, is_enabled in flags.items():
        if (module := sys.modules.get(name)) and module.GetUseExceptions() != is_enabled:
            (module.UseExceptions if is_enabled else module.DontUseExceptions)()


ADAPTER = LibraryAdapter(
    settings={
        "gdal_options": Setting(_read_options, _write_options),
        "gdal_exception_flags": Setting(_read_exception_flags, _write_exception_flags),
    },
    listed_calls=r"gdal\.SetConfigOption|gdal\.AllRegister|ogr\.RegisterAll",
)
