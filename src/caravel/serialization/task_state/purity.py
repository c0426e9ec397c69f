"""Proves that a function, given plain arguments, changes no process state and draws no number.

A plain value is a scalar, or a built-in container of plain values. The proof is by induction: if
the code can name only the objects below, it can only obtain more of them. Whatever is not listed
counts as impure. The function may write to a list, dict or set of its own state, and that ends the
proof. See journal/short-task-cost.md.
"""

import builtins
import dis
import types
from collections.abc import Iterable
from typing import Any

from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.task_state.live_state import ABSENT
from caravel.serialization.task_state.snapshot import Comparison

_PLAIN_TYPES = SCALAR_TYPES | {tuple, list, dict, set, frozenset, bytearray}
_PURE_CLASSES = _PLAIN_TYPES | {enumerate, filter, map, range, reversed, slice, zip}
_PURE_BUILTIN_NAMES = frozenset(
    {"abs", "all", "any", "bin", "chr", "divmod", "format", "hash", "hex", "isinstance", "iter"}
    | {"len", "max", "min", "next", "oct", "ord", "pow", "repr", "round", "sorted", "sum"}
)
# Each native function of these modules computes its result from its arguments alone.
_PURE_MODULE_NAMES = frozenset(
    {"_bisect", "_hashlib", "_heapq", "_operator", "binascii", "cmath", "math", "zlib"}
    | {"xxhash._xxhash"}
)
# The fields of a format string can read any attribute.
_PURE_ATTRIBUTE_NAMES = frozenset(
    {name for cls in _PLAIN_TYPES for name in dir(cls) if not name.startswith(("_", "format"))}
    | {"digest", "hexdigest"}
)
_ATTRIBUTE_LOADS = frozenset({"LOAD_ATTR", "LOAD_METHOD"})
_CELL_WRITES = frozenset({"STORE_DEREF", "DELETE_DEREF"})
_CLASS_OPERATIONS = frozenset({"LOAD_BUILD_CLASS", "MATCH_CLASS"})
_MAX_INSPECTED_OBJECT_COUNT = 256
_MAX_INSPECTED_LENGTH = 1024  # Comparing a longer container twice costs more than the resets.
_MAX_INSPECTED_CODE_SIZE = 4096  # Of all functions, in bytes. Disassembling it takes about 2 ms.


class PurityProof:
    """It has its own comparison, since a `StateSnapshot` does not enter installed packages."""

    def __init__(self, function: object) -> None:
        self.has_mutable_state = False  # If so, each call may end the proof.
        self._comparison = Comparison()
        self._objects = [function]
        self._remaining_code_size = _MAX_INSPECTED_CODE_SIZE
        visited_ids = set()
        self._is_pure = True
        for value in self._objects:
            if id(value) not in visited_ids:
                visited_ids.add(id(value))
                if len(self._objects) > _MAX_INSPECTED_OBJECT_COUNT or not self._add_object(value):
                    self._is_pure = False
                    return
        self._comparison.record_references()

    def is_valid(self) -> bool:
        return self._is_pure and self._comparison.is_current()

    def _add_object(self, value: Any) -> bool:
        """Return whether `value` is pure, if the objects that this adds are."""
        cls = type(value)
        if cls is tuple or cls is frozenset:
            self._add_items(value)
            return True
        if cls is list or cls is dict or cls is set:
            self.has_mutable_state = True
            if len(value) > _MAX_INSPECTED_LENGTH:
                return False
            self._add_items(self._comparison.add_references(value))
            return True
        if cls is types.FunctionType:
            return self._add_function(value)
        if cls is types.BuiltinFunctionType:
            if (module := value.__self__) is builtins:
                return value.__name__ in _PURE_BUILTIN_NAMES
            return type(module) is types.ModuleType and module.__name__ in _PURE_MODULE_NAMES
        if cls is type:
            is_exception = value.__module__ == "builtins" and issubclass(value, Exception)
            return is_exception or value in _PURE_CLASSES
        return type(cls) is type and cls in SCALAR_TYPES

    def _add_items(self, items: Iterable[object]) -> None:
        self._objects += [item for item in items if type(item) not in SCALAR_TYPES]

    def _add_function(self, function: Any) -> bool:
        attributes, keyword_defaults = vars(function), function.__kwdefaults__ or {}
        for holder in (function, attributes, keyword_defaults):
            self._comparison.add_references(holder)
        self._objects += function.__defaults__, *keyword_defaults.values()
        for cell in function.__closure__ or ():
            self._objects += self._comparison.add_references(cell)
        return (
            type(function.__globals__) is type(function.__builtins__) is dict
            and _PURE_ATTRIBUTE_NAMES.isdisjoint(attributes)
            and self._add_code(function.__code__, function)
        )

    def _add_code(self, code: types.CodeType, function: Any) -> bool:
        self._remaining_code_size -= len(code.co_code)
        if self._remaining_code_size < 0:
            return False
        module = None  # Set if the last instruction loaded one. Only an attribute load may follow.
        for instruction in dis.get_instructions(code):
            operation, name = instruction.opname, instruction.argval
            if module is not None:
                if operation not in _ATTRIBUTE_LOADS or instruction.is_jump_target:
                    return False
                value = self._add_lookup(vars(module), name)
            elif operation == "LOAD_GLOBAL":
                if (value := self._add_lookup(function.__globals__, name)) is ABSENT:
                    value = self._add_lookup(function.__builtins__, name)
            elif _is_pure_instruction(instruction, function):
                continue
            else:
                return False
            module = value if type(value) is types.ModuleType else None
            if module is None:
                self._objects.append(value)
        nested_codes = [item for item in code.co_consts if type(item) is types.CodeType]
        return all(self._add_code(item, function) for item in nested_codes)

    def _add_lookup(self, namespace: dict[str, Any], name: str) -> Any:
        self._comparison.add_lookup(namespace, name)
        return namespace.get(name, ABSENT)


def _is_pure_instruction(instruction: dis.Instruction, function: types.FunctionType) -> bool:
    if instruction.opname in _ATTRIBUTE_LOADS:
        return instruction.argval in _PURE_ATTRIBUTE_NAMES
    if instruction.opname in _CELL_WRITES:
        return instruction.argval not in function.__code__.co_freevars
    # The other instructions with a name import it, assign it or delete it.
    return instruction.opcode not in dis.hasname and instruction.opname not in _CLASS_OPERATIONS
