"""Tells from its bytecode whether a class's `__getstate__` may take a lock."""

import dis
import functools
import sys
import types
from collections.abc import Iterator
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind

# The context managers that these packages create exclude no other thread.
_LOCK_FREE_PACKAGE_NAMES = frozenset(
    {"_io", "io", "gzip", "tarfile", "tempfile", "zipfile", "h5py", "rasterio"}
    | {"_py_warnings", "warnings", "decimal", "numpy", "pandas", "torch"}
)
_LOCK_FREE_CONTEXTLIB_NAMES = frozenset(
    {"closing", "redirect_stderr", "redirect_stdout", "suppress"}
)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def may_take_lock(cls: type) -> bool:
    """Search `__getstate__`, and the methods, properties and user's functions that it names."""
    functions = _list_methods(cls, "__getstate__")
    for function in functions:
        code = function.__code__
        is_lock_free = all(_is_lock_free(function, item) for item in _iterate_context_calls(code))
        if not is_lock_free or "acquire" in code.co_names:
            return True
        callees = [vars(function).get("__wrapped__")]
        if is_user_method(function):
            for name in code.co_names:
                callees += *_list_methods(cls, name), function.__globals__.get(name)
        for callee in callees:
            is_own = type(callee) is types.FunctionType and is_user_method(callee)
            if is_own and callee not in functions:
                functions.append(callee)
    return False


def _iterate_context_calls(code: types.CodeType) -> Iterator[list[Any]]:
    """Yield for each `with` item the dotted name that it calls, or no names if it is no call."""
    instructions = list(dis.get_instructions(code))
    for index, item in enumerate(instructions):
        if item.opname == "LOAD_SPECIAL" and item.argrepr == "__exit__":  # Python 3.14.
            index -= 1  # The `COPY` before it.
        elif item.opname != "BEFORE_WITH":
            continue
        call = instructions[index - 1]
        is_call = call.opname.startswith("CALL") and not instructions[index].is_jump_target
        start = _get_start(call) if is_call else None
        yield [
            part.argval
            for part in instructions[:index]
            if start and _get_start(part) == start and _is_name_load(part)
        ]


def _is_name_load(instruction: dis.Instruction) -> bool:
    return instruction.opname.startswith("LOAD_") and instruction.opname != "LOAD_CONST"


def _get_start(instruction: dis.Instruction) -> tuple[int | None, int] | None:
    positions = instruction.positions
    if positions is None or positions.col_offset is None:
        return None
    return positions.lineno, positions.col_offset


def _is_lock_free(function: Any, names: list[Any]) -> bool:
    """Return whether `function`'s call of the dotted name `names` is known to give no lock."""
    if not names or names[-1] == "open":
        return bool(names)
    name, *attribute_names = names
    code = function.__code__
    if name not in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
        target = function.__globals__.get(name)
    else:  # It may be a module that the function imports.
        target = sys.modules.get(name) if name in code.co_names else None
    for name in attribute_names:
        target = vars(target).get(name) if type(target) is types.ModuleType else None
    if not issubclass(type(target), type | types.FunctionType | types.BuiltinFunctionType):
        return False
    package_name = str(target.__module__).partition(".")[0]
    if package_name == "contextlib":
        return target.__name__ in _LOCK_FREE_CONTEXTLIB_NAMES
    return package_name in _LOCK_FREE_PACKAGE_NAMES


def _list_methods(cls: type, name: str) -> list[Any]:
    """Return the function of each definition of `name` in the bases, which `super` can reach."""
    functions = []
    for base in cls.__mro__:
        if type(item := vars(base).get(name)) in (staticmethod, classmethod, property):
            item = getattr(item, "__func__", None) or getattr(item, "fget", None)
        if type(item) is types.FunctionType:
            functions.append(item)
    return functions


def is_user_method(method: object) -> bool:
    module_name = getattr(method, "__module__", None)
    return module_name is not None and get_module_kind(module_name) in USER_KINDS
