"""fsspec caches directory listings, and invalidates them only for writes of its own process."""

import contextlib
import sys
from collections.abc import Iterable
from typing import Any


def invalidate_listings(file_systems: Iterable[Any] = ()) -> None:
    """Invalidate those of `file_systems`, and of each instance that fsspec reuses."""
    base = getattr(sys.modules.get("fsspec.spec"), "AbstractFileSystem", None)
    classes = [base] if base else []
    instances = list(file_systems)
    for cls in classes:
        classes += cls.__subclasses__()
        if cls._cache:
            instances += list(cls._cache.values())
    for instance in instances:
        with contextlib.suppress(Exception):  # Its connection may be closed.
            instance.invalidate_cache()
