"""Keeps a setup function with `in_client=False` out of the CPU steps around a GPU step.

A task's state covers the code that its inputs may hold, and in a Dask or keyed graph the code of
all arguments. So it may name a deferred global that only another step reads.
"""

import copy
import functools
from collections.abc import Iterable, Sequence
from typing import Any

from caravel.graph.nodes import Binding, Node
from caravel.serialization.arguments.pickler import ArgumentPickler
from caravel.serialization.arguments.snapshots import (
    DEFERRED_TYPES,
    ArgumentSnapshot,
    LinkedArgument,
)
from caravel.serialization.modules.stored_environment import GlobalName
from caravel.serialization.task_state.capture import FunctionCapture, RootSet, intern_roots
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.stored_function import decode_function, encode_function
from caravel.serialization.values import serialize_value

# By `id`: a value that arguments hold, which keeps that `id` in use, and its code.
_VisitedParts = dict[int, tuple[object, tuple[RootSet | None, ...]]]


def narrow_deferred_keys(
    nodes: Sequence[Node[Any]], bindings: list[Binding], data: dict[FunctionCapture, bytes]
) -> None:
    """Update `bindings` and `data`, if the tasks differ in their pools or resources.

    A task without resources keeps only the keys that its own function and arguments reach.
    """
    options = [binding.task.task_options for binding in dict.fromkeys(bindings)]
    if len({(item.pool, item.resources) for item in options}) == 1:
        return

    @functools.cache
    def narrow_binding(binding: Binding, root_sets: tuple[RootSet, ...]) -> Binding:
        stored = decode_function(data[binding.capture])
        own_keys = _list_deferred_keys(binding.capture.function, root_sets)
        if stored is None or own_keys is None or set(own_keys).issuperset(stored.deferred_keys):
            return binding
        stored.deferred_keys = [key for key in stored.deferred_keys if key in own_keys]
        capture = copy.copy(binding.capture)
        data[capture] = encode_function(stored)
        return Binding(binding.task, capture, binding.context)

    visited_parts: _VisitedParts = {}
    for index, (node, binding) in enumerate(zip(nodes, bindings, strict=True)):
        if binding.capture.collector.deferred_keys and not binding.task.task_options.resources:
            root_sets = _list_root_sets(node.arguments, visited_parts)
            bindings[index] = narrow_binding(binding, root_sets)


def _list_deferred_keys(
    function: object, root_sets: tuple[RootSet, ...]
) -> list[GlobalName] | None:
    """Return None if the state can no longer be pickled, as it could at `bind`."""
    stored = decode_function(FunctionCapture(function, root_sets, imports_modules=False).data)
    return None if stored is None else stored.deferred_keys


def _list_root_sets(
    values: Iterable[object], visited_parts: _VisitedParts, are_parts: bool = False
) -> tuple[RootSet, ...]:
    """Return the code that the literals in `values` refer to, without that of nodes."""
    root_sets: list[RootSet | None] = []
    for value in values:
        if isinstance(value, Node) or type(value) in DEFERRED_TYPES:
            continue
        if id(value) not in visited_parts:
            references, parts = _read_literal(value, are_parts)
            own_roots = intern_roots(references.roots if references else ())
            visited_parts[id(value)] = (
                value,
                (own_roots, *_list_root_sets(parts, visited_parts, True)),
            )
        root_sets += visited_parts[id(value)][1]
    return tuple(filter(None, dict.fromkeys(root_sets)))


def _read_literal(value: object, is_part: bool) -> tuple[ReferenceCollector | None, list[Any]]:
    """Return the references and the parts of `value`, as `ArgumentEncoder` finds them."""
    if type(value) is LinkedArgument:
        value = value.snapshot
    if type(value) is ArgumentSnapshot:
        return value.references, value.parts or []
    pickler = ArgumentPickler(references := ReferenceCollector())
    if is_part or pickler.is_shareable(value):
        serialize_value(value, references)
        return references, []
    return references, pickler.pickle_argument(value)[1]
