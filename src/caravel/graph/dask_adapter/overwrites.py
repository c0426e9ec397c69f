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
import math
import os
import posixpath
from collections.abc import Iterator
from typing import Any, NamedTuple

from caravel.graph.dask_adapter.birth_times import read_birth_time
from caravel.graph.dask_adapter.locations import Location, is_instance, locate_array
from caravel.graph.dask_adapter.zarr import list_chunk_indices
from caravel.task_io.listing_caches import invalidate_listings

_REQUEST_BATCH_SIZE = 64


class EarlierRun(NamedTuple):
    """Its times are Unix times."""

    submitted_at: float
    finished_at: float | None
    is_complete: bool
    generated_before: float  # Of its ID, by the client's clock, which may differ from the leader's.

    def was_active_at(self, unix_time: float) -> bool:
        """If so, a late write can hide that the earlier ones were deleted at `unix_time`."""
        start_time = max(self.submitted_at, self.generated_before)
        return start_time < unix_time < (self.finished_at or math.inf)

    def is_final_and_precedes(self, unix_time: float) -> bool:
        """`finished_at` is not compared, since a short run lies within the clocks' difference."""
        return self.finished_at is not None and unix_time > self.submitted_at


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

    def list_emptied_paths(self, run: EarlierRun) -> list[str]:
        """Return the targets that have lost the writes of `run`.

        Missing data alone does not show that: a frame may have no rows, a chunk only fill values,
        and a consumer may have moved the files. An overwrite also creates the directory again.
        """
        paths = []
        for location, writer in self.parquet_writers.items():
            created_at = _get_birth_time(location) or 0
            if run.was_active_at(created_at) or (
                run.is_final_and_precedes(created_at) and not _has_files(writer.fs, writer.path)
            ):
                paths.append(location.path)
        groups = collections.defaultdict[str, list[Location]](list)
        for location, writes in self.zarr_writes.items():
            # obstore deletes the files of an array, but not its directory.
            is_obstore = is_instance(writes[0][0].store, "zarr.storage", "ObjectStore")
            if is_obstore or (birth_time := _get_birth_time(location)) is None:
                path = location.path
                groups[posixpath.dirname(path) if writes[0][0].path else path].append(location)
            elif run.was_active_at(birth_time) or (
                run.is_final_and_precedes(birth_time) and not _has_written_chunk(writes)
            ):
                paths.append(location.path)
        # Without a birth time, only a group whose arrays a completed run has written whole counts.
        for locations in groups.values() if run.is_complete else ():
            if not any(
                _is_older_array(item, run.submitted_at)
                or not _covers_array(self.zarr_writes[item])
                or _has_written_chunk(self.zarr_writes[item])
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


def _iterate_chunk_indices(writes: list[tuple[Any, Any, Any]]) -> Iterator[tuple[int, ...]]:
    for target, index, region in writes:
        yield from itertools.product(*list_chunk_indices(target, region, index))


def _covers_array(writes: list[tuple[Any, Any, Any]]) -> bool:
    chunk_count = math.prod(map(len, list_chunk_indices(writes[0][0], None, ())))
    return len(set(_iterate_chunk_indices(writes))) == chunk_count


def _has_written_chunk(writes: list[tuple[Any, Any, Any]]) -> bool:
    array, indices = writes[0][0], _iterate_chunk_indices(writes)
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
