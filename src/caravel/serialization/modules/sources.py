"""Reads the source of local modules: for tracebacks, and for those that setup functions import."""

import contextlib
import functools
import os
import sys
import zlib
from pathlib import Path

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.code_paths import CodePaths, scan_text
from caravel.serialization.modules.locations import get_namespace, locate_local_module
from caravel.serialization.modules.stored_environment import ShippedModule


class ModuleSource:
    def __init__(
        self, name: str, file_path: str | None, search_paths: tuple[str, ...] | None, text: bytes
    ) -> None:
        self.name = name
        self.text = text
        self.file_path = file_path
        self.search_paths = search_paths

    @functools.cached_property
    def code_paths(self) -> CodePaths:
        """If the file no longer compiles, its imported functions and values are still sent."""
        package_name = self.name.rpartition(".")[0] if self.search_paths is None else self.name
        return scan_text(self.text, self.file_path or self.name, self.name, package_name)

    @functools.cached_property
    def module(self) -> ShippedModule:
        return ShippedModule(
            None if self.file_path is None else os.fsencode(self.file_path),
            None if self.search_paths is None else list(map(os.fsencode, self.search_paths)),
            b"",
            zlib.compress(self.text),
        )


_create_source = functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)(ModuleSource)
# An imported module's file is read once. `importlib.reload` replaces the module's `__spec__`.
_imported_sources: dict[str, tuple[object, object, ModuleSource | None]] = {}


def get_source(name: str) -> ModuleSource | None:
    """Return None unless `name` is a local module."""
    if (module := sys.modules.get(name)) is None:
        return _read_source(name)
    spec = get_namespace(module).get("__spec__")
    entry = _imported_sources.get(name)
    if entry is None or entry[0] is not module or entry[1] is not spec:
        entry = _imported_sources[name] = module, spec, _read_source(name)
    return entry[2]


def _read_source(name: str) -> ModuleSource | None:
    parent_name, _, child_name = name.rpartition(".")
    if name not in sys.modules and child_name in get_namespace(sys.modules.get(parent_name)):
        return None
    if (location := locate_local_module(name)) is None:
        return None
    file_path, search_paths = location
    text = b""
    if file_path is not None:
        # In an executor, only the loader has the source.
        read = getattr(get_namespace(sys.modules.get(name)).get("__loader__"), "get_data", None)
        with contextlib.suppress(OSError):
            text = read(file_path) if read else Path(file_path).read_bytes()
    return _create_source(
        name, file_path, None if search_paths is None else tuple(search_paths), text
    )
