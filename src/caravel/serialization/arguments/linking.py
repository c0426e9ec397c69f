"""Keeps what the arguments of one call share with each other, and with the function's state.

Each argument is first copied by itself, so that calls can share its snapshot.
"""

import collections
import contextlib
import copy
import operator
import types
import weakref
from collections.abc import Sequence
from typing import Any

from caravel.serialization.arguments.pickler import Override, SharedValue, is_buffer
from caravel.serialization.arguments.shared_objects import Objects, find_shared_objects, is_mutable
from caravel.serialization.arguments.snapshots import (
    ArgumentSnapshot,
    LinkedArgument,
    snapshot_argument,
)
from caravel.serialization.modules.setup_registry import get_members
from caravel.serialization.pickler import Dependency
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.global_paths import resolve_global_object
from caravel.serialization.task_state.references import is_plain_user_class

_COPYABLE_TYPES = frozenset(
    {dict, list, set, types.SimpleNamespace}
    | {collections.Counter, collections.OrderedDict, collections.defaultdict, collections.deque}
)

_Copies = dict[int, tuple[Any, Any, Sequence[Objects]]]
"""By the `id` of each mutable argument, that value, its copy and the copy's `object_groups`."""

_joint_snapshots = weakref.WeakValueDictionary[tuple[ArgumentSnapshot, ...], ArgumentSnapshot]()
_linked_snapshots = weakref.WeakValueDictionary[tuple[object, FunctionCapture], ArgumentSnapshot]()


def link_arguments(
    values: Sequence[Any], arguments: list[Any], capture: FunctionCapture, is_current: bool
) -> None:
    """Replace those of `arguments`, the copies of `values`, that share objects or memory.

    `is_current` is false if the globals may have changed since `capture`.
    """
    copies: _Copies = {}
    has_state = has_global = has_buffers = False
    holders: _Copies = {}  # The arguments that hold an object of the function's state.
    for index, argument in enumerate(arguments):
        if type(argument) is ArgumentSnapshot:
            groups = argument.object_groups
            copies[id(values[index])] = values[index], argument, groups
            if not argument.is_repeated:
                argument.object_groups = ()  # A node must not keep the originals alive.
            if (
                argument.arrays
                or (argument.references and capture.instance_indices)
                or (argument.frames and _wraps_global_array(argument, capture))
            ):
                has_state = True
            if argument.has_buffers:
                has_buffers = True
            for object_ids in capture.global_paths.id_sets:
                if id(values[index]) in object_ids:
                    has_global = is_current
                if groups and is_current and not groups[0].keys().isdisjoint(object_ids):
                    holders[id(values[index])] = values[index], argument, groups
        elif type(argument) is list:
            copies[id(values[index])] = values[index], argument, [{id(values[index]): argument}]
    buffers = _list_buffers(copies) if has_state and has_buffers else ()
    joint_values = _find_sharing_values(copies) if len(copies) > 1 else ()
    links = _link_globals(copies, joint_values, capture) if has_global else None
    if links and joint_values and id(joint_values[0]) in links:
        joint_values = ()
    if joint_values:
        members = {id(value): copies.pop(id(value)) for value in joint_values}
        snapshot = _snapshot_jointly(joint_values, tuple(item[1] for item in members.values()))
        copies[id(joint_values)] = joint_values, snapshot, ()
        if not holders.keys().isdisjoint(members):
            holders[id(joint_values)] = joint_values, snapshot, _merge_groups(members, capture)
    overrides = {}
    for key, (_, argument, groups) in holders.items():
        is_separate = key in copies and not (links and key in links)
        if is_separate and (items := _reduce_global_objects(argument, groups, capture)):
            overrides[key] = items
    replacements = (
        _link_state(copies, capture, overrides, buffers) if has_state or overrides else {}
    )
    if joint_values:
        snapshot = replacements.get(id(joint_values)) or copies[id(joint_values)][1]
        for index, value in enumerate(joint_values):
            replacements[id(value)] = LinkedArgument(snapshot, index)
    if links:
        replacements |= links
    if replacements:
        arguments[:] = map(replacements.get, map(id, values), arguments)


def _wraps_global_array(argument: ArgumentSnapshot, capture: FunctionCapture) -> bool:
    if not capture.plain_owner_ids:
        return False
    if argument.frame_owner_ids is None:
        from caravel.serialization.arguments.aliases import collect_owner_ids

        argument.frame_owner_ids = collect_owner_ids(_dereference(argument.frames))
    return not argument.frame_owner_ids.isdisjoint(capture.plain_owner_ids)


def _list_buffers(copies: _Copies) -> list[object]:
    return [
        item
        for value, argument, groups in copies.values()
        if type(argument) is ArgumentSnapshot and argument.has_buffers
        for item in filter(is_buffer, groups[0].values() if groups else [value])
    ]


def _find_sharing_values(copies: _Copies) -> tuple[Any, ...]:
    """Return the values that hold a mutable object which another one holds too."""
    groups: list[Objects] = []
    keys: list[int] = []
    for key, (value, argument, own_groups) in copies.items():
        for group in own_groups or ({key: value}, argument.collect_containers(value)):
            if group:
                groups.append(group)
                keys.append(key)
    if len(groups) == 2 and groups[0].keys().isdisjoint(groups[1].keys()):  # The usual case.
        return ()
    sharing_keys: set[int] = set()
    for _, first, second in find_shared_objects(groups):
        if keys[first] != keys[second]:
            sharing_keys |= {keys[first], keys[second]}
    return tuple([copies[key][0] for key in copies if key in sharing_keys])


def _link_globals(
    copies: _Copies, joint_values: tuple[Any, ...], capture: FunctionCapture
) -> dict[int, LinkedArgument]:
    """Return links for the values that are objects of the function's globals."""
    links = {}
    for key, (value, argument, _) in copies.items():
        if (
            type(argument) is ArgumentSnapshot
            and any(key in object_ids for object_ids in capture.global_paths.id_sets)
            and _is_linkable(argument, capture)
            and (path := capture.global_paths.find_path(value))
        ):
            links[key] = LinkedArgument(argument, path)
    if not all(id(value) in links for value in joint_values):
        for value in joint_values:
            links.pop(id(value), None)
    return links


def _reduce_global_objects(
    argument: ArgumentSnapshot, groups: Sequence[Objects], capture: FunctionCapture
) -> list[Override]:
    """Return overrides that load the globals' objects in `argument` as the task's own.

    It links all or none, so that the objects within the argument still share what they did.
    """
    if len(groups) != 1 or not _is_linkable(argument, capture):
        return []
    objects, id_sets = groups[0], capture.global_paths.id_sets
    items = {key: objects[key] for object_ids in id_sets for key in objects.keys() & object_ids}
    for item in list(items.values()):
        if type(item) is not dict:
            with contextlib.suppress(AttributeError, TypeError):  # It is linked with its instance.
                items.pop(id(object.__getattribute__(item, "__dict__")), None)
    overrides: list[Override] = []
    for key, item in items.items():
        if key in capture.instance_indices or is_array(item) or not is_mutable(item):
            continue
        item_copy = _copy_object(item, argument)
        if item_copy is None or (path := capture.global_paths.find_path(item)) is None:
            return []
        overrides.append((item, (resolve_global_object, (path, item_copy))))
    return overrides


def _is_linkable(argument: ArgumentSnapshot, capture: FunctionCapture) -> bool:
    # Each task holds all of the globals, so a generator among them would count as shared.
    if argument.references and argument.references.generators:
        return False
    parts = argument.parts if capture.has_refused_nodes else None  # Only arguments have outputs.
    return not (parts and any(isinstance(part, Dependency) for part in parts))


def _copy_object(item: object, argument: ArgumentSnapshot) -> object:
    """Return another object that loads as a copy of `item`, or None if its type has hooks."""
    cls: type = type(item)
    if argument.has_part(item) or any(frame() is item for frame in argument.frames):
        return SharedValue(item)
    if cls in _COPYABLE_TYPES:
        return copy.copy(item)
    if not is_plain_user_class(cls) or issubclass(cls, dict) or hasattr(cls, "__del__"):
        return None
    item_copy: object = object.__new__(cls)
    object.__getattribute__(item_copy, "__dict__").update(get_members(item))
    return item_copy


def _merge_groups(members: _Copies, capture: FunctionCapture) -> Sequence[Objects]:
    """Return one group with the objects of all `members`, or none if a member has unlisted ones."""
    objects: Objects = {}
    for key, (value, _, groups) in members.items():
        if len(groups) > 1 or not (groups or capture.global_paths.find_path(value)):
            return ()
        objects |= groups[0] if groups else {key: value}
    return [objects]


def _snapshot_jointly(values: tuple[Any, ...], snapshots: tuple[Any, ...]) -> ArgumentSnapshot:
    if not all(type(item) is ArgumentSnapshot and item.is_repeated for item in snapshots):
        return snapshot_argument(values, {})
    if (snapshot := _joint_snapshots.get(snapshots)) is None:
        snapshot = _joint_snapshots[snapshots] = snapshot_argument(values, {})
        snapshot.is_repeated = True
    return snapshot


def _link_state(
    copies: _Copies,
    capture: FunctionCapture,
    overrides: dict[int, list[Any]],
    buffers: Sequence[Any],
) -> dict[int, Any]:
    """Return new snapshots for the values that hold the function's objects, or others' memory."""
    instance_indices = capture.instance_indices
    replacements, arrays, frames, aliased_keys = {}, {}, {}, set()
    wraps_global_array = False
    for key, (value, argument, _) in copies.items():
        if type(argument) is ArgumentSnapshot:
            instances = argument.references.instances if argument.references else {}
            if instances and not instances.keys().isdisjoint(instance_indices.keys()):
                argument = replacements[key] = snapshot_argument(value, instance_indices)
            if argument.arrays:
                arrays[key] = _dereference(argument.arrays)
            if argument.frames:
                frames[key] = _dereference(argument.frames)
                wraps_global_array |= _wraps_global_array(argument, capture)
    if len(arrays) + bool(capture.arrays_by_owner or frames or buffers) > 1 or wraps_global_array:
        from caravel.serialization.arguments.aliases import reduce_aliases

        for key, *override in reduce_aliases(arrays, frames, buffers, capture):
            overrides.setdefault(key, []).append(override)
            aliased_keys.add(key)
    for key, items in overrides.items():
        value, argument, _ = copies[key]
        if key in aliased_keys:
            replacements[key] = snapshot_argument(value, instance_indices, items)
            continue
        if (snapshot := _linked_snapshots.get((argument, capture))) is None:
            snapshot = snapshot_argument(value, instance_indices, items)
            snapshot.is_repeated = argument.is_repeated
        # The entry keeps `argument` alive, so that a later bind finds its value unchanged.
        replacements[key] = _linked_snapshots[argument, capture] = snapshot
    return replacements


def _dereference(references: Sequence[weakref.ref[Any]]) -> list[Any]:
    return [item for item in map(operator.call, references) if item is not None]
