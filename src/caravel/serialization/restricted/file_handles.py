"""Loads datasets without the handles of the files that their data was loaded from.

A handle has an opener and a path of the owner's choice. An ordinary load would create it, so a
pickle that only this module accepts is not safe for an executor.
"""

import gc
import weakref
from collections.abc import Callable
from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.restricted.loader import (
    RestrictedUnpickler,
    build_handlers,
    load_restricted_value,
)
from caravel.serialization.restricted.placeholders import (
    GuardedTuple,
    RestrictedValueError,
    refuse_value,
)


def _get_allowed_globals(module_name: str) -> AllowedGlobals:
    return get_adapter(module_name).allowed_globals or AllowedGlobals()


def _get_handle_name(value: object) -> str:
    """That attribute is None in a value that came from no file."""
    return _get_allowed_globals(type(value).__module__).handle_name


class _OmittedObject:
    """Stands for a refused global or call, and for the objects that are built from one."""

    def __init__(self, reason: str, parts: Any) -> None:
        self.reason, self.parts = reason, [parts]


class _UnrelatedObjectError(RestrictedValueError):
    """The value holds a refused object outside its file handles."""


class _OmittingUnpickler(RestrictedUnpickler):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._omitted_objects: list[weakref.ref[_OmittedObject]] = []
        self._holders: list[object] = []
        self._library_reasons: list[str] = []  # They explain more than the name of a global.

    def _omit_object(self, reason: str, parts: Any = None) -> _OmittedObject:
        self._omitted_objects.append(weakref.ref(value := _OmittedObject(reason, parts)))
        return value

    def find_class(self, module_name: str, name: str) -> Any:
        try:
            return super().find_class(module_name, name)
        except RestrictedValueError as error:
            if reason := _get_allowed_globals(module_name).refusal_reasons.get(module_name):
                self._library_reasons.append(reason)
            return self._omit_object(reason or str(error))

    def call_function(self) -> None:
        self._call_or_omit(super().call_function)

    def create_instance(self) -> None:
        self._call_or_omit(super().create_instance)

    def _call_or_omit(self, handle_opcode: Callable[[], None]) -> None:
        function, arguments = self.stack[-2:]
        arguments = arguments.items if isinstance(arguments, GuardedTuple) else arguments
        parts, stack_size = [function, *arguments], len(self.stack)
        reason = next((item.reason for item in parts if type(item) is _OmittedObject), None)
        if reason is None:
            try:
                return handle_opcode()
            except RestrictedValueError as error:
                reason = str(error)
        self.stack[stack_size - 2 :] = [value := self._omit_object(reason, parts)]
        if arguments and type(arguments[0]) is _OmittedObject:  # The call may set its state.
            arguments[0].parts.append(value)

    def set_state(self) -> None:
        if type(target := self.stack[-2]) is _OmittedObject:
            target.parts.append(self.stack.pop())
        else:
            super().set_state()

    def _check_state(self, target: object, state: Any) -> None:
        super()._check_state(target, state)
        if _get_handle_name(target):
            self._holders.append(target)

    def load(self) -> Any:
        """Each omitted object must be part of a handle, and of nothing else in the value."""
        value = super().load()
        removed_count = self._remove_handles()
        for table in self.memo, self._states, self._new_objects, self._memo_indices:
            table.clear()
        self._holders.clear()
        if any(reference() for reference in self._omitted_objects):
            gc.collect()  # An array and its accessor refer to each other.
        if reasons := [item.reason for x in self._omitted_objects if (item := x())]:
            library_reasons = filter(reasons.__contains__, self._library_reasons)
            raise _UnrelatedObjectError(next(library_reasons, reasons[0]))
        if removed_count != len(self._omitted_objects):
            refuse_value("an object that is no part of a file handle")
        return value

    def _remove_handles(self) -> int:
        """Return the number of omitted objects in them. This also breaks their reference cycles."""
        pending_values = []
        for holder in self._holders:
            name = _get_handle_name(holder)
            if type(handle := getattr(holder, name, None)) is _OmittedObject:
                pending_values.append(handle)
                object.__setattr__(holder, name, None)
        visited_values: dict[int, object] = {}
        while pending_values:
            if id(value := pending_values.pop()) not in visited_values:
                visited_values[id(value)] = value
                if type(value) is _OmittedObject:
                    pending_values += vars(value).pop("parts")
                elif isinstance(value, dict | list | set | tuple | GuardedTuple) or (
                    _get_handle_name(value)  # Such as a closure's array.
                ):
                    pending_values += gc.get_referents(value)
        return list(map(type, visited_values.values())).count(_OmittedObject)


_OmittingUnpickler.dispatch = build_handlers(_OmittingUnpickler)


def load_without_file_handles(data: bytes | memoryview) -> Any:
    """Like `load_restricted_value`, but a dataset may have come from a file."""
    try:
        return load_restricted_value(data)
    except RestrictedValueError as error:
        try:
            return load_restricted_value(data, unpickler_class=_OmittingUnpickler)
        except _UnrelatedObjectError:  # `error` may name a part of a handle instead.
            raise
        except Exception:
            raise error from None
