"""Stored pickles name these in this module. See docs/stored-formats.md."""

from caravel.graph.dask_adapter.runtime import (
    ProcessLocalTargetError,
    require_output_directory,
    resume_steps,
    run_steps,
    store_chunk,
)

__all__ = [
    "ProcessLocalTargetError",
    "require_output_directory",
    "resume_steps",
    "run_steps",
    "store_chunk",
]
