"""Finds the globals and modules that code can reach, and returns their assignments."""

import collections
import decimal
import functools
import importlib
import itertools
import pkgutil
import re
import sys
import types
import typing
from collections.abc import Callable, Iterable
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.adapters.names import UNPICKLING_FUNCTION
from caravel.serialization.modules.code_paths import (
    ALL_ITEMS,
    ANY_ITEM,
    ANY_MODULE,
    IDENTIFIER,
    CodePaths,
    GlobalPath,
    scan_function,
)
from caravel.serialization.modules.import_graph import list_unimported_modules
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    get_module_replacement,
    get_namespace,
    get_registered_name,
    list_local_modules,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.sources import ModuleSource, get_source
from caravel.serialization.pickling.annotations import get_annotations
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.columns import Reduction
from caravel.serialization.pickling.reducers import get_global_name, is_installed
from caravel.serialization.task_state import class_state, installed_changes
from caravel.serialization.task_state.definition_order import set_name_order
from caravel.serialization.task_state.installed_objects import (
    collect_context_references,
    copy_items,
    reduce_linked_object,
    resolve_search_path,
)
from caravel.serialization.task_state.library_registries import DECIMAL_CONTEXT_PATH
from caravel.serialization.task_state.live_state import (
    ABSENT,
    assign_global,
    get_class_namespace,
    read_value,
    remove_other_names,
    resolve_namespace,
    resolve_setup_value,
)
from caravel.serialization.task_state.plugin_items import describe_package
from caravel.serialization.task_state.references import ReferenceCollector, Root
from caravel.serialization.task_state.resource_search import (
    ResourceSearch,
    find_pickling_error,
    require_portable_type,
)
from caravel.serialization.task_state.resources import (
    UnavailableValue,
    resolve_deferred_value,
    resolve_optional_import,
)
from caravel.serialization.task_state.state_reducers import Assignment, Call

# The import system, `warnings`, pytest and IPython bind these.
_BINDING_METHOD_NAMES = frozenset({"bind", "map", "options"})
_SYSTEM_NAME = re.compile(
    r"__(\w*annotat\w+|builtins?|cached|loader|name|package|path|spec|warningregistry)__"
    r"|@.*|_+|_i*\d*|_[iod]h|In|Out|exit|quit|get_ipython"
)


def is_user_root(root: Root) -> bool:
    name = root.module_name if isinstance(root, GlobalPath) else root
    return isinstance(name, type) or root == ANY_MODULE or get_module_kind(name) in USER_KINDS


def _may_unpickle(code_paths: CodePaths) -> bool:
    """`_check_library_function` finds the functions that code reaches through a global."""
    return not code_paths.names.isdisjoint(("Unpickler", "allow_pickle", "read_pickle")) or any(
        UNPICKLING_FUNCTION.fullmatch(f"{module_name}:{name}")
        for module_name in code_paths.imported_names
        for name in code_paths.names
    )


def _may_hold_instances(item: object) -> bool:
    """The value of an assignment is a `Call` if it is a module."""
    return type(item) is not Assignment or type(item.arguments[2]) not in (*SCALAR_TYPES, Call)


def _find_deferred_key(value: object, binding: tuple[str, str]) -> tuple[str, str] | None:
    is_unset = value is ABSENT or type(value) is UnavailableValue
    return setups.find_deferred_key(None if is_unset else value, binding)


class GlobalReader(ReferenceCollector):
    def __init__(self, other_roots: Iterable[Root], search: ResourceSearch | None) -> None:
        """With `search`, the objects that cannot be pickled are replaced."""
        super().__init__()
        self.values: list[object] = []  # With `lookups` and `namespaces`, all that was read.
        self.global_values: dict[tuple[str, str], object] = {}  # By module and name.
        self.placeholders: dict[tuple[str, str], int] = {}  # Pickled instead of those values.
        self.setup_keys: dict[tuple[str, str], None] = {}  # Of the values that executors create.
        self.deferred_keys: dict[tuple[str, str], None] = {}  # See `SetupRegistry.deferred`.
        self.used_ids: set[int] = set()  # Of the globals that the code does more with than bind.
        self.namespaces: list[dict[str, Any]] = []
        self.fingerprints: list[Callable[[], object]] = []  # They read all other state.
        self.output_roots: dict[Root, None] = {}  # The code that the function may return.
        self.sources: dict[str, ModuleSource] = {}
        self.unimported_names: dict[str, None] = {}  # Local modules that a call may import.
        self.module_names: dict[str, None] = {}  # The modules that it uses, of any kind.
        self.submodule_names: dict[str, None] = {}  # See `StoredFunction`.
        self.code_paths: dict[CodePaths, None] = {}
        self._search = search
        self._pending_roots = collections.deque[Root]()
        self._pending_items: list[object] = []
        self._optional_roots = list(other_roots)
        self.output_roots |= dict.fromkeys(filter(is_user_root, self._optional_roots))
        self._assignments: dict[tuple[int, str], Assignment] = {}
        self._namespace_references: dict[int, Call] = {}
        self._called_ids: set[int] = set()
        self._has_read_search_path = False
        self._links = installed_changes.collect_links()
        self._link_reductions: dict[int, Reduction | None] = {**collect_context_references()}
        self.attribute_ids: set[int] = set()  # Of the values of class attributes.
        self._callable_paths: dict[GlobalPath, tuple[int, bool]] = {}  # An `id`, and `is_value`.

    def list_output_roots(self, held_ids: set[int]) -> list[Root]:
        """Return the code that the output may refer to. An object holds each of `held_ids`."""
        paths = [
            path
            for path, (key, is_value) in self._callable_paths.items()
            if is_value or key in held_ids or key in self.attribute_ids
        ]
        if self.generators:  # A script's function has a copy of them, and readers need no other.
            paths = [path for path in paths if path.module_name not in SCRIPT_NAMES]
        return [*self.output_roots, *paths]

    def _add_root(self, root: Root) -> None:
        if root not in self.roots:
            self.roots[root] = None
            self._pending_roots.append(root)

    def list_searched_classes(self) -> list[type]:
        """Return the classes whose `__subclasses__` the code may call."""
        if not any("__subclasses__" in item.names for item in self.code_paths):
            return []
        return [root for root in self.output_roots if isinstance(root, type)]

    def _list_subclasses(self) -> list[type]:
        return list(itertools.chain(*map(type.__subclasses__, self.list_searched_classes())))

    def _add_module(self, name: str) -> None:
        if name in self.module_names:
            return
        self.module_names[name] = None
        if (replacement := get_module_replacement(name)) is not None:
            self.values.append(replacement)
            modules = Call(pkgutil.resolve_name, "sys:modules")
            self._pending_items.append(Call(assign_global, modules, name, replacement))
            self.lookups.append((sys.modules, name))
            return
        if (module := sys.modules.get(name)) is None:
            self.unimported_names |= dict.fromkeys(list_unimported_modules(name))
        elif get_module_kind(name) is ModuleKind.LOCAL and (source := get_source(name)):
            self.sources[name] = source
            self.lookups += (sys.modules, name), (get_namespace(module), "__spec__")
            if type(module) is not types.ModuleType and is_user_root(type(module).__module__):
                reference = Call(importlib.import_module, name)
                self._pending_items.append(Call(setattr, reference, "__class__", type(module)))
        if name in self.sources or name in self.unimported_names:
            self._add_root(name.rpartition(".")[0])

    def _read_code(self, code_paths: CodePaths, namespace: dict[str, Any]) -> list[object]:
        """Return the assignments that code with the globals `namespace` needs."""
        self.code_paths[code_paths] = None
        items: list[object] = []
        if not code_paths.names.isdisjoint(("parse_args", "parse_known_args")):
            items += self._read_global(vars(sys), "argv")
        if _may_unpickle(code_paths):
            self._add_user_classes()
        tested_names = filter(sys.modules.__contains__, code_paths.tested_names)
        for name in (*code_paths.imported_names, *tested_names):
            self._add_root(name)
        for path, is_value in code_paths.paths.items():
            if not path.module_name:
                items += self._read_names(namespace, path.names, is_value)
            elif path.names:
                items += self._read_path(path, is_value)
            else:
                self._optional_roots.append(path)
        self.output_roots |= dict.fromkeys(filter(is_user_root, code_paths.closure_paths))
        return items

    def _read_path(self, path: GlobalPath, is_value: bool = True) -> list[object]:
        if path == ANY_MODULE:
            self._optional_roots += map(GlobalPath, list_local_modules())
        self._add_root(path.module_name)
        if get_module_kind(path.module_name) not in USER_KINDS:
            return []
        return self._read_names(resolve_namespace(path.module_name), path.names, is_value)

    def _read_names(
        self, namespace: dict[str, Any], names: tuple[str, ...], is_value: bool
    ) -> list[object]:
        if not names:
            return self._read_namespace(namespace)
        items = self._read_global(namespace, names[0])
        value = namespace.get(names[0], ABSENT)
        if setups.deferred and (len(names) == 1 or names[1] not in _BINDING_METHOD_NAMES):
            self.used_ids.add(id(value))
        self._check_library_function(value)
        if value is importlib.import_module and names[0] != "import_module":
            self._add_root(ANY_MODULE)
        if module_name := get_registered_name(get_namespace(value)):
            if get_module_kind(module_name) not in USER_KINDS:
                return items + self._read_installed_path(module_name, names[1:])
            if len(names) > 1 and names[1] != "__dict__":
                return items + self._read_path(GlobalPath(module_name, names[1:]), is_value)
            self._reduce_module(value)
        elif value is ABSENT and "__getattr__" in namespace:
            items += self._read_global(namespace, "__getattr__")
        elif callable(value):
            self._add_callable(get_registered_name(namespace), names[0], value, is_value)
        return items

    def _add_callable(
        self, module_name: str | None, name: str, value: object, is_value: bool
    ) -> None:
        kind = get_module_kind(module_name)
        path = GlobalPath(module_name or "", (name,))
        if not is_value:
            self._called_ids.add(id(value))
        elif kind is ModuleKind.LOCAL:
            self.output_roots[path] = None
        is_function = type(value) is types.FunctionType and class_state.is_user_function(value)
        if kind is ModuleKind.LOCAL or (kind is ModuleKind.SCRIPT and is_function):
            was_value = self._callable_paths.get(path, (0, False))[1]
            self._callable_paths[path] = id(value), is_value or was_value

    def _read_installed_path(self, module_name: str, names: tuple[str, ...]) -> list[object]:
        """`import scipy.ndimage` binds only `scipy`. A function that the user replaced is sent."""
        full_name = module_name
        for name in names:
            if f"{full_name}.{name}" not in sys.modules:
                break
            full_name += f".{name}"
        self._add_root(full_name)
        if full_name != module_name:
            self.submodule_names[full_name] = None
        items: list[object] = []
        namespace = resolve_namespace(full_name)
        for name in names[full_name.count(".") - module_name.count(".") :][:1]:
            value = namespace.get(name)
            self._check_library_function(value)
            is_patch = type(value) is functools.partial or class_state.is_user_function(
                class_state.get_plain_function(value)
            )
            if is_patch or value is sys.argv:
                items += self._read_global(namespace, name)
            elif callable(value):
                self.lookups.append((namespace, name))
        return items

    def find_link(self, value: object) -> Reduction | None:
        """Return a reduction if `value` must load as an object of an installed package."""
        if value is sys.path and not self._has_read_search_path:
            self._has_read_search_path = True
            if self._is_changed_by_code(value):  # Otherwise a copy has only the client's entries.
                self._link_reductions[id(value)] = Reduction(resolve_search_path, (list(sys.path),))
        if (link := self._links.pop(id(value), None)) and id(value) not in self._link_reductions:
            is_replaced = self._search is not None and id(value) in self._search.replacements
            if not (is_replaced or find_pickling_error(copy_items(value))):
                self._add_root(link.module_name)
                self.fingerprints.append(lambda: link.find_value() is value)
                self._link_reductions[id(value)] = reduce_linked_object(value, link)
        return self._link_reductions.get(id(value))

    def _is_changed_by_code(self, value: object) -> bool:
        """Return whether the code read so far changes the items of a global that is `value`."""
        return any(
            names[1:] in ((ANY_ITEM,), (ALL_ITEMS,))
            and get_namespace(sys.modules.get(module_name)).get(names[0]) is value
            for code_paths in self.code_paths
            for module_name, names in code_paths.assigned_paths
        )

    def _read_target(self, target: installed_changes.Target) -> list[object]:
        """Return the assignments that repeat a change to an installed package."""
        owner, name = target.resolve_owner(), target.names[-1]
        if name == ANY_ITEM and type(owner) in (list, set):
            if self.find_link(owner):
                self.values.append(owner)
                return [owner, Call(installed_changes.assign_items, target, [])]
            return self._read_target(target._replace(names=target.names[:-1]))
        if name == ANY_ITEM and isinstance(owner, dict):
            self.namespaces.append(owner)
            items = installed_changes.select_items(owner, target)
            items = [item for item in items if not find_pickling_error(item)]
            self.values += items
            package = [describe_package(target.module_name, True)] if target.is_exact else []
            return [Call(installed_changes.assign_items, target, items, *package)]
        if name == ANY_ITEM or owner is ABSENT:
            return []
        if isinstance(owner, dict | type):
            namespace = owner if isinstance(owner, dict) else get_class_namespace(owner)
            self.lookups.append((namespace, name))
        else:
            self.fingerprints.append(lambda: [read_value(owner, name)])
        value = read_value(owner, name)
        installed_changes.record_assigned_wrapper(value, target)
        if value is ABSENT or installed_changes.is_original_definition(value, target):
            return []
        self._add_value(target.module_name, name, value)
        return [Call(installed_changes.assign_attribute, target, value)]

    def _check_library_function(self, value: Any) -> None:
        is_function = type(value) in (types.FunctionType, types.BuiltinFunctionType)
        if is_function and UNPICKLING_FUNCTION.fullmatch(f"{value.__module__}:{value.__name__}"):
            self._add_user_classes()

    def _add_user_classes(self) -> None:
        """A file that a task unpickles may hold instances of any of the user's classes."""
        self._optional_roots += [
            GlobalPath(module_name, (name,))
            for module_name in ("__main__", *list_local_modules())
            for name, item in resolve_namespace(module_name).items()
            if issubclass(type(item), type) and item.__module__ == module_name
        ]

    def _read_namespace(self, namespace: dict[str, Any]) -> list[object]:
        self.namespaces.append(namespace)
        names = sorted(filter(_SYSTEM_NAME.fullmatch, namespace))
        items: list[object] = []
        own_names = [name for name in namespace if name not in names]
        # Some of the assignments may be in progress until the next round.
        self._pending_items.append(Call(set_name_order, self._get_reference(namespace), own_names))
        for name in own_names:
            names.append(name)
            items += self._read_global(namespace, name, is_optional=True)
            items += self._read_names(namespace, (name,), True)
        return [*items, Call(remove_other_names, self._get_reference(namespace), names)]

    def _read_global(
        self, namespace: dict[str, Any], name: str, is_optional: bool = False
    ) -> list[object]:
        if (assignment := self._assignments.get((id(namespace), name))) is not None:
            return [assignment] if assignment.is_pending else []
        self.lookups.append((namespace, name))
        value = namespace.get(name, ABSENT)
        module_name = get_registered_name(namespace)
        is_local = get_module_kind(module_name) is ModuleKind.LOCAL
        if name == "__builtins__" or (is_local and name in ("__file__", "__path__", "__spec__")):
            return []
        reference = self._get_reference(namespace)
        imported_name = get_registered_name(get_namespace(value))
        if setups.deferred and (key := _find_deferred_key(value, (module_name or "", name))):
            value = self._refer_to_deferred_value(key)
        elif (key := setups.get_key(value, (module_name or "", name))) is not None:
            value = self._refer_to_setup_value(key)
        elif is_optional and get_module_kind(imported_name) is ModuleKind.INSTALLED:
            value = Call(resolve_optional_import, imported_name)
        elif is_optional and callable(value) and is_installed(value):
            value = Call(resolve_optional_import, f"{value.__module__}:{value.__qualname__}")
        elif imported_name:
            self._add_root(imported_name)
            value = Call(importlib.import_module, imported_name)
        else:
            self._add_value(module_name, name, value)
            if type(value) is decimal.Context:
                self._read_decimal_context(value)
            if module_name and get_module_kind(module_name) in USER_KINDS:
                self.global_values[module_name, name] = value
                value = self.placeholders.get((module_name, name), value)
            value = self._search.replacements.get(id(value), value) if self._search else value
        assignment = self._assignments[id(namespace), name] = Assignment(reference, name, value)
        return [assignment]

    def _read_decimal_context(self, context: decimal.Context) -> None:
        """The copy of the client's current context becomes the task's current one."""
        self.fingerprints.append(lambda: decimal.getcontext() is context)
        if decimal.getcontext() is context:
            target = installed_changes.Target(*DECIMAL_CONTEXT_PATH)
            self._pending_items.append(Call(installed_changes.assign_temporarily, target, context))

    def _refer_to_setup_value(self, key: tuple[str, str]) -> Call:
        self._add_root(key[0])
        self.setup_keys[key] = None
        return Call(resolve_setup_value, *key)

    def _refer_to_deferred_value(self, key: tuple[str, str]) -> Call:
        _, monitor, roots = setups.deferred[key]
        if monitor and not monitor.is_unchanged():
            raise SerializationError(
                f"{key[1]} has changed since the definition of the setup function with "
                "in_client=False that changes it too; keep the client's values in another global"
            )
        if key not in self.deferred_keys:
            self.deferred_keys[key] = None
            self.fingerprints += [monitor.is_unchanged] if monitor else []
            self._optional_roots += roots
            self._add_root(key[0])
        return Call(resolve_deferred_value, *key)

    def _add_value(self, owner_name: str | None, name: str, value: object) -> None:
        self.values.append(value)
        if self._search is not None:
            self._search.search_value(value, f"{owner_name}.{name}" if owner_name else name)
        else:
            require_portable_type(value)  # The pickler would copy a `numpy.memmap` by itself.

    def _get_reference(self, namespace: dict[str, Any]) -> Call:
        if id(namespace) not in self._namespace_references:
            module_name = get_registered_name(namespace)
            names = {name: namespace.get(name) for name in ("__name__", "__package__")}
            reference = Call(resolve_namespace, module_name) if module_name else Call(dict, names)
            self._namespace_references[id(namespace)] = reference
            self._add_root(module_name or "")
        return self._namespace_references[id(namespace)]

    def _reduce_module(self, module: types.ModuleType) -> Any:
        namespace = get_namespace(module)
        if (name := get_registered_name(namespace)) is not None:
            self._optional_roots.append(GlobalPath(name))
            if get_module_kind(name) is ModuleKind.LOCAL:
                self.output_roots[GlobalPath(name)] = None
            return importlib.import_module, (name,)
        self._namespace_references.setdefault(id(namespace), Call(vars, module))
        state = {name: item for name, item in namespace.items() if not _SYSTEM_NAME.fullmatch(name)}
        return types.ModuleType, (module.__name__,), state

    def _read_function_globals(self, function: types.FunctionType) -> list[object]:
        module_name = get_registered_name(function.__globals__)
        if get_module_kind(module_name) is ModuleKind.INSTALLED:
            return []
        code_paths = scan_function(function, module_name or "")
        self._add_quoted_names(module_name or "", code_paths.quoted_names)
        self._add_annotation_names(function)
        # An instance's `__setstate__` may call this function before its later globals have loaded.
        return sorted(self._read_code(code_paths, function.__globals__), key=_may_hold_instances)

    def _read_own_name(self, value: object) -> list[object]:
        """A function must be the one of its name, or a task could not pickle it."""
        name = get_global_name(value)
        if name is None or get_module_kind(name[0]) not in USER_KINDS:
            return []
        if "." in name[1]:
            self._add_root(GlobalPath(name[0], (name[1].partition(".")[0],)))
            return []
        used_ids, self.used_ids = self.used_ids, set()  # No code names it here.
        items = self._read_path(GlobalPath(name[0], name[1:]), id(value) not in self._called_ids)
        self.used_ids = used_ids
        return items

    def _add_annotation_names(self, definition: Any) -> None:
        """`typing.get_type_hints` evaluates text in the module's namespace."""
        for annotation in get_annotations(definition).values():
            text = (
                annotation.__forward_arg__ if type(annotation) is typing.ForwardRef else annotation
            )
            self._add_quoted_names(
                definition.__module__, IDENTIFIER.findall(text) if type(text) is str else ()
            )

    def _add_quoted_names(self, module_name: str, names: Iterable[str]) -> None:
        if get_module_kind(module_name) in USER_KINDS:
            namespace = resolve_namespace(module_name)
            self._optional_roots += [
                GlobalPath(module_name, (name,)) for name in names if name in namespace
            ]
