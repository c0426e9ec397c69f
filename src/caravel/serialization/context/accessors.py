"""Finds the accessors that the user's code has registered on the classes of libraries."""

import sys
from collections.abc import Collection, Iterator

_CLASS_NAMES = {
    "xarray": ("DataArray", "Dataset", "DataTree"),
    "pandas": ("DataFrame", "Series", "Index"),
    "polars": ("DataFrame", "Expr", "LazyFrame", "Series"),
}


def list_accessors(module_names: Collection[str]) -> Iterator[tuple[type, str, object]]:
    """Yield the arguments of `setattr` for each accessor whose class is in `module_names`."""
    for package_name, class_names in _CLASS_NAMES.items():
        for class_name in class_names:
            if (cls := getattr(sys.modules.get(package_name), class_name, None)) is None:
                continue
            for name, descriptor in vars(cls).items():
                if type(descriptor).__name__.endswith(("Accessor", "NameSpace")):
                    accessor = getattr(descriptor, "_ns", getattr(descriptor, "_accessor", None))
                    if getattr(accessor, "__module__", None) in module_names:
                        yield cls, name, descriptor
