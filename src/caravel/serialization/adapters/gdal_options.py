"""Reads and writes the configuration options of the GDAL library that rasterio has loaded."""

import functools
import itertools
from typing import Any

# Rasterio sets these itself, to paths of this machine.
MACHINE_OPTIONS = frozenset({"GDAL_DATA", "PROJ_DATA", "PROJ_LIB", "GDAL_CURL_CA_BUNDLE"})


def read_gdal_options(rasterio: Any) -> dict[str, Any]:
    """Return the options of this thread's `rasterio.Env`, and those of `set_gdal_config`."""
    library = _load_library(rasterio._env.__file__)
    global_options = {}
    if library and (entries := library.CPLGetConfigOptions()):
        for entry in itertools.takewhile(bool, entries):
            name, _, value = entry.decode(errors="replace").partition("=")
            if name not in MACHINE_OPTIONS:
                global_options[name] = value
        library.CSLDestroy(entries)
    env_options = None
    if rasterio.env.hasenv():
        items = rasterio.env.getenv().items()
        env_options = {name: value for name, value in items if name not in MACHINE_OPTIONS}
    return {"global": global_options, "env": env_options}


def write_gdal_options(rasterio: Any, options: dict[str, Any]) -> None:
    if rasterio.env.hasenv():
        rasterio.env.delenv()
    for name in read_gdal_options(rasterio)["global"]:
        rasterio._env.del_gdal_config(name)
    for name, value in options["global"].items():
        rasterio.env.set_gdal_config(name, value, normalize=False)
    if options["env"] is not None:
        rasterio.env.defenv(**options["env"])


@functools.cache
def _load_library(extension_path: str) -> Any:
    """Rasterio cannot list the options. dlsym(3) also searches an extension's dependencies."""
    import ctypes

    library = ctypes.PyDLL(extension_path)
    if not hasattr(library, "CPLGetConfigOptions"):  # Windows does not search dependencies.
        return None
    library.CPLGetConfigOptions.restype = ctypes.POINTER(ctypes.c_char_p)
    return library
