"""The finalizer guard of 0.5.0, frozen for its stored runs and outputs. See `finalizers`.

A copy's `__del__` runs, and an audit hook refuses its deletions, unless it may also write.
"""

import collections
import contextlib
import copyreg
import dis
import errno
import functools
import gc
import itertools
import math
import os
import pathlib
import re
import sys
import types
import weakref
from collections.abc import Iterable, Iterator
from typing import Any, cast

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.user_code import get_frame_package, is_user_file, iterate_frames
from caravel.serialization.pickling.instances import has_plain_instances

_MAX_TEMPORARY_PATH_COUNT = 10_000
_MAX_SEARCHED_VALUE_COUNT = 1000  # For each object without weak references.
_MAX_PATH_LENGTH = 4096
_DELETION_EVENTS = frozenset({"os.remove", "os.rmdir"})
# Only runs of earlier releases need these patterns, so the import does not compile them.
_DELETION_NAME = r"rmtree|rmdir|remove|removedirs|unlink|_cleanup|_rmtree"
# A finalizer that calls anything else may write a file.
_NON_WRITING_NAME = (
    rf"{_DELETION_NAME}|cleanup|close|l?exists|is_?(dir|file|link)|is_symlink|r?glob"
    r"|iterdir|listdir|scandir|walk|join|joinpath|Path|fspath|(abs|real)path|(dir|base)name"
    r"|resolve|with_(name|suffix)|getpid|print|debug|info|warn|warning|error|exception|suppress"
    r"|getattr|hasattr|isinstance|super|type|str|repr|len|list|sorted|reversed|range|format"
    r"|(starts|ends)with|get|items|keys|values|pop|clear|discard|\w*(Error|Exception|Warning)"
)
_DROPPING_OPERATION = re.compile(r"POP_TOP|(STORE|DELETE)_(FAST\w*|NAME|GLOBAL|DEREF)")
_EVENTS = _DELETION_EVENTS | {"tempfile.mkstemp", "tempfile.mkdtemp"}


class _DeletionGuard:
    def __init__(self) -> None:
        self.sequence_numbers = itertools.count()
        # By `id`. An object may delete the temporary files that were created after its number.
        self._objects: dict[int, tuple[float, object]] = {}
        # Those without weak references, each with its paths. An entry outlasts its object.
        self._slotted_objects: dict[int, tuple[float, Iterable[Any]]] = {}
        self._temporary_paths = collections.OrderedDict[str, int]()
        # A collection clears weak references before it calls finalizers.
        self._collected_ids: list[int] | None = None
        self._finalizer_names = {"__del__"}  # Of their code, which differs for `__del__ = close`.
        gc.callbacks.append(self._handle_collection)
        sys.addaudithook(self._audit_event)

    def add_object(self, value: object, sequence_number: float, paths: Iterable[Any]) -> None:
        """Only an object without weak references needs the `paths` of its state."""
        self._finalizer_names.add(cast(Any, type(value)).__del__.__code__.co_name)
        if type(value).__weakrefoffset__:
            reference = weakref.ref(value, functools.partial(self._remove_object, id(value)))
            self._objects[id(value)] = sequence_number, reference
        else:
            self._slotted_objects[id(value)] = sequence_number, paths

    def _find_slotted_entry(self, owner: object, path: str) -> tuple[float, object] | None:
        """A later object can inherit the `id`, but holds other path objects than the recorded."""
        if entry := self._slotted_objects.get(id(owner)):
            held_ids = set(map(id, _list_paths(gc.get_referents(owner))))
            for item in entry[1]:
                if id(item) in held_ids and _resolve_parent(path).startswith(_resolve_parent(item)):
                    return entry
        return None

    def _remove_object(self, object_id: int, _reference: object) -> None:
        if self._collected_ids is None:
            self._objects.pop(object_id, None)
        else:
            self._collected_ids.append(object_id)

    def _handle_collection(self, phase: str, _info: object) -> None:
        for object_id in self._collected_ids or ():
            reference: Any = self._objects.get(object_id, (0, None))[1]
            if reference is not None and reference() is None:
                del self._objects[object_id]
        self._collected_ids = [] if phase == "start" else None

    def _audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS:
            return
        if event in _DELETION_EVENTS:
            self._check_deletion(*arguments)
        else:
            self._temporary_paths[os.path.realpath(os.fsdecode(arguments[0]))] = next(
                self.sequence_numbers
            )
            if len(self._temporary_paths) > _MAX_TEMPORARY_PATH_COUNT:
                self._temporary_paths.popitem(last=False)

    def _check_deletion(self, path: Any, directory_descriptor: int) -> None:
        for frame in iterate_frames(sys._getframe(1)):
            if (code := frame.f_code).co_name in self._finalizer_names and code.co_argcount:
                owner = frame.f_locals.get(code.co_varnames[0])
                if code.co_name != "__del__" and not _is_finalizing(frame, owner):
                    continue
                directory = f"/proc/self/fd/{directory_descriptor}" * (directory_descriptor >= 0)
                full_path = os.path.join(directory, os.fsdecode(path))
                entry = self._objects.get(id(owner)) or self._find_slotted_entry(owner, full_path)
                if (
                    entry
                    and os.path.lexists(full_path)
                    and not self._is_temporary(full_path, entry[0])
                    and not _may_write(_list_calls(type(owner).__del__, type(owner)))  # type: ignore[union-attr]
                ):
                    raise PermissionError(
                        errno.EPERM,
                        f"{type(owner).__name__}.__del__ deletes no file, since another copy of "
                        "the object may use it; delete it in a method that you call",
                        path,
                    )
                return

    def _is_temporary(self, path: str, sequence_number: float) -> bool:
        path = _resolve_parent(path)
        while self._temporary_paths.get(path, -1) <= sequence_number:
            if path == (path := os.path.dirname(path)):
                return False
        return True


_get_guard = functools.cache(_DeletionGuard)  # An audit hook cannot be removed, and has a cost.


def _is_finalizing(frame: types.FrameType, owner: Any) -> bool:
    """Whether the interpreter has certainly called a method that `__del__` is an alias of."""
    if frame.f_code is not getattr(getattr(type(owner), "__del__", None), "__code__", None):
        return False
    if (caller := frame.f_back) is None or gc.is_finalized(owner):
        return gc.is_finalized(owner)
    operation = dis.opname[caller.f_code.co_code[caller.f_lasti]]
    if get_frame_package(caller) == "caravel":  # It calls users' functions with `*args`.
        return operation != "CALL_FUNCTION_EX"
    return _DROPPING_OPERATION.fullmatch(operation) is not None


def _resolve_parent(path: Any) -> str:
    directory, name = os.path.split(os.fsdecode(path))
    return os.path.normpath(os.path.join(os.path.realpath(directory), name))


def _list_paths(values: Iterable[Any]) -> list[Any]:
    """Return the strings and paths among `values`, and in their plain containers."""
    items = list(values)
    for item in items:
        if type(item) in (tuple, list, dict):
            children = item.values() if type(item) is dict else item
            items += itertools.islice(children, max(_MAX_SEARCHED_VALUE_COUNT - len(items), 0))
    return [
        item
        for item in items
        if type(item) is pathlib.PosixPath
        # Equal strings of one character are one object.
        or (type(item) is str and 1 < len(item) < _MAX_PATH_LENGTH and "\0" not in item)
    ]


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def has_finalizer(cls: type) -> bool:
    """A library's class with its own pickle is designed to have copies."""
    finalizer = next((vars(x)["__del__"] for x in cls.__mro__ if "__del__" in vars(x)), None)
    return type(finalizer) is types.FunctionType and (
        is_user_file(finalizer.__code__.co_filename) or has_plain_instances(cls)
    )


def guard_original(value: object) -> None:
    """`value` leaves a task, so its copy outlives it."""
    cls: Any = type(value)
    _detach_finalizers(value)
    if has_finalizer(cls):
        paths = () if cls.__weakrefoffset__ else _list_paths(gc.get_referents(value))
        _get_guard().add_object(value, math.inf, paths)


def wrap_reduction(value: object, reduction: Any, protocol: int, create_copy: object) -> Any:
    """`reduction` may be `NotImplemented`."""
    cls: Any = type(value)
    if not has_finalizer(cls) or cls in copyreg.dispatch_table:
        return reduction
    if reduction is NotImplemented:
        reduction = cls.__reduce_ex__(value, protocol)
    if type(reduction) is str:
        return reduction
    # The pickle's memo gives the copy's state these very objects.
    paths = () if cls.__weakrefoffset__ else _list_paths(reduction[1:3])
    return create_copy, (*reduction[:2], *paths), *reduction[2:]


def _detach_finalizers(value: object) -> None:
    """Detach each `weakref.finalize` that deletes a path, such as a `TemporaryDirectory`'s."""
    for reference in weakref.getweakrefs(value):
        finalizer = reference.__callback__ if type(reference) is weakref.ref else None
        if type(finalizer) is weakref.finalize and (call := finalizer.peek()):
            operands = getattr(call[1], "__self__", None), *call[2], *call[3].values()
            paths = [item for item in operands if isinstance(item, str | os.PathLike)]
            if any(map(os.path.exists, paths)) and _only_deletes(call[1]):
                finalizer.detach()


def _unwrap_partial(function: Any) -> Any:
    while type(function) is functools.partial:
        function = function.func
    return function


def _only_deletes(function: Any) -> bool:
    function = _unwrap_partial(function)
    name = getattr(function, "__name__", "")
    if re.fullmatch(_DELETION_NAME, name) and not _is_user_function(function):
        return True
    owner = getattr(function, "__self__", None)
    names = _list_calls(function, owner if isinstance(owner, type) else type(owner))
    return any(re.fullmatch(_DELETION_NAME, item) for item in names) and not _may_write(names)


def _may_write(called_names: list[str]) -> bool:
    return not all(re.fullmatch(_NON_WRITING_NAME, name) for name in called_names)


def _is_user_function(value: Any) -> bool:
    if type(value) in (types.MethodType, staticmethod, classmethod):
        value = value.__func__
    return type(value) is types.FunctionType and is_user_file(value.__code__.co_filename)


def _list_calls(function: Any, cls: type) -> list[str]:
    """Follow the user's functions and methods of `cls`. Return the names of the other callees."""
    functions, names = [getattr(function, "__func__", function)], []
    for item in functions:
        if type(item) is not types.FunctionType:
            continue
        scope = cast(Any, item).__builtins__ | item.__globals__
        for name, value in _iterate_callees(item.__code__, scope, _get_bound_values(item)):
            values = [value] if value is not None else [vars(x).get(name) for x in cls.__mro__]
            callees = [getattr(x, "__func__", x) for x in values if _is_user_function(x)]
            functions += [x for x in callees if x not in functions]
            if not callees:
                names.append(name)
    return names


def _get_bound_values(function: types.FunctionType) -> dict[str, Any]:
    """Return the values of the function's defaults and closure variables, by name."""
    code = function.__code__
    parameters = code.co_varnames[: code.co_argcount]
    values = dict(zip(reversed(parameters), reversed(function.__defaults__ or ()), strict=False))
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The cell is empty.
            values[name] = cell.cell_contents
    return values | (function.__kwdefaults__ or {})


def _iterate_callees(
    code: types.CodeType, scope: dict[str, Any], bound_values: dict[str, Any]
) -> Iterator[tuple[str, Any]]:
    """Yield the name of each callee and callable global, with its value if that is known."""
    pairs = list(itertools.pairwise(dis.get_instructions(code)))
    # A call of anything but a method pushes a NULL, which has the position of the callee.
    positions = {
        item.positions
        for item, next_item in pairs
        if item.opname == "PUSH_NULL" and next_item.opname != "CALL_FUNCTION_EX"
    }
    nested_names = {item.co_name for item in code.co_consts if type(item) is types.CodeType}
    value: Any = None
    for item, next_item in pairs:
        module, value = value, None
        if item.opname == "LOAD_GLOBAL":
            value = scope.get(item.argval)
            # Up to Python 3.12, the callee may also be an item or attribute of this global.
            if "NULL" in item.argrepr and not (callable(value) or type(value) is types.ModuleType):
                yield next_item.argval if next_item.opname == "LOAD_ATTR" else "", None
        elif item.opname in ("LOAD_ATTR", "LOAD_METHOD") and type(module) is types.ModuleType:
            if item.argval not in vars(module):  # The module's `__getattr__` provides it.
                yield item.argval, None
            value = vars(module).get(item.argval)
        elif item.opname in ("LOAD_METHOD", "LOAD_SUPER_ATTR") or (
            item.opname == "LOAD_ATTR" and "NULL" in item.argrepr  # A method, from Python 3.12 on.
        ):
            yield item.argval, None
        elif type(item.argval) is types.CodeType:
            yield from _iterate_callees(item.argval, scope, bound_values)
        if callable(value):
            yield item.argval, value
            positions.discard(item.positions)
        elif item.positions in positions and item.opname.startswith("LOAD_"):
            callee = None if item.opname == "LOAD_ATTR" else bound_values.get(item.argval)
            if item.argval not in nested_names:
                callee = _unwrap_partial(callee)
                yield getattr(callee, "__name__", str(item.argval)), callee
            positions.discard(item.positions)
    if positions:  # Such as the callee of `hooks[0]()`.
        yield "", None


def add_copy(value: object, paths: Iterable[Any]) -> None:
    _get_guard().add_object(value, next(_get_guard().sequence_numbers), paths)
