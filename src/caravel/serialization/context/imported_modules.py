"""Finds the installed modules that the user's code has imported.

`sys.modules` also holds those of the notebook kernel, the debugger or the test runner, which no
task needs and which would take seconds to import.
"""

import re
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from caravel.serialization.context.user_code import (
    is_requested_by_user,
    is_user_file,
    iterate_frames,
)
from caravel.serialization.context.user_sources import iterate_sources, read_source
from caravel.serialization.modules.locations import get_namespace

IMPORT_STATEMENT = re.compile(
    r"(?:^|[;:])[ \t]*(?:from[ \t]+([\w.]+)[ \t]+)?import[ \t]+(\([^)]*\)|[\w.,* \t]+)", re.M
)
_IMPORTED_NAME = re.compile(r"([\w.*]+)(?:\s+as\s+\w+)?")
# These serve the client's terminal, notebook or tests. A task that uses one imports it itself.
TOOL_PACKAGES = frozenset(
    {"IPython", "_pytest", "caravel", "debugpy", "hypothesis", "ipykernel", "ipywidgets", "pytest"}
)


class ImportedModules:
    """Also a finder for `sys.meta_path`, to observe imports that no import statement names."""

    def __init__(self) -> None:
        self._root_names = {"__main__"}
        self._names_by_file: dict[str, list[str]] = {}

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        # A library's lazy submodules would change the context all the time.
        if path is None and is_requested_by_user():
            self._root_names.add(name)

    def add_modules(self, names: Iterable[str]) -> bool:
        """Return whether a name is new."""
        previous_count = len(self._root_names)
        self._root_names.update(names)
        return len(self._root_names) > previous_count

    def list_installed_modules(self) -> tuple[str, ...]:
        """Follow imports through local modules, from the script, callers and shipped code."""
        for frame in iterate_frames(sys._getframe(1)):
            if is_user_file(frame.f_code.co_filename):
                self._root_names.add(frame.f_globals.get("__name__") or "")
        pending_names = list(self._root_names)
        for source in iterate_sources(["__main__"]):
            pending_names += _parse_imported_names(source.text, "")
        visited_names = {""}
        installed_names = set()
        while pending_names:
            name = pending_names.pop()
            package_name = name.partition(".")[0]
            if name in visited_names or package_name in TOOL_PACKAGES:
                continue
            visited_names.add(name)
            pending_names.append(name.rpartition(".")[0])
            namespace = get_namespace(sys.modules.get(name))
            path = namespace.get("__file__")
            if is_user_file(path) if path else name == "__main__":
                pending_names += self._list_imported_names(namespace)
            elif path and package_name not in sys.stdlib_module_names and name != "__main__":
                installed_names.add(name)
        return tuple(name for name in list(sys.modules) if name in installed_names)

    def _list_imported_names(self, namespace: dict[str, Any]) -> Iterator[str]:
        for value in list(namespace.values()):
            if issubclass(type(value), ModuleType):
                yield get_namespace(value).get("__name__", "")
            elif issubclass(type(value), type | FunctionType):
                yield str(value.__module__).partition(".")[0]
        if path := namespace.get("__file__"):
            if path not in self._names_by_file:
                source = read_source(path, id(namespace.get("__spec__")))
                package_name = namespace.get("__package__") or ""
                self._names_by_file[path] = list(_parse_imported_names(source, package_name))
            yield from self._names_by_file[path]


def _parse_imported_names(source: str, package_name: str) -> Iterator[str]:
    """Yield candidates. Only those in `sys.modules` count, so a false match is harmless."""
    for base_name, names in IMPORT_STATEMENT.findall(source):
        relative_name = base_name.lstrip(".")
        if level := len(base_name) - len(relative_name):
            base_name = f"{package_name.rsplit('.', level - 1)[0]}.{relative_name}".rstrip(".")
        for name in _IMPORTED_NAME.findall(names):
            yield f"{base_name}.{name}" if base_name else name
