"""Writes a part of a Zarr chunk without losing another process's write to the rest of it.

Zarr reads the chunk, changes it and writes it back. Here the last step is a compare-and-swap, so no
writer holds a lock while it is paused. This module does not import Dask.
"""

import contextlib
import dataclasses
import importlib
import os
from collections.abc import Callable, Iterator, MutableMapping
from pathlib import Path
from typing import Any

from caravel.graph.dask_adapter.locations import (
    Location,
    is_instance,
    is_zarr_array,
    locate_store,
)
from caravel.graph.dask_adapter.zarr import is_partial_write
from caravel.task_io import staged_writes
from caravel.task_io.task_hooks import task_hooks

_MAX_ATTEMPT_COUNT = 10_000


def store_zarr_chunk(
    store: Callable[..., Any], chunk: Any, target: Any, /, *args: Any, **kwargs: Any
) -> Any:
    """Call Dask's `store` function. The first of `args` is the index."""
    location = _locate_swappable_store(target)
    if not location or _covers_whole_chunks(target, args[0], kwargs.get("region")):
        return store(chunk, target, *args, **kwargs)
    zarr, array = importlib.import_module("zarr"), target._async_array
    config = array.config if hasattr(array, "config") else array._config
    files: Any = None
    if has_bucket := not location.is_local:
        from caravel.graph.dask_adapter.bucket_writes import ConditionalStore  # It imports Zarr.

        files = ConditionalStore(target.store)
    for _ in range(_MAX_ATTEMPT_COUNT):
        if has_bucket:
            files.start_attempt()
            store_path = type(target.store_path)(files, target.path)
            if files.needs_empty_chunks:
                config = dataclasses.replace(config, write_empty_chunks=True)
        else:
            files = _ChunkFiles(Path(location.path))
            store_path = zarr.storage.StorePath(zarr.storage.MemoryStore(files), target.path)
        store(chunk, zarr.Array(type(array)(target.metadata, store_path, config)), *args, **kwargs)
        if not files.has_conflict:
            return store(None, target, *args, **kwargs)  # It only builds the result.
    raise OSError(
        f"other processes have changed a chunk of {target!r} in each of "
        f"attempt_count={_MAX_ATTEMPT_COUNT} attempts to write a part of it"
    )


def _covers_whole_chunks(target: Any, index: Any, region: Any) -> bool:
    with contextlib.suppress(TypeError):  # The region has a list of indices.
        return not is_partial_write(target, index, region)
    return False


def _locate_swappable_store(target: Any) -> Location | None:
    """A subclass of the array, its store or its file system may write in its own way."""
    if not is_zarr_array(target) or type(target) is not importlib.import_module("zarr").Array:
        return None
    store, storage = target.store, importlib.import_module("zarr.storage")
    if type(store) is getattr(storage, "FsspecStore", None):
        file_system = store.fs
        if is_instance(store.fs, "fsspec.implementations.asyn_wrapper", "AsyncFileSystemWrapper"):
            file_system = file_system.sync_fs
        is_local = type(file_system).__module__ == "fsspec.implementations.local"
        is_swappable = is_local or type(store.fs).__module__ == "s3fs.core"
    else:
        is_swappable = type(store) in map(vars(storage).get, ("LocalStore", "ObjectStore"))
    return locate_store(store) if is_swappable and not target.read_only else None


class _ChunkFiles(MutableMapping[str, Any]):
    """A key that has been read is written only if its file still has those bytes."""

    def __init__(self, root: Path) -> None:
        self.has_conflict = False
        self._root = root
        self._read_data: dict[str, bytes | None] = {}

    def __getitem__(self, key: str) -> Any:
        if key not in self._read_data:
            self._read_data[key] = _read_file(self._root / key)
        if (data := self._read_data[key]) is None:
            raise KeyError(key)
        prototype = importlib.import_module("zarr.core.buffer").default_buffer_prototype()
        return prototype.buffer.from_bytes(data)

    def __setitem__(self, key: str, value: Any) -> None:
        self._swap_file(key, value.to_bytes())

    def __delitem__(self, key: str) -> None:
        self._swap_file(key, None)

    def __iter__(self) -> Iterator[str]:
        return iter(self._read_data)

    def __len__(self) -> int:
        return len(self._read_data)

    def _swap_file(self, key: str, data: bytes | None) -> None:
        (path := self._root / key).parent.mkdir(parents=True, exist_ok=True)
        with staged_writes.create_write_directory(path) as directory:
            for replaced_directory in staged_writes.list_other_executions(directory):
                task_hooks.confirm_run()  # A replaced execution must not remove its successor's.
                staged_writes.remove_write_directory(replaced_directory)
            (directory / path.name).write_bytes(data or b"")
            commit_directory = staged_writes.create_commit_directory(directory)
            staged_path = commit_directory / staged_writes.MAIN_FILE_NAME
            try:
                os.replace(directory / path.name, staged_path)
                staged_writes.revoke_other_commits(commit_directory, path.name)
                if key in self._read_data and _read_file(path) != self._read_data[key]:
                    self.has_conflict = True
                elif data is not None:
                    os.replace(staged_path, path)
                elif path.exists():
                    os.replace(path, commit_directory / "removed")
            except FileNotFoundError:  # Another writer has revoked the commit.
                self.has_conflict = True


def _read_file(path: Path) -> bytes | None:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return None
