"""The state that the registration functions of libraries change, by the function's name."""

import decimal
import importlib
import logging
import socket
import sys
from collections.abc import Iterator, Sequence
from typing import Any

from caravel.serialization.context.gdal_options import MACHINE_OPTIONS
from caravel.serialization.modules.code_paths import ANY_ITEM

_logger = logging.getLogger(__name__)


def _combine_names(module_name: str, owners: str, names: str) -> list[str]:
    return [f"{module_name}:{owner}.{name}" for owner in owners.split() for name in names.split()]


_LOADERS = "Loader FullLoader SafeLoader UnsafeLoader CLoader CSafeLoader"
_DUMPERS = "Dumper SafeDumper CDumper CSafeDumper"
_CONSTRUCTORS = _combine_names("yaml", _LOADERS, "yaml_constructors yaml_multi_constructors")
_REPRESENTERS = _combine_names("yaml", _DUMPERS, "yaml_representers yaml_multi_representers")
_MEMORY_MODULE_NAME = "fsspec.implementations.memory"
DECIMAL_CONTEXT_PATH = __name__, ("process_settings", "decimal_context")
_LOGGING_LEVELS = [f"{__name__}:process_settings.logging_levels"]

# For the name of a function, base class or protocol, the `module:path` of each value it changes.
_REGISTRY_PATHS: dict[str, Sequence[str]] = {
    **dict.fromkeys(("add_constructor", "add_multi_constructor"), _CONSTRUCTORS),
    **dict.fromkeys(("add_representer", "add_multi_representer"), _REPRESENTERS),
    "YAMLObject": _CONSTRUCTORS + _REPRESENTERS,
    "add_implicit_resolver": _combine_names(
        "yaml", f"{_LOADERS} {_DUMPERS}", "yaml_implicit_resolvers"
    ),
    **dict.fromkeys(("basicConfig", "dictConfig", "fileConfig", "setLevel"), _LOGGING_LEVELS),
    "addLevelName": [f"logging:{name}.{ANY_ITEM}" for name in ("_levelToName", "_nameToLevel")],
    "add_type": ["mimetypes:_db", "mimetypes:types_map", "mimetypes:inited"],
    "install_opener": ["urllib.request:_opener"],
    "memory://": [f"{__name__}:process_settings.memory_files"],
    **dict.fromkeys(("parallel_backend", "parallel_config"), ("joblib.parallel:_backend.config",)),
    "register_adapter": [f"sqlite3:adapters.{ANY_ITEM}"],
    "register_converter": [f"sqlite3:converters.{ANY_ITEM}"],
    "register_codec": [f"numcodecs.registry:codec_registry.{ANY_ITEM}"],
    "register_dialect": [f"_csv:_dialects.{ANY_ITEM}"],
    "register_implementation": [f"fsspec.registry:_registry.{ANY_ITEM}"],
    "register_new_resolver": [f"omegaconf.basecontainer:BaseContainer._resolvers.{ANY_ITEM}"],
    "setdefaulttimeout": [f"{__name__}:process_settings.socket_timeout_s"],
    "set_network_enabled": [f"{__name__}:process_settings.is_proj_network_enabled"],
    "SetConfigOption": [f"{__name__}:process_settings.gdal_options"],
    "UseExceptions": [f"{__name__}:process_settings.gdal_exception_flags"],
    "setup_default_session": ["boto3:DEFAULT_SESSION"],
    "tqdm": _combine_names(
        "pandas",
        "DataFrame Series api.typing.DataFrameGroupBy api.typing.SeriesGroupBy",
        "progress_apply progress_map progress_aggregate progress_transform",
    ),
}


class _ProcessSettings:
    """Presents as attributes the state that only functions can read and write."""

    @property
    def socket_timeout_s(self) -> float | None:
        return socket.getdefaulttimeout()

    @socket_timeout_s.setter
    def socket_timeout_s(self, timeout_s: float | None) -> None:
        socket.setdefaulttimeout(timeout_s)

    @property
    def decimal_context(self) -> decimal.Context:
        return decimal.getcontext()

    @decimal_context.setter
    def decimal_context(self, context: decimal.Context) -> None:
        decimal.setcontext(context)

    @property
    def logging_levels(self) -> dict[str, int]:
        cache = vars(_logger)["_cache"]  # Any logger's `setLevel` clears it.
        if "levels" not in cache:
            loggers: dict[str, Any] = {"": logging.root, **logging.root.manager.loggerDict}
            cache["levels"] = {
                name: item.level
                for name, item in sorted(loggers.items())
                if getattr(item, "level", 0)
            }
        levels: dict[str, int] = cache["levels"]
        return levels

    @logging_levels.setter
    def logging_levels(self, levels: dict[str, int]) -> None:
        for name in self.logging_levels | levels:
            if (logger := logging.getLogger(name)).level != levels.get(name, 0):
                logger.setLevel(levels.get(name, 0))
        # The client's handlers stay there, so this one writes the records to the task's log.
        if logging.lastResort is not None:
            logging.lastResort.setLevel(min([logging.WARNING, *levels.values()]))

    @property
    def memory_files(self) -> dict[str, bytes]:
        module = sys.modules.get(_MEMORY_MODULE_NAME)
        files = module.MemoryFileSystem.store if module else {}
        return {path: file.getvalue() for path, file in files.items()}

    @memory_files.setter
    def memory_files(self, files: dict[str, bytes]) -> None:
        if files != self.memory_files:
            file_system = importlib.import_module(_MEMORY_MODULE_NAME).MemoryFileSystem()
            file_system.store.clear()
            file_system.pipe(files)

    @property
    def is_proj_network_enabled(self) -> object:
        network = sys.modules.get("pyproj.network")
        return network and network.is_network_enabled()

    @is_proj_network_enabled.setter
    def is_proj_network_enabled(self, is_enabled: bool | None) -> None:
        if network := sys.modules.get("pyproj.network"):
            network.set_network_enabled(is_enabled)

    @property
    def gdal_options(self) -> dict[str, str]:
        options: Any = getattr(sys.modules.get("osgeo.gdal"), "GetConfigOptions", dict)()
        return {name: value for name, value in options.items() if name not in MACHINE_OPTIONS}

    @gdal_options.setter
    def gdal_options(self, options: dict[str, str]) -> None:
        if gdal := sys.modules.get("osgeo.gdal"):
            for name in self.gdal_options | options:
                gdal.SetConfigOption(name, options.get(name))

    @property
    def gdal_exception_flags(self) -> dict[str, int]:
        names = filter(sys.modules.__contains__, ("osgeo.gdal", "osgeo.ogr", "osgeo.osr"))
        return {name: sys.modules[name].GetUseExceptions() for name in names}

    @gdal_exception_flags.setter
    def gdal_exception_flags(self, flags: dict[str, int]) -> None:
        for name, is_enabled in flags.items():
            if (module := sys.modules.get(name)) and module.GetUseExceptions() != is_enabled:
                (module.UseExceptions if is_enabled else module.DontUseExceptions)()


process_settings = _ProcessSettings()


def iterate_registries(used_names: frozenset[str]) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Yield a module name and a path for each value that code with `used_names` may change."""
    if {"mimetypes", "init"} <= used_names:
        used_names |= {"add_type"}
    for name in filter(used_names.__contains__, _REGISTRY_PATHS):
        for module_name, _, path in (item.partition(":") for item in _REGISTRY_PATHS[name]):
            if module_name in sys.modules:
                yield module_name, tuple(path.split("."))
    if {"colormaps", "register"} <= used_names and (matplotlib := sys.modules.get("matplotlib")):
        colormaps = matplotlib.colormaps  # The built-in ones would add 0.5 MB to each function.
        for name in sorted(colormaps._cmaps.keys() - colormaps._builtin_cmaps):
            yield "matplotlib", ("colormaps", "_cmaps", name)
