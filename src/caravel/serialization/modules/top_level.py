"""Compiles a local module's top level for workers. See journal/live-state.md.

A worker runs it for its classes, its connections and its effects on installed packages. The values
come from the client, so a statement that fails there, such as a read of a file, is skipped.
"""

import ast
import copy
import re
import types
from collections.abc import Iterator

from caravel.serialization.modules.locations import locate_local_module

# The client's context has their settings, or they have none.
_UNCONFIGURED_PACKAGE_NAMES = frozenset(
    {"atexit", "caravel", "dotenv", "logging", "os", "pathlib", "shutil", "subprocess", "sys"}
    | {"json", "numpy", "pprint", "random", "time", "warnings"}
)
WRITER_NAME = re.compile(r"(im)?(write|save)\w*|dump|export\w*|to_\w+|Create(Copy|DataSource)?")
# A call that writes a file configures nothing. A log sink stays in the client, and a style travels.
_SKIPPABLE_CALL = re.compile(rf".*\b({WRITER_NAME.pattern}|logger\.add|style\.use|rc_file)")
_DEFINITION_TYPES = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef
_GUARD_SOURCE = "try: pass\nexcept BaseException: __loader__.skip_statement({})"


class TopLevel:
    def __init__(self, source: bytes, path: str) -> None:
        # The globals that an installed package received and may call, such as an accessor class.
        self.registered_names: dict[str, None] = {}
        self.class_outlines: set[tuple[object, ...]] = set()  # Name, base count and field names.
        tree = ast.parse(source, path)
        self._package_names = dict(_iterate_imports(tree))  # By the global that the import binds.
        tree.body = [self._guard_statement(statement) for statement in tree.body]
        self.code: types.CodeType = compile(tree, path, "exec", dont_inherit=True)

    def _guard_statement(self, statement: ast.stmt, is_in_class: bool = False) -> ast.stmt:
        match statement:
            case ast.Expr(ast.Constant()) | ast.ImportFrom("__future__"):
                return statement
            case ast.If(ast.Compare(ast.Name("__name__"), [ast.Eq()]), _, []):
                return ast.copy_location(ast.Pass(), statement)
        names = [] if is_in_class else list(self._iterate_registered_names(statement))
        self.registered_names |= dict.fromkeys(names)
        guard = ast.parse(_GUARD_SOURCE.format(bool(names))).body[0]
        assert isinstance(guard, ast.Try)
        for node in ast.walk(guard):
            ast.copy_location(node, statement)
        guard.body = [statement]
        match statement:
            case ast.ClassDef(name, bases, _, body):
                fields = [ast.unparse(item.target) for item in body if type(item) is ast.AnnAssign]
                self.class_outlines.add((name, len(bases), *fields))
                statement.body = [self._guard_statement(item, True) for item in statement.body]
            case ast.AnnAssign(value=None):
                return statement
            case ast.Assign([ast.Name()]) | ast.AnnAssign(ast.Name()) if is_in_class:
                # A dataclass needs a default here, and the client's replaces it.
                fallback = copy.copy(statement)
                fallback.value = ast.copy_location(ast.Constant(None), statement)
                guard.handlers[0].body.append(fallback)
        return guard

    def _iterate_registered_names(self, statement: ast.AST) -> Iterator[str]:
        """Yield the names in those parts of `statement` that act on an installed package."""
        targets: list[ast.expr] = []
        match statement:
            case ast.Expr(ast.Call(function)) if _SKIPPABLE_CALL.fullmatch(ast.unparse(function)):
                return
            case ast.Expr(ast.Call() as target) | ast.AugAssign(target):
                targets = [target]
            case ast.Assign():
                targets = [item for item in statement.targets if not isinstance(item, ast.Name)]
        if isinstance(statement, _DEFINITION_TYPES):
            decorators = filter(self._is_from_installed_package, statement.decorator_list)
            if any("regist" in text or "listen" in text for text in map(ast.unparse, decorators)):
                yield statement.name
        elif any(map(self._is_from_installed_package, targets)):
            yield from (node.id for node in ast.walk(statement) if isinstance(node, ast.Name))
        else:
            for child in ast.iter_child_nodes(statement):
                if not isinstance(child, ast.expr):
                    yield from self._iterate_registered_names(child)

    def _is_from_installed_package(self, expression: ast.expr) -> bool:
        match expression:
            case ast.Attribute(base) | ast.Subscript(base) | ast.Call(base):
                return self._is_from_installed_package(base)
            case ast.Name(name) if package_name := self._package_names.get(name):
                is_configurable = package_name not in _UNCONFIGURED_PACKAGE_NAMES
                return is_configurable and locate_local_module(package_name) is None
        return False


def _iterate_imports(node: ast.AST) -> Iterator[tuple[str, str]]:
    """Yield each global that an absolute import binds, with the name of its top-level package."""
    if isinstance(node, ast.Import):
        for alias in node.names:
            package_name = alias.name.partition(".")[0]
            yield alias.asname or package_name, package_name
    elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
        for alias in node.names:
            yield alias.asname or alias.name, node.module.partition(".")[0]
    elif not isinstance(node, (ast.expr, *_DEFINITION_TYPES)):
        for child in ast.iter_child_nodes(node):
            yield from _iterate_imports(child)
