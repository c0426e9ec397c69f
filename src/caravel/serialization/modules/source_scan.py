"""Summarizes the top-level statements of a shipped module, from one parse of its source."""

import ast
import functools
import marshal
import sys
import zlib
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.generators import is_generator
from caravel.serialization.modules.bytecode_scan import (
    REFLECTION_NAMES,
    NameUsage,
    may_assign,
    scan_names,
)
from caravel.serialization.modules.environment_spec import ShippedModule
from caravel.serialization.pickler import CodeReferences

_DETERMINISTIC_FUNCTION_NAMES = frozenset(
    {"default_rng", "Generator", "RandomState", "Random", "SeedSequence", "int"}
    | {"MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"}
)
_CONSTANT_NODE_TYPES = (
    ast.Constant,
    ast.Tuple,
    ast.BinOp,
    ast.UnaryOp,
    ast.operator,
    ast.unaryop,
    ast.Load,
)


class Statement(NamedTuple):
    bound_names: set[str]
    usage: NameUsage
    is_definition: bool = False  # Its code runs only if one of `bound_names` is used.
    imported_package: str | None = None  # Empty for a relative import.


class SourceSummary(NamedTuple):
    statements: list[Statement]
    bound_names: set[str]
    imported_names: list[str]  # Outside of functions.
    seeded_names: list[str]
    is_immutable: bool


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def scan_source(compressed_source: bytes) -> SourceSummary:
    tree = ast.parse(compressed_source and zlib.decompress(compressed_source))
    tree.body = [node for node in tree.body if not _is_main_guard(node)]
    statements = _list_statements(tree)
    return SourceSummary(
        statements,
        {name for statement in statements for name in statement.bound_names},
        _list_top_level_imports(tree),
        _list_seeded_names(tree),
        all(map(_is_immutable_definition, tree.body)),
    )


def are_modules_stateless(modules: dict[str, ShippedModule], references: CodeReferences) -> bool:
    """Return whether `modules` hold no mutable data, and no code of the run assigns to them."""
    return (
        not references.class_tokens
        and REFLECTION_NAMES.isdisjoint(references.definition_names)
        and all(_is_stateless(item.compressed_source, item.bytecode) for item in modules.values())
        and not any(may_assign(code) for code, _ in references.code_objects)
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _is_stateless(compressed_source: bytes, bytecode: bytes) -> bool:
    return not bytecode or (
        scan_source(compressed_source).is_immutable and not may_assign(marshal.loads(bytecode))
    )


def _is_immutable_definition(node: ast.stmt) -> bool:
    if isinstance(node, ast.FunctionDef):
        decorators = {ast.unparse(item).partition("(")[0] for item in node.decorator_list}
        defaults = *node.args.defaults, *node.args.kw_defaults
        return decorators <= {"caravel.task"} and all(map(_is_constant, defaults))
    if isinstance(node, ast.Assign | ast.AnnAssign | ast.Expr):
        return _is_constant(node.value)
    return isinstance(node, ast.Import | ast.ImportFrom)


def _is_constant(expression: ast.expr | None) -> bool:
    nodes = () if expression is None else ast.walk(expression)
    return all(isinstance(node, _CONSTANT_NODE_TYPES) for node in nodes)


def list_seeded_generators(modules: dict[str, ShippedModule]) -> tuple[str, ...]:
    """Return `module:name` for each imported generator that every import gives the same state."""
    return tuple(
        f"{module_name}:{name}"
        for module_name, module in modules.items()
        for name in scan_source(module.compressed_source).seeded_names
        if is_generator(getattr(sys.modules.get(module_name), name, None))
    )


def _list_seeded_names(tree: ast.Module) -> list[str]:
    return [
        target.id
        for node in tree.body
        if isinstance(node, ast.Assign | ast.AnnAssign) and _is_deterministic_call(node.value)
        for target in (node.targets if isinstance(node, ast.Assign) else [node.target])
        if isinstance(target, ast.Name)
    ]


def _is_deterministic_call(expression: ast.expr | None) -> bool:
    return isinstance(expression, ast.Call) and all(
        ast.unparse(node.func).rpartition(".")[2] in _DETERMINISTIC_FUNCTION_NAMES
        and not ast.unparse(node).endswith(("()", "(None)", "=None)"))
        for node in ast.walk(expression)
        if isinstance(node, ast.Call)
    )


def _list_top_level_imports(tree: ast.Module) -> list[str]:
    """Return the components of the imported names."""
    nodes: list[ast.AST] = [tree]
    names = []
    for node in nodes:
        if isinstance(node, ast.alias):
            names += node.name.split(".")
        elif isinstance(node, ast.ImportFrom) and node.module:
            names += node.module.split(".")
        if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.expr):
            nodes += [child for child in ast.iter_child_nodes(node) if not _is_main_guard(child)]
    return names


def _list_statements(tree: ast.Module) -> list[Statement]:
    statements = []
    for node in tree.body:
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            statements.append(Statement({node.name}, _scan_statement(node), is_definition=True))
            for decorator in node.decorator_list:
                expression = ast.copy_location(ast.Expr(decorator), decorator)
                statements.append(Statement(set(), _scan_statement(expression)))
        elif not isinstance(node, ast.Import | ast.ImportFrom):
            names = (item for item in ast.walk(node) if isinstance(item, ast.Name))
            bound_names = {name.id for name in names if isinstance(name.ctx, ast.Store)}
            statements.append(Statement(bound_names, _scan_statement(node)))
    # Top-level code that fills the module's own container is part of that container's definition.
    own_names = {name for statement in statements for name in statement.bound_names}
    for index, (bound_names, usage, is_definition, _) in enumerate(statements):
        if not is_definition:
            statements[index] = Statement(
                bound_names | (usage.mutated & own_names),
                usage._replace(mutated=usage.mutated - own_names),
            )
    return statements + _scan_imports(tree)


def _scan_imports(tree: ast.Module) -> list[Statement]:
    statements = []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                package_name = name = alias.name.partition(".")[0]
                if isinstance(node, ast.ImportFrom):
                    package_name = "" if node.level else (node.module or "").partition(".")[0]
                usage = NameUsage({name}, set(), set(), set())
                statements.append(Statement({alias.asname or name}, usage, True, package_name))
    return statements


def _scan_statement(node: ast.stmt) -> NameUsage:
    return scan_names(compile(ast.Module([node], []), "<statement>", "exec", dont_inherit=True))


def _is_main_guard(node: ast.AST) -> bool:
    return (
        isinstance(node, ast.If)
        and not node.orelse
        and ast.unparse(node.test) == "__name__ == '__main__'"
    )
