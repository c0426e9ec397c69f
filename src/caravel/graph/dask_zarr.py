"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.zarr import check_zarr_writes

__all__ = ["check_zarr_writes"]
