"""Finds the objects in a function's state that cannot be pickled, and their paths."""

import contextlib
import functools
import pkgutil
import re
import sys
import threading
import types
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.serialization.finalization.finalizers import has_refused_finalizer
from caravel.serialization.modules.locations import (
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    get_namespace,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.pickler import CodePickler, Dependency
from caravel.serialization.pickling.reducers import CACHED_FUNCTION_TYPE, is_installed
from caravel.serialization.resource_types.table import (
    find_type_name,
    get_resource_type,
    is_stateful_type,
)
from caravel.serialization.task_state.live_state import replaced_functions, resolve_original
from caravel.serialization.task_state.references import ReferenceCollector, reduce_wrapper
from caravel.serialization.task_state.resources import (
    LazyResource,
    UnavailableValue,
    rebuild_resource,
    refuse_resource,
    unwrap_resource,
)
from caravel.serialization.task_state.state_reducers import (
    Call,
    find_state_reducer,
    has_default_pickling,
    list_cache_entries,
)

FUNCTION_PATH = "function"
_NATIVE_FUNCTION_TYPE_NAMES = frozenset(
    {"builtin_function_or_method", "ufunc", "_ArrayFunctionDispatcher"}
    | {"cython_function_or_method", "fused_cython_function"}
)
_REMEDY = "create it inside the task, or in a function with @caravel.setup"
_ADDRESS = re.compile(r" at 0x\w+")  # It would differ between equal programs.
_ATTRIBUTE_NAMES: dict[type, tuple[str, ...]] = {
    types.FunctionType: ("__closure__", "__defaults__", "__kwdefaults__"),
    types.CellType: ("cell_contents",),
    types.MethodType: ("__self__", "__func__"),
    functools.partial: ("func", "args", "keywords"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    types.SimpleNamespace: (),
    threading.local: (),
}


def _is_resource(value: object) -> bool:
    """Some resources would pickle, but lose their connection or their file."""
    cls: type = type(value)
    if (type_name := find_type_name(cls)) is not None:
        is_stream = value is sys.stdout or value is sys.stderr  # A task has its own.
        return not (is_stream or get_resource_type(type_name).is_copied(value))
    return cls is LazyResource or is_stateful_type(cls)


def require_portable_type(value: object) -> None:
    if _is_resource(value):
        raise TypeError("it belongs to its process")


class _TrialCollector(ReferenceCollector):
    def __init__(self, check_value: Callable[[object], object]) -> None:
        super().__init__()
        self._check_value = check_value

    def reduce_value(self, value: Any) -> Any:
        if type(value) is UnavailableValue or self._check_value(value):
            return tuple, ()
        return super().reduce_value(value)

    def _reduce_library_object(self, value: object) -> Any:
        reduction = (find_state_reducer(type(value)) or reduce_wrapper)(value)
        return super()._reduce_library_object(value) if reduction is NotImplemented else reduction


class ResourceSearch:
    def __init__(self) -> None:
        self.replacements: dict[int, Call] = {}  # By the `id` of the object.
        self.resources: list[object] = []  # The replaced objects.
        self.settings: list[object] = []  # Those of the resources that workers rebuild.
        # Of unlisted types. If one is the result of a cached function, a task calls that again.
        self.unlisted_ids: set[int] = set()
        self.is_optional = False  # If so, the task may never use the values from here on.
        self.has_refused_nodes = False  # Whether a replaced object is a node, or holds one.
        self._visited_objects: dict[int, object] = {}

    def search_value(self, value: Any, path: str) -> None:
        """`path` is the expression that gives `value`, for error messages."""
        cls = type(value)
        if cls in SCALAR_TYPES or issubclass(cls, type | types.ModuleType | UnavailableValue):
            return
        if setups.get_key(value) is not None:
            return
        if id(value) in self._visited_objects or (callable(value) and is_installed(value)):
            return
        self._visited_objects[id(value)] = value
        if change := setups.describe_resource_change(value):
            # Rebuilding it would send the credentials that the setup function keeps out of the run.
            reason = f"the client changed it after the setup function that created it: {change}"
            self._refuse_value(value, path, reason, "make the change in that function")
        elif _is_resource(value):
            self._add_resource(value, path)
        elif self.is_optional and _has_node(value):  # One placeholder, and not one for each node.
            self._refuse_value(value, path, "it holds nodes, which only arguments may")
        elif not has_refused_finalizer(cls) and (children := _list_children(value)) is not None:
            for step, child in children:
                self.search_value(child, path + step)
        elif (error := self._find_error(value, path)) is not None:
            self._add_unlisted_value(value, path, error)

    def _find_error(self, value: object, path: str) -> Exception | None:
        """Return the error of pickling `value`, once the resources in it are replaced."""

        def is_replaced(item: object) -> bool:
            if _is_resource(item):
                self.search_value(item, path)
            return id(item) in self.replacements or setups.get_key(item) is not None

        return find_pickling_error(value, is_replaced)

    def _add_resource(self, value: object, path: str) -> None:
        cls: type = type(target := unwrap_resource(value))
        if (type_name := find_type_name(cls)) is None:
            return self._refuse_value(value, path, "its session cannot be rebuilt")
        try:
            settings = get_resource_type(type_name).read_settings(target)
        except Exception as error:
            return self._refuse_value(value, path, error)
        if (pickling_error := self._find_error(settings, path)) is not None:
            return self._refuse_value(value, path, pickling_error)
        self.resources.append(value)
        self.settings.append(settings)
        self.replacements[id(value)] = Call(rebuild_resource, type_name, settings, path)

    def _add_unlisted_value(self, value: object, path: str, error: Exception) -> None:
        module_name = type(value).__module__
        for name in (module_name.partition(".")[0], module_name):
            for key, item in get_namespace(sys.modules.get(name)).items():
                if item is value and get_module_kind(name) is ModuleKind.INSTALLED:
                    self.replacements[id(value)] = Call(pkgutil.resolve_name, f"{name}:{key}")
                    return
        if patch := _find_patch(value):
            replaced_functions[patch] = value
            self.replacements[id(value)] = Call(resolve_original, *patch)
        elif isinstance(error, GraphError) and not self.is_optional:
            raise GraphError(f"{path}: {error}") from None
        elif path != FUNCTION_PATH:  # Every task uses its function.
            self.unlisted_ids.add(id(value))
            self._refuse_value(value, path, error)

    def _refuse_value(
        self, value: object, path: str, reason: object, remedy: str = _REMEDY
    ) -> None:
        self.has_refused_nodes |= isinstance(reason, GraphError) or _has_node(value)
        self.resources.append(value)
        self.replacements[id(value)] = Call(
            refuse_resource,
            f"{path} is a {type(value).__name__} that cannot be sent to workers "
            f"({_ADDRESS.sub('', str(reason))}); {remedy}",
        )


def _has_node(value: Any) -> bool:
    items = value.values() if type(value) is dict else value if type(value) in (list, tuple) else ()
    return any(issubclass(cls, Dependency) for cls in set(map(type, items)))


def _list_children(value: Any) -> list[tuple[str, object]] | None:
    """Return the parts of `value` with their expressions, or None if it is sent whole."""
    cls = type(value)
    if cls is CACHED_FUNCTION_TYPE:
        results = [("(...)", result) for _, _, result in list_cache_entries(value)]
        return [*results, ("", value.__wrapped__)]
    if issubclass(cls, dict):
        items = dict.items(value)
        return [(f"[{k!r:.80}]" if type(k) in SCALAR_TYPES else "[...]", v) for k, v in items]
    if cls is list or issubclass(cls, tuple):
        return [(f"[{index}]", item) for index, item in enumerate(value)]
    is_user_instance = get_module_kind(cls.__module__) in USER_KINDS and has_default_pickling(cls)
    if not (is_user_instance or cls in _ATTRIBUTE_NAMES or hasattr(cls, "reduce_by_value")):
        return None
    names = [*_ATTRIBUTE_NAMES.get(cls, ()), *getattr(cls, "__slots__", ())]
    children = []
    for name in (*names, *getattr(value, "__dict__", ())):
        with contextlib.suppress(Exception):  # A slot or a cell is empty.
            children.append((f".{name}", getattr(value, name)))
    return children


def _find_patch(value: Any) -> tuple[str, str] | None:
    """Return the module and name of a native function that the user's code has replaced there."""
    if type(value).__name__ not in _NATIVE_FUNCTION_TYPE_NAMES:
        return None
    module_name = getattr(value, "__module__", None) or ""
    namespace = get_namespace(sys.modules.get(module_name))
    is_replaced = namespace.get(value.__name__, value) is not value
    return (module_name, value.__name__) if is_replaced else None


def find_pickling_error(
    value: object, is_replaced: Callable[[object], object] = require_portable_type
) -> Exception | None:
    try:
        CodePickler(lambda _: None, _TrialCollector(is_replaced), lambda _: None).dump(value)
    except Exception as error:
        return error
    return None
