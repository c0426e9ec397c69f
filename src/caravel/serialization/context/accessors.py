"""Finds the accessors that the user's code has registered on the classes of xarray and pandas."""

import sys
from collections.abc import Callable, Iterator

_CLASS_NAMES = {
    "xarray": ("DataArray", "Dataset", "DataTree"),
    "pandas": ("DataFrame", "Series", "Index"),
}


def list_accessors(is_selected_module: Callable[[str], bool]) -> Iterator[tuple[type, str, object]]:
    """Yield the arguments of `setattr` for each accessor whose class is in a selected module."""
    for package_name, class_names in _CLASS_NAMES.items():
        for class_name in class_names:
            if (cls := getattr(sys.modules.get(package_name), class_name, None)) is None:
                continue
            for name, descriptor in vars(cls).items():
                if type(descriptor).__name__.endswith("Accessor"):
                    accessor = getattr(descriptor, "_accessor", None)
                    if is_selected_module(getattr(accessor, "__module__", "")):
                        yield cls, name, descriptor
