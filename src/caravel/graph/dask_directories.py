"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.directories import (
    remove_marker,
    remove_markers,
    require_marker,
    select_first,
)

__all__ = ["remove_marker", "remove_markers", "require_marker", "select_first"]
