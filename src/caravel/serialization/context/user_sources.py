"""The source text of the user's script, notebook cells and imported local modules."""

import ast
import contextlib
import functools
import itertools
import json
import os
import pathlib
import re
import sys
import tokenize
import types
import warnings
from collections.abc import Iterator
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.code_outlines import build_outline
from caravel.serialization.context.executed_code import (
    iterate_embedded_code,
    list_executed_code,
    list_executed_names,
    list_run_files,
    transform_cell,
)
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.modules.locations import SCRIPT_NAMES, get_namespace, list_local_modules
from caravel.system.garbage_collection import pause_garbage_collection

_COMMAND_OPTION = re.compile(r"-[bBdEiIOPqRsSuvx]*c")  # It may follow options without a value.
_EXECUTING_CALL = re.compile(r"\b(exec|run_path|run_(line|cell)_magic)\s*\(")
_MAX_NAMED_SOURCE_SIZE = 1 << 20  # A larger value or file is data that the code mentions.


class UserSource(NamedTuple):
    module_name: str
    file_name: str
    text: str
    code: types.CodeType | None = None  # Only if it has no source. `text` is then its outline.

    @property
    def is_cell(self) -> bool:
        """Whether it is one of a series of inputs that share their imports."""
        return self.file_name.startswith("In[") or (self.code is not None and hasattr(sys, "ps1"))

    def parse_tree(self) -> ast.Module:
        return parse_source(self.text) if self.code is None else build_outline(self.code)


def iterate_user_sources() -> Iterator[UserSource]:
    return iterate_sources([*sorted(SCRIPT_NAMES), *list_local_modules()])


def iterate_sources(module_names: list[str]) -> Iterator[UserSource]:
    """Each source precedes the code that it executes."""
    pending = [item for name in module_names for item in _iterate_module_sources(name)][::-1]
    visited: set[UserSource] = set()
    while pending:
        if (source := pending.pop()) not in visited:
            visited.add(source)
            yield source
            pending += reversed([*_list_embedded_sources(source), *_iterate_named_sources(source)])


def _iterate_module_sources(name: str) -> Iterator[UserSource]:
    namespace = get_namespace(sys.modules.get(name))
    for index, cell in enumerate(namespace.get("_ih", ())):  # IPython's input history.
        yield UserSource(name, f"In[{index}]", cell)
    if (path := namespace.get("__file__")) and is_user_file(path):
        yield UserSource(name, path, read_source(path, id(namespace.get("__spec__"))))
    elif name == "__main__" and sys.argv[:1] == ["-c"]:
        yield UserSource(name, "<string>", _find_command_text())
    if name == "__main__":
        for code in list_executed_code():
            if code.co_filename != path or code.co_filename.startswith("<"):
                yield _describe_code(code)
        for path in list_run_files():
            yield from _list_file_sources(name, path)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _describe_code(code: types.CodeType) -> UserSource:
    if text := read_source(code.co_filename, id(code)):
        return UserSource("__main__", code.co_filename, text)
    return UserSource("__main__", code.co_filename, ast.unparse(build_outline(code)), code)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_embedded_sources(source: UserSource) -> list[UserSource]:
    if not _EXECUTING_CALL.search(source.text):
        return []
    sources = []
    for path, text in iterate_embedded_code(source.parse_tree()):
        if path:
            sources += _list_file_sources(source.module_name, path)
        else:
            sources.append(source._replace(text=text, code=None))
    return sources


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _list_code_names(source: UserSource) -> list[str]:
    return list_executed_names(source.parse_tree()) if _EXECUTING_CALL.search(source.text) else []


def _iterate_named_sources(source: UserSource) -> Iterator[UserSource]:
    """Yield the text, or the file, in each global that `source` passes to `exec` or `runpy`."""
    for name in _list_code_names(source):
        value = get_namespace(sys.modules.get(source.module_name)).get(name)
        if not issubclass(type(value), str | pathlib.PurePath):
            continue
        if os.path.isfile(text := str(value)):
            if os.path.getsize(text) <= _MAX_NAMED_SOURCE_SIZE:
                yield from _list_file_sources(source.module_name, text)
        elif len(text) <= _MAX_NAMED_SOURCE_SIZE:
            yield source._replace(text=text, code=None)


def _list_file_sources(module_name: str, path: str) -> list[UserSource]:
    """A file may be edited and run again, so its time of change selects the cache entry."""
    with contextlib.suppress(OSError, LookupError, TypeError, ValueError):
        text = read_source(path := os.path.abspath(path), os.stat(path).st_mtime_ns)
        if path.endswith(".ipynb"):
            cells = [item for item in json.loads(text)["cells"] if item["cell_type"] == "code"]
            texts = ["".join(item["source"]) for item in cells]
        elif path.endswith(".ipy"):
            texts = [text]
        else:
            return [UserSource(module_name, path, text)]
        return [UserSource(module_name, f"In[{path}]", transform_cell(item)) for item in texts]
    return []


def _find_command_text() -> str:
    """Return the argument of `python -c`. The program may have changed the length of `sys.argv`."""
    for item, next_item in itertools.pairwise([*sys.orig_argv, ""]):
        if match := _COMMAND_OPTION.match(item):
            return item[match.end() :] or next_item
    return ""


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def read_source(path: str, spec_id: int) -> str:
    """`spec_id` is part of the cache key, since a reload replaces the module's spec."""
    with contextlib.suppress(OSError, SyntaxError, ValueError), tokenize.open(path) as file:
        return file.read()
    return ""


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def parse_source(text: str) -> ast.Module:
    with (
        contextlib.suppress(SyntaxError, ValueError),
        warnings.catch_warnings(action="ignore"),
        # A finalizer would let another parse start, which raises `SystemError` (CPython gh-106905).
        pause_garbage_collection(),
    ):
        return ast.parse(text)
    return ast.Module([], [])


def is_named_in_sources(name: str) -> bool:
    """Return whether the user's code has `name` as a whole string or as a keyword argument."""
    return any(
        name in source.text and name in _collect_names(source) for source in iterate_user_sources()
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _collect_names(source: UserSource) -> frozenset[object]:
    return frozenset(
        node.value if isinstance(node, ast.Constant) else node.arg
        for node in ast.walk(source.parse_tree())
        if isinstance(node, ast.Constant | ast.keyword)
    )


def is_assigned_in_sources(attribute_name: str) -> bool:
    """Return whether the user's code assigns that attribute, or an item of it, except on `self`."""
    return any(
        attribute_name in _collect_assigned_attributes(source) for source in iterate_user_sources()
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _collect_assigned_attributes(source: UserSource) -> frozenset[str]:
    targets = [
        node.value if isinstance(node, ast.Subscript) else node
        for node in ast.walk(source.parse_tree())
        if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load)
    ]
    return frozenset(
        node.attr
        for node in targets
        if isinstance(node, ast.Attribute) and getattr(node.value, "id", None) != "self"
    )
