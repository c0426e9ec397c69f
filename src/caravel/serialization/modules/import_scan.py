"""Lists the modules that code may import, without running it."""

import dis
import functools
import importlib.util
import types

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT

DYNAMIC_IMPORT = "*"
"""Stands for the modules whose names the code computes."""

_DYNAMIC_IMPORT_FUNCTIONS = frozenset({"import_module", "__import__"})
_IMPORT_OPCODE = dis.opmap["IMPORT_NAME"]


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def list_imported_names(code: types.CodeType, package_name: str) -> frozenset[str]:
    """Return candidate module names: `from a import b` yields `a.b`, which may be a function."""
    names: set[str] = set()
    strings: set[str] = set()
    pending = [code]
    while pending:
        code = pending.pop()
        pending += [item for item in code.co_consts if isinstance(item, types.CodeType)]
        strings.update(_list_string_constants(code))
        if not _DYNAMIC_IMPORT_FUNCTIONS.isdisjoint(code.co_names):
            names.add(DYNAMIC_IMPORT)
        if _IMPORT_OPCODE in code.co_code[::2]:
            names.update(_list_import_statements(code))
    if DYNAMIC_IMPORT in names:
        names.update(text for text in strings if text.replace(".", "_").isidentifier())
    return frozenset(filter(None, (_resolve_name(name, package_name) for name in names)))


def _list_string_constants(code: types.CodeType) -> list[str]:
    groups = (item if type(item) is tuple else (item,) for item in code.co_consts)
    return [item for group in groups for item in group if type(item) is str]


def _list_import_statements(code: types.CodeType) -> list[str]:
    instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
    names = []
    for index, instruction in enumerate(instructions):
        if instruction.opcode == _IMPORT_OPCODE:
            level, from_names = instructions[index - 2].argval, instructions[index - 1].argval
            name = "." * level + instruction.argval
            separator = "." if instruction.argval else ""
            names += [name, *(name + separator + from_name for from_name in from_names or ())]
    return names


def _resolve_name(name: str, package_name: str) -> str | None:
    try:
        return importlib.util.resolve_name(name, package_name)
    except ImportError:
        return None
