"""Reports the reads and assignments of `os.environ`. This is free while it is unused."""

import os
from collections.abc import Iterator
from typing import Any, Protocol

from caravel.serialization.context.user_code import is_called_by_user

# Their functions read variables for the caller, as `os.getenv` and `Path.home` do.
_ACCESSOR_PACKAGES = frozenset(
    {"collections", "decouple", "environs", "getpass", "os", "pathlib", "posixpath", "string"}
)


class EnvironObserver(Protocol):
    """A value of None stands for a variable that is not set."""

    def read_variable(self, name: str, value: str | None, has_default: bool) -> str | None:
        """Return what user code reads from `name`, which this process has as `value`."""

    def record_assignment(self, name: str, previous_value: str | None, value: str | None) -> None:
        """Called after any code has assigned or deleted `name`."""


_observers: list[EnvironObserver] = []


class _ObservedEnviron(os._Environ[str]):
    # The string objects of the latest iteration. A lookup with one of them is part of a copy of
    # the whole environment, which does not count as a read of each variable.
    _listed_names: dict[str, str] = {}

    def __iter__(self) -> Iterator[str]:
        known_names = self._listed_names
        self._listed_names = {name: known_names.get(name, name) for name in super().__iter__()}
        return iter(self._listed_names.values())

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
        previous_value = _get_process_variable(key)
        super().__setitem__(key, value)
        for observer in _observers:
            observer.record_assignment(key, previous_value, value)

    def __delitem__(self, key: str) -> None:
        previous_value = _get_process_variable(key)
        super().__delitem__(key)
        for observer in _observers:
            observer.record_assignment(key, previous_value, None)

    def __reduce__(self) -> tuple[Any, ...]:
        """Keep `from os import environ` from shipping the whole environment as a global."""
        return _get_environ, ()

    def __copy__(self) -> dict[str, str]:
        return self.copy()

    def __deepcopy__(self, memo: object) -> dict[str, str]:
        return self.copy()

    def _read_variable(self, name: str, has_default: bool) -> str | None:
        value = _get_process_variable(name)
        if self._listed_names.get(name) is not name and is_called_by_user(_ACCESSOR_PACKAGES):
            for observer in _observers:
                value = observer.read_variable(name, value, has_default)
        return value


def observe_environ(observer: EnvironObserver) -> None:
    _observers.append(observer)
    os.environ.__class__ = _ObservedEnviron


def _get_environ() -> object:
    return os.environ


def _get_process_variable(name: str) -> str | None:
    try:
        return os._Environ.__getitem__(os.environ, name)
    except KeyError:
        return None
