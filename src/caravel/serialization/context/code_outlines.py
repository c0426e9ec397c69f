"""A syntax tree for code without source text, such as a script from standard input.

It has the imports, calls, attribute assignments and strings that the checks of sources read.
"""

import ast
import dis
import functools
import types
from collections.abc import Iterator

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.code_paths import (
    ATTRIBUTE_LOADS,
    GLOBAL_LOADS,
    iterate_imports,
    list_instructions,
)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def build_outline(code: types.CodeType) -> ast.Module:
    return ast.fix_missing_locations(ast.Module(list(_iterate_statements(code)), []))


def _iterate_statements(code: types.CodeType) -> Iterator[ast.stmt]:
    items = list_instructions(code)
    for name, (module_name, names) in iterate_imports(items):
        alias = ast.alias(names[0] if names else module_name, name)
        yield ast.ImportFrom(module_name, [alias], 0) if names else ast.Import([alias])
    for item in items:
        if item.opname == "IMPORT_NAME" and item.argval:
            yield ast.Import([ast.alias(item.argval, "_")])
        elif item.opname == "STORE_ATTR" and "self" not in code.co_varnames:
            target = ast.Attribute(ast.Name("_", ast.Load()), item.argval, ast.Store())
            yield ast.Assign([target], ast.Constant(None))
    yield from _iterate_calls(items)
    for constant in code.co_consts:
        for value in constant if type(constant) is tuple else [constant]:
            if type(value) is str:
                yield ast.Assign([ast.Name("_", ast.Store())], ast.Constant(value))
        if type(constant) is types.CodeType:
            arguments = ast.arguments([], [], None, [], [], None, [])
            body = [*_iterate_statements(constant), ast.Pass()]
            yield ast.FunctionDef(
                constant.co_name, arguments, body, [], lineno=constant.co_firstlineno
            )


def _iterate_calls(items: list[dis.Instruction]) -> Iterator[ast.stmt]:
    """A call starts at the position of its function's first name."""
    functions: dict[object, ast.expr] = {}
    for index, item in enumerate(items):
        if (position := item.positions) is None or position.lineno is None:
            continue
        start = position.lineno, position.col_offset
        if item.opname in GLOBAL_LOADS:
            function: ast.expr = ast.Name(item.argval, ast.Load(), lineno=position.lineno)
            while items[index := index + 1].opname in ATTRIBUTE_LOADS:
                function = ast.Attribute(
                    function, items[index].argval, ast.Load(), lineno=position.lineno
                )
            functions[start] = function
        elif item.opname.startswith("CALL") and start in functions:
            call = ast.Call(functions.pop(start), [], [])
            has_effect = items[index + 1].opname in ("POP_TOP", "PRINT_EXPR", "CALL_INTRINSIC_1")
            yield ast.Expr(call) if has_effect else ast.Assign([ast.Name("_", ast.Store())], call)
