"""Finds the environment variables on which the imports of a template depend."""

import contextlib
import os
import sys
from collections.abc import Iterator, Set

from caravel.serialization.adapters.variables import NATIVE_PREFIXES, PREFIX_SEARCH_PACKAGES

_ACCESSOR_MODULES = frozenset({"os", "collections.abc", "_collections_abc", "copy", __name__})


def is_import_variable(name: bytes, read_names: Set[bytes] | None, module_names: Set[str]) -> bool:
    """Return whether importing `module_names`, which read `read_names`, may depend on `name`."""
    return (
        read_names is None
        or name in read_names
        or name.startswith(NATIVE_PREFIXES)
        or (
            (prefix := os.fsdecode(name).partition("_")[0].lower()) in module_names
            and prefix not in sys.stdlib_module_names
        )
    )


class VariableRecorder:
    def __init__(self) -> None:
        self._names: set[bytes] = set()
        self._has_read_all = False

    def get_names(self) -> frozenset[bytes] | None:
        return None if self._has_read_all else frozenset(self._names)

    @contextlib.contextmanager
    def record_reads(self) -> Iterator[None]:
        """Observe `os.environ` and `os.environb`, whose other methods call these two."""
        get_item, iterate_names = os._Environ.__getitem__, os._Environ.__iter__
        # A lookup with one of these very objects is a part of an iteration.
        listed_names: dict[str, str] = {}

        def record_lookup(environ: os._Environ[str], name: str) -> str:
            if isinstance(name, str | bytes) and listed_names.get(name) is not name:
                self._names.add(os.fsencode(name))
            return get_item(environ, name)

        def record_iteration(environ: os._Environ[str]) -> Iterator[str]:
            package_name = _find_calling_package()
            # The standard library copies the environment only for child processes.
            if package_name not in PREFIX_SEARCH_PACKAGES | sys.stdlib_module_names:
                self._has_read_all = True
            return iter([listed_names.setdefault(name, name) for name in iterate_names(environ)])

        _set_environ_methods(__getitem__=record_lookup, __iter__=record_iteration)
        # `caravel.task` has installed a subclass, which would be the caller of every iteration.
        environ_class, os.environ.__class__ = type(os.environ), os._Environ
        try:
            yield
        finally:
            os.environ.__class__ = environ_class
            _set_environ_methods(__getitem__=get_item, __iter__=iterate_names)


def _set_environ_methods(**methods: object) -> None:
    for name, method in methods.items():
        setattr(os._Environ, name, method)


def _find_calling_package() -> str:
    frame = sys._getframe()
    while frame.f_back is not None and frame.f_globals.get("__name__") in _ACCESSOR_MODULES:
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).partition(".")[0]
