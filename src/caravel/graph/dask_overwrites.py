"""Finds the targets of a Dask graph that a library has emptied. It does not import Dask.

`to_zarr(mode="w")` and `to_parquet(overwrite=True)` do that while they build the graph, which has
no record of it. So a repeated idempotency key can select a run whose data is gone.
"""

import asyncio
import collections
import contextlib
import dataclasses
import importlib
import itertools
import os
import posixpath
from typing import Any

from caravel.birth_times import read_birth_time
from caravel.graph.dask_locations import Location, is_instance, locate_array
from caravel.graph.dask_zarr import list_chunk_indices
from caravel.listing_caches import invalidate_listings

_REQUEST_BATCH_SIZE = 64


@dataclasses.dataclass
class WriteTargets:
    """What the workers of one graph write."""

    # By the location of their array: the array, the index and the region of each write.
    zarr_writes: dict[Location, list[tuple[Any, Any, Any]]] = dataclasses.field(
        default_factory=dict
    )
    # By the location of their directory.
    parquet_writers: dict[Any, Any] = dataclasses.field(default_factory=dict)
    # The graph reads what it writes, or calls a function of the user that no write depends on.
    has_other_effects: bool = False

    def __len__(self) -> int:
        return len(self.zarr_writes) + len(self.parquet_writers)

    def add_zarr_write(self, array: Any, index: Any, region: Any) -> None:
        if location := locate_array(array):
            self.zarr_writes.setdefault(location, []).append((array, index, region))

    def list_emptied_paths(self, submitted_at: float, is_complete: bool) -> list[str]:
        """Return the targets that have lost the writes of a run from the Unix time `submitted_at`.

        Missing data alone does not show that: a frame may have no rows, a chunk only fill values,
        and a consumer may have moved the files. An overwrite also creates the directory again.
        """
        paths = []
        for location, writer in self.parquet_writers.items():
            is_replaced = (_get_birth_time(location) or 0) > submitted_at
            if is_replaced and not _has_files(writer.fs, writer.path):
                paths.append(location.path)
        groups = collections.defaultdict[str, list[Location]](list)
        for location, writes in self.zarr_writes.items():
            # obstore deletes the files of an array, but not its directory.
            is_obstore = is_instance(writes[0][0].store, "zarr.storage", "ObjectStore")
            if is_obstore or (birth_time := _get_birth_time(location)) is None:
                path = location.path
                groups[posixpath.dirname(path) if writes[0][0].path else path].append(location)
            elif birth_time > submitted_at and not _has_written_chunk(writes):
                paths.append(location.path)
        # Without a birth time, only a completed run's whole group without chunks counts.
        for locations in groups.values() if is_complete else ():
            if not any(
                _is_older_array(item, submitted_at) or _has_written_chunk(self.zarr_writes[item])
                for item in locations
            ):
                paths += [item.path for item in locations]
        return paths


def _get_birth_time(location: Location) -> float | None:
    return read_birth_time(location.path) if location.is_local else None


def _has_files(file_system: Any, directory: str) -> bool:
    invalidate_listings([file_system])
    names = map(posixpath.basename, file_system.find(directory))
    return any(name and not name.startswith(".caravel-") for name in names)


def _is_older_array(location: Location, unix_time: float) -> bool:
    """Such an array has not been replaced, so a missing chunk had only fill values."""
    for name in ("zarr.json", ".zarray") if location.is_local else ():
        with contextlib.suppress(FileNotFoundError):
            return os.path.getmtime(os.path.join(location.path, name)) < unix_time
    return False


def _has_written_chunk(writes: list[tuple[Any, Any, Any]]) -> bool:
    array = writes[0][0]
    indices = itertools.chain.from_iterable(
        itertools.product(*list_chunk_indices(target, region, index))
        for target, index, region in writes
    )
    if not hasattr(array, "store_path"):  # Zarr 2.
        return any(array._chunk_key(index) in array.chunk_store for index in indices)
    paths = (array.store_path / array.metadata.encode_chunk_key(index) for index in indices)

    async def find_chunk() -> bool:
        while batch := list(itertools.islice(paths, _REQUEST_BATCH_SIZE)):
            if any(await asyncio.gather(*(path.exists() for path in batch))):
                return True
        return False

    invalidate_listings([array.store.fs] if hasattr(array.store, "fs") else [])
    return bool(importlib.import_module("zarr.core.sync").sync(find_chunk()))
