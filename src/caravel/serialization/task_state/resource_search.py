"""Finds the objects in a function's state that cannot be pickled, and their paths."""

import functools
import pkgutil
import sys
import types
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.serialization.canonical import SCALAR_TYPES
from caravel.serialization.modules.locations import (
    ModuleKind,
    get_module_kind,
    get_namespace,
    list_local_modules,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.pickler import CodePickler
from caravel.serialization.reducers import is_installed
from caravel.serialization.task_state.live_state import (
    replaced_functions,
    resolve_namespace,
    resolve_original,
)
from caravel.serialization.task_state.references import ReferenceCollector, reduce_wrapper
from caravel.serialization.task_state.resources import (
    Resource,
    Step,
    describe_resource,
    list_children,
    resolve_resource,
)
from caravel.serialization.task_state.state_reducers import Call, find_state_reducer

# Copies of these would pickle, but lose their connection, their file or their mapped classes.
_PROCESS_BOUND_PREFIXES = ("sqlalchemy.", "botocore.client.", "boto3.", "numpy.memmap")

_Binding = tuple[Any, str | None, str]  # An owner, the name of its module, and a name in it.


def require_portable_type(value: object) -> None:
    cls = type(value)
    is_listed = f"{cls.__module__}.{cls.__name__}".startswith(_PROCESS_BOUND_PREFIXES)
    if is_listed and not issubclass(cls, type | tuple | int | str):
        raise TypeError("it belongs to its process")


class _TrialCollector(ReferenceCollector):
    def _reduce_library_object(self, value: object) -> Any:
        reduction = (find_state_reducer(type(value)) or reduce_wrapper)(value)
        return super()._reduce_library_object(value) if reduction is NotImplemented else reduction


class ResourceSearch:
    def __init__(self, lazy_names: frozenset[str] = frozenset()) -> None:
        """Tasks create the resources of `lazy_names` on first use."""
        self.replacements: dict[int, Call] = {}  # By the `id` of the object.
        self.resources: list[tuple[Resource, object]] = []
        self.module_names: dict[str, None] = {}  # Workers find the equivalents in these.
        self.is_optional = False  # If so, the task may never use the values from here on.
        self.missing_resources: list[tuple[Resource, Exception]] = []  # No worker can have these.
        self._lazy_names = lazy_names
        self._visited_objects: dict[int, object] = {}

    @functools.cached_property
    def _module_bindings(self) -> dict[int, tuple[str, str]]:
        """By `id`, the module that first bound each global of the local modules, and its name."""
        return {
            id(value): (module_name, name)
            for module_name in reversed(list_local_modules())
            for name, value in resolve_namespace(module_name).items()
        }

    def search_value(
        self, value: Any, binding: _Binding | None, steps: tuple[Step, ...] = ()
    ) -> None:
        cls = type(value)
        if cls in SCALAR_TYPES or issubclass(cls, type | types.ModuleType):
            return
        if setups.get_key(value) is not None:
            return
        if id(value) in self._visited_objects or (callable(value) and is_installed(value)):
            return
        self._visited_objects[id(value)] = value
        if (name := self._module_bindings.get(id(value))) is not None:
            binding, steps = (Call(resolve_namespace, name[0]), *name), ()
        is_in_module = binding is not None and get_module_kind(binding[1]) is ModuleKind.LOCAL
        # A script's list of nodes is one resource, and not one for each node.
        children = None if self.is_optional and not is_in_module else list_children(value)
        if children is not None:
            for step, child in children:
                self.search_value(child, binding, (*steps, step))
        elif (error := find_pickling_error(value, is_in_module)) is not None:
            self._add_resource(value, binding, steps, error)

    def _add_resource(
        self, value: object, binding: _Binding | None, steps: tuple[Step, ...], error: Exception
    ) -> None:
        module_name = type(value).__module__
        for name in (module_name.partition(".")[0], module_name):
            for key, item in get_namespace(sys.modules.get(name)).items():
                if item is value and get_module_kind(name) is ModuleKind.INSTALLED:
                    self.replacements[id(value)] = Call(pkgutil.resolve_name, f"{name}:{key}")
                    return
        if binding is None:
            return
        owner, owner_name, name = binding
        if get_module_kind(owner_name) is not ModuleKind.LOCAL and (patch := _find_patch(value)):
            replaced_functions[patch] = value
            self.replacements[id(value)] = Call(resolve_original, *patch)
            return
        owner_name = owner.__qualname__ if isinstance(owner, type) else owner_name
        texts = [f".{key}" if kind == "attribute" else f"[{key!r:.80}]" for kind, key in steps]
        path = ".".join(filter(None, (owner_name, name))) + "".join(texts)
        message = (
            f"{path}: {error}"
            if isinstance(error, GraphError)
            else f"{path} is a {type(value).__name__} that cannot be sent to workers ({error}), "
            "and no module's top level creates an equal one there; create it inside the task, "
            "from settings that are plain values"
        )
        resource = Resource(owner, name, steps, describe_resource(value), message)
        self.resources.append((resource, value))
        self.replacements[id(value)] = Call(resolve_resource, resource, self._lazy_names)
        if get_module_kind(binding[1]) is ModuleKind.LOCAL:
            self.module_names[str(binding[1])] = None
        elif not self.is_optional and all(kind != "call" for kind, _ in steps[-1:]):
            self.missing_resources.append((resource, error))


def _find_patch(value: Any) -> tuple[str, str] | None:
    """Return the module and name of a native function that the user's code has replaced there."""
    if type(value).__name__ not in ("builtin_function_or_method", "ufunc"):
        return None
    module_name = getattr(value, "__module__", None) or ""
    namespace = get_namespace(sys.modules.get(module_name))
    is_replaced = namespace.get(value.__name__, value) is not value
    return (module_name, value.__name__) if is_replaced else None


def find_pickling_error(value: object, is_in_module: bool) -> Exception | None:
    try:
        if is_in_module:
            require_portable_type(value)
        CodePickler(lambda _: None, _TrialCollector(), lambda _: None).dump(value)
    except Exception as error:
        return error
    return None
