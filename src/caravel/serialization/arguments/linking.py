"""Keeps what the arguments of one call share with each other, and with the function's state.

Each argument is first copied by itself, so that calls can share its snapshot.
"""

import operator
import weakref
from collections.abc import Sequence
from typing import Any

from caravel.serialization.arguments.global_links import (
    MissingPathError,
    find_global_path,
    is_linkable,
    reduce_global_objects,
)
from caravel.serialization.arguments.shared_objects import Objects, find_shared_objects
from caravel.serialization.arguments.snapshots import (
    ArgumentSnapshot,
    LinkedArgument,
    snapshot_argument,
)
from caravel.serialization.task_state.buffers import find_memory_owner
from caravel.serialization.task_state.capture import FunctionCapture

_Copies = dict[int, tuple[Any, Any, Sequence[Objects]]]
"""By the `id` of each mutable argument, that value, its copy and the copy's `object_groups`."""

_joint_snapshots = weakref.WeakValueDictionary[tuple[ArgumentSnapshot, ...], ArgumentSnapshot]()
_linked_snapshots = weakref.WeakValueDictionary[tuple[object, FunctionCapture], ArgumentSnapshot]()


class StaleCaptureError(Exception):
    """An argument shares an object with globals that have changed since their capture."""


def link_arguments(
    values: Sequence[Any], arguments: list[Any], capture: FunctionCapture, is_current: bool
) -> FunctionCapture:
    """Replace those of `arguments`, the copies of `values`, that share objects or memory.

    Return the capture that they refer to. `is_current` is false if the globals may have changed.
    """
    try:
        _link_to_capture(values, arguments, capture, is_current)
    except MissingPathError:
        if not (is_current or "indexed_capture" in vars(capture) or _is_unchanged(capture)):
            raise StaleCaptureError from None
        _link_to_capture(values, arguments, capture := capture.indexed_capture, is_current)
    return capture


def _link_to_capture(
    values: Sequence[Any], arguments: list[Any], capture: FunctionCapture, is_current: bool
) -> None:
    copies: _Copies = {}
    has_state = has_global = has_buffers = has_storages = False
    frame_count = 0
    holders: _Copies = {}  # The arguments that hold an object of the function's state.
    for index, argument in enumerate(arguments):
        if type(argument) is ArgumentSnapshot:
            value = values[index]
            groups = argument.object_groups or (
                {id(value): value},
                argument.collect_containers(value),
            )
            copies[id(value)] = value, argument, groups
            if (
                argument.arrays
                or (argument.references and capture.instance_indices)
                or (argument.frames and _wraps_global_array(argument, capture))
                or (frame_count := frame_count + len(argument.frames)) > 1
            ):
                has_state = True
            if argument.has_buffers:
                has_buffers = True
            if argument.fixed_storage_ids:
                has_storages = True
            for object_ids in capture.global_paths.id_sets:
                if id(value) in object_ids:
                    has_global = True
                for group in groups:
                    if not group.keys().isdisjoint(object_ids):
                        holders[id(value)] = value, argument, groups
        elif type(argument) is list:
            copies[id(values[index])] = values[index], argument, [{id(values[index]): argument}]
    if holders and not (is_current or _has_same_objects(capture, holders)):
        raise StaleCaptureError
    has_state |= has_buffers or bool(capture.buffers)
    if has_buffers and len(copies) > 1:
        _add_buffer_owners(copies)
    if has_storages and len(copies) > 1:
        _add_tensor_storages(copies)
    joint_values = _find_sharing_values(copies) if len(copies) > 1 else ()
    links = _link_globals(copies, joint_values, capture) if has_global else None
    if links and joint_values and id(joint_values[0]) in links:
        joint_values = ()
    if len(capture.global_paths.id_sets) > 1:  # The state has collections with their own pickles.
        for key, (_, argument, _) in copies.items():
            is_copied = type(argument) is ArgumentSnapshot and not (links and key in links)
            if is_copied and capture.has_separate_memory(_collect_owner_ids(argument)):
                raise MissingPathError
    if joint_values:
        members = {id(value): copies.pop(id(value)) for value in joint_values}
        snapshots = tuple(item[1] for item in members.values())
        snapshot = _snapshot_jointly(joint_values, snapshots, is_current)
        copies[id(joint_values)] = joint_values, snapshot, snapshot.object_groups
        if not holders.keys().isdisjoint(members):
            holders[id(joint_values)] = copies[id(joint_values)]
    overrides = {}
    for key, (_, argument, groups) in holders.items():
        is_separate = key in copies and not (links and key in links)
        if is_separate and (items := reduce_global_objects(argument, groups, capture)):
            overrides[key] = items
    replacements = _link_state(copies, capture, overrides) if has_state or overrides else {}
    for argument in (*arguments, *replacements.values(), joint_values and snapshot):
        if type(argument) is ArgumentSnapshot and not argument.is_repeated:
            argument.object_groups = ()  # A node must not keep the originals alive.
    if joint_values:
        snapshot = replacements.get(id(joint_values)) or copies[id(joint_values)][1]
        for index, value in enumerate(joint_values):
            replacements[id(value)] = LinkedArgument(snapshot, index)
    if links:
        replacements |= links
    if replacements:
        arguments[:] = map(replacements.get, map(id, values), arguments)


def _collect_owner_ids(argument: ArgumentSnapshot) -> set[int]:
    owner_ids = {id(find_memory_owner(item)) for item in _dereference(argument.arrays or ())}
    if argument.frames:
        from caravel.serialization.arguments.aliases import collect_owner_ids

        owner_ids |= collect_owner_ids(_dereference(argument.frames))
    return owner_ids


def _add_buffer_owners(copies: _Copies) -> None:
    """An array stays a view of a `bytearray` only if one pickle has both."""
    for key, (value, argument, groups) in copies.items():
        if type(argument) is ArgumentSnapshot and argument.arrays:
            from caravel.serialization.memory.buffer_views import find_buffer_owner

            owners = map(find_buffer_owner, _dereference(argument.arrays))
            owner_group = {id(item): item for item in owners if item is not None}
            copies[key] = value, argument, (*groups, owner_group)


def _add_tensor_storages(copies: _Copies) -> None:
    """A storage stays on the memory of a contiguous array only if one pickle has both."""
    snapshots = {key: item for key, item in copies.items() if type(item[1]) is ArgumentSnapshot}
    storages = [
        groups[0][key]
        for _, argument, groups in snapshots.values()
        for key in argument.fixed_storage_ids
        if key in groups[0]
    ]
    for key, (value, argument, groups) in snapshots.items():
        if argument.arrays:
            from caravel.serialization.memory.buffer_views import find_inner_storages

            inner_storages = find_inner_storages(storages, _dereference(argument.arrays))
            copies[key] = value, argument, (*groups, {id(item): item for item in inner_storages})


def _wraps_global_array(argument: ArgumentSnapshot, capture: FunctionCapture) -> bool:
    if not capture.plain_owner_ids:
        return False
    if argument.frame_owner_ids is None:
        from caravel.serialization.arguments.aliases import collect_owner_ids

        argument.frame_owner_ids = collect_owner_ids(_dereference(argument.frames))
    return not argument.frame_owner_ids.isdisjoint(capture.plain_owner_ids)


def _find_sharing_values(copies: _Copies) -> tuple[Any, ...]:
    """Return the values that hold a mutable object which another one holds too."""
    groups: list[Objects] = []
    keys: list[int] = []
    for key, (_, _, own_groups) in copies.items():
        for group in own_groups:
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
            and is_linkable(argument, capture)
            and (path := capture.global_paths.find_path(value) or find_global_path(value, capture))
        ):
            links[key] = LinkedArgument(argument, path)
    if not all(id(value) in links for value in joint_values):
        for value in joint_values:
            links.pop(id(value), None)
    return links


def _snapshot_jointly(
    values: tuple[Any, ...], snapshots: tuple[Any, ...], is_current: bool
) -> ArgumentSnapshot:
    if not all(type(item) is ArgumentSnapshot and item.is_repeated for item in snapshots):
        # Otherwise each call of `map` would compare its shared arguments again.
        current_parts = {
            id(value): item
            for value, item in zip(values, snapshots, strict=True)
            if is_current and type(item) is ArgumentSnapshot and item.parts is None
        }
        return snapshot_argument(values, {}, current_parts=current_parts)
    if (snapshot := _joint_snapshots.get(snapshots)) is None:
        snapshot = _joint_snapshots[snapshots] = snapshot_argument(values, {})
        snapshot.is_repeated = True
    return snapshot


def _link_state(
    copies: _Copies,
    capture: FunctionCapture,
    overrides: dict[int, list[Any]],
) -> dict[int, Any]:
    """Return new snapshots for the values that hold the function's objects, or others' memory."""
    instance_indices = capture.instance_indices
    replacements, arrays, frames, aliased_keys = {}, {}, {}, set()
    buffers = {}
    wraps_global_array = False
    for key, (value, argument, groups) in copies.items():
        if type(argument) is ArgumentSnapshot:
            instances = argument.references.instances if argument.references else {}
            if instances and not instances.keys().isdisjoint(instance_indices.keys()):
                argument = replacements[key] = snapshot_argument(value, instance_indices)
            if argument.arrays:
                from caravel.serialization.memory.array_memory import list_plain_arrays

                arrays[key] = list_plain_arrays(_dereference(argument.arrays))
            if argument.has_buffers:
                buffers[key] = argument, groups[0].values()
            if argument.frames:
                frames[key] = _dereference(argument.frames)
                wraps_global_array |= _wraps_global_array(argument, capture)
    has_several_frames = sum(map(len, frames.values())) > 1
    if (
        len(arrays) + bool(capture.arrays_by_owner or frames) > 1
        or wraps_global_array
        or has_several_frames
    ):
        from caravel.serialization.arguments.aliases import reduce_aliases

        for key, *override in reduce_aliases(arrays, frames, capture):
            overrides.setdefault(key, []).append(override)
            aliased_keys.add(key)
    has_arrays, has_global_alias = arrays or frames, aliased_keys or wraps_global_array
    guarded_values = {}
    if (has_arrays and (buffers or capture.buffers)) or (
        capture.arrays_by_owner and (buffers or has_global_alias)
    ):
        from caravel.serialization.arguments.unlinked_memory import (
            get_buffer_regions,
            guard_arguments,
        )

        views = {key: arrays.get(key, []) + frames.get(key, []) for key in (*arrays, *frames)}
        values = {key: item[0] for key, item in copies.items()}
        tables = {key: get_buffer_regions(*item) for key, item in buffers.items()}
        guarded_values = guard_arguments(values, views, tables, capture)
        aliased_keys.update(guarded_values)
        overrides = {key: overrides.get(key, []) for key in (*overrides, *guarded_values)}
    for key, items in overrides.items():
        value, argument, _ = copies[key]
        value = guarded_values.get(key, value)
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


def _has_same_objects(capture: FunctionCapture, holders: _Copies) -> bool:
    """Return whether the objects that `holders` share with the state are as they were captured."""
    monitor = capture.monitor
    if _is_unchanged(capture) or (monitor and monitor.snapshot.build_successor()):
        capture.record_globals()  # The iterator may change other objects before a later item.
        return True
    if any(item[1].arrays for item in holders.values()):
        return False  # An array may be a view of a global that has changed.
    held_ids = set[int]().union(*(group for _, _, groups in holders.values() for group in groups))
    shared_ids = set[int]().union(*map(held_ids.intersection, capture.global_paths.id_sets))
    for snapshot in capture.global_snapshots:
        if not shared_ids.isdisjoint(snapshot.mutable_ids) and snapshot.is_current():
            shared_ids = shared_ids - snapshot.mutable_ids
    return not shared_ids


def _is_unchanged(capture: FunctionCapture) -> bool:
    return capture.monitor is not None and capture.monitor.is_current()
