"""Hashes the part of the local modules' source that can affect one function.

A function's pickle has the code and the globals that it can reach, but executors also run the top
levels of its modules. A definition is omitted only if running it has no effect except to bind its
name, and no code that counts mentions that name or can compute one. See journal/edit-loop.md.
"""

import ast
import collections
import functools
import hashlib
import itertools
import re
import zlib
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.stored_environment import ShippedModule

# Code with one of these names may reach a definition that it does not mention.
_REFLECTIVE_NAMES = frozenset(
    {"__builtins__", "__dict__", "__getattribute__", "__globals__", "__import__", "_getframe"}
    | {"attrgetter", "dir", "eval", "exec", "getattr", "globals", "hasattr", "locals"}
    | {"methodcaller", "modules", "vars", "importlib", "inspect", "pkgutil", "pydoc", "runpy"}
    | {"getmembers", "import_module", "resolve_name", "instantiate", "__file__", "__loader__"}
    | {"_pickle", "cloudpickle", "dill", "joblib", "pickle", "read_pickle", "allow_pickle", "torch"}
)
_PURE_DECORATORS = frozenset(
    {"caravel.task", "dataclasses.dataclass", "functools.cache", "functools.lru_cache"}
    | {"classmethod", "property", "staticmethod"}
)
_LITERAL_NODES = (
    *(ast.Constant, ast.Tuple, ast.List, ast.Set, ast.Dict, ast.UnaryOp, ast.BinOp),
    *(ast.Load, ast.unaryop, ast.operator),
)
_IDENTIFIER = re.compile(r"[^\W\d]\w*")
_SCRIPT_CONDITION = "__name__ == '__main__'"


class _Statement(NamedTuple):
    digest: bytes
    defined_name: str  # Empty unless binding this name is the statement's only effect.
    names: frozenset[str]  # With the identifiers in its strings.
    is_reflective: bool
    passed_names: frozenset[str]  # Those that it passes to a call, which may inspect a module.


class ModuleDigest(NamedTuple):
    digest: bytes
    used_names: set[str]


def hash_modules(
    modules: Mapping[str, ShippedModule],
    unimported_names: Iterable[str],
    code_names: set[str],
    strings: Iterable[str],
) -> ModuleDigest:
    """`code_names` and `strings` are those of the function's pickle.

    That pickle has nothing of the modules `unimported_names`, so all of their source counts.
    """
    statements = {name: _parse_module(item.compressed_source) for name, item in modules.items()}
    last_names = {name.rpartition(".")[2] for name in modules}
    statements_by_name = collections.defaultdict(list)
    for item in itertools.chain.from_iterable(statements.values()):
        statements_by_name[item.defined_name].append(item)
    pending_names = _IDENTIFIER.findall(" ".join(code_names))
    if not _REFLECTIVE_NAMES.isdisjoint(pending_names):
        pending_names += statements_by_name
    pending_names += ["", *_IDENTIFIER.findall(" ".join(strings))]
    pending_names += [
        item.defined_name for name in unimported_names for item in statements.get(name, ())
    ]
    used_names = set()
    while pending_names:
        used_names.add(name := pending_names.pop())
        for item in statements_by_name.pop(name, ()):
            pending_names += item.names
            if item.is_reflective or not item.passed_names.isdisjoint(last_names):
                pending_names += statements_by_name
    digest = hashlib.sha256()
    for name, module in sorted(modules.items()):
        digest.update(ascii((name, module.file_path, module.search_paths)).encode())
        for item in statements[name]:
            digest.update(item.digest if item.defined_name in used_names else b"")
    return ModuleDigest(digest.digest(), used_names)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _parse_module(compressed_source: bytes) -> list[_Statement]:
    source = zlib.decompress(compressed_source)
    try:
        tree = ast.parse(source)
        imports = _list_imports(tree)
        return [
            _describe_statement(node, imports)
            for statement in tree.body
            for node in (statement.orelse if _is_script_block(statement) else [statement])  # type: ignore[attr-defined]
        ]
    except (SyntaxError, ValueError, RecursionError):
        return [_Statement(hashlib.sha256(source).digest(), "", frozenset(), True, frozenset())]


def _is_script_block(statement: ast.stmt) -> bool:
    return isinstance(statement, ast.If) and ast.unparse(statement.test) == _SCRIPT_CONDITION


def _list_imports(tree: ast.Module) -> dict[str, str]:
    """Return the full name behind each import. A name with other bindings maps to ""."""
    imports: dict[str, str] = {}
    for node in ast.walk(tree):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = "" if isinstance(node, ast.Import) else f"{'.' * node.level}{node.module}."
            for item in node.names:
                full_name = prefix + item.name
                if imports.setdefault(item.asname or item.name, full_name) != full_name:
                    imports[item.asname or item.name] = ""
    for statement in tree.body:
        if isinstance(statement, ast.FunctionDef | ast.ClassDef):
            imports[statement.name] = ""
        elif not _is_script_block(statement):
            for node in ast.walk(statement):
                if isinstance(node, ast.FunctionDef | ast.ClassDef):
                    imports[node.name] = ""
                elif isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
                    imports[node.id] = ""
    return imports


def _describe_statement(statement: ast.stmt, imports: dict[str, str]) -> _Statement:
    names = code_names = set(_IDENTIFIER.findall(" ".join(_iterate_names(statement))))
    if isinstance(statement, ast.ImportFrom):
        # Importing a definition under its own name does not use it.
        names = {item.name for item in statement.names if item.asname}
    passed_names = frozenset(_iterate_passed_names(statement, imports))
    constants = [node.value for node in ast.walk(statement) if isinstance(node, ast.Constant)]
    text = " ".join(item for item in constants if isinstance(item, str))
    return _Statement(
        hashlib.sha256(ascii(ast.dump(statement)).encode()).digest(),
        _get_defined_name(statement, imports) or "",
        frozenset(names.union(_IDENTIFIER.findall(text))),
        "__name__" in passed_names or not _REFLECTIVE_NAMES.isdisjoint(code_names),
        passed_names,
    )


def _iterate_names(statement: ast.stmt) -> Iterator[str]:
    for node in ast.walk(statement):
        match node:
            case (
                ast.Name(id=name)
                | ast.Attribute(attr=name)
                | ast.alias(name=name)
                | ast.ImportFrom(module=str(name))
                | ast.keyword(arg=str(name))
            ):
                yield name


def _iterate_passed_names(statement: ast.stmt, imports: dict[str, str]) -> Iterator[str]:
    nodes = list(ast.walk(statement))
    local_names = {node.arg for node in nodes if isinstance(node, ast.arg)}
    for call in nodes:
        if isinstance(call, ast.Call) and not ast.unparse(call.func).endswith("getLogger"):
            for argument in (*call.args, *(keyword.value for keyword in call.keywords)):
                match argument:
                    case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(str(name)):
                        if name not in local_names:
                            yield (imports.get(name) or name).rpartition(".")[2]


def _get_defined_name(statement: ast.stmt, imports: dict[str, str]) -> str | None:
    match statement:
        case ast.Expr(value=ast.Constant()) | ast.Pass():
            return "__doc__"
        case ast.Assign(targets=[ast.Name(id=name)]) | ast.AnnAssign(target=ast.Name(id=name)):
            nodes = ast.walk(statement.value) if statement.value else ()
            is_pure = all(isinstance(node, _LITERAL_NODES) for node in nodes)
            is_pure &= not _has_call([statement])
        case ast.FunctionDef(name=name, args=parameters, returns=annotation):
            is_pure = not _has_call([parameters, annotation])
        case ast.ClassDef(name=name, bases=[], keywords=[], body=body):
            is_pure = all(_get_defined_name(item, imports) for item in body)
        case _:
            return None
    for decorator in getattr(statement, "decorator_list", ()):
        if isinstance(decorator, ast.Call):
            is_pure &= not _has_call([*decorator.args, *decorator.keywords])
            decorator = decorator.func
        is_pure &= imports.get(text := ast.unparse(decorator), text) in _PURE_DECORATORS
    # Python reads a module's `__all__` and `__getattr__`, which no code mentions.
    is_implicit = name.startswith("__") and statement.col_offset == 0
    return name if is_pure and not is_implicit else None


def _has_call(roots: Iterable[ast.AST | None]) -> bool:
    nodes = (node for root in roots if root for node in ast.walk(root))
    return any(isinstance(node, ast.Call | ast.NamedExpr) for node in nodes)
