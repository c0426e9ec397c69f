"""Reads the local modules that travel with a run."""

import contextlib
import functools
import marshal
import os
import pkgutil
import sys
import zlib
from collections.abc import Container, Iterable, Iterator
from pathlib import Path

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.code_paths import ANY_MODULE, scan_code
from caravel.serialization.modules.locations import (
    ModuleKind,
    get_module_kind,
    get_namespace,
    list_local_modules,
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
        package_name = name.rpartition(".")[0] if search_paths is None else name
        self.code_paths = scan_code(top_level.code, name, package_name)
        self.module = ShippedModule(
            None if file_path is None else os.fsencode(file_path),
            None if search_paths is None else list(map(os.fsencode, search_paths)),
            # Later versions record reference counts and interning, which differ between processes.
            zlib.compress(marshal.dumps(top_level.code, 2)),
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


def collect_sources(
    names: Iterable[str], known_names: Container[str] = ()
) -> dict[str, ModuleSource]:
    """Return the local modules among `names`, and those that they can import."""
    sources = {}
    pending_names = list(dict.fromkeys(names))
    visited_names = set(pending_names)
    for name in pending_names:
        if name in known_names:
            continue
        if (source := None if name.endswith("*") else get_source(name)) is not None:
            sources[name] = source
            found_names = [name.rpartition(".")[0], *source.code_paths.imported_names]
        else:
            found_names = list(_expand_wildcard(name))
        pending_names += [item for item in found_names if item not in visited_names]
        visited_names.update(found_names)
    return sources


def order_imports(names: Iterable[str]) -> list[str]:
    """Return the imported local modules among `names`, in the order in which imports started."""
    local_names = {name for name in names if get_module_kind(name) is ModuleKind.LOCAL}
    if len(local_names) < 2:
        return list(local_names)
    # In a cycle of imports, the module that ended last was the first to start.
    nested_names: set[str] = set()
    is_nested = {}
    for name in filter(local_names.__contains__, reversed(list_local_modules())):
        is_nested[name] = name in nested_names
        if source := get_source(name):
            nested_names.update(source.code_paths.imported_names)
    return sorted([*reversed(is_nested)], key=is_nested.__getitem__)


def _expand_wildcard(name: str) -> Iterator[str]:
    if name == ANY_MODULE.module_name:
        for module_name in list_local_modules():
            yield from (module_name, f"{module_name}.*")
        if script_path := get_namespace(sys.modules["__main__"]).get("__file__"):
            yield from (item.name for item in pkgutil.iter_modules([os.path.dirname(script_path)]))
    elif name.endswith(".*") and (location := locate_local_module(name[:-2])):
        yield from (item.name for item in pkgutil.iter_modules(location[1] or [], name[:-1]))
