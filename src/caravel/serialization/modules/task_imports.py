"""Makes at `bind` the imports of local modules that a direct call of the task would make."""

import dis
import functools
import importlib
import inspect
import types
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.code_paths import CodePaths, scan_function
from caravel.serialization.modules.import_graph import list_unimported_modules
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind

_JUMP_OPCODES = frozenset(dis.hasjrel + dis.hasjabs)
_FINAL_OPERATIONS = ("RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")
_UNCONDITIONAL_JUMPS = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")
# After these, a top level could see another state in the task than at `bind`.
_STORE_OPERATIONS = frozenset({"STORE_ATTR", "STORE_GLOBAL"})
_STATE_NAMES = frozenset({"argv", "chdir", "environ", "load_dotenv", "putenv", "setattr"})


def import_task_modules(function: Any) -> None:
    while type(function) in (functools.partial, types.MethodType):
        function = function.func if type(function) is functools.partial else function.__func__
    if get_module_kind(type(function).__module__) in USER_KINDS:
        function = type(function).__call__
    if type(function) is types.FunctionType:
        function = inspect.unwrap(function)
    if type(function) is types.FunctionType and get_module_kind(function.__module__) in USER_KINDS:
        for name in _list_unconditional_imports(scan_function(function, function.__module__)):
            if not name.endswith("*") and list_unimported_modules(name):
                _import_module(name, function)


def _import_module(name: str, function: types.FunctionType) -> None:
    try:
        importlib.import_module(name)
    except Exception as error:
        raise SerializationError(
            f"{function.__qualname__} imports the local module {name!r}, so bind imports it too, "
            f"and that raised {error!r:.500}"
        ) from error


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_unconditional_imports(code_paths: CodePaths) -> list[str]:
    """Return the imports without which the code cannot return, and that no change precedes."""
    items = list(dis.get_instructions(code_paths.code)) if code_paths.imports_by_offset else []
    names: list[str] = []
    for index, item in enumerate(items):
        is_name = item.opcode in dis.hasname and not item.opname.startswith("IMPORT")
        if item.opname in _STORE_OPERATIONS or (is_name and item.argval in _STATE_NAMES):
            break
        if item.offset in code_paths.imports_by_offset and _is_unavoidable(items, index):
            names += code_paths.imports_by_offset[item.offset]
    return names


def _is_unavoidable(items: list[dis.Instruction], target_index: int) -> bool:
    """Return whether each path from the entry to a `return` has that instruction."""
    indices = {item.offset: index for index, item in enumerate(items)}
    visited_indices, pending_indices = set(), [0]
    while pending_indices:
        if (index := pending_indices.pop()) in visited_indices:
            continue
        visited_indices.add(index)
        if index == target_index:
            continue
        item = items[index]
        if item.opname in _FINAL_OPERATIONS[:2]:
            return False
        if item.opcode in _JUMP_OPCODES:
            pending_indices.append(indices[item.argval])
        if item.opname not in _FINAL_OPERATIONS + _UNCONDITIONAL_JUMPS:
            pending_indices.append(index + 1)
    return target_index in visited_indices
