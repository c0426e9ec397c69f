"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.locations import Location

__all__ = ["Location"]
