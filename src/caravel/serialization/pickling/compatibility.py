"""Refuses a Python or a cloudpickle whose private parts differ from those that Caravel uses.

Change detection, the copies of sets, the seeds of tasks and mapped inputs access CPython's
structures through `ctypes`. With another layout, they would miss changes or corrupt memory.
"""

import ctypes
import random
import struct
import sys
import types

import cloudpickle

from caravel.protocol.errors import IncompatibleVersionError


def _read_fields(value: object, field_format: str) -> tuple[int, ...]:
    """Return the fields after the object's header, or nothing if the object is smaller."""
    size = struct.calcsize(field_format)
    if object.__basicsize__ + size > value.__sizeof__():
        return ()
    return struct.unpack(field_format, ctypes.string_at(id(value) + object.__basicsize__, size))


def list_unknown_layouts() -> list[str]:
    """This reads no memory outside its own objects."""
    item, generator = object(), random.Random(0)
    mapping, (*words, index) = dict[int, object].fromkeys([0, 1]), generator.getstate()[1]
    fields = _read_fields(mapping, "nQPP")  # `ma_used`, a tag, `ma_keys` and `ma_values`.
    mapping[0] = item
    is_tag_valid = sys.version_info >= (3, 14) or _read_fields(mapping, "nQ")[1:] != fields[1:2]
    items = (item, item)
    checks = {
        "bytes": ctypes.string_at(id(b"ab") + bytes.__basicsize__ - 1, 3) == b"ab\0",
        "dict": fields[::3] == (2, 0) and is_tag_valid,
        "list": _read_fields([item] * 3, "nPn")[::2] == (3, 3),
        "random.Random": _read_fields(generator, "i624I") == (index, *words),
        "set": _read_fields({0, 1, 2}, "nnn") == (3, 3, 7),
        "tuple": ctypes.c_size_t.from_address(id(items) + tuple.__basicsize__).value == id(item),
    }
    return [name for name, is_known in checks.items() if not is_known]


def require_supported_python() -> None:
    if sys.implementation.name != "cpython" or "free-threading" in sys.version:
        problem = "is not a build of CPython with the GIL"
    elif type_names := list_unknown_layouts():
        problem = f"has an unknown memory layout of {', '.join(type_names)}"
    else:
        return
    raise IncompatibleVersionError(
        f"{sys.implementation.name} {sys.version.split()[0]} {problem}; use a default build of "
        "CPython 3.11 to 3.14, or upgrade Caravel"
    )


def require_supported_cloudpickle() -> None:
    checks = {
        "_dynamic_class_reduce": hasattr(cloudpickle.cloudpickle, "_dynamic_class_reduce"),
        "_dynamic_function_reduce": hasattr(cloudpickle.Pickler, "_dynamic_function_reduce"),
        "a reducer of code": types.CodeType in getattr(cloudpickle.Pickler, "dispatch_table", ()),
    }
    if names := [name for name, is_present in checks.items() if not is_present]:
        raise IncompatibleVersionError(
            f"cloudpickle {cloudpickle.__version__} lacks {', '.join(names)}; run "
            "`pip install 'cloudpickle>=3.0,<3.2'`, or upgrade Caravel"
        )
