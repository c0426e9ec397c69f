"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.shuffles import (
    ShuffleBuffer,
    compute_routing_key,
    fill_bag_buffer,
    fill_buffer,
    merge_buffers,
)

__all__ = [
    "ShuffleBuffer",
    "compute_routing_key",
    "fill_bag_buffer",
    "fill_buffer",
    "merge_buffers",
]
