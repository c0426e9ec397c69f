"""Tells the user's code, which is sent with a run, from installed packages, which are not."""

import enum
import functools
import glob
import importlib.machinery
import importlib.util
import os
import re
import sys
import types
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT

PIPELINE_MODULE_NAME = "__caravel_pipeline__"
# A process that `multiprocessing` spawns runs the script as `__mp_main__`.
SCRIPT_NAMES = frozenset({"__main__", "__mp_main__", PIPELINE_MODULE_NAME})

_STANDARD_LIBRARY_PREFIX = os.path.dirname(os.__file__) + os.sep
_INSTALLATION_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})
_RUNTIME_MODULE_NAME = re.compile("^_|runtime")  # Cython and SWIG create these in memory.

Location = tuple[str | None, list[str] | None]
"""A module's file and its submodule search paths."""


class ModuleKind(enum.Enum):
    SCRIPT = enum.auto()
    LOCAL = enum.auto()  # Unlike a script, it has a name that other processes can import.
    INSTALLED = enum.auto()
    UNREGISTERED = enum.auto()  # Not in `sys.modules`, or an alias of a local module.


USER_KINDS = ModuleKind.SCRIPT, ModuleKind.LOCAL

shipped_module_names: set[str] = set()
"""In an executor, the modules that its client has already found to be local."""

_kinds: dict[str, tuple[object, ModuleKind]] = {}


def get_namespace(module: object) -> dict[str, Any]:
    """Unlike `vars`, this does not make a lazy module load."""
    is_module = issubclass(type(module), types.ModuleType)
    return object.__getattribute__(module, "__dict__") if is_module else {}


def get_module_kind(name: object) -> ModuleKind:
    if type(name) is not str or (module := sys.modules.get(name)) is None:
        return ModuleKind.UNREGISTERED
    entry = _kinds.get(name)
    if entry is None or entry[0] is not module:
        entry = _kinds[name] = module, _classify_module(name)
    return entry[1]


def get_registered_name(namespace: dict[str, Any]) -> str | None:
    """Return the name of the module in `sys.modules` whose globals are `namespace`, if any."""
    name = namespace.get("__name__")
    return name if type(name) is str and get_namespace(sys.modules.get(name)) is namespace else None


def get_module_replacement(name: str) -> object:
    """Return what the user's code has put in `sys.modules` instead of that module, or None."""
    entry = sys.modules.get(name)
    if not issubclass(type(entry), types.ModuleType):
        parent_kind = get_module_kind(name.rpartition(".")[0])
        return None if parent_kind is ModuleKind.INSTALLED else entry
    own_name = get_registered_name(get_namespace(entry))
    return entry if own_name != name and get_module_kind(own_name) is ModuleKind.LOCAL else None


def list_local_modules() -> list[str]:
    """Return the imported local modules, in the order in which their imports ended."""
    return _select_local_modules(tuple(sys.modules))


@functools.lru_cache(1)
def _select_local_modules(names: tuple[str, ...]) -> list[str]:
    return [name for name in names if get_module_kind(name) is ModuleKind.LOCAL]


def _classify_module(name: str) -> ModuleKind:
    if name in SCRIPT_NAMES:
        return ModuleKind.SCRIPT
    if get_registered_name(get_namespace(sys.modules[name])) not in (name, None):
        return ModuleKind.UNREGISTERED if locate_local_module(name) else ModuleKind.INSTALLED
    return ModuleKind.INSTALLED if locate_local_module(name) is None else ModuleKind.LOCAL


def locate_local_module(name: str) -> Location | None:
    """Find a local module without importing it or its parents."""
    parent_name, _, child_name = name.rpartition(".")
    if name in SCRIPT_NAMES or name == "caravel" or not child_name:
        return None
    parent_location = locate_local_module(parent_name)
    if parent_location is None and parent_name in sys.modules:
        return None
    if name in sys.modules:
        namespace = get_namespace(sys.modules[name])
        file_path, search_paths = namespace.get("__file__"), namespace.get("__path__")
        is_synthetic = namespace and not (file_path or parent_name or namespace.get("__spec__"))
        if is_synthetic and not _RUNTIME_MODULE_NAME.search(name):
            return None, None  # From `types.ModuleType`: it has values and no source.
    else:
        if not parent_name:
            spec = importlib.util.find_spec(name)
        else:
            parent_paths = parent_location[1] if parent_location else None
            spec = importlib.machinery.PathFinder.find_spec(child_name, parent_paths or [])
        if spec is None:
            return None
        file_path = spec.origin if spec.has_location else None
        search_paths = spec.submodule_search_locations
    file_path = os.path.abspath(file_path) if file_path else None
    if search_paths is not None:
        search_paths = [os.path.abspath(path) for path in search_paths]
    if name in shipped_module_names:
        return file_path, search_paths
    paths = [file_path] if file_path else search_paths
    if not paths or not all(map(is_local_path, paths)) or not (file_path or ".py").endswith(".py"):
        return None
    if search_paths and not parent_name and _has_imported_extension(name, len(sys.modules)):
        return None  # Machine code is not sent, so workers must install the package.
    return file_path, search_paths


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _has_imported_extension(package_name: str, module_count: int) -> bool:
    """`module_count` is part of the cache key."""
    return any(
        type(get_namespace(module).get("__loader__")) is importlib.machinery.ExtensionFileLoader
        for name, module in list(sys.modules.items())
        if name.startswith(f"{package_name}.")
    )


def is_local_path(path: str) -> bool:
    """Return whether the absolute `path` is outside the standard library and installed packages."""
    if (path + os.sep).startswith(_STANDARD_LIBRARY_PREFIX):
        return False
    if not _INSTALLATION_DIRECTORY_NAMES.isdisjoint(path.split(os.sep)):
        return False
    for directory in map(os.path.abspath, sys.path):
        if path.startswith(directory + os.sep):
            entry_name = path[len(directory) + 1 :].partition(os.sep)[0]
            if entry_name in _list_installed_entries(directory):
                return False
    return True


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_installed_entries(directory: str) -> frozenset[str]:
    """Return the entries of `directory` that an installer wrote, as `pip install --target` does."""
    names: set[str] = set()
    for path in glob.glob(os.path.join(glob.escape(directory), "*.dist-info", "RECORD")):
        with open(path, encoding="utf-8", errors="replace") as file:
            names.update(line.partition(",")[0].partition("/")[0] for line in file)
    return frozenset(names)
