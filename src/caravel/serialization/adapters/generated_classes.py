"""Removes the numbers that frameworks put in a class and that differ between equal programs.

With them, `reuse=` would take the class of another process for a changed one.
"""

import dis
import re
import sys
import types

from caravel.serialization.modules.locations import get_namespace

_SCHEMA_REFERENCE = re.compile(r"([\w.]+)\.(\w+):(\d{8,20})")


def normalize_schema_reference(text: str) -> str:
    """Pydantic names a class by `module.name:id`. The name alone is unique for a global."""
    if (match := _SCHEMA_REFERENCE.fullmatch(text)) is None:
        return text
    module_name, name, number = match.groups()
    is_reference = id(get_namespace(sys.modules.get(module_name)).get(name)) == int(number)
    return f"{module_name}.{name}:0" if is_reference else text


def normalize_code(code: types.CodeType) -> types.CodeType:
    """The `__hash__` that attrs generates starts from the randomized hash of a string."""
    if code.co_name != "__hash__" or not code.co_filename.startswith("<attrs generated"):
        return code
    # Python 3.14 keeps a negative constant's absolute value too, so the indices differ by sign.
    constants = tuple(dict.fromkeys(0 if type(item) is int else item for item in code.co_consts))
    bytecode = bytearray(code.co_code)
    for instruction in dis.get_instructions(code):
        if instruction.opname == "LOAD_CONST":
            value = 0 if type(instruction.argval) is int else instruction.argval
            bytecode[instruction.offset + 1] = constants.index(value)
    return code.replace(co_code=bytes(bytecode), co_consts=constants)
