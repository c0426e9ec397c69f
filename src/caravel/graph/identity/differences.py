"""Names the first difference between two calls whose keys differ."""

import functools
import itertools
import os
from collections.abc import Iterator
from typing import NamedTuple

from caravel.graph.identity.calls import CallHasher, HashedArguments
from caravel.graph.identity.function_parts import PartDigests, hash_function_parts
from caravel.protocol.client_messages import RerunKind
from caravel.protocol.identifiers import BlobId
from caravel.serialization.context.record import ClientContext
from caravel.serialization.modules.locations import SCRIPT_NAMES


class Difference(NamedTuple):
    kind: RerunKind
    name: str = ""


CodeKey = tuple[BlobId, BlobId | None]
"""The blobs of a function and of its environment."""


class CodeComparison:
    def __init__(self, hasher: CallHasher) -> None:
        self._hasher = hasher
        self._hash_parts = functools.cache(self._compute_parts)
        self.find_difference = functools.cache(self._compare_code)

    def _compute_parts(self, function_id: BlobId) -> dict[str, PartDigests]:
        stored, buffers = self._hasher.read_function(function_id)
        return hash_function_parts(stored.pickle, buffers)

    def _compare_code(self, old_key: CodeKey, new_key: CodeKey) -> Difference:
        old_spec = self._hasher.load_environment(old_key[1])
        new_spec = self._hasher.load_environment(new_key[1])
        if old_spec is None or new_spec is None:
            return Difference("release")
        old_parts, new_parts = self._hash_parts(old_key[0]), self._hash_parts(new_key[0])
        # A global precedes the function, which has no name of its own if it is not one of them.
        for name in sorted(old_parts.keys() & new_parts.keys(), key=lambda name: (not name, name)):
            if (old_part := old_parts[name]) != new_parts[name]:
                kind: RerunKind = "global" if old_part.code == new_parts[name].code else "code"
                return Difference(kind, remove_script_name(name))
        if (old_spec.setups, old_spec.modules) != (new_spec.setups, new_spec.modules):
            return Difference("setup")
        for name in _iterate_context_differences(old_spec.context, new_spec.context):
            return Difference("context", name)
        for name in sorted(old_parts.keys() ^ new_parts.keys()):
            return Difference("global", remove_script_name(name))
        if old_spec != new_spec:
            return Difference("context", "the data files or the metadata of a local package")
        list_paths = functools.partial(self._hasher.list_module_paths, argument_names=set())
        if list_paths(*old_key) != list_paths(*new_key):
            return Difference("context", "the directory of a local module, which the code reads")
        is_equal = self._hasher.hash_function(old_key[0]) == self._hasher.hash_function(new_key[0])
        if is_equal:
            return Difference("context", "the set of environment variables, which the code reads")
        return Difference("code")


def remove_script_name(name: str) -> str:
    module_name, _, remainder = name.partition(".")
    return remainder if module_name in SCRIPT_NAMES else name


def _iterate_context_differences(old: ClientContext, new: ClientContext) -> Iterator[str]:
    for field, subject in (
        ("variables", "environment variable"),
        ("machine_variables", "environment variable"),
        ("library_options", "the options of"),
    ):
        for name, _ in sorted({*getattr(old, field)} ^ {*getattr(new, field)}, key=ascii):
            yield f"{subject} {os.fsdecode(name)}"
    for field in ClientContext.__struct_fields__:
        if getattr(old, field) != getattr(new, field):
            yield f"the {field.replace('_', ' ')}"


def find_argument_difference(old: HashedArguments, new: HashedArguments) -> Difference:
    """The name is a keyword, or a position that starts at 1."""
    old_items, new_items = _name_arguments(old), _name_arguments(new)
    names = itertools.chain(new_items, old_items)
    name = next((name for name in names if old_items.get(name) != new_items.get(name)), "order")
    return Difference("argument", name)


def _name_arguments(arguments: HashedArguments) -> dict[str, str]:
    position_count = len(arguments.expressions) - len(arguments.keyword_names)
    names = (*map(str, range(1, position_count + 1)), *arguments.keyword_names)
    return dict(zip(names, map(ascii, arguments.expressions), strict=True))  # 1 is not 1.0.
