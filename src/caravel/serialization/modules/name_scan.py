"""Finds the module-level names whose values belong to each process, without running any code.

Names are matched without their modules, so an alias or an attribute access needs no resolution.
"""

import ast
import collections
import dis
import functools
import itertools
import types
import zlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT

_MUTATING_METHOD_NAMES = frozenset({*dir(list), *dir(dict), *dir(set)}).difference(
    dir(tuple), dir(frozenset), dir(types.MappingProxyType)
)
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
_NAME_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_ATTR", "LOAD_METHOD")


class NameUsage(NamedTuple):
    mentioned: set[str]
    assigned: set[str]  # As an attribute, or through a `global` statement.
    mutated: set[str]  # In place.
    called: set[str]  # In a call whose result is unused, such as `model.fit(data)`.


class ModuleNames(NamedTuple):
    per_process: set[str]  # Derived from the process, or written by tasks or other imports.
    written_by_function: dict[str, set[str]]  # Only for the functions that no task uses.
    per_process_objects: set[str]  # Adds the receivers of call statements in tasks and imports.
    written_by_tasks: set[str]
    used_by_tasks: set[str]
    installed: set[str]  # Imported from a package that does not travel.
    task_modules: set[str]  # The modules that tasks may import.

    def is_used_by_tasks(self, module_name: str, name: str) -> bool:
        return module_name in self.task_modules and not self.used_by_tasks.isdisjoint(
            (name, *_DYNAMIC_ACCESS_NAMES)
        )


class _Statement(NamedTuple):
    bound_names: set[str]
    usage: NameUsage
    is_definition: bool = False  # Its code runs only if one of `bound_names` is used.
    imported_package: str | None = None  # Empty for a relative import.


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def scan_names(
    code: types.CodeType, skipped_code: frozenset[types.CodeType] = frozenset()
) -> NameUsage:
    """Return the global and attribute names of `code` and its nested functions."""
    usage = NameUsage(set(code.co_names), set(), set(), set())
    # In `a.b[key] = value`, the loads of `a` and `b` start at the same column as the store.
    chains: dict[object, list[str]] = collections.defaultdict(list)
    for instruction, next_instruction in itertools.pairwise(dis.get_instructions(code)):
        operation, name = instruction.opname, instruction.argval
        if "_LOAD_FAST" in operation and name[1] == "self" and "_ATTR" in next_instruction.opname:
            # Since Python 3.13 one instruction can load two locals, at the position of the first.
            chains[_get_start_position(next_instruction)].append("self")
        chain = chains[_get_start_position(instruction)]
        if "self" in chain:
            continue
        if operation in ("STORE_GLOBAL", "STORE_ATTR"):
            usage.assigned.add(name)
            usage.mutated.update(chain if operation == "STORE_ATTR" else ())
        elif operation.startswith("CALL") and next_instruction.opname == "POP_TOP":
            usage.called.update(chain[:-1])
        elif operation in ("STORE_SUBSCR", "STORE_SLICE", "DELETE_SUBSCR"):
            usage.mutated.update(chain)
        elif operation in _NAME_LOADS or name == "self":
            if name in _MUTATING_METHOD_NAMES:
                usage.mutated.update(chain)
            chain.append(name)
    if "setattr" in code.co_names:
        usage.assigned.update(item for item in code.co_consts if type(item) is str)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType) and constant not in skipped_code:
            for names, nested_names in zip(usage, scan_names(constant, skipped_code), strict=True):
                names.update(nested_names)
    return usage


def _get_start_position(instruction: dis.Instruction) -> object:
    positions = instruction.positions
    return positions and (positions.lineno, positions.col_offset)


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
    statements = [item for source in compressed_sources if source for item in _scan_source(source)]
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
    for bound_names, usage, is_definition, _ in statements:
        if not is_definition:
            names |= usage.mutated
            called_names |= usage.called
        elif bound_names & used_by_tasks:
            task_usages.append(usage)
        elif bound_names & used_by_imports:
            names |= usage.mutated | (usage.assigned if bound_names & derived_names else set())
            called_names |= usage.called
    written_by_tasks = {name for item in task_usages for name in item.assigned | item.mutated}
    names |= written_by_tasks
    object_names = names.union(called_names, *(usage.called for usage in task_usages))
    written_by_function: dict[str, set[str]] = {}
    for bound_names, usage, is_definition, _ in statements:
        if is_definition and (usage.assigned or usage.mutated):
            for name in bound_names - used_by_tasks:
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
    )


def _find_imported_modules(sources: dict[str, bytes], root_names: set[str]) -> set[str]:
    """Return the modules among `root_names`, and those that they import outside of functions."""
    if not root_names.isdisjoint(("import_module", "__import__")):
        return set(sources)
    imports: dict[str, set[str]] = collections.defaultdict(set)
    for name, source in sources.items():
        imports[name.rpartition(".")[2]].update(_list_top_level_imports(source) if source else ())
    names = _find_reachable_names(".".join(root_names).split("."), imports)
    return {name for name in sources if name.rpartition(".")[2] in names}


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_top_level_imports(compressed_source: bytes) -> list[str]:
    """Return the components of the imported names."""
    nodes: list[ast.AST] = [ast.parse(zlib.decompress(compressed_source))]
    names = []
    for node in nodes:
        if isinstance(node, ast.alias):
            names += node.name.split(".")
        elif isinstance(node, ast.ImportFrom) and node.module:
            names += node.module.split(".")
        if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.expr):
            nodes += [child for child in ast.iter_child_nodes(node) if not _is_main_guard(child)]
    return names


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _scan_source(compressed_source: bytes) -> list[_Statement]:
    tree = ast.parse(zlib.decompress(compressed_source))
    tree.body = [node for node in tree.body if not _is_main_guard(node)]
    statements = []
    for node in tree.body:
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            statements.append(_Statement({node.name}, _scan_statement(node), is_definition=True))
            for decorator in node.decorator_list:
                expression = ast.copy_location(ast.Expr(decorator), decorator)
                statements.append(_Statement(set(), _scan_statement(expression)))
        elif not isinstance(node, ast.Import | ast.ImportFrom):
            names = (item for item in ast.walk(node) if isinstance(item, ast.Name))
            bound_names = {name.id for name in names if isinstance(name.ctx, ast.Store)}
            statements.append(_Statement(bound_names, _scan_statement(node)))
    # Top-level code that fills the module's own container is part of that container's definition.
    own_names = {name for statement in statements for name in statement.bound_names}
    for index, (bound_names, usage, is_definition, _) in enumerate(statements):
        if not is_definition:
            statements[index] = _Statement(
                bound_names | (usage.mutated & own_names),
                usage._replace(mutated=usage.mutated - own_names),
            )
    return statements + _scan_imports(tree)


def _scan_imports(tree: ast.Module) -> list[_Statement]:
    statements = []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                package_name = name = alias.name.partition(".")[0]
                if isinstance(node, ast.ImportFrom):
                    package_name = "" if node.level else (node.module or "").partition(".")[0]
                usage = NameUsage({name}, set(), set(), set())
                statements.append(_Statement({alias.asname or name}, usage, True, package_name))
    return statements


def _scan_statement(node: ast.stmt) -> NameUsage:
    return scan_names(compile(ast.Module([node], []), "<statement>", "exec", dont_inherit=True))


def _is_main_guard(node: ast.AST) -> bool:
    return (
        isinstance(node, ast.If)
        and not node.orelse
        and ast.unparse(node.test) == "__name__ == '__main__'"
    )


def _find_reachable_names(root_names: Iterable[str], edges: Mapping[str, set[str]]) -> set[str]:
    names = set(root_names)
    pending_names = list(names)
    while pending_names:
        new_names = edges.get(pending_names.pop(), set()) - names
        names |= new_names
        pending_names += new_names
    return names
