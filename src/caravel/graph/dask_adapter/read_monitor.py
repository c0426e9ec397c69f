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
from caravel.system import inotify
from caravel.task_io.task_hooks import task_hooks

_WATCHED_MASK = inotify.IN_ACCESS | inotify.IN_CLOSE_NOWRITE | inotify.IN_OPEN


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
        with _watch_files(written.files, run_id):
            yield
    finally:
        _monitor.written = None
        if task_hooks.needs_checkpoint:
            _monitor.reading_run_ids.add(run_id)


@contextlib.contextmanager
def _watch_files(files: frozenset[Location], run_id: RunId) -> Iterator[None]:
    """Notice the reads of native code and child processes, which raise no audit event.

    The kernel does not name the reader, so a read by any process of this machine counts.
    """
    directories: dict[int, str] = {}  # By watch.
    with contextlib.ExitStack() as stack:
        if files and not task_hooks.needs_checkpoint:
            try:
                paths = _list_directories(files, run_id)
                # An account has few instances, so an idle executor must not keep one.
                stack.callback(os.close, descriptor := inotify.create_instance(paths[0]))
                for path in paths:
                    with contextlib.suppress(FileNotFoundError):
                        directories[inotify.add_watch(descriptor, path, _WATCHED_MASK)] = path
            except OSError:  # No read can be ruled out.
                task_hooks.needs_checkpoint = True
        yield
        if directories and not task_hooks.needs_checkpoint:
            task_hooks.needs_checkpoint = _has_read_event(descriptor, directories, files)


@functools.lru_cache(1)
def _list_directories(files: frozenset[Location], run_id: RunId) -> list[str]:
    """`run_id` is a part of the cache key, since the directories change between runs."""
    paths: set[str] = set()
    for _, path in files:
        paths.update([item[0] for item in os.walk(path)] or [os.path.dirname(path)])
    return sorted(paths)


def _has_read_event(
    descriptor: int, directories: dict[int, str], files: frozenset[Location]
) -> bool:
    opened_paths = set()
    for watch, mask, name in inotify.read_events(descriptor):
        if mask & inotify.IN_Q_OVERFLOW:
            return True
        if mask & _WATCHED_MASK and not mask & inotify.IN_ISDIR:
            path = os.path.join(directories[watch], name)
            if _is_below(Location(True, path), files):
                if mask != inotify.IN_OPEN:
                    return True
                opened_paths.add(path)
    if not opened_paths:
        return False
    # The graph's writers open these files too. A reader's memory map causes no further event.
    with open("/proc/self/maps", errors="surrogateescape") as maps:
        return any(line.rstrip("\n").split(maxsplit=5)[-1] in opened_paths for line in maps)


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
