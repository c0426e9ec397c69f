"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.read_monitor import WrittenLocations, load_chunk

__all__ = ["WrittenLocations", "load_chunk"]
