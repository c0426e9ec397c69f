"""Finds the items of a package's table that come from modules which the client has not imported.

Such a module never runs again in its process, so the client's table must not replace its items.
"""

import ast
import contextlib
import functools
import importlib
import re
import sys
from collections.abc import Iterable
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.user_sources import UserSource, iterate_user_sources, read_source
from caravel.serialization.modules.locations import get_namespace

_STRING_LITERAL = re.compile(r"""(?=["']([^"'\n]{1,80})["'])""")

ClientPackage = tuple[tuple[str, ...], tuple[str, ...]]
"""The client's imported modules of a package, and those of their strings that its code removes."""


def list_package_modules(module_name: str) -> tuple[str, ...]:
    """Return the imported submodules of the top-level package of `module_name`."""
    return _select_modules(module_name.partition(".")[0], len(sys.modules))


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _select_modules(package_name: str, module_count: int) -> tuple[str, ...]:
    """`module_count` is part of the cache key."""
    return tuple(sorted(name for name in list(sys.modules) if name.startswith(f"{package_name}.")))


def describe_package(module_name: str, is_exact: bool) -> ClientPackage:
    """`is_exact` says whether the user's code may remove items from the package's table."""
    modules = list_package_modules(module_name)
    sources = iterate_user_sources() if is_exact else ()
    keys = {key for source in sources for key in _list_removed_keys(source)}
    # A key that none of these modules has was not in the table yet.
    return modules, tuple(sorted(x for x in keys if any(x in _list_strings(y) for y in modules)))


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_removed_keys(source: UserSource) -> list[str]:
    keys = []
    for node in ast.walk(source.parse_tree()):
        match node:
            case ast.Subscript(slice=ast.Constant(str(key)), ctx=ast.Del()):
                keys.append(key)
            case ast.Call(
                ast.Attribute(attr="discard" | "pop" | "remove"), [ast.Constant(str(key)), *_]
            ):
                keys.append(key)
    return keys


def import_client_modules(package: ClientPackage) -> None:
    """A later import would add items again that the client has removed."""
    for name in package[0]:
        if name not in sys.modules and not name.endswith(".__main__"):
            with contextlib.suppress(Exception):  # A worker may lack one of its requirements.
                importlib.import_module(name)


def select_plugin_keys(
    table: Any, client_keys: Iterable[object], module_name: str, package: ClientPackage
) -> list[Any]:
    """Return the keys or items of `table` that a module which the client lacks names."""
    client_modules, removed_keys = package
    module_names = set(list_package_modules(module_name)).difference(client_modules)
    if not module_names:
        return []
    known_keys = {*map(_get_identity, client_keys), *removed_keys}
    return [
        key
        for key in list(table)
        if _get_identity(key) not in known_keys
        and _is_from_modules([key, table[key] if isinstance(table, dict) else None], module_names)
    ]


def _get_identity(key: object) -> object:
    """The items of a list may have no hash."""
    return key if type(key) in (str, int) else repr(key)


def _is_from_modules(parts: list[Any], module_names: set[str]) -> bool:
    if type(name := parts[0]) is str and any(name in _list_strings(x) for x in module_names):
        return True
    for part in parts:
        if type(part) is tuple:
            parts += part
        elif getattr(part if callable(part) else type(part), "__module__", None) in module_names:
            return True
    return False


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_strings(module_name: str) -> frozenset[str]:
    path = get_namespace(sys.modules.get(module_name)).get("__file__") or ""
    return frozenset(_STRING_LITERAL.findall(read_source(path, 0) if path.endswith(".py") else ""))
