"""Restores the order of names and of subclasses. Stored pickles call the `set_` functions."""

import graphlib
import itertools
from collections.abc import Collection
from typing import Any

from caravel.serialization.task_state.live_state import Owner, get_active_state, get_class_namespace
from caravel.serialization.user_classes.classes import (
    active_classes,
    get_class_token,
    is_copied_class,
)


def set_name_order(owner: Owner, names: list[str]) -> None:
    """No value changes, so the attribute caches of a class stay valid."""
    namespace = owner if isinstance(owner, dict) else get_class_namespace(owner)
    names = [name for name in names if name in namespace]
    if names != list(filter(set(names).__contains__, namespace)):
        for name in names:
            namespace[name] = namespace.pop(name)


def sort_by_creation(classes: Collection[type]) -> list[type]:
    """Return `classes` in an order that agrees with the `__subclasses__` of all their bases."""
    sorter = graphlib.TopologicalSorter[type](dict.fromkeys(classes, ()))
    for siblings in _list_siblings(classes):
        for earlier_class, cls in itertools.pairwise(siblings):
            sorter.add(cls, earlier_class)
    return list(sorter.static_order())


def _list_siblings(classes: Collection[type]) -> list[list[type]]:
    bases = dict.fromkeys(base for cls in classes for base in cls.__bases__ if base is not object)
    is_listed = set(classes).__contains__
    return [list(filter(is_listed, type.__subclasses__(base))) for base in bases]


def set_subclass_order(classes: list[Any]) -> None:
    """An assignment of `__bases__` moves a class to the end of its bases' subclasses."""
    positions = {cls: position for position, cls in enumerate(classes)}
    if any(item != sorted(item, key=positions.__getitem__) for item in _list_siblings(classes)):
        for cls in filter(is_copied_class, classes):
            type.__setattr__(cls, "__bases__", cls.__bases__)


def set_subclass_filter(classes: list[type]) -> None:
    """A class that a setup function has created also has the subclasses of other functions."""
    for cls in classes:
        if not is_copied_class(cls) and "__subclasses__" not in vars(cls):
            get_active_state().assign_value(cls, "__subclasses__", classmethod(_list_subclasses))


def _list_subclasses(cls: type) -> list[type]:
    subclasses: list[type] = type.__subclasses__(cls)
    return [
        item
        for item in subclasses
        if not is_copied_class(item) or active_classes.get(get_class_token(item) or "") is item
    ]
