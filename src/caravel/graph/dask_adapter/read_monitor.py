"""Notices that a running Dask task reads what its graph writes. It does not import Dask.

A function can compute any path, so `updates` cannot find all such reads before the run.
"""

import contextlib
import functools
import importlib
import os
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

from caravel.graph.dask_adapter.locations import Location, locate_local_path, locate_store
from caravel.protocol.identifiers import RunId
from caravel.protocol.stored_names import keep_stored_names
from caravel.task_io.task_hooks import task_hooks


class WrittenLocations(NamedTuple):
    """Stored pickles have these fields."""

    arrays: frozenset[Location]  # Of Zarr.
    has_unknown_array: bool  # A task opens a target.
    files: frozenset[Location]  # Local files and directories.


class _ReadMonitor:
    """An executor runs one task at a time, and Zarr reads in a thread of its own."""

    def __init__(self) -> None:
        self.written: WrittenLocations | None = None
        # A cache of this executor may hold what these runs have read from their written data.
        self.reading_run_ids: set[RunId] = set()

    def check_zarr_read(self, store_path: Any) -> None:
        if (written := self.written) is None or task_hooks.needs_checkpoint:
            return
        if root := locate_store(store_path.store):
            is_written = _is_below(root.join_path(store_path.path), written.arrays)
            task_hooks.needs_checkpoint |= is_written or written.has_unknown_array

    def audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and (written := self.written) and written.files:
            path = arguments[0]
            if isinstance(path, str | bytes | os.PathLike) and not task_hooks.needs_checkpoint:
                location = locate_local_path(os.fsdecode(path))
                task_hooks.needs_checkpoint |= _is_below(location, written.files)


_monitor = _ReadMonitor()


@contextlib.contextmanager
def monitor_reads(written: WrittenLocations, run_id: RunId) -> Iterator[None]:
    """Have the task's output checkpointed if the block reads one of those locations.

    A read by an earlier task of `run_id` in this process also counts, since it may be cached.
    """
    task_hooks.needs_checkpoint |= run_id in _monitor.reading_run_ids
    if written.arrays or written.has_unknown_array:
        _wrap_zarr_reads()
    if written.files:
        _add_audit_hook()
    _monitor.written = written
    try:
        yield
    finally:
        _monitor.written = None
        if task_hooks.needs_checkpoint:
            _monitor.reading_run_ids.add(run_id)


def _is_below(location: Location, roots: frozenset[Location]) -> bool:
    while location not in roots:
        if (parent := os.path.dirname(location.path)) == location.path:
            return False
        location = location._replace(path=parent)
    return True


@functools.cache
def _add_audit_hook() -> None:
    sys.addaudithook(_monitor.audit_event)


@functools.cache
def _wrap_zarr_reads() -> None:
    """Zarr 3 reads each chunk and all metadata through a `StorePath`."""

    def wrap_method(method: Any) -> Any:
        @functools.wraps(method)
        def read_key(store_path: Any, *args: Any, **kwargs: Any) -> Any:
            _monitor.check_zarr_read(store_path)
            return method(store_path, *args, **kwargs)

        return read_key

    with contextlib.suppress(ImportError, AttributeError):  # No Zarr 3 is installed.
        cls = importlib.import_module("zarr.storage").StorePath
        for name in vars(cls).keys() & {"get", "get_sync"}:
            setattr(cls, name, wrap_method(vars(cls)[name]))


def load_chunk(chunk: Any) -> Any:
    """Convert `chunk` as `dask.array.store` does. Stored pickles call this by name."""
    is_array = chunk is None or importlib.import_module("dask.utils").is_arraylike(chunk)
    return chunk if is_array else importlib.import_module("numpy").asanyarray(chunk)


keep_stored_names(__name__)
