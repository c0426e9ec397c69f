"""Makes an object of the function's state, inside an argument, load as the task's own."""

import collections
import copy
import types
from collections.abc import Sequence

from caravel.serialization.arguments.pickler import Override, SharedValue
from caravel.serialization.arguments.shared_objects import Objects, is_mutable
from caravel.serialization.arguments.snapshots import ArgumentSnapshot
from caravel.serialization.modules.setup_registry import get_members
from caravel.serialization.pickler import Dependency
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.global_paths import ObjectPath, resolve_global_object
from caravel.serialization.task_state.references import is_plain_user_class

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
    # Each task holds all of the globals, so a generator among them would count as shared.
    if argument.references and argument.references.generators:
        return False
    parts = argument.parts if capture.has_refused_nodes else None  # Only arguments have outputs.
    return not (parts and any(isinstance(part, Dependency) for part in parts))


def reduce_global_objects(
    argument: ArgumentSnapshot, groups: Sequence[Objects], capture: FunctionCapture
) -> list[Override]:
    """`groups` has the objects of the argument's own pickle, then those of its large parts."""
    if argument.global_links and argument.global_links[0] is capture:
        return argument.global_links[1].copy()
    if argument.global_links and argument.global_links[0] is vars(capture).get("indexed_capture"):
        raise MissingPathError
    overrides: dict[int, Override] = {}
    for objects in groups if is_linkable(argument, capture) else ():
        for object_ids in capture.global_paths.id_sets:
            for item in map(objects.get, objects.keys() & object_ids):
                if path := find_global_path(item, capture):
                    reduction = resolve_global_object, (path, _copy_object(item, argument))
                    overrides[id(item)] = item, reduction
    if not all(overrides.keys().isdisjoint(objects) for objects in groups[1:]):
        # A part has no links, so the large collections go into the argument's own pickle.
        for objects in groups:
            for key, item in objects.items():
                if type(item) in _COLLECTION_TYPES:
                    overrides.setdefault(key, (item, None))
    if argument.is_repeated:
        argument.global_links = capture, list(overrides.values())
    return list(overrides.values())


def _copy_object(item: object, argument: ArgumentSnapshot) -> object:
    """Return what a reader other than the task sees: a copy, or the name of a type with hooks."""
    cls: type = type(item)
    if argument.has_part(item) or any(frame() is item for frame in argument.frames):
        return SharedValue(item)
    if cls in _COPYABLE_TYPES:
        return copy.copy(item)
    if not is_plain_user_class(cls) or issubclass(cls, dict) or hasattr(cls, "__del__"):
        return f"<{cls.__name__}>"
    item_copy: object = object.__new__(cls)
    object.__getattribute__(item_copy, "__dict__").update(get_members(item))
    return item_copy
