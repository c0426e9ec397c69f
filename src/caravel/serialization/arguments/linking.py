"""Keeps what the arguments of one call share with each other, and with the function's state.

Each argument is first copied by itself, so that calls can share its snapshot.
"""

import copy
import operator
import weakref
from collections.abc import Sequence
from typing import Any

from caravel.serialization.arguments.pickler import Override, SharedValue
from caravel.serialization.arguments.shared_objects import Objects, find_shared_objects, is_mutable
from caravel.serialization.arguments.snapshots import (
    ArgumentSnapshot,
    LinkedArgument,
    snapshot_argument,
)
from caravel.serialization.task_state.buffers import is_array
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.global_paths import resolve_global_object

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
    has_state = has_global = False
    holders: _Copies = {}  # The arguments that hold an object of the function's state.
    for index, argument in enumerate(arguments):
        if type(argument) is ArgumentSnapshot:
            groups = argument.object_groups
            copies[id(values[index])] = values[index], argument, groups
            if not argument.is_repeated:
                argument.object_groups = ()  # A node must not keep the originals alive.
            if argument.arrays or (argument.references and capture.instance_indices):
                has_state = True
            for object_ids in capture.global_paths.id_sets:
                if id(values[index]) in object_ids:
                    has_global = is_current
                if groups and is_current and not groups[0].keys().isdisjoint(object_ids):
                    holders[id(values[index])] = values[index], argument, groups
        elif type(argument) is list:
            copies[id(values[index])] = values[index], argument, [{id(values[index]): argument}]
    joint_values = _find_sharing_values(copies) if len(copies) > 1 else ()
    links = _link_globals(copies, joint_values, capture) if has_global else None
    if links and joint_values and id(joint_values[0]) in links:
        joint_values = ()
    if joint_values:
        snapshots = tuple(copies.pop(id(value))[1] for value in joint_values)
        copies[id(joint_values)] = joint_values, _snapshot_jointly(joint_values, snapshots), ()
    overrides = {}
    for key, (_, argument, groups) in holders.items():
        is_separate = key in copies and not (links and key in links)
        if is_separate and (items := _reduce_global_objects(argument, groups, capture)):
            overrides[key] = items
    replacements = _link_state(copies, capture, overrides) if has_state or overrides else {}
    if joint_values:
        snapshot = replacements.get(id(joint_values)) or copies[id(joint_values)][1]
        for index, value in enumerate(joint_values):
            replacements[id(value)] = LinkedArgument(snapshot, index)
    if links:
        replacements |= links
    if replacements:
        arguments[:] = map(replacements.get, map(id, values), arguments)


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
        # Each task holds all of the globals, so a generator among them would count as shared.
        if (
            type(argument) is ArgumentSnapshot
            and any(key in object_ids for object_ids in capture.global_paths.id_sets)
            and not (argument.references and argument.references.generators)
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
    """Return overrides that load the globals' containers in `argument` as the task's own.

    It links all or none, so that the objects within the argument still share what they did.
    """
    if len(groups) > 1 or (argument.references and argument.references.generators):
        return []
    overrides: list[Override] = []
    for object_ids in capture.global_paths.id_sets:
        for item in map(groups[0].get, groups[0].keys() & object_ids):
            if id(item) in capture.instance_indices or is_array(item) or not is_mutable(item):
                continue
            path = capture.global_paths.find_path(item) if type(item) in (dict, list, set) else None
            if path is None:
                return []
            item_copy = SharedValue(item) if argument.has_part(item) else copy.copy(item)
            overrides.append((item, (resolve_global_object, (path, item_copy))))
    return overrides


def _snapshot_jointly(values: tuple[Any, ...], snapshots: tuple[Any, ...]) -> ArgumentSnapshot:
    if not all(type(item) is ArgumentSnapshot and item.is_repeated for item in snapshots):
        return snapshot_argument(values, {})
    if (snapshot := _joint_snapshots.get(snapshots)) is None:
        snapshot = _joint_snapshots[snapshots] = snapshot_argument(values, {})
        snapshot.is_repeated = True
    return snapshot


def _link_state(
    copies: _Copies, capture: FunctionCapture, overrides: dict[int, list[Any]]
) -> dict[int, Any]:
    """Return new snapshots for the values that hold the function's objects, or others' memory."""
    instance_indices = capture.instance_indices
    replacements, arrays, frames, aliased_keys = {}, {}, {}, set()
    for key, (value, argument, _) in copies.items():
        if type(argument) is ArgumentSnapshot:
            instances = argument.references.instances if argument.references else {}
            if instances and not instances.keys().isdisjoint(instance_indices.keys()):
                argument = replacements[key] = snapshot_argument(value, instance_indices)
            if argument.arrays:
                arrays[key] = _dereference(argument.arrays)
            if argument.frames:
                frames[key] = _dereference(argument.frames)
    if len(arrays) + bool(capture.arrays_by_owner) > 1 or (arrays and frames):
        from caravel.serialization.arguments.aliases import reduce_aliases

        for key, *override in reduce_aliases(arrays, frames, capture):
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
