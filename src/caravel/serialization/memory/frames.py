"""Calls the `FrameAccess` of the library of a dataframe."""

from collections.abc import Iterable
from typing import Any

from caravel.serialization.adapters.interface import FrameAccess
from caravel.serialization.adapters.registry import describe_class


def get_frame_access(value: object) -> FrameAccess:
    """`value` is a frame, or another object of its library."""
    cls: type = type(value)
    support = describe_class(cls)
    access = support.frames or support.adapter.frames
    assert access is not None
    return access


def list_blocks(frame: object) -> list[tuple[int, Any]]:
    return get_frame_access(frame).list_blocks(frame)


def _group_objects(objects: Iterable[object]) -> Iterable[tuple[FrameAccess, list[Any]]]:
    groups: dict[FrameAccess, list[Any]] = {}
    for item in objects:
        groups.setdefault(get_frame_access(item), []).append(item)
    return groups.items()


def list_inner_arrays(objects: Iterable[object]) -> list[Any]:
    """Their library copies shared memory before a write, and its pickles omit who shares it."""
    return [x for access, items in _group_objects(objects) for x in access.list_inner_arrays(items)]


def list_lazy_copies(objects: Iterable[object]) -> list[Any]:
    """Their library copies these before a write, so no other value can see that write."""
    return [x for access, items in _group_objects(objects) for x in access.list_lazy_copies(items)]


def list_unprotected_blocks(objects: Iterable[object]) -> list[Any]:
    """Their library writes to these in place, whoever else sees them."""
    groups = _group_objects(objects)
    return [x for access, items in groups for x in access.list_unprotected_blocks(items)]
