"""Records a setup function with `in_client=False`, from its code alone."""

import sys
import types
from collections.abc import Callable, Iterator

from caravel.graph.setup_values import SetupValueMonitor
from caravel.protocol.errors import GraphError
from caravel.serialization.modules.code_paths import PASSED_VALUE, CodePaths
from caravel.serialization.modules.locations import (
    USER_KINDS,
    get_module_kind,
    get_namespace,
    get_registered_name,
)
from caravel.serialization.modules.setup_registry import DeferredGlobal, setups
from caravel.serialization.modules.stored_environment import GlobalName
from caravel.serialization.task_state.collector import StateCollector
from caravel.serialization.task_state.references import Root


def record_deferred_globals(
    function: Callable[[], object], collector: StateCollector, roots: list[Root]
) -> list[GlobalName]:
    """Return the globals that the reachable code assigns, or whose items or attributes it does.

    `roots` is the code that their values may hold.
    """
    changes = sorted({x for paths in collector.code_paths for x in _iterate_changes(paths)})
    if not changes:
        raise GraphError(
            f"{function.__qualname__} has in_client=False and assigns no global, so no task would "
            "make it run; assign one with `global NAME`, and read it in the tasks"
        )
    for key, is_mutated in changes:
        value = _read_global(key)
        if is_mutated and isinstance(value, type | types.FunctionType):
            raise GraphError(
                f"{function.__qualname__} has in_client=False and changes an attribute of "
                f"{key[1]}; assign a global with `global NAME` instead"
            )
        earlier_roots = setups.deferred[key].roots if key in setups.deferred else []
        monitor = SetupValueMonitor(value, []) if is_mutated and value is not None else None
        setups.deferred[key] = DeferredGlobal(value, monitor, [*earlier_roots, *roots])
    setups.version += 1
    return list(dict(changes))


def _iterate_changes(code_paths: CodePaths) -> Iterator[tuple[GlobalName, bool]]:
    """Yield each changed global, and whether the code changes its value in place."""
    yield from (((code_paths.module_name, name), False) for name in code_paths.stored_globals)
    for module_name, names in code_paths.assigned_paths:
        if PASSED_VALUE in names:
            continue
        while len(names) > 1 and (
            name := get_registered_name(get_namespace(_read_global((module_name, names[0]))))
        ):
            module_name, names = name, names[1:]
        if names and get_module_kind(module_name) in USER_KINDS:
            yield (module_name, names[0]), len(names) > 1


def _read_global(key: GlobalName) -> object:
    return get_namespace(sys.modules.get(key[0])).get(key[1])
