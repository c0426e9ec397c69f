"""Finds the state of installed packages that the user's code may have changed.

Bytecode selects the attributes, and their values are read from the process. Stored pickles call
the `assign_` functions by name. See journal/direct-call-check.md.
"""

import ast
import functools
import importlib
import inspect
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from caravel.serialization.adapters.registry import get_adapter, list_active_adapters
from caravel.serialization.context.executed_code import (
    count_executed_code,
    list_executed_code,
    prompt_history,
)
from caravel.serialization.context.imported_modules import TOOL_PACKAGES
from caravel.serialization.context.user_sources import (
    UserSource,
    iterate_sources,
    iterate_user_sources,
    parse_source,
    read_source,
)
from caravel.serialization.modules.code_paths import (
    ALL_ITEMS,
    ANY_ATTRIBUTE,
    ANY_ITEM,
    PASSED_VALUE,
    CodePaths,
    GlobalPath,
    scan_code,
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
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    assigned_wrappers,
    get_global_name,
)
from caravel.serialization.task_state.argument_changes import collect_argument_changes
from caravel.serialization.task_state.class_state import get_plain_function, is_user_function
from caravel.serialization.task_state.installed_objects import (
    CONTAINER_TYPES,
    ObjectLink,
    is_linkable,
    received_links,
)
from caravel.serialization.task_state.library_registries import iterate_registries
from caravel.serialization.task_state.live_state import ABSENT, get_active_state
from caravel.serialization.task_state.plugin_items import (
    ClientPackage,
    import_client_modules,
    select_plugin_keys,
)

_IMMUTABLE_TYPE_FLAG = 1 << 8  # `Py_TPFLAGS_IMMUTABLETYPE`: no attribute can be assigned.
_DEFINITION_TYPES = type, types.FunctionType, types.BuiltinFunctionType
_WRAPPER_TYPES = types.FunctionType, CACHED_FUNCTION_TYPE
_MAX_LAYER_COUNT = 16
_MAX_PASSED_TABLE_LENGTH = 10_000
# These belong to the process, or are sent in its context.
_EXCLUDED_PREFIXES = (
    *("sys.", "os.environ", "logging.", "warnings.", "tempfile.tempdir", "threading."),
    *(f"{name}." for name in TOOL_PACKAGES),
)


class Target(NamedTuple):
    """The attribute `module.a.b`, or the content of `module.a` if the last name is `ANY_ITEM`."""

    module_name: str
    names: tuple[str, ...]
    is_exact: bool = False  # Whether the user's code may remove items.

    def resolve_owner(self) -> Any:
        """Return the object before the last name, or `ABSENT`."""
        try:
            module = importlib.import_module(self.module_name)
            owner = functools.reduce(getattr, self.names[:-1], module)
        except Exception:  # A worker may lack a package that its tasks do not need.
            return ABSENT
        return owner if _has_setter(type(owner), self.names[-1]) else get_namespace(owner) or owner


def _has_setter(cls: type, name: str) -> bool:
    """Return whether an assignment does more than a write to the instance's dict."""
    return name != ANY_ITEM and (
        type(cls.__setattr__) is types.FunctionType
        or any(inspect.isdatadescriptor(vars(base).get(name)) for base in cls.__mro__[:-2])
    )


class _Changes(NamedTuple):
    targets: list[Target]
    links: list[ObjectLink]
    used_names: frozenset[str]  # All the names in the program's code.


_received_targets: dict[Target, None] = {}  # A task passes them on to the tasks that it binds.


def list_targets() -> list[Target]:
    changes = _get_changes()
    registries = [Target(*item) for item in iterate_registries(changes.used_names)]
    return list(dict.fromkeys([*changes.targets, *registries, *_received_targets]))


def collect_links() -> dict[int, ObjectLink]:
    """Return by `id` the mutable objects of installed packages that the user's code names."""
    links: dict[int, ObjectLink] = {}
    for link in (*_get_changes().links, *received_links):
        if is_linkable(value := link.find_value()):
            first = links.get(id(value), link)
            links[id(value)] = first._replace(
                is_written=first.is_written or link.is_written,
                is_exact=first.is_exact or link.is_exact,
            )
    return links


def _get_changes() -> _Changes:
    script_sizes = [
        (len(namespace := get_namespace(sys.modules.get(name))), len(namespace.get("_ih", ())))
        for name in SCRIPT_NAMES
    ]
    return _find_changes(len(sys.modules), len(list_executed_code()), *script_sizes)


@functools.lru_cache(1)
def _find_changes(*cache_key: object) -> _Changes:
    programs = [(x.module_name, _scan_source(x)) for x in iterate_sources(sorted(SCRIPT_NAMES))]
    programs += [("__main__", scan_text(line, "", "__main__", "")) for line in prompt_history]
    programs += [(x.code_paths.module_name, x.code_paths) for x in list_script_sources()]
    aliases: dict[tuple[str, str], list[GlobalPath]] = {}
    for module_name, code_paths in programs:
        for name, alias_paths in code_paths.aliases.items():
            aliases.setdefault((module_name, name), []).extend(alias_paths)
    code = [code_paths for _, code_paths in programs]
    imports = _collect_imported_values(code)
    paths = dict.fromkeys(path for code_paths in code for path in code_paths.assigned_paths)
    paths |= dict.fromkeys(_iterate_indirect_paths(code))
    paths = dict.fromkeys(item for path in paths for item in _expand_aliases(path, aliases))
    targets, links = [], [ObjectLink(*path) for path in imports.values() if _is_sent(path)]
    resolved_paths = ((path, item) for path in paths for item in _resolve_path(path, imports))
    for path, (module_name, names) in resolved_paths:
        if not _is_sent(GlobalPath(module_name, names)):
            continue
        if names[-1] == PASSED_VALUE and (
            type(ObjectLink(module_name, names[:-1]).find_value()) in CONTAINER_TYPES
        ):
            changes = collect_argument_changes(tuple(iterate_user_sources()))
            names = *names[:-1], changes.get(path.names[-2], PASSED_VALUE)
        if names[-1] in (ANY_ITEM, ALL_ITEMS, PASSED_VALUE):
            link = ObjectLink(module_name, names[:-1], True, names[-1] == ALL_ITEMS)
            links.append(link)
            if names[-1] != PASSED_VALUE or _is_plain_table(link.find_value()):
                targets.append(Target(module_name, (*link.names, ANY_ITEM), link.is_exact))
        else:
            targets.append(Target(module_name, names))
    links = [link for link in dict.fromkeys(links) if is_linkable(link.find_value())]
    return _Changes(targets, links, frozenset[str]().union(*(item.names for item in code)))


def _scan_source(source: UserSource) -> CodePaths:
    if source.code is not None:
        return scan_code(source.code, source.module_name, "")
    return scan_text(source.text, "", source.module_name, "")


def _is_sent(path: GlobalPath) -> bool:
    is_installed = get_module_kind(path.module_name) is ModuleKind.INSTALLED
    dotted_name = ".".join((path.module_name, *path.names))
    prefixes = _EXCLUDED_PREFIXES + get_adapter(path.module_name).option_prefixes
    return is_installed and not dotted_name.startswith(prefixes)


def _is_plain_table(value: Any) -> bool:
    """Return whether `value` is a container that other code can change, and cheap to send."""
    if type(value) not in CONTAINER_TYPES or len(value) > _MAX_PASSED_TABLE_LENGTH:
        return False
    return all(map(_is_plain_item, list(value.items() if type(value) is dict else value)))


def _is_plain_item(item: Any) -> bool:
    return all(map(_is_plain_item, item)) if type(item) is tuple else type(item) in SCALAR_TYPES


def _collect_imported_values(programs: list[CodePaths]) -> dict[int, GlobalPath]:
    """Return by `id` the mutable objects of `from package import name` statements."""
    imports: dict[int, GlobalPath] = {}
    for full_name in dict.fromkeys(name for item in programs for name in item.imported_names):
        module_name, _, name = full_name.rpartition(".")
        if get_module_kind(module_name) is ModuleKind.INSTALLED:
            namespace = get_namespace(sys.modules[module_name])
            for key in [x for x in list(namespace) if x[:1] != "_"] if name == "*" else [name]:
                if type(value := namespace.get(key)) not in SCALAR_TYPES:
                    imports.setdefault(id(value), GlobalPath(module_name, (key,)))
    return imports


def _expand_aliases(
    path: GlobalPath, aliases: dict[tuple[str, str], list[GlobalPath]]
) -> Iterator[GlobalPath]:
    """Also yield `path` with each value that the code assigns to its first name."""
    pending, expanded_keys = [path], set()
    for module_name, names in pending:
        yield GlobalPath(module_name, names)
        if len(names) > 1 and (key := (module_name, names[0])) not in expanded_keys:
            expanded_keys.add(key)
            pending += [x._replace(names=(*x.names, *names[1:])) for x in aliases.get(key, ())]


def _iterate_indirect_paths(programs: list[CodePaths]) -> Iterator[GlobalPath]:
    """Code that receives a module or a class, as in `patch(numpy)`, may assign its attributes."""
    stored_names = set[str]().union(*(code_paths.stored_names for code_paths in programs))
    for path in (path for item in programs for path, is_value in item.paths.items() if is_value):
        value = sys.modules.get(path.module_name) if path.names else None
        for name in path.names:
            value = get_namespace(value).get(name)
        is_class = issubclass(type(value), type)
        if is_class and value.__flags__ & _IMMUTABLE_TYPE_FLAG:  # type: ignore[union-attr]
            continue
        namespace = vars(value) if is_class else get_namespace(value)
        for name, item in list(namespace.items()):
            is_constant = type(item) in SCALAR_TYPES or issubclass(type(item), type)
            if (is_constant and name in stored_names) or is_user_function(get_plain_function(item)):
                yield GlobalPath(path.module_name, (*path.names, name))


def _resolve_path(path: GlobalPath, imports: dict[int, GlobalPath]) -> Iterator[GlobalPath]:
    """Yield `path` from the innermost module that it passes through."""
    module_name, names = path
    while len(names) > 1:
        value = get_namespace(sys.modules.get(module_name)).get(names[0], ABSENT)
        if not (name := get_registered_name(get_namespace(value))):
            break
        module_name, names = name, names[1:]
    if names in ((ANY_ITEM,), (ALL_ITEMS,), (PASSED_VALUE,)):  # Such as `numpy.append`.
        return
    if names == (ANY_ATTRIBUTE,):
        yield GlobalPath(module_name, (ANY_ITEM,))
    elif len(names) == 1 or get_module_kind(module_name) is ModuleKind.INSTALLED:
        yield GlobalPath(module_name, names)
    elif issubclass(type(value), type) and (class_name := get_global_name(value)):
        yield GlobalPath(class_name[0], (*class_name[1].split("."), *names[1:]))
    elif (source := imports.get(id(value))) is not None:
        yield GlobalPath(source.module_name, (*source.names, *names[1:]))


def list_version_getters() -> list[Callable[[], object]]:
    """Return functions whose results change when `list_targets` may, without a new import."""
    cells = get_namespace(sys.modules.get("__main__")).get("_ih")
    tables = (item for adapter in list_active_adapters() for item in adapter.list_registry_tables())
    lengths = [functools.partial(len, item) for item in (cells, *tables) if item is not None]
    return [*lengths, *([count_executed_code] if hasattr(sys, "ps1") else [])]


def is_original_definition(value: Any, target: Target) -> bool:
    """Return whether `value` is the function or class that its package defines as `target`."""
    return callable(value) and get_global_name(value) == (target[0], ".".join(target.names))


def record_assigned_wrapper(value: Any, target: Target) -> None:
    """A library's decorator gives a patch the original's name, but adds a layer to its wrappers."""
    layers = [value]
    while type(layers[-1]) in _WRAPPER_TYPES and "__wrapped__" in vars(layers[-1]):
        if len(layers) > _MAX_LAYER_COUNT:
            return
        layers.append(layers[-1].__wrapped__)
    if len(layers) > 1 and is_original_definition(value, target):
        code = getattr(layers[-1], "__code__", None)
        if len(layers) - 1 > (_count_decorators(code) if type(code) is types.CodeType else 0):
            assigned_wrappers.add(value)


def _count_decorators(code: types.CodeType) -> int:
    for node in ast.walk(parse_source(read_source(code.co_filename, 0))):
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
        decorators = getattr(node, "decorator_list", ()) if is_function else ()
        if decorators and decorators[0].lineno == code.co_firstlineno:
            return len(decorators)
    return 0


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
    assign_temporarily(target, value)


def assign_temporarily(target: Target, value: object) -> None:
    """Unlike `assign_attribute`, this does not apply to the tasks that the task binds."""
    if (owner := target.resolve_owner()) is not ABSENT:
        get_active_state().assign_value(owner, target.names[-1], value)


def assign_items(
    target: Target, items: list[tuple[Any, object]], package: ClientPackage = ((), ())
) -> None:
    """Unless `target.is_exact`, other items stay: a worker's imports may have added them."""
    _received_targets[target] = None
    import_client_modules(package)
    if isinstance(owner := target.resolve_owner(), dict):  # A list or a set loads by its link.
        removed_keys = owner.keys() - dict(items).keys() if target.is_exact else set()
        if removed_keys:
            removed_keys -= {*select_plugin_keys(owner, dict(items), target[0], package)}
        for key, value in (*items, *dict.fromkeys(removed_keys, ABSENT).items()):
            get_active_state().assign_value(owner, key, value)
