"""Finds the local modules that import statements name, without importing them."""

import os
import pkgutil
import sys
from collections.abc import Iterable, Iterator

from caravel.serialization.modules.code_paths import ANY_MODULE, list_direct_imports
from caravel.serialization.modules.locations import (
    get_namespace,
    list_local_modules,
    locate_local_module,
    shipped_module_names,
)
from caravel.serialization.modules.sources import ModuleSource, get_source


def list_script_sources() -> list[ModuleSource]:
    """Return the local modules whose top level has run in this process."""
    names = (name for name in list_local_modules() if name not in shipped_module_names)
    return list(filter(None, map(get_source, names)))


def list_import_closure(names: Iterable[str]) -> list[str]:
    """Return the local modules among `names`, and those that their top levels may import."""
    local_names: dict[str, None] = {}
    pending_names = list(names)
    for name in pending_names:
        if name not in local_names and (source := get_source(name)) is not None:
            local_names[name] = None
            pending_names += name.rpartition(".")[0], *list_direct_imports(source.code_paths)
    return list(local_names)


def list_unimported_modules(name: str) -> list[str]:
    """Return the local modules that `name`, which may be a wildcard, selects and nothing loaded."""
    if name != ANY_MODULE.module_name:
        return [name] if name not in sys.modules and get_source(name) is not None else []
    return [item for item in _iterate_adjacent_modules() if list_unimported_modules(item)]


def _iterate_adjacent_modules() -> Iterator[str]:
    """Yield the modules beside the script, and those in the imported local packages."""
    script_path = get_namespace(sys.modules["__main__"]).get("__file__")
    directories = {"": [os.path.dirname(script_path)] if script_path else []}
    for name in list_local_modules():
        directories[f"{name}."] = (locate_local_module(name) or (None, None))[1] or []
    for prefix, paths in directories.items():
        yield from (item.name for item in pkgutil.iter_modules(paths, prefix))
