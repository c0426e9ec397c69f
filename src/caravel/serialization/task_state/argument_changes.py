"""Finds the containers that the user's functions change through their parameters."""

import ast
import collections
import functools
from collections.abc import Iterator

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.user_sources import UserSource
from caravel.serialization.modules.code_paths import (
    ALL_ITEMS,
    ANY_ITEM,
    MUTATING_METHOD_NAMES,
    REMOVING_METHOD_NAMES,
)

_Function = ast.FunctionDef | ast.AsyncFunctionDef
_Variable = tuple[str, str | int]
"""A function's name or "" for a top level, and a name or the index of an argument."""
_Edge = tuple[_Variable | str, _Variable]
"""A change, or a variable whose changes apply to the second one too."""


@functools.lru_cache(1)
def collect_argument_changes(sources: tuple[UserSource, ...]) -> dict[str, str]:
    """Return `ANY_ITEM` or `ALL_ITEMS` by the last name of each argument that is changed."""
    successors = collections.defaultdict[_Variable | str, list[_Variable]](list)
    for source in sources:
        for cause, variable in _list_edges(source):
            successors[cause].append(variable)
    changes = {}
    for change in ANY_ITEM, ALL_ITEMS:
        pending = [(variable, False) for variable in successors[change]]
        visited = set(pending)
        for variable, is_passed in pending:
            if is_passed and type(name := variable[1]) is str:
                changes[name] = change
            items = {(x, is_passed or x[0] != variable[0]) for x in successors[variable]} - visited
            visited |= items
            pending += items
    return changes


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_edges(source: UserSource) -> list[_Edge]:
    edges: list[_Edge] = []
    pending: list[tuple[ast.AST, str]] = [(source.parse_tree(), "")]
    for node, scope in pending:
        scope = node.name if isinstance(node, _Function) else scope
        pending += [(child, scope) for child in ast.iter_child_nodes(node)]
        edges += _iterate_edges(node, scope)
    return edges


def _iterate_edges(node: ast.AST, scope: str) -> Iterator[_Edge]:
    match node:
        case ast.FunctionDef(args=parameters) | ast.AsyncFunctionDef(args=parameters):
            names = [item.arg for item in (*parameters.posonlyargs, *parameters.args)]
            names = names[1:] if names[:1] in (["self"], ["cls"]) else names
            yield from (((scope, name), (scope, index)) for index, name in enumerate(names))
        case ast.Subscript(ast.Name(name), key, ast.Store() | ast.Del() as context):
            is_removal = isinstance(context, ast.Del) or isinstance(key, ast.Slice)
            yield ALL_ITEMS if is_removal else ANY_ITEM, (scope, name)
        case ast.Attribute(ast.Name(name), method_name) if method_name in MUTATING_METHOD_NAMES:
            yield ANY_ITEM, (scope, name)
        case ast.Attribute(ast.Name(name), method_name) if method_name in REMOVING_METHOD_NAMES:
            yield ALL_ITEMS, (scope, name)
        case ast.Assign([ast.Name(name)], ast.Name(value_name) | ast.Attribute(attr=value_name)):
            yield (scope, name), (scope, value_name)
        case ast.Call(ast.Name(callee) | ast.Attribute(attr=callee), arguments, keywords):
            items: dict[str | int, ast.expr] = {item.arg or "": item.value for item in keywords}
            for selector, value in (*enumerate(arguments), *items.items()):
                if value_name := getattr(value, "id", None) or getattr(value, "attr", ""):
                    yield (callee, selector), (scope, value_name)
