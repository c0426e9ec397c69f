"""Loguru: a task uses its executor's own logger."""

import pkgutil

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    state_reducers={"Core": lambda _: (pkgutil.resolve_name, ("loguru:logger._core",))},
    listed_calls=r".*",
)
