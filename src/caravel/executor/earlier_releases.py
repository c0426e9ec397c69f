"""Imports the local modules of a run that 0.3.0 or an earlier release left unfinished.

Such a run holds no class definitions, so its top levels must run. A call in one fails the task,
unless it is known to have no effect.
"""

import __future__

import ast
import builtins
import dataclasses
import enum
import importlib
import inspect
import os
import re
import types
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.modules.locations import USER_KINDS, get_module_kind
from caravel.serialization.modules.stored_environment import Version1Spec
from caravel.serialization.task_state.live_state import active
from caravel.serialization.values import deserialize_value

# Matches a callable's module and qualified name.
_PURE_CALLABLE = re.compile(
    r"builtins:(abs|bool|bytes|classmethod|dict|enumerate|float|frozenset|int|len|list|max|min"
    r"|object|property|range|round|set|slice|sorted|staticmethod|str|sum|tuple|zip)(\.\w+)?"
    r"|(abc|collections|dataclasses|datetime|decimal|enum|fractions|math|posixpath|re|typing):.*"
    r"|contextlib:contextmanager|functools:(?!reduce).*|types:\w+|random:Random|os:getenv"
    r"|logging:getLogger|_struct:Struct|(_thread|threading):(allocate_lock|R?Lock)"
    r"|pathlib[\w.]*:(\w*Path|Path\.resolve)|caravel\.graph\.nodes:(task|Task\.options)"
    r"|numpy[\w.]*:(arange|array|dtype|full|linspace|ones|zeros)"
)
_CONSTRUCTOR_HOOK_NAMES = "__init__", "__new__", "__post_init__"
_CLASS_HOOK_NAMES = frozenset({"__init_subclass__", "__set_name__"})
_CHECK_NAME = "__caravel_check_call__"


class _CallChecker(ast.NodeTransformer):
    """Passes each callable through `_check_call`, except in the bodies of functions."""

    def visit_Call(self, node: ast.Call) -> ast.AST:
        self.generic_visit(node)
        node.func = _wrap_callable(node.func)
        return node

    def visit_FunctionDef(self, node: Any) -> ast.AST:
        if node.name not in _CLASS_HOOK_NAMES:
            body, node.body = node.body, []
            self.visit_ClassDef(node)
            node.body = body
            return node  # type: ignore[no-any-return]
        return self.visit_ClassDef(node)

    visit_AsyncFunctionDef = visit_FunctionDef  # noqa: N815

    def visit_Lambda(self, node: ast.Lambda) -> ast.AST:
        self.generic_visit(node.args)
        return node

    def visit_ClassDef(self, node: Any) -> ast.AST:
        self.generic_visit(node)
        node.decorator_list = [
            item if isinstance(item, ast.Call) else _wrap_callable(item)
            for item in node.decorator_list
        ]
        for keyword in getattr(node, "keywords", ()):
            if keyword.arg == "metaclass":
                keyword.value = _wrap_callable(keyword.value)
        return node  # type: ignore[no-any-return]


def _wrap_callable(node: ast.expr) -> ast.expr:
    arguments = [node, ast.Constant(f"line {node.lineno} calls {ast.unparse(node):.80}")]
    return ast.copy_location(ast.Call(ast.Name(_CHECK_NAME, ast.Load()), arguments, []), node)


def _check_call(function: Any, description: str) -> Any:
    owner = type(getattr(function, "__self__", None))
    module_name = getattr(function, "__module__", None) or owner.__module__
    if not (
        _PURE_CALLABLE.fullmatch(f"{module_name}:{getattr(function, '__qualname__', '')}")
        or function == os.environ.get
        or _is_plain_record_class(function)
    ):
        raise SerializationError(
            f"an earlier release submitted this run, so its tasks need the top level of module "
            f"{inspect.stack(0)[1].filename}, where {description}; workers do not repeat such a "
            "call, so submit the run again"
        )
    return function


def _is_plain_record_class(cls: Any) -> bool:
    """Return whether `cls` is the user's, and the user wrote no part of its constructor."""
    if not isinstance(cls, type) or get_module_kind(cls.__module__) not in USER_KINDS:
        return False
    hooks = [
        getattr(getattr(cls, name, None), "__code__", None) for name in _CONSTRUCTOR_HOOK_NAMES
    ]
    fields = dataclasses.fields(cls) if dataclasses.is_dataclass(cls) else ()
    return issubclass(cls, enum.Enum) or (
        all(code is None or code.co_filename.startswith("<") for code in hooks)
        and all(item.default_factory in (dataclasses.MISSING, dict, list, set) for item in fields)
    )


def run_top_level(module: types.ModuleType, source: str, version_1: Version1Spec | None) -> None:
    namespace, flags = vars(module), 0
    path = namespace.get("__file__", module.__name__)
    vars(builtins)[_CHECK_NAME] = _check_call
    for statement in _CallChecker().visit(ast.parse(source)).body:
        if isinstance(statement, ast.ImportFrom) and statement.module == "__future__":
            flags |= sum(getattr(__future__, item.name).compiler_flag for item in statement.names)
        tree = ast.fix_missing_locations(ast.Module([statement], []))
        try:
            exec(compile(tree, path, "exec", flags, dont_inherit=True), namespace)
        except Exception as error:
            # A function of 0.3.0 has the client's values, unless only the task imports the module.
            if version_1 or active.state or isinstance(error, SerializationError):
                raise
    if version_1 is not None:
        if data := version_1.module_values.get(module.__name__):
            for name, value in deserialize_value(data).items():
                _assign_value(module, name, value, may_mutate=True)
        for name in version_1.deleted_names.get(module.__name__, ()):
            namespace.pop(name, None)


def assign_version_1_objects(spec: Version1Spec) -> None:
    if (objects := spec.module_objects) is None:
        return
    for module_name in (*objects.module_names, *(path.module_name for path in objects.paths)):
        importlib.import_module(module_name)
    for path, value in zip(objects.paths, deserialize_value(objects.values), strict=True):
        owner: Any = importlib.import_module(path.module_name)
        owner = getattr(owner, path.owner_name) if path.owner_name else owner
        if path.name in ("__defaults__", "__kwdefaults__"):
            owner = inspect.unwrap(owner)
        _assign_value(owner, path.name, value, may_mutate=not path.is_assigned)


def _assign_value(owner: Any, name: str, value: Any, may_mutate: bool) -> None:
    """Change an existing object in place, since an import or a default argument may share it."""
    current: Any = vars(owner).get(name)
    may_mutate &= type(current) is type(value) and current is not value
    if may_mutate and _is_plain_record_class(type(value)) and hasattr(value, "__dict__"):
        current, value = vars(current), vars(value)
    if may_mutate and type(value) in (dict, list, set):
        current.clear()
        (current.extend if type(value) is list else current.update)(value)
    else:
        setattr(owner, name, value)
