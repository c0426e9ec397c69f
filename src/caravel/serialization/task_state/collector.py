"""Pickles a function with every global and class attribute that it can reach.

One pickle holds them all, so aliases survive. Loading it assigns them. See journal/live-state.md.
"""

import abc
import collections
import functools
import importlib
import itertools
import operator
import pkgutil
import re
import sys
import types
import typing
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.annotations import get_annotations
from caravel.serialization.classes import (
    copy_class,
    describe_class_layout,
    has_base_class,
    register_class,
)
from caravel.serialization.context.accessors import list_accessors
from caravel.serialization.modules.code_paths import (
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
from caravel.serialization.pickler import is_class_pickled_by_value, reduce_class_definition
from caravel.serialization.reducers import (
    CACHED_FUNCTION_TYPE,
    SINGLE_DISPATCH_CODE,
    get_global_name,
    is_installed,
    reduce_empty_cache,
    reduce_single_dispatch,
)
from caravel.serialization.task_state import class_state, installed_changes
from caravel.serialization.task_state.frozen_globals import require_unchanged_globals
from caravel.serialization.task_state.live_state import (
    ABSENT,
    assign_global,
    get_class_namespace,
    read_value,
    remove_other_names,
    resolve_namespace,
    resolve_setup_value,
)
from caravel.serialization.task_state.references import (
    ReferenceCollector,
    Root,
    is_plain_class,
    reduce_proxy,
    reduce_wrapper,
    unwrap_function,
)
from caravel.serialization.task_state.resource_search import (
    FUNCTION_PATH,
    ResourceSearch,
    find_pickling_error,
    require_portable_type,
)
from caravel.serialization.task_state.resources import (
    UnavailableValue,
    refuse_resource,
    resolve_optional_import,
)
from caravel.serialization.task_state.state_reducers import (
    Call,
    create_filled_cache,
    fill_cache,
    find_state_reducer,
    list_cache_entries,
    reduce_function,
    reduce_instance,
)

# The import system, `warnings`, pytest and IPython bind these.
_SYSTEM_NAME = re.compile(
    r"__(\w*annotat\w+|builtins?|cached|loader|name|package|path|spec|warningregistry)__"
    r"|@.*|_+|_i*\d*|_[iod]h|In|Out|exit|quit|get_ipython"
)
_TYPE_PARAMETER_CLASSES = typing.TypeVar, typing.ParamSpec, typing.TypeVarTuple
_TYPE_PARAMETER_OPTIONS = "bound", "covariant", "contravariant"
_UNPICKLING_FUNCTION = re.compile(r"(_pickle|dill|joblib|torch)[\w.]*:loads?|hydra.*:instantiate")


class _Deferred:
    """Pickles as the result of `reduce`, which is called when the pickler gets here."""

    def __init__(self, reduce: Callable[[], Any]) -> None:
        self.reduce = reduce


def _is_user_root(root: Root) -> bool:
    name = root.module_name if isinstance(root, GlobalPath) else root
    return isinstance(name, type) or root == ANY_MODULE or get_module_kind(name) in USER_KINDS


def _reduce_type_parameter(value: Any) -> Any:
    """Pickle would name it, and cloudpickle would add a random ID."""
    options = {name: getattr(value, f"__{name}__", None) for name in _TYPE_PARAMETER_OPTIONS}
    cls: Any = type(value)
    constructor = functools.partial(cls, **{k: v for k, v in options.items() if v})
    return constructor, (value.__name__, *getattr(value, "__constraints__", ()))


def _describe_class_error(cls: type, user_attributes: dict[str, Any]) -> str | None:
    """Return a message if a framework has given `cls` state that cannot be pickled."""
    _, _, (content, _), *_ = reduce_class_definition(cls)
    reasons = (
        f"{name}: {error}"
        for name, value in content.items()
        if name not in user_attributes
        and not class_state.get_plain_function(value)
        and (error := find_pickling_error(value))
    )
    reason = "it is a msgspec.Struct" if _is_msgspec_struct(cls) else next(reasons, None)
    return reason and (
        f"the class {cls.__module__}.{cls.__qualname__} cannot be sent to workers ({reason}); "
        "define it in a local module, and import that module in a caravel.setup function"
    )


def _is_msgspec_struct(cls: type) -> bool:
    """Its metaclass derives hidden state from the class body, which a copy does not run."""
    return has_base_class(type(cls), frozenset({("msgspec", "StructMeta")}))


class StateCollector(ReferenceCollector):
    def __init__(
        self, other_roots: Iterable[Root], search: ResourceSearch | None, is_shallow: bool = False
    ) -> None:
        """With `search`, the objects that cannot be pickled are replaced.

        If `is_shallow`, most globals load after their functions, which bounds the recursion.
        """
        super().__init__()
        self.values: list[object] = []  # With `lookups` and `namespaces`, all that was read.
        self.namespaces: list[dict[str, Any]] = []
        self.fingerprints: list[Callable[[], object]] = []  # They read all other state.
        self.output_roots: dict[Root, None] = {}  # The code that the function may return.
        self.sources: dict[str, ModuleSource] = {}
        self.unimported_names: dict[str, None] = {}  # Local modules that a call may import.
        self.module_names: dict[str, None] = {}  # The modules that it uses, of any kind.
        self.submodule_names: dict[str, None] = {}  # See `StoredFunction`.
        self.code_paths: dict[CodePaths, None] = {}
        self._search = search
        self._is_shallow = is_shallow
        self._is_complete = False
        # The classes that are being pickled, with the methods whose globals must wait for them.
        self._open_classes: list[tuple[type, list[types.FunctionType]]] = []
        self._pending_roots = collections.deque[Root]()
        self._pending_items: list[object] = []
        self._optional_roots = list(other_roots)
        self.output_roots |= dict.fromkeys(filter(_is_user_root, self._optional_roots))
        self._assigned_names: set[tuple[int, str]] = set()
        self._namespace_references: dict[int, Call] = {}
        self._called_ids: set[int] = set()

    def build_payload(self, function: object) -> object:
        """Return the object to pickle. `instances` and `generators` are complete when it ends."""
        self.values.append(function)
        self._called_ids.add(id(function))
        self.lookups.append((vars(setups), "version"))
        self._optional_roots += itertools.chain.from_iterable(setups.callback_roots.values())
        # No worker runs the user's `register_dataarray_accessor`.
        accessors = list_accessors({*SCRIPT_NAMES, *list_local_modules()} - setups.module_names)
        self._pending_items += [Call(setattr, *item) for item in accessors]
        if self._search is not None:
            self._search.search_value(function, FUNCTION_PATH)
        for target in installed_changes.list_targets():
            self._pending_items += self._read_target(target)
        self.fingerprints += installed_changes.list_version_getters()
        remainder = _Deferred(lambda: (list, (), None, self._iterate_rounds()))
        instances = _Deferred(lambda: (list, (list(self.instances.values()),)))
        return [function, remainder, instances, self.generators]

    def _iterate_rounds(self) -> Iterator[_Deferred]:
        """Each round pickles the roots that the previous one has found."""
        while not self._is_complete:
            yield _Deferred(self._reduce_remainder)

    def _add_root(self, root: Root) -> None:
        if root not in self.roots:
            self.roots[root] = None
            self._pending_roots.append(root)

    def _reduce_remainder(self) -> Any:
        if is_idle := not (self._pending_roots or self._pending_items):
            if self._search is not None:
                self._search.is_optional = True
            for root in (*self._optional_roots, *self._list_subclasses()):
                self._add_root(root)
            self._optional_roots.clear()
        items, self._pending_items = self._pending_items, []
        while self._pending_roots:
            root = self._pending_roots.popleft()
            if isinstance(root, GlobalPath):
                items += self._read_path(root)
            elif isinstance(root, str):
                self._add_module(root)
            else:
                items.append(root)
        self._is_complete = is_idle and not (items or self._pending_items or self._optional_roots)
        return len, (items,)

    def _list_subclasses(self) -> list[type]:
        if not any("__subclasses__" in item.names for item in self.code_paths):
            return []
        classes = [root for root in self.output_roots if isinstance(root, type)]
        return list(itertools.chain.from_iterable(map(type.__subclasses__, classes)))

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
            if type(module) is not types.ModuleType and _is_user_root(type(module).__module__):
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
        if not code_paths.names.isdisjoint(("Unpickler", "allow_pickle", "read_pickle")):
            self._add_user_classes()
        for name in code_paths.imported_names:
            self._add_root(name)
        for path, is_value in code_paths.paths.items():
            if not path.module_name:
                items += self._read_names(namespace, path.names, is_value)
            elif path.names:
                items += self._read_path(path, is_value)
            else:
                self._optional_roots.append(path)
        self.output_roots |= dict.fromkeys(filter(_is_user_root, code_paths.closure_paths))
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
        elif not is_value:
            self._called_ids.add(id(value))
        elif (
            callable(value) and get_module_kind(get_registered_name(namespace)) is ModuleKind.LOCAL
        ):
            self.output_roots[GlobalPath(namespace["__name__"], names[:1])] = None
        return items

    def _read_installed_path(self, module_name: str, names: tuple[str, ...]) -> list[object]:
        """`import scipy.ndimage` binds only `scipy`. A function that the user replaced travels."""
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

    def _read_target(self, target: installed_changes.Target) -> list[object]:
        """Return the assignments that repeat a change to an installed package."""
        owner, name = target.resolve_owner(), target.names[-1]
        if name == ANY_ITEM and type(owner) in (list, set):
            return self._read_target(target._replace(names=target.names[:-1]))
        if name == ANY_ITEM and isinstance(owner, dict):
            self.namespaces.append(owner)
            items = installed_changes.select_items(owner, target)
            items = [item for item in items if not find_pickling_error(item)]
            self.values += items
            return [Call(installed_changes.assign_items, target, items)]
        if name == ANY_ITEM or owner is ABSENT:
            return []
        if isinstance(owner, dict | type):
            namespace = owner if isinstance(owner, dict) else get_class_namespace(owner)
            self.lookups.append((namespace, name))
        else:
            self.fingerprints.append(lambda: [read_value(owner, name)])
        value = read_value(owner, name)
        if value is ABSENT or installed_changes.is_original_definition(value, target):
            return []
        self._add_value(target.module_name, name, value)
        return [Call(installed_changes.assign_attribute, target, value)]

    def _check_library_function(self, value: Any) -> None:
        is_function = type(value) in (types.FunctionType, types.BuiltinFunctionType)
        if is_function and _UNPICKLING_FUNCTION.fullmatch(f"{value.__module__}:{value.__name__}"):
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
        for name in [name for name in namespace if name not in names]:
            names.append(name)
            items += self._read_global(namespace, name, is_optional=True)
            items += self._read_names(namespace, (name,), True)
        return [*items, Call(remove_other_names, self._get_reference(namespace), names)]

    def _read_global(
        self, namespace: dict[str, Any], name: str, is_optional: bool = False
    ) -> list[object]:
        if (id(namespace), name) in self._assigned_names:
            return []
        self._assigned_names.add((id(namespace), name))
        self.lookups.append((namespace, name))
        value = namespace.get(name, ABSENT)
        module_name = get_registered_name(namespace)
        is_local = get_module_kind(module_name) is ModuleKind.LOCAL
        if name == "__builtins__" or (is_local and name in ("__file__", "__path__", "__spec__")):
            return []
        reference = self._get_reference(namespace)
        imported_name = get_registered_name(get_namespace(value))
        if (key := setups.get_key(value, (module_name or "", name))) is not None:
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
            value = self._search.replacements.get(id(value), value) if self._search else value
        return [Call(assign_global, reference, name, value)]

    def _refer_to_setup_value(self, key: tuple[str, str]) -> Call:
        self._add_root(key[0])
        return Call(resolve_setup_value, *key)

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

    def _reduce_user_function(self, function: types.FunctionType) -> Any:
        items = self._read_own_name(function)
        if function.__code__ is SINGLE_DISPATCH_CODE:
            self._pending_items += items
            return reduce_single_dispatch(function)
        cls, methods = self._open_classes[-1] if self._open_classes else (None, [])
        if cls and function.__qualname__.startswith(f"{cls.__qualname__}."):
            methods.append(function)
        else:
            items += self._read_function_globals(function)
        if self._is_shallow:
            self._pending_items += items
            items = []
        return reduce_function(function, self._get_reference(function.__globals__), items)

    def _read_function_globals(self, function: types.FunctionType) -> list[object]:
        module_name = get_registered_name(function.__globals__)
        if get_module_kind(module_name) is ModuleKind.INSTALLED:
            return []
        code_paths = scan_function(function, module_name or "")
        self._add_quoted_names(module_name or "", code_paths.quoted_names)
        self._add_annotation_names(function)
        return self._read_code(code_paths, function.__globals__)

    def _close_class(self) -> Any:
        """The globals of methods may hold instances, which need the complete class to load."""
        _, methods = self._open_classes.pop()
        items: list[object] = []
        for method in methods:
            # Unpickling calls special methods, so their globals cannot wait.
            may_wait = self._is_shallow and not method.__name__.startswith("__")
            (self._pending_items if may_wait else items).extend(self._read_function_globals(method))
        return len, (items,)

    def _read_own_name(self, value: object) -> list[object]:
        """A function must be the one of its name, or a task could not pickle it."""
        name = get_global_name(value)
        if name is None or get_module_kind(name[0]) not in USER_KINDS:
            return []
        if "." in name[1]:
            self._add_root(GlobalPath(name[0], (name[1].partition(".")[0],)))
            return []
        return self._read_path(GlobalPath(name[0], name[1:]), id(value) not in self._called_ids)

    def _reduce_class(self, cls: type) -> Any:
        is_copied = is_class_pickled_by_value(cls)
        if not is_copied and get_module_kind(cls.__module__) is not ModuleKind.LOCAL:
            return super()._reduce_class(cls)
        attributes = class_state.select_attributes(cls)
        may_fail = is_copied and (self._search or _is_msgspec_struct(cls))
        if may_fail and (message := _describe_class_error(cls, attributes)):
            if self._search is None or cls in self.roots:
                raise SerializationError(message)
            return refuse_resource, (message,)
        self.roots[cls] = self.output_roots[cls] = None
        self.namespaces.append(get_class_namespace(cls))
        for name, value in attributes.items():
            self._add_value(cls.__qualname__, name, value)
        if isinstance(cls, abc.ABCMeta):
            self.fingerprints.append(abc.get_cache_token)
            for subclass in class_state.list_virtual_subclasses(cls):
                self._pending_items.append(Call(abc.ABCMeta.register, cls, subclass))
        members = class_state.collect_member_attributes(cls)
        self.values += [getattr(cls, name) for name in members]
        names = sorted(
            name
            for name, value in vars(cls).items()
            if not name.startswith("__") or class_state.get_plain_function(value)
        )
        arguments: Any = None
        definition = defaults = None
        if is_copied:
            constructor, arguments, content, _, _, set_content = reduce_class_definition(cls)
            arguments = register_class(cls), constructor, arguments
            definition = set_content, content
            self._pending_items += self._read_own_name(cls)
            self._add_annotation_names(cls)
        else:
            user_classes = [
                item for item in (*cls.__bases__, type(cls)) if _is_user_root(item.__module__)
            ]
            for root in (cls.__module__, *user_classes):
                self._add_root(root)  # type: ignore[arg-type]
            self._read_class_body(cls)
            defaults = class_state.collect_defaults(cls, attributes)
            arguments = cls.__module__, cls.__qualname__, describe_class_layout(cls)
        resolve_class = copy_class if is_copied else class_state.resolve_module_class
        content = attributes, names, members, definition, defaults
        self._open_classes.append((cls, []))
        state = Call(class_state.set_class_state, cls, content), _Deferred(self._close_class)
        return resolve_class, arguments, state, None, None, class_state.ignore_state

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

    def _read_class_body(self, cls: type) -> None:
        """A framework's attributes may hold the user's functions, such as default factories."""
        source = get_source(cls.__module__)
        if source and (code_paths := source.code_paths.nested_paths.get(cls.__name__)):
            self._pending_items += self._read_code(code_paths, {})

    def _reduce_generator(self, generator: object) -> Any:
        self.generators.append((len(self.generators), generator))
        return NotImplemented

    def _reduce_instance(self, value: Any) -> Any:
        """A singleton's `__reduce__` may return its name, which an empty module lacks."""
        cls = type(value)
        if _is_msgspec_struct(cls) and is_class_pickled_by_value(cls):
            raise SerializationError(_describe_class_error(cls, {}))
        reduce_code = getattr(cls.__reduce__, "__code__", None)
        if reduce_code and cls.__dictoffset__ and type(name := value.__reduce__()) is str:
            self._add_root(GlobalPath(cls.__module__, (name,)))
            self.output_roots[GlobalPath(cls.__module__, (name,))] = None
            return reduce_instance(value)
        return super()._reduce_instance(value)

    def _should_bypass_hooks(self, cls: type) -> bool:
        return is_plain_class(cls)

    def reduce_value(self, value: Any) -> Any:
        if type(value) is _Deferred:
            return value.reduce()
        if (key := setups.get_key(value)) is not None:
            return self._refer_to_setup_value(key).reduction
        if type(value) is UnavailableValue:  # A task binds further tasks.
            return refuse_resource, (object.__getattribute__(value, "message"),)
        if value is sys.stdout or value is sys.stderr:
            return pkgutil.resolve_name, ("sys:stdout" if value is sys.stdout else "sys:stderr",)
        if self._search is None:
            require_portable_type(value)
        elif (replacement := self._search.replacements.get(id(value))) is not None:
            return operator.getitem, ([replacement], 0)  # Globals refer to that `Call` directly.
        return super().reduce_value(value)

    def _reduce_library_object(self, value: Any) -> Any:
        cls: Any = type(value)
        if (reducer := find_state_reducer(cls)) is not None:
            return reducer(value)
        if cls.__name__ == "CPUDispatcher":
            require_unchanged_globals(value)
        if (
            cls in _TYPE_PARAMETER_CLASSES
            and get_module_kind(value.__module__) is not ModuleKind.INSTALLED
        ):
            return _reduce_type_parameter(value)
        name = get_global_name(value) if callable(value) else None
        if name is not None and get_module_kind(name[0]) not in USER_KINDS:
            return NotImplemented
        if name is not None:
            self._pending_items += self._read_own_name(value)
        if cls is CACHED_FUNCTION_TYPE:
            return self._reduce_cached_function(value)
        if hasattr(cls, "reduce_by_value"):
            return value.reduce_by_value()
        if (reduction := reduce_wrapper(value)) is not NotImplemented:
            return reduction
        if name is not None and (function := unwrap_function(value)):
            # The wrapper may pickle as its name. The function under it still reads globals.
            self._pending_items += self._read_code(scan_function(function, name[0]), {})
        return reduce_proxy(value)

    def _reduce_cached_function(self, function: Any) -> Any:
        unlisted_ids = self._search.unlisted_ids if self._search else ()
        entries = [item for item in list_cache_entries(function) if id(item[2]) not in unlisted_ids]
        self.values += [result for _, _, result in entries]
        arguments = function.__wrapped__, function.cache_parameters()
        if not entries:
            return reduce_empty_cache(function)
        return create_filled_cache, arguments, entries, None, None, fill_cache
