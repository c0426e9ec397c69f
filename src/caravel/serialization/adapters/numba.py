"""Refuses a Numba function whose compiled code has another value of a global than the client."""

import collections
import contextlib
import re
import sys
import types
import warnings
import weakref
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.modules.code_paths import scan_function
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind, get_namespace
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.values import compute_segments_digest, serialize_value

_FUNCTION_CLASS_NAMES = frozenset({"CPUDispatcher", "DUFunc", "GUFunc"})
_MUTUAL_RECURSION_SYMBOL = ".numba.unresolved"
# An instruction or a constant, except those that hold the ID of a compilation.
_INSTRUCTION = re.compile(r"^(?: |@(?!\.const\.pickle|.*missing Environment)).*", re.M)
# In LLVM's text, these differ between equal compilations: symbols, metadata IDs and comments.
_GENERATED_TEXT = re.compile(r'(\bc"[^"]*")|[@$]"[^"]*"|(?:[@!#$]|%_ZN)[\w.$-]+|;.*')

_first_digests = weakref.WeakKeyDictionary[object, dict[str, bytes]]()
_verified_libraries = weakref.WeakSet[object]()


def _require_unchanged_globals(numba_function: Any) -> None:
    """The client and each executor keep the values that their own compilation saw."""
    pending = [numba_function]  # Numba itself pickles the functions that this one calls.
    for item in pending:
        builder = getattr(item, "gufunc_builder", None)
        dispatcher = builder.nb_func if builder else getattr(item, "_dispatcher", item)
        constants = _read_constants(dispatcher.py_func)
        _verify_constants(dispatcher, constants)
        pending += [value for value in filter(callable, constants.values()) if value not in pending]


def _verify_constants(dispatcher: Any, constants: dict[str, Any]) -> None:
    function = dispatcher.py_func
    digests = _first_digests.get(function, {})
    new_digests = {
        name: _compute_digest(value) for name, value in constants.items() if not callable(value)
    }
    for name, digest in new_digests.items():
        if digests.get(name, digest) != digest:
            raise _build_error(function, name, "an earlier bind")
    for overload in list(dispatcher.overloads.values()):
        if overload.library not in _verified_libraries:
            names = sorted(constants.keys() - _find_unchanged_names(overload, constants))
            if names and _is_outdated(dispatcher, overload, constants):
                raise _build_error(function, " or ".join(names), "the client compiled it")
            _verified_libraries.add(overload.library)
    _first_digests[function] = digests | new_digests


def _build_error(function: types.FunctionType, name: str, event: str) -> SerializationError:
    return SerializationError(
        f"{name} has changed since {event}, but Numba compiles its first value into "
        f"{function.__name__}; pass it as an argument, or define that function again, "
        "without its files from cache=True"
    )


def _read_constants(function: types.FunctionType) -> dict[str, Any]:
    """Return by dotted name the user's data and Numba functions that `function` reads."""
    values = {}
    for _, names in scan_function(function, "").paths:
        namespace = function.__globals__
        for length, name in enumerate(names, 1):
            value = values[".".join(names[:length])] = namespace.get(name, NotImplemented)
            namespace = get_namespace(value)
            if not namespace or get_module_kind(namespace.get("__name__")) not in USER_KINDS:
                break
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The cell is empty.
            values[name] = cell.cell_contents
    numpy = sys.modules["numpy"]
    return {
        name: value
        for name, value in values.items()
        if type(value) in SCALAR_TYPES
        or isinstance(value, tuple | numpy.ndarray | numpy.generic)
        or type(value).__name__ in _FUNCTION_CLASS_NAMES
    }


def _find_unchanged_names(overload: Any, constants: dict[str, Any]) -> set[str]:
    """Numba's IR has the compiled objects, but no module's attribute and no array's old content."""
    return {
        name
        for name, value in _list_compiled_values(overload)
        if constants.get(name) is value and _is_immutable(value)
    }


def _list_compiled_values(overload: Any) -> list[tuple[str, object]]:
    ir = sys.modules["numba.core.ir"]
    blocks = getattr(overload.type_annotation, "blocks", {})  # An overload from a file has none.
    sources = [item.value for block in blocks.values() for item in block.find_insts(ir.Assign)]
    return [(x.name, x.value) for x in sources if isinstance(x, ir.Global | ir.FreeVar)]


def _compute_digest(value: object) -> bytes:
    return compute_segments_digest(serialize_value(value))


def _is_immutable(value: object) -> bool:
    if isinstance(value, tuple):
        return all(map(_is_immutable, value))
    return not isinstance(value, sys.modules["numpy"].ndarray)


def _is_outdated(dispatcher: Any, overload: Any, constants: dict[str, Any]) -> bool:
    """A difference from a new compilation counts only if a second one reproduces it."""
    if _MUTUAL_RECURSION_SYMBOL in _get_llvm_text(overload):
        return _is_cycle_outdated(dispatcher, overload) or any(
            _compute_digest(value) != _compute_digest(constants[name])
            for name, value in _list_compiled_values(overload)
            if name in constants and not callable(value)
        )
    first = _compile_copy(dispatcher, overload)  # It keeps the addresses in its code in use.
    if (instructions := _count_instructions(first)) == _count_instructions(overload):
        return False
    return instructions == _count_instructions(_compile_copy(dispatcher, overload))


def _is_cycle_outdated(dispatcher: Any, overload: Any) -> bool:
    """The code of a cycle depends on the function that was called first, so each one is tried."""
    dispatchers = [item for item in _list_callees(dispatcher) if dispatcher in _list_callees(item)]

    def compile_cycle(first_index: int, signature: object) -> Any:
        copies = _copy_dispatchers(dispatchers)
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            copies[first_index].compile(signature)  # Type inference may need another order.
        return copies[0].overloads.get(overload.signature.args)

    is_outdated = False
    for index, item in enumerate(dispatchers):
        for signature in item.signatures:
            if (first := compile_cycle(index, signature)) is not None:
                if (instructions := _count_instructions(first)) == _count_instructions(overload):
                    return False
                second = compile_cycle(index, signature)
                is_outdated |= instructions == _count_instructions(second)
    return is_outdated


def _list_callees(dispatcher: Any) -> list[Any]:
    """Return `dispatcher`, and those that it calls directly or not."""
    dispatchers = [dispatcher]
    for item in dispatchers:
        for value in _read_constants(item.py_func).values():
            if type(value) is type(dispatcher) and value not in dispatchers:
                dispatchers.append(value)
    return dispatchers


def _copy_dispatchers(dispatchers: list[Any]) -> list[Any]:
    """Return equivalents for the present globals, which call each other."""
    copies = {}
    for item in dispatchers:
        original = item.py_func
        cells = tuple(types.CellType(cell.cell_contents) for cell in original.__closure__ or ())
        function = types.FunctionType(
            original.__code__, original.__globals__.copy(), None, original.__defaults__, cells
        )
        copies[id(item)] = type(item)(function, item.locals, item.targetoptions)
    for copy in copies.values():
        namespace = copy.py_func.__globals__
        namespace |= {
            name: copies[id(item)] for name, item in namespace.items() if id(item) in copies
        }
        for cell in copy.py_func.__closure__ or ():
            cell.cell_contents = copies.get(id(cell.cell_contents), cell.cell_contents)
    return list(copies.values())


def _compile_copy(dispatcher: Any, overload: Any) -> Any:
    """Return the equivalent of `overload` for the present globals."""
    (copy,) = _copy_dispatchers([dispatcher])
    with warnings.catch_warnings(action="ignore"):
        copy.compile(overload.signature)
    return copy.overloads.get(overload.signature) or copy.overloads[overload.signature.args]


def _get_llvm_text(overload: Any) -> str:
    """Unlike `inspect_llvm`, this also reads code from a cache file."""
    return str(overload.library._get_module_for_linking())


def _count_instructions(overload: Any) -> collections.Counter[str]:
    lines = _INSTRUCTION.findall(_get_llvm_text(overload))
    return collections.Counter(_GENERATED_TEXT.sub(r"\1", line) for line in lines)


ADAPTER = LibraryAdapter(
    state_checks=dict.fromkeys(_FUNCTION_CLASS_NAMES, _require_unchanged_globals),
    traits={"constant": ["Dispatcher"]},
    listed_calls=r"set_num_threads",
)
