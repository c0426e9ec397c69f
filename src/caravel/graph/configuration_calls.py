"""Refuses a run whose client has configured an installed package in a way that is not sent.

Native state cannot be observed, so this reads the source. See journal/client-context.md.
"""

import ast
import builtins
import contextlib
import functools
import re
import sys
import types
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from caravel.graph.listed_calls import is_listed_call
from caravel.protocol.errors import SerializationError
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.distributions import list_required_packages
from caravel.serialization.context.imported_modules import IMPORT_STATEMENT
from caravel.serialization.context.user_code import is_user_file, iterate_frames
from caravel.serialization.context.user_sources import UserSource, iterate_user_sources
from caravel.serialization.modules.code_paths import scan_function
from caravel.serialization.modules.locations import (
    SCRIPT_NAMES,
    ModuleKind,
    get_module_kind,
    get_namespace,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.pickling.canonical import SCALAR_TYPES

_CONFIGURATION_NAME = re.compile(r"(?i:config|option|register|enable)|(?<![a-zA-Z])set_")
# A call whose result is used is a query or a constructor, unless it has such a name.
_COMMAND_NAME = re.compile(r"\.(set_|enable|register)\w*$")
_BINDING_NAMES = frozenset({"bind", "map", "submit", "submit_graph", "compute", "get", "persist"})
_WRAPPER_NAMES = frozenset({"delayed", "setup", "task"})  # Workers run the functions of these.
_CONSTRUCTOR_NAMES = frozenset({"__init__", "__new__", "__post_init__"})

_BUILTIN_IDS = frozenset(
    id(value) for name, value in vars(builtins).items() if callable(value) and name[0] != "_"
)

_Function = ast.FunctionDef | ast.AsyncFunctionDef


class _Call(NamedTuple):
    name: str  # With the imports resolved, as in "jax.config.update".
    line_number: int
    is_configuration: bool
    has_own_arguments: bool  # Whether it has arguments, and none mentions an imported name.


class _Scope(NamedTuple):
    """A top level, with its class bodies, or a function."""

    name: str  # That of its class for a constructor, and "" for a top level.
    node: ast.Module | _Function
    calls: list[_Call]


def check_configuration_calls(
    module_names: frozenset[str], list_task_names: Callable[[], set[str]]
) -> None:
    """Tasks use `module_names`. `list_task_names` gives the functions that they can call."""
    sources = [x for x in iterate_user_sources() if x.module_name not in setups.module_names]
    if not (names := {name for source in sources for name in _list_unlisted_calls(source)}):
        return
    used_names = {name.partition(".")[0].lower() for name in module_names}
    used_names |= list_required_packages(module_names)
    names = {
        name
        for name in names
        if (package_name := name.partition(".")[0]).lower() in used_names
        and get_module_kind(package_name) is ModuleKind.INSTALLED
        and _may_change_package(name)
    }
    for source, call in _iterate_client_calls(sources, list_task_names()) if names else ():
        is_suspect = call.is_configuration and call.name in names
        if is_suspect and not (_changes_only_arguments(call) or _is_moved(call, source, sources)):
            raise SerializationError(
                f"{source.file_name}, line {call.line_number}: {call.name}(...) may change state "
                f"of the package {call.name.partition('.')[0]!r} that cannot be sent to workers, "
                "and the tasks use that package; make the call in a function with "
                "@caravel.setup, or inside the task"
            )


def _may_change_package(dotted_name: str) -> bool:
    """A prompt's or a notebook's history also has the calls of names that do not exist."""
    owner_name, *names = dotted_name.split(".")
    value: object = sys.modules[owner_name]
    for name in names:
        if type(value) is not types.ModuleType:
            return True
        namespace, owner_name = vars(value), f"{owner_name}.{name}"
        value = namespace.get(name, sys.modules.get(owner_name))
        if value is None:
            return "__getattr__" in namespace and _has_attribute(namespace["__getattr__"], name)
    return True


def _changes_only_arguments(call: _Call) -> bool:
    """An argument that an import has provided may be the package's state."""
    module_name, _, name = call.name.rpartition(".")
    function = get_namespace(sys.modules.get(module_name)).get(name)
    return call.has_own_arguments and _is_self_contained(function, set())


def _is_self_contained(function: Any, visited_ids: set[int]) -> bool:
    """Return whether `function` can reach no mutable object but through its arguments."""
    if type(function) is not types.FunctionType or function.__closure__:
        return False
    visited_ids.add(id(function))
    code_paths = scan_function(function, "")
    if code_paths.stored_globals or code_paths.imported_names:
        return False
    namespace = vars(builtins) | function.__globals__
    names = [path.names[0] if path.names else "" for path in code_paths.paths]
    values = [namespace.get(name, namespace) for name in names]
    values += *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    return all(
        type(value) in SCALAR_TYPES
        or id(value) in _BUILTIN_IDS
        or id(value) in visited_ids
        or _is_self_contained(value, visited_ids)
        for value in values
    )


def _has_attribute(get_attribute: Callable[[str], object], name: str) -> bool:
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        return get_attribute(name) is not None
    return False


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_unlisted_calls(source: UserSource) -> list[str]:
    if not source.is_cell and not _may_configure(source.text):
        return []
    calls = (call for scope in _list_scopes(source) for call in scope.calls)
    return [call.name for call in calls if call.is_configuration and not is_listed_call(call.name)]


def _may_configure(text: str) -> bool:
    """Most files need no parsing, which would delay the first submission of a large project."""
    statements = " ".join(map(" ".join, IMPORT_STATEMENT.findall(text)))
    imported_names = set(re.findall(r"\w+", statements))
    dotted_names = set(re.findall(r"[\w.]+", text))
    names = (name for name in dotted_names if name.partition(".")[0] in imported_names)
    return any(map(_CONFIGURATION_NAME.search, names))


def _is_moved(call: _Call, source: UserSource, sources: list[UserSource]) -> bool:
    """A notebook's history keeps a cell whose call the user has since moved, as the error asks."""
    return source.is_cell and any(
        item.name == call.name
        for cell in sources[sources.index(source) + 1 :]
        for scope in (_list_scopes(cell) if cell.is_cell else ())
        if scope.name in _collect_wrapped_names(cell)
        for item in scope.calls
    )


def _iterate_client_calls(
    sources: list[UserSource], task_names: set[str]
) -> Iterator[tuple[UserSource, _Call]]:
    """Yield the calls that the client may have made, following calls of functions by name."""
    functions: dict[str, list[tuple[UserSource, _Scope]]] = {}
    pending: list[tuple[UserSource, _Scope, int]] = []
    running_lines = _collect_running_lines()
    for source in sources:
        task_names |= _collect_wrapped_names(source)
        for scope in _list_scopes(source):
            line_number = running_lines.get(_get_frame_key(source, scope.node))
            if line_number is not None or not scope.name:
                pending.append((source, scope, _find_last_line(scope.node, line_number)))
            else:
                functions.setdefault(scope.name, []).append((source, scope))
    for source, scope, last_line_number in pending:
        for call in scope.calls:
            if call.line_number <= last_line_number:
                yield source, call
                if (name := call.name.rpartition(".")[2]) not in task_names:
                    pending += [(*item, sys.maxsize) for item in functions.pop(name, ())]


def _collect_running_lines() -> dict[tuple[str, int], int]:
    """Return the current line of each running scope, by its file and first line (0: top level)."""
    lines = {}
    for frame in iterate_frames(sys._getframe(1)):
        if is_user_file((code := frame.f_code).co_filename):
            first_line_number = 0 if code.co_name == "<module>" else code.co_firstlineno
            lines[code.co_filename, first_line_number] = frame.f_lineno
    return lines


def _get_frame_key(source: UserSource, node: ast.Module | _Function) -> tuple[str, int]:
    first_nodes = () if isinstance(node, ast.Module) else (*node.decorator_list, node)
    return source.file_name, first_nodes[0].lineno if first_nodes else 0


def _find_last_line(node: ast.AST, line_number: int | None) -> int:
    """Return the last line that can have run: `line_number`, or the end of a loop around it."""
    if line_number is None:
        return sys.maxsize
    loops = (item for item in ast.walk(node) if isinstance(item, ast.For | ast.While))
    return max([line_number, *(x.end_lineno or 0 for x in loops if x.lineno <= line_number)])


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _collect_wrapped_names(source: UserSource) -> set[str]:
    names = set()
    for node in ast.walk(source.parse_tree()):
        if isinstance(node, _Function) and any(map(_is_wrapper, node.decorator_list)):
            names.add(node.name)
        elif isinstance(node, ast.Call) and _is_wrapper(node):
            names.update(map(_get_last_name, node.args))
    return names


def _is_wrapper(node: ast.expr) -> bool:
    return _get_last_name(node.func if isinstance(node, ast.Call) else node) in _WRAPPER_NAMES


def _get_last_name(node: ast.AST) -> str:
    return node.id if isinstance(node, ast.Name) else getattr(node, "attr", "")


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_scopes(source: UserSource) -> list[_Scope]:
    # The cells of a notebook share their imports, and a cell is read once, after earlier ones.
    aliases = _cell_aliases if source.is_cell else {}
    visitor = _CallVisitor(aliases, is_script=source.module_name in SCRIPT_NAMES)
    visitor.visit(source.parse_tree())
    return visitor.scopes


_cell_aliases: dict[str, str] = {}


class _CallVisitor(ast.NodeVisitor):
    def __init__(self, aliases: dict[str, str], is_script: bool) -> None:
        self.scopes: list[_Scope] = []
        self._aliases = aliases  # The dotted name that each imported name stands for.
        self._is_script = is_script
        self._calls: list[_Call] = []
        self._class_name = ""
        self._effect_nodes: set[ast.expr] = set()  # The calls that are made for their effect.

    def visit_Module(self, node: ast.Module) -> None:
        self.scopes.append(_Scope("", node, self._calls))
        for statement in node.body:  # A function may precede the imports that it uses.
            if isinstance(statement, ast.Import | ast.ImportFrom):
                self.visit(statement)
        self.generic_visit(node)

    def visit_Import(self, node: ast.Import) -> None:
        for item in node.names:
            root_name = item.name.partition(".")[0]
            self._aliases[item.asname or root_name] = item.name if item.asname else root_name

    def visit_ImportFrom(self, node: ast.ImportFrom) -> None:
        for item in () if node.level else node.names:
            self._aliases[item.asname or item.name] = f"{node.module}.{item.name}"

    def visit_Assign(self, node: ast.Assign) -> None:
        self.generic_visit(node)
        for target in node.targets:
            if isinstance(target, ast.Name) and (name := self._resolve_name(node.value)):
                self._aliases[target.id] = name
            elif isinstance(target, ast.Name) and not isinstance(node.value, ast.Constant):
                self._aliases.pop(target.id, None)  # A constant stands in for a missing package.

    def visit_If(self, node: ast.If) -> None:
        if self._is_script or ast.unparse(node.test) != "__name__ == '__main__'":
            self.generic_visit(node)

    def visit_Expr(self, node: ast.Expr) -> None:
        self._effect_nodes.add(node.value)
        self.generic_visit(node)

    def visit_With(self, node: ast.With) -> None:
        if not _BINDING_NAMES.isdisjoint(map(_get_last_name, ast.walk(node))):
            self._effect_nodes.update(item.context_expr for item in node.items)
        self.generic_visit(node)

    def visit_Lambda(self, node: ast.Lambda) -> None:
        """No name leads to its calls."""

    def visit_ClassDef(self, node: ast.ClassDef) -> None:
        self._visit_decorators(node)
        outer_name, self._class_name = self._class_name, node.name
        for statement in node.body:
            self.visit(statement)
        self._class_name = outer_name

    def visit_FunctionDef(self, node: _Function) -> None:
        self._visit_decorators(node)
        outer_state = self._calls, self._aliases
        parameter_names = {item.arg for item in ast.walk(node.args) if isinstance(item, ast.arg)}
        self._aliases = {k: v for k, v in self._aliases.items() if k not in parameter_names}
        self._calls = []
        name = self._class_name if node.name in _CONSTRUCTOR_NAMES else node.name
        self.scopes.append(_Scope(name or node.name, node, self._calls))
        for statement in node.body:
            self.visit(statement)
        self._calls, self._aliases = outer_state

    def visit_AsyncFunctionDef(self, node: ast.AsyncFunctionDef) -> None:
        self.visit_FunctionDef(node)

    def _visit_decorators(self, node: _Function | ast.ClassDef) -> None:
        for item in node.decorator_list:
            self._add_call(item.func if isinstance(item, ast.Call) else item, has_effect=False)

    def visit_Call(self, node: ast.Call) -> None:
        arguments = [*node.args, *node.keywords]
        names = {getattr(x, "id", "") for argument in arguments for x in ast.walk(argument)}
        has_own_arguments = bool(arguments) and names.isdisjoint(self._aliases)
        self._add_call(node.func, node in self._effect_nodes, has_own_arguments)
        if isinstance(node.func, ast.Name) and node.func.id == "map":
            self._add_references(node.args[:1])
        self.generic_visit(node)

    def visit_List(self, node: ast.List | ast.Tuple) -> None:
        self._add_references(node.elts)
        self.generic_visit(node)

    def visit_Tuple(self, node: ast.Tuple) -> None:
        self.visit_List(node)

    def _add_references(self, nodes: list[ast.expr]) -> None:
        """A function in a list, or a callback, is called under another name."""
        for node in nodes:
            if (name := self._resolve_name(node)) and _COMMAND_NAME.search(name):
                module_name, _, attribute_name = name.rpartition(".")
                if callable(get_namespace(sys.modules.get(module_name)).get(attribute_name)):
                    self._add_call(node, has_effect=False)

    def _add_call(
        self, function: ast.expr, has_effect: bool, has_own_arguments: bool = False
    ) -> None:
        name = self._resolve_name(function)
        pattern = _CONFIGURATION_NAME if has_effect else _COMMAND_NAME
        is_configuration = bool(name and pattern.search(name, name.find(".")))
        name = name or _get_last_name(function)
        self._calls.append(_Call(name, function.lineno, is_configuration, has_own_arguments))

    def _resolve_name(self, node: ast.expr) -> str | None:
        """Return None unless `node` is an imported name or an attribute of one."""
        if isinstance(node, ast.Attribute):
            return (owner_name := self._resolve_name(node.value)) and f"{owner_name}.{node.attr}"
        return self._aliases.get(node.id) if isinstance(node, ast.Name) else None
