"""Finds the global and attribute names that bytecode reads and writes."""

import collections
import dis
import functools
import itertools
import types
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT

_MUTATING_METHOD_NAMES = frozenset({*dir(list), *dir(dict), *dir(set)}).difference(
    dir(tuple), dir(frozenset), dir(types.MappingProxyType)
)
_NAME_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_ATTR", "LOAD_METHOD")
_WRITE_OPCODES = frozenset(
    dis.opmap[name] for name in ("STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR")
)
REFLECTION_NAMES = frozenset({"globals", "locals", "vars", "exec", "eval", "patch"}).union(
    ("getattr", "setattr", "delattr", "__setattr__", "__dict__", "__globals__", "f_globals")
)


class NameUsage(NamedTuple):
    mentioned: set[str]
    assigned: set[str]  # Or deleted. As an attribute, or through a `global` statement.
    mutated: set[str]  # In place.
    called: set[str]  # In a call whose result is unused, such as `model.fit(data)`.


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def scan_names(
    code: types.CodeType, skipped_code: frozenset[types.CodeType] = frozenset()
) -> NameUsage:
    """Return the global and attribute names of `code` and its nested functions."""
    usage = NameUsage(set(code.co_names), set(), set(), set())
    # In `a.b[key] = value`, the loads of `a` and `b` start at the same column as the store.
    chains: dict[object, list[str]] = collections.defaultdict(list)
    for instruction, next_instruction in itertools.pairwise(dis.get_instructions(code)):
        operation, name = instruction.opname, instruction.argval
        if "_LOAD_FAST" in operation and name[1] == "self" and "_ATTR" in next_instruction.opname:
            # Since Python 3.13 one instruction can load two locals, at the position of the first.
            chains[_get_start_position(next_instruction)].append("self")
        chain = chains[_get_start_position(instruction)]
        if "self" in chain:
            continue
        if operation in ("STORE_GLOBAL", "STORE_ATTR", "DELETE_ATTR"):
            usage.assigned.add(name)
            usage.mutated.update(() if operation == "STORE_GLOBAL" else chain)
        elif operation.startswith("CALL") and next_instruction.opname == "POP_TOP":
            usage.called.update(chain[:-1])
        elif operation in ("STORE_SUBSCR", "STORE_SLICE", "DELETE_SUBSCR"):
            usage.mutated.update(chain)
        elif operation in _NAME_LOADS or name == "self":
            if name in _MUTATING_METHOD_NAMES:
                usage.mutated.update(chain)
            chain.append(name)
    if "setattr" in code.co_names or "delattr" in code.co_names:
        usage.assigned.update(item for item in code.co_consts if type(item) is str)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType) and constant not in skipped_code:
            for names, nested_names in zip(usage, scan_names(constant, skipped_code), strict=True):
                names.update(nested_names)
    return usage


def _get_start_position(instruction: dis.Instruction) -> object:
    positions = instruction.positions
    return positions and (positions.lineno, positions.col_offset)


def may_assign(code: types.CodeType) -> bool:
    return (
        not _WRITE_OPCODES.isdisjoint(code.co_code[::2])
        or not REFLECTION_NAMES.isdisjoint(code.co_names)
        or any(may_assign(item) for item in code.co_consts if type(item) is types.CodeType)
    )
