"""Finds writes to a module-level name by code that is not on the stack, and so may not have run."""

import contextlib
import functools
import sys
import types
from collections.abc import Iterator
from pathlib import Path

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.bytecode_scan import NameUsage, scan_names
from caravel.serialization.modules.client_writes import compile_source, get_attributes
from caravel.serialization.modules.local_modules import is_local_path
from caravel.serialization.modules.name_scan import ModuleNames


class IndirectWrites:
    """Scans functions that no task uses, a notebook's functions, and the client's other modules."""

    def __init__(
        self, names: ModuleNames, caller_names: set[str], task_code: frozenset[types.CodeType]
    ) -> None:
        self._names = names
        self._caller_names = caller_names  # Mentioned by the code on the stack.
        self._task_code = task_code

    def may_be_written(self, module_name: str, name: str) -> bool:
        names = self._names
        if name in names.written_by_tasks or not names.is_used_by_tasks(module_name, name):
            return False
        owner_name = module_name.rpartition(".")[2]
        if any(
            name in usage.assigned and owner_name in usage.mentioned
            for _, usage in names.client_definitions
        ):
            return True  # A fixture, for example, has no visible caller.
        writers = self._list_writers(name)
        return not writers.isdisjoint(self._caller_names) or any(
            _has_write(usage, name) or not writers.isdisjoint(usage.mentioned)
            for usage in self._scan_client_code(sys.modules[module_name], writers | {name})
        )

    def _list_writers(self, name: str) -> frozenset[str]:
        """Return the definitions that write `name`, directly or through each other."""
        writers: frozenset[str] = frozenset()
        while new_writers := {
            writer
            for writer, usage in self._names.client_definitions
            if writer not in writers and (_has_write(usage, name) or writers & usage.mentioned)
        }:
            writers |= new_writers
        return writers

    def _scan_client_code(
        self, owner: types.ModuleType, names: frozenset[str]
    ) -> Iterator[NameUsage]:
        main_globals = vars(sys.modules["__main__"])
        for value in list(main_globals.values()) if "_ih" in main_globals else ():
            if type(value) is types.FunctionType and value.__globals__ is main_globals:
                yield scan_names(value.__code__, self._task_code)
        yield from _scan_client_modules(owner, names, self._names.task_modules, len(sys.modules))


def _has_write(usage: NameUsage, name: str) -> bool:
    return name in usage.assigned or name in usage.mutated or name in usage.called


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _scan_client_modules(
    owner: types.ModuleType, names: frozenset[str], task_modules: frozenset[str], module_count: int
) -> list[NameUsage]:
    """Scan the local modules that mention `owner` and one of `names`, except `task_modules`."""
    owner_name = owner.__name__.rpartition(".")[2].encode()
    usages = []
    for module_name, source in _read_local_sources(owner, module_count):
        is_candidate = owner_name in source and any(name.encode() in source for name in names)
        if is_candidate and module_name not in task_modules:
            usages.append(scan_names(compile_source(source)))
    return usages


@functools.lru_cache(1)
def _read_local_sources(*cache_key: object) -> list[tuple[str, bytes]]:
    sources = []
    for name, module in list(sys.modules.items()):
        path = str(get_attributes(module).get("__file__"))
        if path.endswith(".py") and is_local_path(path) and name.partition(".")[0] != "caravel":
            with contextlib.suppress(OSError):
                sources.append((name, Path(path).read_bytes()))
    return sources
