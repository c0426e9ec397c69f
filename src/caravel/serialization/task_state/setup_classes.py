"""Finds the attributes of a setup function's class for which each executor has its own value."""

import weakref
from collections.abc import Collection

from caravel.serialization.task_state.class_state import select_attributes
from caravel.serialization.task_state.live_state import ABSENT
from caravel.serialization.task_state.snapshot import StateSnapshot

# By class and name, the value that the setup functions gave an attribute, and its state.
_attributes = weakref.WeakKeyDictionary[type, dict[str, tuple[object, StateSnapshot]]]()


def record_attributes(cls: type, changed_names: Collection[str] = ()) -> None:
    """Call this after a setup function. `changed_names` had already changed before it."""
    _attributes[cls] = {
        name: (value, StateSnapshot([value]))
        for name, value in select_attributes(cls).items()
        if name not in changed_names
    }


def list_changed_names(cls: type) -> list[str] | None:
    """Return the assigned, modified and deleted attributes. None for any other class."""
    if (recorded := _attributes.get(cls)) is None:
        return None
    attributes = select_attributes(cls)
    unchanged_names = {
        name
        for name, (value, snapshot) in recorded.items()
        if attributes.get(name, ABSENT) is value and snapshot.is_current()
    }
    return sorted({*attributes, *recorded} - unchanged_names)
