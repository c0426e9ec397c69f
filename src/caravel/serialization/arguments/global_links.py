"""Makes an object of the function's state, inside an argument, load as the task's own."""

import collections
import copy
import types
from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

from caravel.serialization.adapters.registry import get_adapter, has_trait
from caravel.serialization.arguments.decoder import link_rows, list_rows
from caravel.serialization.arguments.pickler import (
    MIN_SHARED_COLLECTION_LENGTH,
    Override,
    SharedValue,
)
from caravel.serialization.arguments.shared_objects import Objects
from caravel.serialization.arguments.snapshots import ArgumentSnapshot, find_part_snapshot
from caravel.serialization.modules.setup_registry import get_members
from caravel.serialization.pickling.mutability import is_mutable
from caravel.serialization.pickling.pickler import Dependency
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.global_paths import ObjectPath, resolve_global_object
from caravel.serialization.task_state.references import is_plain_user_class
from caravel.serialization.task_state.snapshot import StateSnapshot
from caravel.serialization.values import serialize_value

T = TypeVar("T")

_COLLECTION_TYPES = frozenset({dict, list, tuple})
_COPYABLE_TYPES = frozenset(
    {dict, list, set, types.SimpleNamespace}
    | {collections.Counter, collections.OrderedDict, collections.defaultdict, collections.deque}
)


class MissingPathError(Exception):
    """Only `FunctionCapture.indexed_capture` can locate a shared object."""


def find_global_path(value: object, capture: FunctionCapture) -> ObjectPath | None:
    """Return None if `value` needs no link, or if the pickle of its holder omits it."""
    if id(value) in capture.instance_indices or is_array(value) or not is_mutable(value):
        return None
    if (path := capture.global_paths.find_path(value)) is None and not capture.is_indexed:
        raise MissingPathError
    return path


def is_linkable(argument: ArgumentSnapshot, capture: FunctionCapture) -> bool:
    """Return whether the whole argument may load as an object of the function's state."""
    return not _list_generator_ids(argument) and _has_no_node(argument, capture)


def _list_generator_ids(argument: ArgumentSnapshot) -> list[int]:
    """Each task holds all of the globals, so a generator among them would count as shared."""
    return [id(item) for _, item in argument.references.generators] if argument.references else []


def _has_no_node(argument: ArgumentSnapshot, capture: FunctionCapture) -> bool:
    parts = argument.parts if capture.has_refused_nodes else None  # Only arguments have outputs.
    return not (parts and any(isinstance(part, Dependency) for part in parts))


def reduce_global_objects(
    argument: ArgumentSnapshot, groups: Sequence[Objects], capture: FunctionCapture
) -> list[Override]:
    """`groups` has the objects of the argument's own pickle, then those of its large parts."""
    if (cached_overrides := _read_cache(argument.global_links, capture)) is not None:
        return cached_overrides.copy()
    if not _has_no_node(argument, capture):
        return []
    overrides: dict[int, Override] = {}
    generator_ids = _list_generator_ids(argument)

    def link_objects(objects: Objects) -> None:
        for item, path in _iterate_global_objects(objects, capture):
            if not generator_ids or StateSnapshot([item]).mutable_ids.isdisjoint(generator_ids):
                arguments = path, _copy_object(item, argument)
                overrides[id(item)] = item, (resolve_global_object, arguments)

    link_objects(groups[0])
    for key, item in groups[0].items() if any(groups[1:]) else ():
        if key in overrides or (part := _find_collection_part(item)) is None:
            continue
        if (links := _serialize_row_links(item, part, capture)) is None:
            overrides[key] = item, None
            link_objects(containers := part.collect_containers(item))
            overrides |= {k: (x, None) for k, x in containers.items() if k not in overrides}
        elif links:
            overrides[key] = item, (link_rows, (SharedValue(item), links))
    if argument.is_repeated:
        argument.global_links = capture, list(overrides.values())
    return list(overrides.values())


def _read_cache(entry: tuple[FunctionCapture, T] | None, capture: FunctionCapture) -> T | None:
    if entry and entry[0] is vars(capture).get("indexed_capture"):
        raise MissingPathError
    return entry[1] if entry and entry[0] is capture else None


def _iterate_global_objects(
    objects: Objects, capture: FunctionCapture
) -> Iterator[tuple[object, ObjectPath]]:
    """The order does not depend on addresses, so that equal programs give equal bytes."""
    for object_ids in capture.global_paths.id_sets:
        for key in filter(object_ids.__contains__, objects):
            if path := find_global_path(objects[key], capture):
                yield objects[key], path


def _find_collection_part(value: Any) -> ArgumentSnapshot | None:
    is_small = type(value) in _COLLECTION_TYPES and len(value) < MIN_SHARED_COLLECTION_LENGTH
    return None if is_small else find_part_snapshot(value)


def _serialize_row_links(
    value: Any, part: ArgumentSnapshot, capture: FunctionCapture
) -> bytes | None:
    """Return the `links` of `link_rows`, b"" if `value` needs none, or None if they cannot help."""
    if (links := _read_cache(part.row_links, capture)) is None:
        links = b""
        if items := list(_iterate_global_objects(part.collect_containers(value), capture)):
            rows = list_rows(value) if type(value) in _COLLECTION_TYPES else []
            indices = {id(row): index for index, row in enumerate(rows)}
            if any(id(row) not in indices for row, _ in items):
                return None
            links = b"".join(serialize_value([(indices[id(row)], path) for row, path in items]))
        part.row_links = (capture, links) if part.is_repeated else None
    return links


def _copy_object(item: object, argument: ArgumentSnapshot) -> object:
    """Return what a reader other than the task sees: a copy, or the name of a type with hooks."""
    cls: type = type(item)
    if argument.has_part(item) or any(frame() is item for frame in argument.frames):
        return SharedValue(item)
    if cls in _COPYABLE_TYPES:
        return copy.copy(item)
    if has_trait(cls, "raw_storage") and (tensors := get_adapter(cls.__module__).tensors):
        return tensors.copy_storage(item)
    if not is_plain_user_class(cls) or issubclass(cls, dict) or hasattr(cls, "__del__"):
        return f"<{cls.__name__}>"
    item_copy: object = object.__new__(cls)
    object.__getattribute__(item_copy, "__dict__").update(get_members(item))
    return item_copy
