"""Finds the accessors that the user's code has registered on the classes of libraries."""

import sys
from collections.abc import Collection, Iterator

from caravel.serialization.adapters.registry import list_active_adapters


def list_accessors(module_names: Collection[str]) -> Iterator[tuple[type, str, object]]:
    """Yield the arguments of `setattr` for each accessor whose class is in `module_names`."""
    for adapter in list_active_adapters():
        for package_name, _, class_name in (x.partition(":") for x in adapter.accessor_classes):
            if (cls := getattr(sys.modules.get(package_name), class_name, None)) is None:
                continue
            for name, descriptor in vars(cls).items():
                if type(descriptor).__name__.endswith(("Accessor", "NameSpace")):
                    accessor = getattr(descriptor, "_ns", getattr(descriptor, "_accessor", None))
                    if getattr(accessor, "__module__", None) in module_names:
                        yield cls, name, descriptor
