"""Reports the reads and assignments of `os.environ`. This is free while it is unused."""

import functools
import os
from collections.abc import Iterator
from typing import Any, Protocol

from caravel.serialization.adapters.variables import READER_PACKAGES
from caravel.serialization.context.user_code import is_called_by_user

# Their functions read variables for the caller, as `os.getenv` and `Path.home` do.
_ACCESSOR_PACKAGES = READER_PACKAGES | {
    "collections",
    "configparser",
    "copy",
    "getpass",
    "os",
    "pathlib",
    "posixpath",
    "string",
}


class EnvironObserver(Protocol):
    """A value of None stands for a variable that is not set."""

    def read_variable(self, name: str, value: str | None, has_default: bool) -> str | None:
        """Return what user code reads from `name`, which this process has as `value`."""

    def check_library_read(self, name: str) -> None:
        """Called when a library looks up `name`, other than to copy the whole environment."""

    def list_variables(self) -> list[str]:
        """Return the names that user code finds in the environment."""

    def copy_variable(self, name: str, value: str | None) -> Any:
        """Like `read_variable`, for a lookup that is part of a copy of the whole environment."""

    def resolve_copy(self, value: Any) -> str | None:
        """Return what this process's variable gets when `value` is assigned to it."""

    def record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        """Called after any code has assigned or deleted `name`."""


_observers: list[EnvironObserver] = []  # In an executor, that of its context is the last.


class _ObservedEnviron(os._Environ[str]):
    # The string objects of the latest iteration. A lookup with one of them is part of a copy of
    # the whole environment, which does not count as a read of each variable.
    _listed_names: dict[str, str] = {}

    def __iter__(self) -> Iterator[str]:
        known_names = self._listed_names
        self._listed_names = {name: known_names.get(name, name) for name in _list_visible_names()}
        return iter(self._listed_names.values())

    def __len__(self) -> int:
        return len(_list_visible_names())

    def __repr__(self) -> str:
        return f"environ({self.copy()!r})"

    def clear(self) -> None:
        for name in {*_list_visible_names(), *get_process_variables()}:
            self._assign_variable(name, None)

    def __getitem__(self, key: str) -> str:
        value = self._read_variable(key, False)
        if value is None:
            raise KeyError(key)
        return value

    def get(self, key: str, default: Any = None) -> Any:
        value = self._read_variable(key, True)
        return default if value is None else value

    def __contains__(self, key: Any) -> bool:
        return self._read_variable(key, True) is not None

    def __setitem__(self, key: str, value: str) -> None:
        resolved_value = _observers[-1].resolve_copy(value)
        if resolved_value is value:
            self.encodevalue(value)  # Raises for anything but a `str`.
        self._assign_variable(key, resolved_value)

    def __delitem__(self, key: str) -> None:
        if get_process_variable(key) is None and key not in _list_visible_names():
            raise KeyError(key)
        self._assign_variable(key, None)

    def _assign_variable(self, name: str, value: str | None) -> None:
        previous_value = get_process_variable(name)
        if value is not None:
            super().__setitem__(name, value)
        elif previous_value is not None:
            super().__delitem__(name)
        for observer in _observers:
            observer.record_assignment(name, previous_value, value)

    def __reduce__(self) -> tuple[Any, ...]:
        """Keep `from os import environ` from shipping the whole environment as a global."""
        return _get_environ, ()

    def __copy__(self) -> dict[str, str]:
        return self.copy()

    def __deepcopy__(self, memo: object) -> dict[str, str]:
        return self.copy()

    def _read_variable(self, name: str, has_default: bool) -> str | None:
        value = get_process_variable(name)
        if is_called_by_user(_ACCESSOR_PACKAGES):
            if self._listed_names.get(name) is name:
                return _observers[-1].copy_variable(name, value)  # type: ignore[no-any-return]
            for observer in _observers:
                value = observer.read_variable(name, value, has_default)
        elif self._listed_names.get(name) is not name:
            _observers[-1].check_library_read(name)
        return value


class _ObservedBytesEnviron(os._Environ[bytes]):
    def __iter__(self) -> Iterator[bytes]:
        return map(os.fsencode, _list_visible_names())

    def __len__(self) -> int:
        return len(_list_visible_names())

    def __getitem__(self, key: bytes) -> bytes:
        return os.fsencode(os.environ[os.fsdecode(key)])


def observe_bytes_environ() -> None:
    os.environb.__class__ = _ObservedBytesEnviron


def get_process_variables() -> dict[str, str]:
    names = os._Environ.__iter__(os.environ)
    return {name: os._Environ.__getitem__(os.environ, name) for name in names}


@functools.cache
def read_initial_variables() -> dict[str, str]:
    """Return the environment at the start of this process, which `os.environ` does not keep."""
    import psutil

    # `setproctitle` erases it, and then every variable would count as set by the user.
    return psutil.Process().environ() or get_process_variables()


def _list_visible_names() -> list[str]:
    if is_called_by_user(_ACCESSOR_PACKAGES):
        return _observers[-1].list_variables()
    return list(os._Environ.__iter__(os.environ))


def observe_environ(observer: EnvironObserver, is_task_context: bool = False) -> None:
    _observers.insert(len(_observers) if is_task_context else 0, observer)
    os.environ.__class__ = _ObservedEnviron


def _get_environ() -> object:
    return os.environ


def get_process_variable(name: str) -> str | None:
    try:
        return os._Environ.__getitem__(os.environ, name)
    except KeyError:
        return None
