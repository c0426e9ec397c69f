"""Tells apart the classes to which one client has given one token at different times."""

import enum
import re
import sys
import types
from typing import Any

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.pickling.pickler import is_class_pickled_by_value
from caravel.serialization.user_classes.classes import (
    class_structures,
    find_registered_class,
    is_copied_class,
    register_class,
)

_ADDRESS = re.compile(r" at 0x\w+")


def record_class_structure(cls: type) -> str:
    """Return a digest of what no load can change in an existing class, and its token omits."""
    if is_copied_class(cls):
        return class_structures.get(cls, "")
    parents = [
        (register_class(item), record_class_structure(item))
        if is_class_pickled_by_value(item)
        else f"{item.__module__}:{item.__qualname__}"
        for item in (*cls.__bases__, type(cls))
    ]
    member_type: Any = getattr(cls, "_member_type_", object)
    members = cls.__members__.values() if issubclass(cls, enum.Enum) else ()
    contents = [member_type.__repr__(item) for item in members if member_type is not object]
    slots = [name for name, item in vars(cls).items() if type(item) is types.MemberDescriptorType]
    text = _ADDRESS.sub("", repr((parents, contents, slots)))
    class_structures[cls] = compute_digest(text.encode()).hex()[:16]
    return class_structures[cls]


def find_local_class(token: str) -> type | None:
    """Return the class of `token` that this process has already, if any."""
    if (cls := find_registered_class(token)) is None:
        # Another process of the same script has an equal class of its own.
        own_class = getattr(sys.modules["__main__"], token.partition("-")[0], None)
        if isinstance(own_class, type):
            register_class(own_class)
            record_class_structure(own_class)  # A replay then uses it too.
            cls = find_registered_class(token)
    return cls
