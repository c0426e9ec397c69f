"""Finds the local modules that a module needs. Results are cached until an import or an edit."""

import functools
import os
import pkgutil
import sys
import types
from collections.abc import Iterable, Iterator

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.code_paths import ANY_MODULE
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    ModuleKind,
    get_module_kind,
    get_namespace,
    list_local_modules,
    locate_local_module,
)
from caravel.serialization.modules.sources import ModuleSource, get_source


class ImportClosure:
    """The local module `name`, if it is one, and the local modules that it can import."""

    submission_count = 0  # Files that nothing has imported are read again after each submission.

    def __init__(self, name: str) -> None:
        self.may_change = True  # Otherwise only an import or a reload changes the sources.
        self._name = name
        self._version: object = None
        self._sources: tuple[ModuleSource, ...] = ()

    def list_sources(self) -> tuple[ModuleSource, ...]:
        version = len(sys.modules), self.may_change and self.submission_count
        if version != self._version:
            self._sources = tuple(self._iterate_sources())
            names = (self._name, *(source.name for source in self._sources))
            self.may_change = bool(self._sources) and not all(map(sys.modules.__contains__, names))
            self._version = len(sys.modules), self.may_change and self.submission_count
        return self._sources

    def discard_if_reloaded(self) -> None:
        if any(
            item.name in sys.modules and get_source(item.name) is not item for item in self._sources
        ):
            self._version = None

    def _iterate_sources(self) -> Iterator[ModuleSource]:
        pending_names = [self._name]
        # A computed import matters only in code that a task can reach, which has its own closure.
        visited_names = {self._name, ANY_MODULE.module_name}
        for name in pending_names:
            if (source := None if name.endswith("*") else get_source(name)) is not None:
                yield source
                found_names = [name.rpartition(".")[0], *source.code_paths.imported_names]
            else:
                found_names = list(_expand_wildcard(name))
            pending_names += [
                item for item in dict.fromkeys(found_names) if item not in visited_names
            ]
            visited_names.update(found_names)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _create_closure(name: str, module_id: int) -> ImportClosure:
    """`module_id` is part of the cache key."""
    return ImportClosure(name)


def get_import_closure(name: str) -> ImportClosure:
    closure = _create_closure(name, id(sys.modules.get(name)))
    closure.discard_if_reloaded()
    return closure


def list_configuring_imports() -> list[str]:
    """Return the script's local imports that act on installed packages, such as plugins."""
    return [source.name for source in list_script_sources() if source.registered_names]


def list_script_sources() -> list[ModuleSource]:
    """Return the local modules that the script has imported, directly or not."""
    sizes = [len(get_namespace(sys.modules.get(name))) for name in SCRIPT_NAMES]
    return _list_script_sources(len(sys.modules), *sizes)


@functools.lru_cache(1)
def _list_script_sources(*cache_key: int) -> list[ModuleSource]:
    names = set()
    for script_name in SCRIPT_NAMES:
        for value in list(get_namespace(sys.modules.get(script_name)).values()):
            is_definition = issubclass(type(value), type | types.FunctionType)
            names.add(value.__module__ if is_definition else get_namespace(value).get("__name__"))
    sources = (
        source
        for name in list_local_modules()
        if not names.isdisjoint((name, name.partition(".")[0]))
        for source in get_import_closure(name).list_sources()
        if source.name in sys.modules
    )
    return list(dict.fromkeys(sources))


def order_imports(names: Iterable[str]) -> list[str]:
    """Return the imported local modules among `names`, in the order in which imports started."""
    local_names = frozenset(name for name in names if get_module_kind(name) is ModuleKind.LOCAL)
    return _order_local_imports(local_names)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _order_local_imports(names: frozenset[str]) -> list[str]:
    # In a cycle of imports, the module that ended last was the first to start.
    nested_names: set[str] = set()
    is_nested = {}
    for name in filter(names.__contains__, reversed(list(sys.modules))):
        is_nested[name] = name in nested_names
        if source := get_source(name):
            nested_names.update(source.code_paths.imported_names)
    return sorted([*reversed(is_nested)], key=is_nested.__getitem__)


def _expand_wildcard(name: str) -> Iterator[str]:
    if name == ANY_MODULE.module_name:
        for module_name in list_local_modules():
            yield from (module_name, f"{module_name}.*")
        if script_path := get_namespace(sys.modules["__main__"]).get("__file__"):
            yield from _iterate_modules([os.path.dirname(script_path)], "")
    elif name.endswith(".*") and (location := locate_local_module(name[:-2])):
        yield from _iterate_modules(location[1] or [], name[:-1])


def _iterate_modules(directories: Iterable[str], prefix: str) -> Iterator[str]:
    for _, name, is_package in pkgutil.iter_modules(directories, prefix):
        yield from (name, f"{name}.*") if is_package else (name,)
