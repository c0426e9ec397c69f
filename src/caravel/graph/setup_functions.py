"""The `setup` decorator: the one way to run code in each executor."""

import functools
import inspect
import sys
import types
from collections.abc import Callable, Iterable
from typing import Any, TypeVar, overload

from caravel.graph.deferred_setups import record_deferred_globals
from caravel.graph.setup_values import SetupValueMonitor, iterate_resources
from caravel.graph.signatures import check_signature
from caravel.graph.traversal import build_serialization_error
from caravel.protocol.errors import GraphError
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.capture import register_shipped_code
from caravel.serialization.modules.code_paths import scan_function
from caravel.serialization.modules.import_graph import list_import_closure
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    USER_KINDS,
    get_module_kind,
    get_namespace,
    get_registered_name,
    list_local_modules,
)
from caravel.serialization.modules.setup_registry import get_members, setups
from caravel.serialization.modules.sources import get_source
from caravel.serialization.modules.stored_environment import GlobalName, StoredSetup
from caravel.serialization.pickling.pickler import is_class_pickled_by_value
from caravel.serialization.resource_types.table import is_stateful_type
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.collector import StateCollector
from caravel.serialization.task_state.live_state import ABSENT
from caravel.serialization.task_state.references import Root
from caravel.serialization.task_state.resource_search import find_pickling_error
from caravel.serialization.task_state.setup_classes import list_changed_names, record_attributes
from caravel.serialization.user_classes.classes import describe_class_layout, register_class

F = TypeVar("F", bound=Callable[[], object])


@overload
def setup(function: F, /, *, in_client: bool = True) -> F: ...
@overload
def setup(*, in_client: bool = True) -> Callable[[F], F]: ...
def setup(function: Any = None, /, *, in_client: bool = True) -> Any:
    """Call `function` now, and once in each executor before its first task.

    Use it for connections and for the state of installed packages. The globals that it assigns
    keep each executor's own values, unless the client changes them later. Executors run the top
    level of local modules that it imports.

    With `in_client=False`, only executors call it, before the first task that reads a global which
    it assigns. Use that for a model.
    """
    if type(in_client) is not bool:
        raise GraphError(f"{in_client=!r:.80} must be True or False")
    if function is None:
        return functools.partial(setup, in_client=in_client)
    body = inspect.unwrap(function)
    is_deferred = inspect.iscoroutinefunction(body) or inspect.isgeneratorfunction(body)
    if type(body) is not types.FunctionType or is_deferred:
        raise GraphError(f"{function=!r:.80} must be a plain function without parameters")
    check_signature(body.__name__, function, 0, ())
    name = body.__module__, body.__qualname__
    if running_task.capture_context is not None:  # An executor imports the function's module.
        if in_client or name not in [item.name for item in _list_deferred_setups()]:
            function()
            setups.called_names.add(name)
        return function
    previous_module_names, previous_deferred = setups.module_names.copy(), setups.deferred.copy()
    # An edited definition replaces the earlier one.
    replaced_keys = [key for key in setups.entries if _is_redefined(key, body)]
    try:
        _remove_deferred_globals(replaced_keys)
        entry = (_call_and_record if in_client else _record_deferred)(function, body)
    except BaseException:
        setups.module_names, setups.deferred = previous_module_names, previous_deferred
        setups.version += 1
        raise
    for key in replaced_keys:
        del setups.entries[key]
        setups.callback_roots.pop(key, None)
    setups.entries[body] = entry
    return function


def _is_redefined(previous: object, body: types.FunctionType) -> bool:
    """The closures of one definition are different functions."""
    assert type(previous) is types.FunctionType
    names = {(item.__module__, item.__qualname__) for item in (previous, body)}
    return (
        len(names) == 1 and previous.__code__ is not body.__code__ and body.__name__ != "<lambda>"
    )


def _list_deferred_setups(excluded_keys: Iterable[object] = ()) -> list[StoredSetup]:
    entries = (item for key, item in setups.entries.items() if key not in excluded_keys)
    return [item for item in entries if isinstance(item, StoredSetup) and item.is_deferred]


def _remove_deferred_globals(replaced_keys: list[object]) -> None:
    names = {name for x in _list_deferred_setups(replaced_keys) for name, _ in x.assigned_names}
    for name in setups.deferred.keys() - names:
        del setups.deferred[name]
        setups.values.pop(name, None)  # `run_sequential` may have set it.


def _record_deferred(
    function: Callable[[], object], body: types.FunctionType
) -> StoredSetup | Exception:
    """Like `_call_and_record`, without the call."""
    module_names = _record_imports(body)
    capture = FunctionCapture(function, (), imports_modules=False)
    collector = capture.collector
    module_names += list_import_closure(collector.unimported_names)
    setups.module_names.update(module_names)
    if isinstance(entry := _build_entry(capture, body, module_names), StoredSetup):
        keys = record_deferred_globals(body, collector, _list_callback_roots(collector))
        entry.assigned_names, entry.is_deferred = [(key, True) for key in keys], True
    return entry


def _record_imports(body: types.FunctionType) -> list[str]:
    """Return the local modules whose top level executors run for the function."""
    setups.codes.add(body.__code__)
    module_names = list_import_closure(scan_function(body, body.__module__).imported_names)
    setups.module_names.update(module_names)
    setups.record_values(_find_unpicklable_globals(module_names))
    return module_names


def _call_and_record(
    function: Callable[[], object], body: types.FunctionType
) -> StoredSetup | Exception:
    """Return the error that `submit` must raise, if the function cannot be sent."""
    code_paths = scan_function(body, body.__module__)
    module_names = _record_imports(body)
    # Executors repeat the call, so they need the values from before it.
    capture = FunctionCapture(function, (), imports_modules=False)
    previous_globals, previous_modules = _read_globals(), set(list_local_modules())
    previous_members = _read_members(capture.collector)
    monitors = [monitor for monitor in setups.monitors.values() if monitor.is_unchanged()]
    changed_names = {cls: list_changed_names(cls) or [] for cls in setups.list_classes()}
    function()
    for monitor in monitors:  # Executors make the same changes.
        monitor.record_state()
    module_names += [name for name in list_local_modules() if name not in previous_modules]
    setups.module_names.update(module_names)
    assigned_names = {
        key: find_pickling_error(value) is None
        for key, value in _read_globals().items()
        if (key[0] in previous_modules or key[0] in SCRIPT_NAMES)
        and (
            previous_globals.get(key, ABSENT) is not value
            or (key[0] == body.__module__ and key[1] in code_paths.stored_globals)
        )
    } | _find_unpicklable_globals(module_names)
    assigned_names |= {
        key: False
        for key, value in _read_members(capture.collector).items()
        if previous_members.get(key, ABSENT) is not value and find_pickling_error(value)
    }
    assigned_names |= dict.fromkeys(_record_values(assigned_names), False)
    classes = _describe_classes(sorted(assigned_names))
    values: list[Any] = [setups.values[key] for key, _, _ in classes]
    for cls in {*changed_names, *values}:
        record_attributes(cls, changed_names.get(cls, ()))
    setups.callback_roots[body] = _list_callback_roots(capture.collector)
    if isinstance(entry := _build_entry(capture, body, module_names), StoredSetup):
        entry.assigned_names, entry.classes = sorted(assigned_names.items()), classes
    return entry


def _build_entry(
    capture: FunctionCapture, body: types.FunctionType, module_names: list[str]
) -> StoredSetup | Exception:
    setups.code_paths.update(capture.collector.code_paths)
    for source in filter(None, map(get_source, module_names)):
        setups.code_paths.add(source.code_paths)
        register_shipped_code(source.text, source.code_paths.imported_names)
    try:
        capture.verify_content()
    except Exception as error:
        subject = f"the setup function {body.__qualname__}, or a variable that it uses"
        return build_serialization_error(subject, error)
    return StoredSetup(
        (body.__module__, body.__qualname__),
        capture.data,
        [item.data for item in capture.literals],
        sorted({*module_names}),
        [],
    )


def _describe_classes(keys: list[GlobalName]) -> list[tuple[GlobalName, str, str]]:
    values: dict[GlobalName, Any] = {key: setups.values[key] for key in keys}
    return [
        (key, register_class(value), describe_class_layout(value))
        for key, value in values.items()
        if issubclass(type(value), type) and is_class_pickled_by_value(value)
    ]


def _record_values(assigned_names: dict[GlobalName, bool]) -> list[GlobalName]:
    """Return the names of the resources in the values, which executors keep after a change."""
    setups.record_values(assigned_names)
    resource_keys = []
    for key, is_picklable in assigned_names.items():
        value = setups.values[key]
        resources = {} if is_picklable else dict(iterate_resources(key[1], value, set()))
        setups.monitors[key] = SetupValueMonitor(value, list(resources.values()))
        for name, resource in resources.items():
            setups.monitors[key[0], name] = SetupValueMonitor(resource, [resource])
            resource_keys.append((key[0], name))
    setups.record_values(dict.fromkeys(resource_keys, False))
    setups.group_values()
    return resource_keys


def _list_callback_roots(collector: StateCollector) -> list[Root]:
    paths = [
        path
        for code_paths in collector.code_paths
        for path, is_value in code_paths.paths.items()
        if is_value and path.module_name in SCRIPT_NAMES and path.names
    ]
    script_globals = _read_globals(SCRIPT_NAMES)
    return [
        *collector.output_roots,
        *(path for path in paths if _is_callback(script_globals.get((path[0], path.names[0])))),
    ]


def _is_callback(value: object) -> bool:
    """An SQLite connection is callable too."""
    cls: type = type(value)
    return callable(value) and not is_stateful_type(cls)


def _read_globals(module_names: Iterable[str] | None = None) -> dict[GlobalName, object]:
    names = (*SCRIPT_NAMES, *list_local_modules()) if module_names is None else module_names
    return {
        (module_name, name): value
        for module_name in names
        for name, value in list(get_namespace(sys.modules.get(module_name)).items())
        if not (name.startswith("__") or issubclass(type(value), types.ModuleType))
    }


def _read_members(collector: StateCollector) -> dict[GlobalName, object]:
    """Return the attributes and items of the globals that the function can reach."""
    return {
        (namespace["__name__"], f"{name}.{key}"): item
        for namespace, name in collector.lookups
        if get_module_kind(get_registered_name(namespace)) in USER_KINDS
        and not (name.startswith("__") or get_namespace(value := namespace.get(name)))
        for key, item in get_members(value).items()
        if type(key) is str and "." not in key
    }


def _find_unpicklable_globals(module_names: Iterable[str]) -> dict[GlobalName, bool]:
    """An executor's import of these modules creates its own equivalents."""
    items = _read_globals(module_names).items()
    return {key: False for key, value in items if find_pickling_error(value)}
