"""Functions that a pickle holds by value. Stored pickles call `load_function` and `fill_function`.

Such a function has a copy of the globals that it reads. If the task that returned it had changed
nothing, a task that has those globals gives it its own, as after a direct call.
"""

import builtins
import contextlib
import dis
import functools
import importlib
import sys
import types
import weakref
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.modules.locations import get_namespace, get_registered_name
from caravel.serialization.task_state.live_state import active, find_constant_table

GlobalsLink = tuple[str, tuple[str, ...], str, bytes | None]
"""A module's name and the globals that a function reads. If that function is itself a global, then
its name and the result of `compute_function_digest`.
"""

sent_functions = weakref.WeakSet[types.FunctionType]()  # A result may refer to these.
_empty_functions = weakref.WeakSet[types.FunctionType]()


def reduce_function_value(
    function: types.FunctionType, reduction: tuple[Any, ...], linker: Any
) -> tuple[Any, ...]:
    """`reduction` is cloudpickle's, which copies cells. `linker` is an `OutputLinker` or None."""
    _, (code, namespace, *_), (attributes, slots), *_ = reduction
    own_globals = slots.pop("__globals__")
    del slots["__closure__"], slots["_cloudpickle_submodules"]  # The latter depends on imports.
    link = linker and linker.link_function(function, tuple(own_globals))
    arguments = code, namespace, function.__closure__, link
    return load_function, arguments, (attributes, slots, own_globals), None, None, fill_function


def load_function(
    code: types.CodeType, namespace: dict[str, Any], closure: Any, link: GlobalsLink | None
) -> types.FunctionType:
    if link is not None:
        module_name, global_names, name, digest = link
        live_namespace = get_namespace(sys.modules.get(module_name))
        if digest is not None and _is_own_function(live_namespace, name, digest):
            return live_namespace[name]  # type: ignore[no-any-return]
        if global_names and active.state and active.state.has_names(live_namespace, global_names):
            namespace = live_namespace
    namespace.setdefault("__builtins__", vars(builtins))
    _empty_functions.add(function := types.FunctionType(code, namespace, None, None, closure))
    return function


def _is_own_function(namespace: dict[str, Any], name: str, digest: bytes) -> bool:
    function, table = namespace.get(name), find_constant_table()
    if table is None or type(function) is not types.FunctionType:
        return False
    state = active.state
    is_sent = state.has_names(namespace, (name,)) if state else function in sent_functions
    return bool(is_sent and table.has_digest(function, digest))


def fill_function(function: types.FunctionType, state: tuple[dict[str, Any], ...]) -> None:
    if function not in _empty_functions:
        return
    _empty_functions.remove(function)
    attributes, slots, own_globals = state
    vars(function).update(attributes)
    for name, value in slots.items():
        setattr(function, name, value)
    if get_registered_name(function.__globals__) is None:
        function.__globals__.update(own_globals)
    _import_submodules(function, own_globals)


def _import_submodules(function: types.FunctionType, own_globals: dict[str, Any]) -> None:
    """`import scipy.ndimage` binds only `scipy`, which may lack that attribute in this process."""
    variables = own_globals.copy()
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The cell is empty.
            variables[name] = cell.cell_contents
    if not any(map(_is_package, variables.values())):
        return
    for first_name, *names in _list_attribute_chains(function.__code__):
        value = variables.get(first_name)
        for name in names:
            if _is_package(value) and name not in get_namespace(value):
                with contextlib.suppress(Exception):  # The call then fails at that attribute.
                    importlib.import_module(f"{get_namespace(value)['__name__']}.{name}")
            value = get_namespace(value).get(name)


def _is_package(value: object) -> bool:
    return "__path__" in get_namespace(value)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_attribute_chains(code: types.CodeType) -> list[list[str]]:
    """Return each global or free variable that `code` loads, with the attributes that follow."""
    chains: list[list[str]] = []
    chain: list[str] = []
    for instruction in dis.get_instructions(code):
        if instruction.opname in ("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_NAME"):
            chains.append(chain := [instruction.argval])
        elif instruction.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            chain.append(instruction.argval)
        elif instruction.opname != "EXTENDED_ARG":
            chain = []
    nested_codes = (item for item in code.co_consts if type(item) is types.CodeType)
    return chains + [item for nested in nested_codes for item in _list_attribute_chains(nested)]


keep_stored_names(__name__)
