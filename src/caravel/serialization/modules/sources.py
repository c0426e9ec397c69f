"""Reads the local modules that travel with a run."""

import contextlib
import functools
import marshal
import os
import sys
import zlib
from pathlib import Path

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.annotations import get_annotations
from caravel.serialization.modules.code_paths import scan_code
from caravel.serialization.modules.locations import (
    get_namespace,
    locate_local_module,
)
from caravel.serialization.modules.stored_environment import ShippedModule
from caravel.serialization.modules.top_level import TopLevel


class ModuleSource:
    def __init__(
        self, name: str, file_path: str | None, search_paths: tuple[str, ...] | None, text: bytes
    ) -> None:
        self.name = name
        self.text = text
        try:
            top_level = TopLevel(text, file_path or name)
        except (SyntaxError, ValueError) as error:
            # If it was edited after its import, its functions and values still travel.
            statement = "" if name in sys.modules else f"raise SyntaxError({str(error)!r})"
            top_level = TopLevel(b"", name)
            top_level.code = compile(statement, name, "exec")
        self.registered_names = list(top_level.registered_names)
        self.class_outlines = top_level.class_outlines
        package_name = name.rpartition(".")[0] if search_paths is None else name
        self.code_paths = scan_code(top_level.code, name, package_name)
        self.module = ShippedModule(
            None if file_path is None else os.fsencode(file_path),
            None if search_paths is None else list(map(os.fsencode, search_paths)),
            # The format records reference counts, which a fresh copy makes reproducible.
            zlib.compress(marshal.dumps(marshal.loads(marshal.dumps(top_level.code)))),
            zlib.compress(text),
        )


_compile_source = functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)(ModuleSource)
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
    return _compile_source(
        name, file_path, None if search_paths is None else tuple(search_paths), text
    )


def matches_source(cls: type) -> bool:
    """Return whether the module's file has a class with the name, bases and fields of `cls`."""
    source = get_source(cls.__module__)
    outline = cls.__name__, len(set(cls.__bases__) - {object}), *get_annotations(cls)
    return source is not None and outline in source.class_outlines
