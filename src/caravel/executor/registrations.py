"""Undoes a task's changes to loggers and its calls of `ABCMeta.register`."""

import abc
import functools
import logging
import sys
import types
from collections.abc import Callable, Collection
from typing import Any

from caravel.serialization.context.user_code import (
    TASK_CALLER_NAMES,
    is_called_by_user,
    iterate_frames,
)
from caravel.serialization.task_state.class_state import list_virtual_subclasses

_TRANSPARENT_PACKAGES = frozenset({"abc", "caravel", "logging"})
_LOGGER_METHOD_NAMES = "addFilter", "addHandler", "removeFilter", "removeHandler"
_LOGGER_ATTRIBUTE_NAMES = frozenset({"disabled", "filters", "handlers", "propagate"})


class RegistrationLog:
    """Construct one per process. It wraps the methods that make these changes."""

    def __init__(self) -> None:
        # Of the running task's cached functions. None while no task runs.
        self._cached_codes: Collection[types.CodeType] | None = None
        self._logger_states: dict[logging.Logger, dict[str, Any]] = {}
        self._virtual_subclasses: list[tuple[abc.ABCMeta, type]] = []
        for name in _LOGGER_METHOD_NAMES:
            _wrap_method(logging.Logger, name, self._record_logger)
        _wrap_method(logging.Logger, "__setattr__", self._record_logger_attribute)
        _wrap_method(abc.ABCMeta, "register", self._record_subclass)

    def start_recording(self, cached_codes: Collection[types.CodeType]) -> None:
        self._cached_codes = cached_codes

    def undo_changes(self) -> None:
        """This also stops the recording."""
        self._cached_codes = None
        while self._logger_states:
            logger, state = self._logger_states.popitem()
            vars(logger).update(state)
        if self._virtual_subclasses:
            _unregister_subclasses(self._virtual_subclasses)
            self._virtual_subclasses.clear()

    def _is_task_change(self) -> bool:
        """A library's change stays. So does one that an import or a cache will not repeat."""
        if (codes := self._cached_codes) is None or not is_called_by_user(_TRANSPARENT_PACKAGES):
            return False
        for frame in iterate_frames(sys._getframe(1)):
            if frame.f_globals.get("__name__") in TASK_CALLER_NAMES:
                break
            if frame.f_code.co_name == "<module>" or frame.f_code in codes:
                return False
        return True

    def _record_logger(self, logger: logging.Logger, *args: object, **kwargs: object) -> None:
        if not self._is_task_change():
            self._logger_states.pop(logger, None)  # The earlier state lacks this change.
        elif logger not in self._logger_states and logger is not logging.root:
            state = {name: getattr(logger, name) for name in _LOGGER_ATTRIBUTE_NAMES}
            lists = {name: list(state[name]) for name in ("filters", "handlers")}
            self._logger_states[logger] = state | lists

    def _record_logger_attribute(self, logger: logging.Logger, name: str, *_: object) -> None:
        if name in _LOGGER_ATTRIBUTE_NAMES and name in vars(logger):  # Not in the constructor.
            self._record_logger(logger)

    def _record_subclass(self, cls: abc.ABCMeta, subclass: type) -> None:
        if self._is_task_change() and subclass not in list_virtual_subclasses(cls):
            self._virtual_subclasses.append((cls, subclass))


def _wrap_method(cls: type, name: str, record_call: Callable[..., None]) -> None:
    method = getattr(cls, name)

    @functools.wraps(method)
    def call_method(instance: object, *args: Any, **kwargs: Any) -> Any:
        record_call(instance, *args, **kwargs)
        return method(instance, *args, **kwargs)

    setattr(cls, name, call_method)


def _unregister_subclasses(pairs: list[tuple[Any, type]]) -> None:
    for cls, subclass in pairs:
        subclasses = [item for item in list_virtual_subclasses(cls) if item is not subclass]
        abc.ABCMeta._abc_registry_clear(cls)  # type: ignore[attr-defined]
        _clear_subclass_caches()  # `register` ignores a class that `issubclass` already accepts.
        for item in subclasses:
            abc.ABCMeta.register(cls, item)
    # A registration advances `abc.get_cache_token`, which clears the caches of `singledispatch`.
    abc.ABCMeta("Unused", (), {}).register(int)


def _clear_subclass_caches() -> None:
    classes, visited_ids = [object], set()
    for cls in classes:
        if id(cls) not in visited_ids:
            visited_ids.add(id(cls))
            classes += type.__subclasses__(cls)
            if isinstance(cls, abc.ABCMeta) and "_abc_impl" in vars(cls):
                abc.ABCMeta._abc_caches_clear(cls)  # type: ignore[attr-defined]
