"""The source text of the user's script, notebook cells and imported local modules."""

import ast
import contextlib
import functools
import itertools
import re
import sys
import tokenize
import warnings
from collections.abc import Iterator
from typing import NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.modules.locations import SCRIPT_NAMES, get_namespace, list_local_modules

_COMMAND_OPTION = re.compile(r"-[bBdEiIOPqRsSuvx]*c")  # It may follow options without a value.


class UserSource(NamedTuple):
    module_name: str
    file_name: str
    text: str

    @property
    def is_cell(self) -> bool:
        return self.file_name.startswith("In[")


def iterate_user_sources() -> Iterator[UserSource]:
    return iterate_sources([*sorted(SCRIPT_NAMES), *list_local_modules()])


def iterate_sources(module_names: list[str]) -> Iterator[UserSource]:
    for name in module_names:
        namespace = get_namespace(sys.modules.get(name))
        for index, cell in enumerate(namespace.get("_ih", ())):  # IPython's input history.
            yield UserSource(name, f"In[{index}]", cell)
        if (path := namespace.get("__file__")) and is_user_file(path):
            yield UserSource(name, path, read_source(path, id(namespace.get("__spec__"))))
        elif name == "__main__" and sys.argv[:1] == ["-c"]:
            yield UserSource(name, "<string>", _find_command_text())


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
    with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        return ast.parse(text)
    return ast.Module([], [])


def is_named_in_sources(name: str) -> bool:
    """Return whether the user's code has `name` as a whole string or as a keyword argument."""
    return any(
        name in source.text and name in _collect_names(source.text)
        for source in iterate_user_sources()
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _collect_names(text: str) -> frozenset[object]:
    return frozenset(
        node.value if isinstance(node, ast.Constant) else node.arg
        for node in ast.walk(parse_source(text))
        if isinstance(node, ast.Constant | ast.keyword)
    )


def is_assigned_in_sources(attribute_name: str) -> bool:
    """Return whether the user's code assigns that attribute, or an item of it, except on `self`."""
    return any(
        attribute_name in _collect_assigned_attributes(source.text)
        for source in iterate_user_sources()
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _collect_assigned_attributes(text: str) -> frozenset[str]:
    targets = [
        node.value if isinstance(node, ast.Subscript) else node
        for node in ast.walk(parse_source(text))
        if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load)
    ]
    return frozenset(
        node.attr
        for node in targets
        if isinstance(node, ast.Attribute) and getattr(node.value, "id", None) != "self"
    )
