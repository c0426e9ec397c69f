"""Finds the seeded random generators of local modules, and the modules that have no state."""

import ast
import dis
import functools
import marshal
import sys
import types
import zlib

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.generators import is_generator
from caravel.serialization.modules.environment_spec import ShippedModule
from caravel.serialization.pickler import CodeReferences

_CONSTRUCTOR_NAMES = frozenset({"default_rng", "Generator", "RandomState", "Random"})
_DETERMINISTIC_FUNCTION_NAMES = _CONSTRUCTOR_NAMES.union(
    ("SeedSequence", "MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64", "int")
)
_WRITE_OPCODES = frozenset(
    dis.opmap[name] for name in ("STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR")
)
_REFLECTION_NAMES = frozenset({"globals", "locals", "vars", "exec", "eval", "patch"}).union(
    ("getattr", "setattr", "delattr", "__setattr__", "__dict__", "__globals__", "f_globals")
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


def are_modules_stateless(modules: dict[str, ShippedModule], references: CodeReferences) -> bool:
    """Return whether `modules` hold no mutable data, and no code of the run assigns to them."""
    return (
        not references.class_tokens
        and _REFLECTION_NAMES.isdisjoint(references.definition_names)
        and all(_is_stateless(item.compressed_source, item.bytecode) for item in modules.values())
        and not any(_may_assign(code) for code, _ in references.code_objects)
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _is_stateless(compressed_source: bytes, bytecode: bytes) -> bool:
    return not bytecode or (
        not _may_assign(marshal.loads(bytecode))
        and all(map(_is_immutable_definition, ast.parse(zlib.decompress(compressed_source)).body))
    )


def _may_assign(code: types.CodeType) -> bool:
    return (
        not _WRITE_OPCODES.isdisjoint(code.co_code[::2])
        or not _REFLECTION_NAMES.isdisjoint(code.co_names)
        or any(_may_assign(item) for item in code.co_consts if type(item) is types.CodeType)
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
        if module.compressed_source
        for name in _list_seeded_names(module.compressed_source)
        if is_generator(getattr(sys.modules.get(module_name), name, None))
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_seeded_names(compressed_source: bytes) -> list[str]:
    source = zlib.decompress(compressed_source)
    if not any(name.encode() in source for name in _CONSTRUCTOR_NAMES):
        return []
    return [
        target.id
        for node in ast.parse(source).body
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
