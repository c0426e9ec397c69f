"""Lists the globals and modules that code can reach. Their values are read from the process."""

import ast
import contextlib
import dis
import functools
import importlib.util
import re
import sys
import types
import warnings
from collections.abc import Iterator
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT


class GlobalPath(NamedTuple):
    """The expression `module.a.b`. Without `names`, it stands for every global of the module."""

    module_name: str
    names: tuple[str, ...] = ()


ANY_MODULE = GlobalPath("*")
"""Stands for the modules whose names the code computes."""
ANY_ITEM = "[]"
"""In `assigned_paths`, stands for an assignment to an item."""
ALL_ITEMS = "[:]"
"""In `assigned_paths`, stands for a change that may remove items."""
PASSED_VALUE = "()"
"""In `assigned_paths`, stands for a use, as of an argument, through which other code may write."""
ANY_ATTRIBUTE = "*"
"""In `assigned_paths`, stands for a name that the code computes."""

_NAMESPACE_FUNCTION_NAMES = frozenset({"globals", "eval", "exec"})
_NAMESPACE_ATTRIBUTE_NAMES = frozenset({"__globals__", "f_globals"})
_IMPORT_FUNCTION_NAMES = frozenset(
    {"import_module", "__import__", "resolve_name", "entry_points", "find_spec", "import_string"}
)
# Their argument is not a module's name, or the code that they run may import any module.
_LOADING_FUNCTION_NAMES = frozenset(
    {"exec_module", "getmodule", "locate", "run_module", "run_path"}
)
_COMPREHENSION_NAMES = frozenset({"<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>"})
# These, and formulas such as "y ~ np.log(x)", read their caller's globals by the names in a string.
_EVALUATING_FUNCTION_NAMES = frozenset({"eval", "evaluate", "sql"})
IDENTIFIER = re.compile(r"[^\W\d]\w*")
_QUERY_VARIABLE = re.compile(r"@([^\W\d]\w*)")  # `DataFrame.query` reads its caller's globals.
MUTATING_METHOD_NAMES = frozenset(
    {"add", "append", "extend", "insert", "setdefault", "update", "__setitem__"}
)
REMOVING_METHOD_NAMES = frozenset(
    {"__delitem__", "clear", "discard", "pop", "popitem", "remove", "reverse", "sort"}
    | {"difference_update", "intersection_update", "symmetric_difference_update"}
)
_PATCHING_FUNCTION_NAMES = frozenset({"delattr", "patch", "setattr"})
_MAX_KEY_INSTRUCTION_COUNT = 256
_MAX_ALIAS_COUNT = 8
_DOTTED_NAME = re.compile(r"\w+(\.\w+)+")
ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
GLOBAL_LOADS = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS")
_VARIABLE_STORES = ("STORE_FAST", "STORE_NAME", "STORE_GLOBAL", "STORE_DEREF")
_SUBSCRIPT = "BINARY_OP", "[]"  # From Python 3.14 on.
_READING_OPERATIONS = frozenset({"COMPARE_OP", "CONTAINS_OP", "IS_OP"})
# By the operation and the number of values above the container on the stack.
_ITEM_CHANGES = {
    ("STORE_SUBSCR", 1): ANY_ITEM,
    ("STORE_SLICE", 2): ALL_ITEMS,
    ("DELETE_SUBSCR", 1): ALL_ITEMS,
}


class CodePaths:
    """What a code object of the module `module_name`, with its nested functions, refers to."""

    def __init__(self, code: types.CodeType, module_name: str, package_name: str) -> None:
        # The value is False if the code only calls the path, so that it cannot return its value.
        self.paths: dict[GlobalPath, bool] = {}
        self.closure_paths: dict[GlobalPath, None] = {}  # Those of functions that it may return.
        self.quoted_names: dict[str, None] = {}  # The globals that its strings may name.
        self.imported_names: dict[str, None] = {}  # `from a import b` gives `a` and `a.b`.
        self.tested_names: dict[str, None] = {}  # Those of `"name" in sys.modules`.
        self.stored_names: set[str] = set()
        self.stored_globals: set[str] = set()
        # The attributes that the code assigns. A last name `ANY_ITEM` stands for items.
        self.assigned_paths: dict[GlobalPath, None] = {}
        self.aliases: dict[str, list[GlobalPath]] = {}  # The values that it assigns to globals.
        self.names = set(code.co_names)
        self.code = code
        self.nested_paths: dict[str, CodePaths] = {}  # By the name of a function or class.
        self.module_name = module_name
        self._package_name = package_name
        # By the offset of an import instruction, the modules that it may import.
        self.imports_by_offset: dict[int, list[str]] = {}
        self._scan_instructions(code)
        for constant in code.co_consts:
            if type(constant) is types.CodeType:
                self._add_nested_code(constant)
            elif type(constant) is str and not self.names.isdisjoint(("query", "eval")):
                for name in _QUERY_VARIABLE.findall(constant):
                    self._add_path(GlobalPath(module_name, (name,)))
            if type(constant) is str and (
                not self.names.isdisjoint(_EVALUATING_FUNCTION_NAMES) or {"~", "("} <= set(constant)
            ):
                self.quoted_names |= dict.fromkeys(IDENTIFIER.findall(constant))
            if type(constant) is tuple and "allow_pickle" in map(str, constant):
                self.names.add("allow_pickle")  # The name of a keyword argument.
            if type(constant) is str and constant.partition("://")[0] == "memory":
                self.names.add("memory://")
            if type(constant) is str and "patch" in self.names and _DOTTED_NAME.fullmatch(constant):
                package_name, *names = constant.split(".")
                self.assigned_paths[GlobalPath(package_name, tuple(names))] = None
        if not _NAMESPACE_ATTRIBUTE_NAMES.isdisjoint(code.co_names):
            self._add_path(GlobalPath(module_name))

    def _add_path(self, path: GlobalPath, is_value: bool = True) -> None:
        self.paths[path] = is_value or self.paths.get(path, False)

    def _add_nested_code(self, code: types.CodeType) -> None:
        nested = scan_code(code, self.module_name, self._package_name)
        self.nested_paths[code.co_name] = nested
        for path, is_value in nested.paths.items():
            self._add_path(path, is_value)
        is_comprehension = code.co_name in _COMPREHENSION_NAMES
        self.closure_paths |= dict.fromkeys(
            nested.closure_paths if is_comprehension else nested.paths
        )
        self.imported_names |= nested.imported_names
        self.quoted_names |= nested.quoted_names
        self.tested_names |= nested.tested_names
        self.stored_names |= nested.stored_names
        self.stored_globals |= nested.stored_globals
        self.assigned_paths |= nested.assigned_paths
        self.names |= nested.names
        for name, paths in nested.aliases.items():
            self.aliases[name] = [*self.aliases.get(name, ()), *paths]

    def _scan_instructions(self, code: types.CodeType) -> None:
        items = list_instructions(code)
        variables: dict[str, list[GlobalPath]] = {}  # The values that it assigns to any name.
        for name, path in iterate_imports(items):
            variables.setdefault(name, []).append(path)
        for index, instruction in enumerate(items):
            operation, name = instruction.opname, instruction.argval
            if variables and ("LOAD_FAST" in operation or operation == "LOAD_DEREF"):
                for path in list(variables.get(name[-1] if type(name) is tuple else name, ())):
                    self._add_assignment(path, items, index, variables)
            if operation in ("STORE_NAME", "STORE_GLOBAL") and name in variables:
                self.aliases[name] = variables[name]
            if operation in GLOBAL_LOADS:
                self._add_global_load(items, index)
                path = GlobalPath(self.module_name, (name,))
                self._add_assignment(path, items, index, variables)
            elif operation in ("STORE_GLOBAL", "DELETE_GLOBAL"):
                self.stored_globals.add(name)
                self._add_path(GlobalPath(self.module_name, (name,)))
            elif operation == "IMPORT_NAME":
                self.imports_by_offset[instruction.offset] = self._add_import(
                    "." * items[index - 2].argval + name, items[index - 1].argval
                )
            if operation in ("STORE_GLOBAL", "STORE_ATTR"):
                self.stored_names.add(name)
            elif operation.startswith("LOAD_") and operation != "LOAD_CONST":
                is_module_table = name == "modules" and items[index - 1].argval == "sys"
                if is_module_table or name in _IMPORT_FUNCTION_NAMES:
                    names = self._add_dynamic_import(items[index + 1 : index + 4])
                    if is_module_table and items[index + 1].opname == "CONTAINS_OP":
                        self._add_tested_module(items[index - 2])
                    if name in ("import_module", "__import__"):
                        self.imports_by_offset[instruction.offset] = names
                elif name in _LOADING_FUNCTION_NAMES:
                    self._add_dynamic_import([])

    def _add_global_load(self, items: list[dis.Instruction], start: int) -> None:
        stop = start + 1
        while items[stop].opname in ATTRIBUTE_LOADS:
            stop += 1
        is_called = any(_iterate_call_flags(items[start], items[stop - 1], items[stop]))
        stop += items[stop].opname in ("STORE_ATTR", "DELETE_ATTR")
        names = tuple(item.argval for item in items[start:stop])
        self._add_path(GlobalPath(self.module_name, names), not is_called)
        if names[0] in _NAMESPACE_FUNCTION_NAMES:
            self._add_path(GlobalPath(self.module_name))

    def _add_assignment(
        self,
        root: GlobalPath,
        items: list[dis.Instruction],
        index: int,
        variables: dict[str, list[GlobalPath]],
    ) -> None:
        """Record what the expression changes, if anything, that starts with `root` at `index`."""
        names = list(root.names)
        is_setattr_owner = "setattr" in self.names and any(
            item.argval == "setattr" for item in items[max(index - 2, 0) : index]
        )
        start = index
        while items[index := index + 1].opname in ATTRIBUTE_LOADS:
            names.append(items[index].argval)
        operation, argument = items[index].opname, items[index].argval
        is_patched = (
            operation == "LOAD_CONST"
            and type(argument) is str
            and argument.isidentifier()
            and not _PATCHING_FUNCTION_NAMES.isdisjoint(self.names)
        )
        if operation.startswith(_VARIABLE_STORES):
            paths = variables.setdefault(argument[0] if type(argument) is tuple else argument, [])
            if len(paths) < _MAX_ALIAS_COUNT:
                paths.append(GlobalPath(root.module_name, tuple(names)))
        is_called = any(_iterate_call_flags(items[start], items[index - 1], items[index]))
        change = None if is_called else _classify_use(items, index)
        if len(names) > 1 and names[-1] in MUTATING_METHOD_NAMES:
            names[-1] = ANY_ITEM
        elif len(names) > 1 and names[-1] in REMOVING_METHOD_NAMES:
            names[-1] = ALL_ITEMS
        elif change in (ANY_ITEM, ALL_ITEMS):
            names.append(change)
        elif is_patched or operation in ("STORE_ATTR", "DELETE_ATTR"):
            names.append(argument)
        elif operation == "COPY" and items[index + 1].opname == "LOAD_ATTR":  # As in `a.b += 1`.
            names.append(items[index + 1].argval)
        elif is_setattr_owner:
            names.append(ANY_ATTRIBUTE)
        elif change is not None:
            names.append(change)
        else:
            return
        self.assigned_paths[GlobalPath(root.module_name, tuple(names))] = None

    def _add_import(self, relative_name: str, from_names: tuple[str, ...] | None) -> list[str]:
        try:
            module_name = importlib.util.resolve_name(relative_name, self._package_name)
        except ImportError:
            return []
        if not from_names:
            self._add_path(GlobalPath(module_name.partition(".")[0]))
        for name in from_names or ("*",):
            self._add_path(GlobalPath(module_name, () if name == "*" else (name,)))
        names = [module_name, *(f"{module_name}.{name}" for name in from_names or ("*",))]
        self.imported_names |= dict.fromkeys(names)
        return names

    def _add_tested_module(self, item: dis.Instruction) -> None:
        """For `"name" in sys.modules`, an executor imports the module if its client has."""
        if item.opname == "LOAD_CONST" and type(item.argval) is str:
            self.tested_names[item.argval] = None

    def _add_dynamic_import(self, next_items: list[dis.Instruction]) -> list[str]:
        operations = [(item.opname, item.argval) for item in next_items]
        match [item for item in operations if item[0] != "PUSH_NULL"]:
            case [("LOAD_CONST", str(name)), ("PRECALL" | "CALL" | "BINARY_SUBSCR", _), *_]:
                return self._add_import(name.partition(":")[0], None)
            case [
                ("LOAD_GLOBAL" | "LOAD_NAME", "__name__"),
                ("BINARY_SUBSCR" | "BINARY_OP", _),
                *_,
            ]:
                self._add_path(GlobalPath(self.module_name))
            case [("CONTAINS_OP", _), *_]:
                pass
            case _:
                self._add_path(ANY_MODULE)
                self.imported_names[ANY_MODULE.module_name] = None
        return []


def list_direct_imports(code_paths: CodePaths) -> list[str]:
    """Return the modules that the code may import, without those of its nested functions."""
    return [name for names in code_paths.imports_by_offset.values() for name in names]


def list_instructions(code: types.CodeType) -> list[dis.Instruction]:
    return [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]


def iterate_imports(items: list[dis.Instruction]) -> Iterator[tuple[str, GlobalPath]]:
    """Yield each variable that an import statement binds, with its value."""
    module_name, is_from_import = "", False
    for index, item in enumerate(items):
        if item.opname == "IMPORT_NAME":
            module_name = "." * items[index - 2].argval + item.argval
            is_from_import = bool(items[index - 1].argval)
            path = GlobalPath(module_name.partition(".")[0])
        elif item.opname == "IMPORT_FROM":
            path = GlobalPath(module_name, (item.argval,) if is_from_import else ())
        else:
            continue
        if (following := items[index + 1]).opname.startswith(_VARIABLE_STORES):
            name = following.argval
            yield name[0] if type(name) is tuple else name, path


def _classify_use(items: list[dis.Instruction], index: int) -> str | None:
    """Return how the instructions from `index` on may change the value on top of the stack."""
    depth, next_offset, is_item = 0, 0, False
    for position in range(index, min(index + _MAX_KEY_INSTRUCTION_COUNT, len(items))):
        item = items[position]
        operation = item.opname
        if item.offset < next_offset:
            continue
        if change := _ITEM_CHANGES.get((operation, depth)):
            return ANY_ITEM if is_item else change
        if operation == "COPY" and depth and item.arg == depth + 1:  # As in `a[b] += 1`.
            return ANY_ITEM
        if is_item and not depth and (operation == "STORE_ATTR" or _is_mutating_method(item)):
            return ANY_ITEM
        if operation.startswith(_VARIABLE_STORES) and not depth:
            return None if is_item else PASSED_VALUE
        if operation == "JUMP_FORWARD":
            next_offset = item.argval
        depth += (effect := dis.stack_effect(item.opcode, item.arg, jump=False))
        is_subscript = operation == "BINARY_SUBSCR" or (operation, item.argrepr) == _SUBSCRIPT
        if is_subscript and not depth:
            is_item = True
        elif depth < 0 or (effect < 0 and not depth and "JUMP" not in operation):
            if is_item or operation in _READING_OPERATIONS:
                return None
            if operation != "POP_TOP" or depth < 0:
                return PASSED_VALUE
        elif operation in ("GET_ITER", "RETURN_VALUE") and not depth:
            return None if is_item or operation == "GET_ITER" else PASSED_VALUE
    return PASSED_VALUE


def _is_mutating_method(item: dis.Instruction) -> bool:
    return item.opname in ATTRIBUTE_LOADS and (
        item.argval in MUTATING_METHOD_NAMES or item.argval in REMOVING_METHOD_NAMES
    )


def _iterate_call_flags(
    first: dis.Instruction, last: dis.Instruction, following: dis.Instruction
) -> Iterator[bool]:
    """A callable is loaded together with NULL or `self`, in a way that depends on the version."""
    yield first.opname == "LOAD_GLOBAL" and bool((first.arg or 0) & 1)
    yield last.opname == "LOAD_METHOD"
    yield sys.version_info >= (3, 12) and last.opname == "LOAD_ATTR" and bool((last.arg or 0) & 1)
    yield sys.version_info >= (3, 13) and following.opname == "PUSH_NULL"


scan_code = functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)(CodePaths)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def scan_text(text: str | bytes, file_name: str, module_name: str, package_name: str) -> CodePaths:
    """A `text` that does not compile counts as empty."""
    code = compile("", file_name, "exec")
    with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        code = compile(text, file_name, "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, dont_inherit=True)
    return scan_code(code, module_name, package_name)


def scan_function(function: types.FunctionType, module_name: str) -> CodePaths:
    return scan_code(function.__code__, module_name, function.__globals__.get("__package__") or "")
