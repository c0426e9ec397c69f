"""Finds the modules that must travel with a run: those it can reach that are not installed."""

import functools
import importlib.machinery
import importlib.util
import marshal
import os
import pkgutil
import sys
import time
import zlib
from collections.abc import Hashable, Iterable

from caravel.protocol.errors import GraphError, SerializationError
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.environment_spec import ShippedModule, initializing_module_names
from caravel.serialization.modules.import_scan import DYNAMIC_IMPORT, list_imported_names
from caravel.serialization.pickler import CodeReferences

# Importing `multiprocessing` registers the script as `__mp_main__` too.
_UNSHIPPED_PACKAGE_NAMES = frozenset({"", "__main__", "__mp_main__", "caravel"})
_STANDARD_LIBRARY_PREFIX = os.path.dirname(os.__file__) + os.sep
# File timestamps advance once per kernel tick, so a file this new can change unnoticed.
_TIMESTAMP_RESOLUTION_NS = 20_000_000

_Location = tuple[str | None, list[str] | None]  # A module's file and its submodule search paths.


def collect_local_modules(references: CodeReferences) -> dict[str, ShippedModule]:
    """Return the local modules that `references` can import, as their files are now."""
    root_names = frozenset(references.module_names).union(
        *(list_imported_names(*item) for item in references.code_objects)
    )
    cache_entry = _get_cache_entry(root_names, tuple(sys.path))
    if not cache_entry or not cache_entry[0].is_current():
        cache_entry[:] = [_ModuleScan(root_names)]
    modules = cache_entry[0].modules
    if initializing_module_names and (names := initializing_module_names.intersection(modules)):
        raise GraphError(
            f"the top-level code of module {min(names)!r} submits a run that imports that module, "
            "so every worker would submit it again; move the submission into a function"
        )
    return modules


class _ModuleScan:
    """The local modules reachable from `root_names`, and the state that this result depends on."""

    def __init__(self, root_names: Iterable[str]) -> None:
        self._locations: dict[str, _Location | None] = {}
        self._loaded_modules: dict[str, object] = {}
        self._loaded_module_count: int | None = None
        self._file_versions: dict[str, Hashable] = {}
        self._pending_names = list(root_names)
        self._found_modules: dict[str, ShippedModule] = {}
        self._compiled_package_names: set[str] = set()
        for path in filter(is_local_path, map(os.fspath, sys.path)):
            self._watch_path(path or os.curdir)
        while self._pending_names:
            self._visit_name(self._pending_names.pop())
        # A process cannot hold two versions of an extension module, so workers must install those.
        self.modules = {
            name: self._found_modules[name]
            for name in sorted(self._found_modules)
            if name.partition(".")[0] not in self._compiled_package_names
        }

    def is_current(self) -> bool:
        return (
            self._loaded_module_count in (None, len(sys.modules))
            and all(sys.modules.get(name) is item for name, item in self._loaded_modules.items())
            and all(_read_file_version(path) == item for path, item in self._file_versions.items())
        )

    def _visit_name(self, name: str) -> _Location | None:
        if name not in self._locations:
            location = self._locations[name] = self._locate_local_module(name)
            if location is not None:
                self._add_module(name, *location)
        return self._locations[name]

    def _locate_local_module(self, name: str) -> _Location | None:
        if name == DYNAMIC_IMPORT:
            self._loaded_module_count = len(sys.modules)
            self._pending_names += list(sys.modules)
            return None
        if name in _UNSHIPPED_PACKAGE_NAMES:
            return None
        parent_name, _, child_name = name.rpartition(".")
        parent_paths = None
        if parent_name:
            parent_location = self._visit_name(parent_name)
            if parent_location is None:
                return None
            parent_paths = parent_location[1] or []
            if child_name == "*":
                submodules = pkgutil.iter_modules(parent_paths, parent_name + ".")
                self._pending_names += [submodule.name for submodule in submodules]
                return None
        self._loaded_modules[name] = sys.modules.get(name)
        file_path, search_paths = location = _locate_module(name, parent_paths)
        paths = [file_path] if file_path else search_paths
        return location if paths and all(map(is_local_path, paths)) else None

    def _add_module(self, name: str, file_path: str | None, search_paths: list[str] | None) -> None:
        for path in search_paths or ():
            self._watch_path(path)
        if file_path is None:
            self._found_modules[name] = ShippedModule(None, search_paths, b"", b"")
            return
        if not file_path.endswith(".py"):
            self._compiled_package_names.add(name.partition(".")[0])
            return
        package_name = name.rpartition(".")[0] if search_paths is None else name
        version = self._watch_path(file_path)
        try:
            bytecode, source, imported_names = _compile_file(file_path, package_name, version)
        except (OSError, SyntaxError, ValueError) as error:
            if name not in sys.modules:
                return  # The run may never import it.
            raise SerializationError(
                f"cannot ship the local module {name!r} from {file_path}: {error}"
            ) from error
        self._found_modules[name] = ShippedModule(file_path, search_paths, bytecode, source)
        self._pending_names += imported_names

    def _watch_path(self, path: str) -> Hashable:
        return self._file_versions.setdefault(path, _read_file_version(path))


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _get_cache_entry(root_names: frozenset[str], search_paths: Hashable) -> list[_ModuleScan]:
    """Return the list that holds the latest scan with these parameters."""
    return []


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _compile_file(
    path: str, package_name: str, version: Hashable
) -> tuple[bytes, bytes, frozenset[str]]:
    """Return bytecode, compressed source and imported names. `version` is part of the cache key."""
    with open(path, "rb") as file:
        source = file.read()
    code = compile(source, path, "exec", dont_inherit=True)
    return marshal.dumps(code), zlib.compress(source), list_imported_names(code, package_name)


def _locate_module(name: str, parent_paths: list[str] | None) -> _Location:
    """Find a module without importing it or its parents."""
    if name in sys.modules:
        # Attribute access could run a lazy module's code.
        attributes = getattr(sys.modules[name], "__dict__", {})
        file_path, search_paths = attributes.get("__file__"), attributes.get("__path__")
    else:
        if parent_paths is None:
            spec = importlib.util.find_spec(name)
        else:
            spec = importlib.machinery.PathFinder.find_spec(name.rpartition(".")[2], parent_paths)
        if spec is None:
            return None, None
        file_path = spec.origin if spec.has_location else None
        search_paths = spec.submodule_search_locations
    return (
        os.path.abspath(file_path) if file_path else None,
        None if search_paths is None else [os.path.abspath(path) for path in search_paths],
    )


def is_local_path(path: str) -> bool:
    path += os.sep
    is_installed = "/site-packages/" in path or "/dist-packages/" in path
    return not is_installed and not path.startswith(_STANDARD_LIBRARY_PREFIX)


def _read_file_version(path: str) -> Hashable:
    """Return a value that differs from all earlier ones if the file or directory has changed."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    if abs(time.time_ns() - status.st_ctime_ns) < _TIMESTAMP_RESOLUTION_NS:
        return object()
    return status.st_ino, status.st_ctime_ns, status.st_mtime_ns, status.st_size
