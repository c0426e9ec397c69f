"""Finds the module-level names that the code that submits a run writes."""

import ast
import functools
import sys
import threading
import types
import warnings
from collections.abc import Iterator
from typing import Any

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.bytecode_scan import NameUsage, scan_names
from caravel.serialization.modules.local_modules import is_local_path
from caravel.serialization.modules.name_scan import ModuleNames


class ClientWrites:
    """Scans the user's code on the stacks of this and the main thread, and executed cells."""

    def __init__(self, module_names: ModuleNames, task_code: frozenset[types.CodeType]) -> None:
        self.names: set[str] = set()  # Assigned or mutated.
        self.assigned_names: set[str] = set()
        self.mentioned_names: set[str] = set()
        self._called_names: set[str] = set()
        self._receiver_ids: set[int] = set()  # Of the callers' globals with a call statement.
        self._mutated_ids: set[int] = set()  # Of the callers' globals that are mutated.
        self._mutated_names: set[str] = set()  # Mutated, and not a global of the caller.
        for usage, namespace in _scan_callers(task_code):
            self.names |= usage.assigned | usage.mutated
            self.assigned_names |= usage.assigned
            self.mentioned_names |= usage.mentioned
            self._called_names |= usage.called
            self._receiver_ids.update(id(namespace.get(name, usage)) for name in usage.called)
            self._mutated_ids.update(id(namespace.get(name, usage)) for name in usage.mutated)
            self._mutated_names.update(name for name in usage.mutated if name not in namespace)
            for name in module_names.written_by_function.keys() & usage.mentioned:
                self._mutated_names |= module_names.written_by_function[name]
        self.names |= self._mutated_names

    def is_written(self, owner: Any, name: str, value: object) -> bool:
        """Return whether a statement writes `owner.name`, as opposed to an equal name elsewhere."""
        return (
            name in self._mutated_names
            or id(value) in self._mutated_ids
            or (name in self.assigned_names and self._is_owner_mutated(owner))
        )

    def may_be_written(self, name: str, value: object) -> bool:
        """Also count `name.fit(data)`, and a write to an attribute through an unknown alias."""
        return (
            name in self.names
            or name in self._called_names
            or id(value) in self._mutated_ids
            or id(value) in self._receiver_ids
            or (
                not isinstance(value, type | types.ModuleType)
                and not self.assigned_names.isdisjoint(get_attributes(value))
            )
        )

    def _is_owner_mutated(self, owner: Any) -> bool:
        owner_name = owner.__name__.rpartition(".")[2]
        return id(owner) in self._mutated_ids or owner_name in self._mutated_names


def get_attributes(value: object) -> dict[str, Any]:
    """Return `vars(value)` without running the code of a lazy proxy."""
    try:
        attributes: dict[str, Any] = object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}
    return attributes


def compile_source(source: str | bytes) -> types.CodeType:
    """Return empty code if `source` is invalid."""
    try:
        with warnings.catch_warnings(action="ignore"):
            code: types.CodeType = compile(source, "", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, True)
    except (SyntaxError, ValueError):
        return compile_source("")
    return code


def _scan_callers(
    task_code: frozenset[types.CodeType],
) -> Iterator[tuple[NameUsage, dict[str, Any]]]:
    """Yield the name usage and the globals of each caller."""
    for thread_id in {threading.get_ident(), threading.main_thread().ident or 0}:
        frame = sys._current_frames().get(thread_id)
        while frame is not None:
            is_internal = str(frame.f_globals.get("__name__")).startswith("caravel.")
            if not is_internal and is_local_path(frame.f_code.co_filename):
                yield scan_names(frame.f_code, task_code), frame.f_globals
            frame = frame.f_back
    main_globals = vars(sys.modules["__main__"])
    for source in main_globals.get("_ih", ()):  # IPython's input history.
        yield _scan_cell(source), main_globals


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _scan_cell(source: str) -> NameUsage:
    """Scan the top level only: the cell's functions may be tasks, or earlier versions of tasks."""
    code = compile_source(source)
    return scan_names(code.replace(co_consts=tuple(map(_omit_code, code.co_consts))))


def _omit_code(constant: object) -> object:
    return None if isinstance(constant, types.CodeType) else constant
