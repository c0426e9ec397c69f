"""Finds the module-level names whose values belong to each process, without running any code.

Names are matched without their modules, so an alias or an attribute access needs no resolution.
"""

import collections
import functools
import types
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.bytecode_scan import NameUsage, scan_names
from caravel.serialization.modules.source_scan import scan_source

_PROCESS_DEPENDENT_NAMES = (
    *("__file__", "cwd", "home", "expanduser"),
    *("now", "utcnow", "today", "random", "default_rng", "__version__"),
)
_DETERMINISTIC_PACKAGE_NAMES = frozenset(
    {"collections", "copy", "itertools", "json", "math", "pathlib", "string", "tomllib", "typing"}
    | {"abc", "dataclasses", "datetime", "decimal", "enum", "fractions", "functools", "operator"}
    | {"re", "types", "attr", "attrs", "pydantic", "numpy", "pandas"}
)
_DYNAMIC_ACCESS_NAMES = ("getattr", "globals", "vars", "__dict__", "eval")


class ModuleNames(NamedTuple):
    per_process: set[str]  # Derived from the process, or written by tasks or other imports.
    written_by_function: dict[str, set[str]]  # Only for the functions that no task uses.
    per_process_objects: set[str]  # Adds the receivers of call statements in tasks and imports.
    written_by_tasks: set[str]
    used_by_tasks: set[str]
    installed: set[str]  # Imported from a package that does not travel.
    task_modules: frozenset[str]  # The modules that tasks may import.
    mutated_by_imports: set[str]  # Except by the top level of their own module.
    client_definitions: list[tuple[str, NameUsage]]  # The functions and classes that no task uses.

    def is_used_by_tasks(self, module_name: str, name: str) -> bool:
        return module_name in self.task_modules and not self.used_by_tasks.isdisjoint(
            (name, *_DYNAMIC_ACCESS_NAMES)
        )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def classify_module_names(
    module_names: tuple[str, ...],
    compressed_sources: tuple[bytes, ...],
    root_module_names: frozenset[str],
    task_names: frozenset[str],
    task_code: frozenset[types.CodeType],
) -> ModuleNames:
    """`task_names` and `task_code` are the definitions that a run pickles by name and by value."""
    known_packages = {None, "", *module_names, *_DETERMINISTIC_PACKAGE_NAMES}
    statements = [item for source in compressed_sources for item in scan_source(source).statements]
    dependencies: dict[str, set[str]] = collections.defaultdict(set)
    dependents: dict[str, set[str]] = collections.defaultdict(set)
    external_names = set(_PROCESS_DEPENDENT_NAMES)
    import_roots: set[str] = set()
    installed_names: set[str] = set()
    for statement in statements:
        for name in statement.bound_names:
            dependencies[name] |= statement.usage.mentioned
        for name in statement.usage.mentioned:
            dependents[name] |= statement.bound_names
        if statement.imported_package not in known_packages:
            external_names |= statement.bound_names
        if statement.imported_package and statement.imported_package not in module_names:
            installed_names |= statement.bound_names
        if not statement.is_definition:
            import_roots |= statement.usage.mentioned

    task_usages = [scan_names(code) for code in task_code]
    task_roots = task_names.union(*(usage.mentioned for usage in task_usages))
    used_by_tasks = _find_reachable_names(task_roots, dependencies)
    used_by_imports = _find_reachable_names(import_roots, dependencies)
    derived_names = _find_reachable_names(external_names, dependents)
    names = set(derived_names)
    called_names: set[str] = set()
    mutated_by_imports: set[str] = set()
    for bound_names, usage, is_definition, _ in statements:
        if not is_definition:
            mutated_by_imports |= usage.mutated
            called_names |= usage.called
        elif bound_names & used_by_tasks:
            task_usages.append(usage)
        elif bound_names & used_by_imports:
            mutated_by_imports |= usage.mutated
            names |= usage.assigned if bound_names & derived_names else set()
            called_names |= usage.called
    written_by_tasks = {name for item in task_usages for name in item.assigned | item.mutated}
    names |= written_by_tasks | mutated_by_imports
    object_names = names.union(called_names, *(usage.called for usage in task_usages))
    written_by_function: dict[str, set[str]] = {}
    client_definitions = [
        (name, usage)
        for bound_names, usage, is_definition, imported_package in statements
        if is_definition and imported_package is None
        for name in bound_names - used_by_tasks
    ]
    for name, usage in client_definitions:
        written_by_function.setdefault(name, set()).update(usage.assigned, usage.mutated)
    sources = dict(zip(module_names, compressed_sources, strict=True))
    task_modules = _find_imported_modules(sources, used_by_tasks | root_module_names)
    return ModuleNames(
        names,
        written_by_function,
        object_names,
        written_by_tasks,
        used_by_tasks,
        installed_names,
        task_modules,
        mutated_by_imports,
        client_definitions,
    )


def _find_imported_modules(sources: dict[str, bytes], root_names: set[str]) -> frozenset[str]:
    """Return the modules among `root_names`, and those that they import outside of functions."""
    if not root_names.isdisjoint(("import_module", "__import__")):
        return frozenset(sources)
    imports: dict[str, set[str]] = collections.defaultdict(set)
    for name, source in sources.items():
        imports[name.rpartition(".")[2]].update(scan_source(source).imported_names)
    names = _find_reachable_names(".".join(root_names).split("."), imports)
    return frozenset(name for name in sources if name.rpartition(".")[2] in names)


def _find_reachable_names(root_names: Iterable[str], edges: Mapping[str, set[str]]) -> set[str]:
    names = set(root_names)
    pending_names = list(names)
    while pending_names:
        new_names = edges.get(pending_names.pop(), set()) - names
        names |= new_names
        pending_names += new_names
    return names
