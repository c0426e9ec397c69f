"""Finds the state of installed packages that the user's code may have changed.

Bytecode selects the attributes, and their values are read from the process. Stored pickles call
`assign_attribute` and `assign_items` by name. See journal/direct-call-check.md.
"""

import functools
import importlib
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.context.imported_modules import TOOL_PACKAGES
from caravel.serialization.context.user_sources import iterate_sources
from caravel.serialization.modules.code_paths import (
    ANY_ATTRIBUTE,
    ANY_ITEM,
    CodePaths,
    GlobalPath,
    scan_text,
)
from caravel.serialization.modules.import_graph import list_script_sources
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    ModuleKind,
    get_module_kind,
    get_namespace,
    get_registered_name,
)
from caravel.serialization.reducers import get_global_name
from caravel.serialization.task_state.class_state import get_plain_function, is_user_function
from caravel.serialization.task_state.library_registries import iterate_registries
from caravel.serialization.task_state.live_state import ABSENT, get_active_state

_DEFINITION_TYPES = type, types.FunctionType, types.BuiltinFunctionType
# These belong to the process, or are sent in its context.
_EXCLUDED_PREFIXES = (
    *("sys.", "os.environ", "logging.", "warnings.", "tempfile.tempdir", "threading."),
    *("pandas.options.", "matplotlib.rcParams", "matplotlib.pyplot.rcParams", "dask.config."),
    *("fsspec.config.", "pylab.rcParams", "dask.base.named_schedulers"),
    *(f"{name}." for name in TOOL_PACKAGES),
)


class Target(NamedTuple):
    """The attribute `module.a.b`, or the content of `module.a` if the last name is `ANY_ITEM`."""

    module_name: str
    names: tuple[str, ...]

    def resolve_owner(self) -> Any:
        """Return the object before the last name, or `ABSENT`."""
        try:
            module = importlib.import_module(self.module_name)
            owner = functools.reduce(getattr, self.names[:-1], module)
        except Exception:  # A worker may lack a package that its tasks do not need.
            return ABSENT
        return get_namespace(owner) or owner


_received_targets: dict[Target, None] = {}  # A task passes them on to the tasks that it binds.


def list_targets() -> list[Target]:
    script_sizes = [
        (len(namespace := get_namespace(sys.modules.get(name))), len(namespace.get("_ih", ())))
        for name in SCRIPT_NAMES
    ]
    targets, names = _find_targets(len(sys.modules), *script_sizes)
    registries = [Target(*item) for item in iterate_registries(names)]
    return list(dict.fromkeys([*targets, *registries, *_received_targets]))


@functools.lru_cache(1)
def _find_targets(*cache_key: object) -> tuple[list[Target], frozenset[str]]:
    """Return the targets of the program's assignments, and all the names in its code."""
    scripts = iterate_sources(sorted(SCRIPT_NAMES))
    programs = [scan_text(item.text, "", item.module_name, "") for item in scripts]
    programs += [source.code_paths for source in list_script_sources()]
    imported_names = [name for code_paths in programs for name in code_paths.imported_names]
    paths = dict.fromkeys(path for code_paths in programs for path in code_paths.assigned_paths)
    paths |= dict.fromkeys(_iterate_indirect_paths(programs))
    targets = [
        target
        for path in paths
        for target in _resolve_path(path, imported_names)
        if get_module_kind(target.module_name) is ModuleKind.INSTALLED
        and not ".".join((target.module_name, *target.names)).startswith(_EXCLUDED_PREFIXES)
    ]
    return targets, frozenset[str]().union(*(code_paths.names for code_paths in programs))


def _iterate_indirect_paths(programs: list[CodePaths]) -> Iterator[GlobalPath]:
    """Code that receives a module or a class, as in `patch(numpy)`, may assign its attributes."""
    stored_names = set[str]().union(*(code_paths.stored_names for code_paths in programs))
    for path in (path for item in programs for path, is_value in item.paths.items() if is_value):
        value = sys.modules.get(path.module_name) if path.names else None
        for name in path.names:
            value = get_namespace(value).get(name)
        namespace = vars(value) if issubclass(type(value), type) else get_namespace(value)
        for name, item in list(namespace.items()):
            is_constant = type(item) in SCALAR_TYPES or issubclass(type(item), type)
            if (is_constant and name in stored_names) or is_user_function(get_plain_function(item)):
                yield GlobalPath(path.module_name, (*path.names, name))


def _resolve_path(path: GlobalPath, imported_names: list[str]) -> Iterator[Target]:
    """Yield the target of `path`, from the innermost module that it passes through."""
    module_name, names = path
    while len(names) > 1:
        value = get_namespace(sys.modules.get(module_name)).get(names[0], ABSENT)
        if not (name := get_registered_name(get_namespace(value))):
            break
        module_name, names = name, names[1:]
    if names == (ANY_ITEM,):  # Such as `numpy.append`.
        return
    if names == (ANY_ATTRIBUTE,):
        yield Target(module_name, (ANY_ITEM,))
    elif len(names) == 1 or get_module_kind(module_name) is ModuleKind.INSTALLED:
        yield Target(module_name, names)
    elif issubclass(type(value), type) and (class_name := get_global_name(value)):
        yield Target(class_name[0], (*class_name[1].split("."), *names[1:]))
    elif value is not None:
        for parent_name, _, name in (item.rpartition(".") for item in imported_names):
            if get_namespace(sys.modules.get(parent_name)).get(name) is value:
                yield Target(parent_name, (name, *names[1:]))


def list_version_getters() -> list[Callable[[], object]]:
    """Return functions whose results change when `list_targets` may, without a new import."""
    cells = get_namespace(sys.modules.get("__main__")).get("_ih")
    colormaps = get_namespace(sys.modules.get("matplotlib")).get("colormaps")
    return [functools.partial(len, item) for item in (cells, colormaps) if item is not None]


def is_original_definition(value: Any, target: Target) -> bool:
    """Return whether `value` is the function or class that its package defines as `target`."""
    return callable(value) and get_global_name(value) == (target[0], ".".join(target.names))


def select_items(owner: dict[Any, Any], target: Target) -> list[tuple[Any, object]]:
    """Of a module, select constants and definitions: other objects would lose their identity."""
    return [
        (key, value)
        for key, value in owner.items()
        if len(target.names) > 1
        or (
            not key.startswith("_")
            and (type(value) in SCALAR_TYPES or isinstance(value, _DEFINITION_TYPES))
            and not is_original_definition(value, target._replace(names=(key,)))
        )
    ]


def assign_attribute(target: Target, value: object) -> None:
    _received_targets[target] = None
    if (owner := target.resolve_owner()) is not ABSENT:
        get_active_state().assign_value(owner, target.names[-1], value)


def assign_items(target: Target, items: list[tuple[Any, object]]) -> None:
    """Other items stay: the worker's import of another package may have added them."""
    _received_targets[target] = None
    if (owner := target.resolve_owner()) is not ABSENT:
        for key, value in items:
            get_active_state().assign_value(owner, key, value)
