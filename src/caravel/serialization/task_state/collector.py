"""Pickles a function with every global and class attribute that it can reach.

One pickle holds them all, so aliases survive. Loading it assigns them. See docs/code-and-values.md.
"""

import abc
import contextlib
import itertools
import operator
import pkgutil
import sys
import types
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.protocol.identifiers import compute_digest
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context import library_options
from caravel.serialization.context.accessors import list_accessors
from caravel.serialization.context.library_options import local_callbacks
from caravel.serialization.modules.code_paths import GlobalPath, scan_function
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    list_local_modules,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.sources import get_source
from caravel.serialization.pickling.annotations import TYPE_PARAMETER_CLASSES, reduce_type_parameter
from caravel.serialization.pickling.function_values import sent_functions
from caravel.serialization.pickling.pickler import (
    is_class_pickled_by_value,
    reduce_class_definition,
)
from caravel.serialization.pickling.reducers import (
    CACHED_FUNCTION_TYPE,
    SINGLE_DISPATCH_CODE,
    collect_cache_attributes,
    get_global_name,
    reduce_empty_cache,
    reduce_single_dispatch,
)
from caravel.serialization.pickling.stable_reducers import set_attributes
from caravel.serialization.randomness.generators import compute_generator_key
from caravel.serialization.task_state import class_state, installed_changes
from caravel.serialization.task_state.class_refusals import describe_class_error, is_msgspec_struct
from caravel.serialization.task_state.constant_names import ConstantSet, name_constants
from caravel.serialization.task_state.constants import mark_task_capture, set_constants
from caravel.serialization.task_state.definition_order import (
    set_name_order,
    set_subclass_filter,
    set_subclass_order,
    sort_by_creation,
)
from caravel.serialization.task_state.global_reader import GlobalReader, is_user_root
from caravel.serialization.task_state.live_state import assign_global, get_class_namespace
from caravel.serialization.task_state.references import (
    Root,
    is_plain_class,
    reduce_proxy,
    reduce_wrapper,
    unwrap_function,
)
from caravel.serialization.task_state.resource_search import (
    FUNCTION_PATH,
    ResourceSearch,
    require_portable_type,
)
from caravel.serialization.task_state.resources import UnavailableValue, refuse_resource
from caravel.serialization.task_state.sentinels import resolve_sentinel
from caravel.serialization.task_state.setup_classes import list_changed_names
from caravel.serialization.task_state.snapshot import is_skipped_type
from caravel.serialization.task_state.state_reducers import (
    Call,
    create_filled_cache,
    fill_cache,
    find_state_reducer,
    list_cache_entries,
    reduce_function,
    reduce_instance,
)
from caravel.serialization.user_classes.class_structures import record_class_structure
from caravel.serialization.user_classes.classes import (
    copy_class,
    describe_class_layout,
    register_class,
)


class _Deferred:
    """Pickles as the result of `reduce`, which is called when the pickler gets here."""

    def __init__(self, reduce: Callable[[], Any]) -> None:
        self.reduce = reduce


class StateCollector(GlobalReader):
    def __init__(
        self, other_roots: Iterable[Root], search: ResourceSearch | None, is_shallow: bool = False
    ) -> None:
        """If `is_shallow`, most globals load after their functions, which bounds the recursion."""
        roots: list[Any] = list(other_roots)
        super().__init__([root for root in roots if type(root) is not ConstantSet], search)
        self._ancestor_constants = [root for root in roots if type(root) is ConstantSet]
        self._user_instances: dict[int, object] = {}
        self.constant_set: ConstantSet | None = None  # Set when the pickle ends.
        self._is_shallow = is_shallow
        self._is_complete = False
        self.task_ids: set[int] = set()  # Of the `Task` objects, if there are deferred globals.
        self.omitted_ids: Collection[int] = ()  # Those of them that are left out.
        self.class_scope = ""  # The `scope` of `copy_class`.
        self.generator_keys: list[int] = []  # The states of `generators` at this capture.
        self._started_classes: set[type] = set()
        # The classes that are being pickled, with the methods whose globals must wait for them.
        self._open_classes: list[tuple[type, list[types.FunctionType]]] = []

    def build_payload(self, function: object) -> object:
        """Return the object to pickle. `instances` and `generators` are complete when it ends."""
        self.values.append(function)
        if running_task.run_id is not None:
            self._pending_items.append(Call(mark_task_capture))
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
        self.lookups.append((local_callbacks, "functions"))
        if callbacks := local_callbacks["functions"]:
            self._add_value(None, "the callbacks of library options", callbacks)
            namespace = Call(pkgutil.resolve_name, f"{library_options.__name__}:local_callbacks")
            self._pending_items.append(Call(assign_global, namespace, "functions", callbacks))
        remainder = _Deferred(lambda: (list, (), None, self._iterate_rounds()))
        instances = _Deferred(lambda: (list, (list(self.instances.values()),)))
        return [function, remainder, instances, self.generators]

    def _iterate_rounds(self) -> Iterator[_Deferred]:
        """Each round pickles the roots that the previous one has found."""
        while not self._is_complete:
            yield _Deferred(self._reduce_remainder)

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
        if self._is_complete and (classes := self.list_searched_classes()):
            items.append(Call(set_subclass_order, sort_by_creation(classes)))
            items += [Call(set_subclass_filter, classes)] if setups.entries else []
            self.fingerprints.append(lambda: list(map(type.__subclasses__, classes)))
        if self._is_complete and (self._user_instances or self._ancestor_constants):
            instances = self._user_instances.values()
            constants, self.constant_set = name_constants(instances, self._ancestor_constants)
            items += [Call(set_constants, constants)] if constants else []
        return len, (items,)

    def compute_class_scope(self) -> str:
        """An executor's copy of a class must not have the subclasses of another function."""
        classes = filter(is_class_pickled_by_value, self.list_searched_classes())
        keys = [(register_class(cls), record_class_structure(cls)) for cls in classes]
        return compute_digest(repr(keys).encode()).hex() if keys else ""

    def _reduce_user_function(self, function: types.FunctionType) -> Any:
        sent_functions.add(function)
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

    def _close_class(self) -> Any:
        """The globals of methods may hold instances, which need the complete class to load."""
        _, methods = self._open_classes.pop()
        items: list[object] = []
        for method in methods:
            # Unpickling calls special methods, so their globals cannot wait.
            may_wait = self._is_shallow and not method.__name__.startswith("__")
            (self._pending_items if may_wait else items).extend(self._read_function_globals(method))
        return len, (items,)

    def _reduce_class(self, cls: type) -> Any:
        is_copied = is_class_pickled_by_value(cls)
        if not is_copied and get_module_kind(cls.__module__) is not ModuleKind.LOCAL:
            return super()._reduce_class(cls)
        attributes = class_state.select_attributes(cls)
        may_fail = is_copied and (self._search or is_msgspec_struct(cls))
        if may_fail and (message := describe_class_error(cls, attributes)):
            if self._search is None or cls in self.roots:
                raise SerializationError(message)
            return refuse_resource, (message,)
        self.roots[cls] = self.output_roots[cls] = None
        self.namespaces.append(get_class_namespace(cls))
        for name, value in attributes.items():
            self._add_value(cls.__qualname__, name, value)
            self.attribute_ids.add(id(value))
        if isinstance(cls, abc.ABCMeta):
            self.fingerprints.append(abc.get_cache_token)
            for subclass in class_state.list_virtual_subclasses(cls):
                self._pending_items.append(Call(abc.ABCMeta.register, cls, subclass))
        members = class_state.collect_member_attributes(cls)
        self.values += [getattr(cls, name) for name in members]
        names = [
            name
            for name, value in vars(cls).items()
            if not name.startswith("__") or class_state.get_plain_function(value)
        ]
        arguments: Any = None
        definition = defaults = None
        if is_copied:
            constructor, arguments, content, _, _, set_content = reduce_class_definition(cls)
            token, structure = register_class(cls), record_class_structure(cls)
            arguments = token, constructor, arguments, structure, self.class_scope
            definition = set_content, content
            self._pending_items += self._read_own_name(cls)
            self._add_annotation_names(cls)
        else:
            user_classes = [
                item for item in (*cls.__bases__, type(cls)) if is_user_root(item.__module__)
            ]
            for root in (cls.__module__, *user_classes):
                self._add_root(root)  # type: ignore[arg-type]
            self._read_class_body(cls)
            defaults = class_state.collect_defaults(cls, attributes)
            arguments = cls.__module__, cls.__qualname__, describe_class_layout(cls)
        resolve_class = copy_class if is_copied else class_state.resolve_module_class
        content = attributes, names, members, definition, defaults
        if (changed_names := list_changed_names(cls)) is not None:
            content += (changed_names,)
        self._open_classes.append((cls, []))
        self._started_classes.add(cls)
        state = (
            Call(class_state.set_class_state, cls, content),
            Call(set_name_order, cls, names),
            _Deferred(self._close_class),
        )
        return resolve_class, arguments, state, None, None, class_state.ignore_state

    def _read_class_body(self, cls: type) -> None:
        """A framework's attributes may hold the user's functions, such as default factories."""
        source = get_source(cls.__module__)
        if source and (code_paths := source.code_paths.nested_paths.get(cls.__name__)):
            self._pending_items += self._read_code(code_paths, {})

    def _reduce_generator(self, generator: object) -> Any:
        self.generators.append((len(self.generators), generator))
        self.generator_keys.append(compute_generator_key(generator, ""))
        return NotImplemented

    def _reduce_instance(self, value: Any) -> Any:
        """A singleton's `__reduce__` may return its name, which an empty module lacks."""
        cls = type(value)
        if is_msgspec_struct(cls) and is_class_pickled_by_value(cls):
            raise SerializationError(describe_class_error(cls, {}))
        if cls is not object and cls not in self._started_classes:
            # Its methods may reach this instance, which pickle would then fill twice.
            self._started_classes.add(cls)
            return operator.getitem, ([cls, value], 1)
        reduce_code = getattr(cls.__reduce__, "__code__", None)
        if reduce_code and cls.__dictoffset__ and type(name := value.__reduce__()) is str:
            self._add_root(GlobalPath(cls.__module__, (name,)))
            self.output_roots[GlobalPath(cls.__module__, (name,))] = None
            return reduce_instance(value)
        reduction = super()._reduce_instance(value)
        if reduction is NotImplemented or reduction[0] is not resolve_sentinel:
            self._user_instances[id(value)] = value
        return reduction

    def _should_bypass_hooks(self, cls: type) -> bool:
        return is_plain_class(cls)

    def reduce_value(self, value: Any) -> Any:
        if type(value) is _Deferred:
            return value.reduce()
        if setups.deferred and hasattr(type(value), "create_binding"):
            self.task_ids.add(id(value))
            if id(value) in self.omitted_ids:
                return tuple, ()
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
        if type(value) is types.CellType:
            self._add_cell(value)
        return super().reduce_value(value)

    def _add_cell(self, cell: types.CellType) -> None:
        """Give `cell` an index in `instances`, if an argument may share data with it."""
        with contextlib.suppress(ValueError):  # The cell is empty.
            cls: type = type(cell.cell_contents)
            if not (callable(cell.cell_contents) or is_skipped_type(cls)):
                self.instances[id(cell)] = cell

    def _reduce_library_object(self, value: Any) -> Any:
        cls: Any = type(value)
        if (reducer := find_state_reducer(cls)) is not None:
            return reducer(value)
        if check_state := get_adapter(cls.__module__).state_checks.get(cls.__name__):
            check_state(value)
        if cls in TYPE_PARAMETER_CLASSES and (
            get_module_kind(value.__module__) is not ModuleKind.INSTALLED
            or getattr(sys.modules[value.__module__], value.__name__, None) is not value
        ):
            return reduce_type_parameter(value)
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
        state = (
            Call(set_attributes, function, collect_cache_attributes(function)),
            Call(fill_cache, function, entries),
        )
        return create_filled_cache, arguments, state, None, None, class_state.ignore_state
