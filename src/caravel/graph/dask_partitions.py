"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.partitions import PartitionTask

__all__ = ["PartitionTask"]
