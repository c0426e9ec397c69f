"""Finds the targets of a Dask graph that a library has emptied. It does not import Dask.

`to_zarr(mode="w")` and `to_parquet(overwrite=True)` do that while they build the graph, which has
no record of it. So a repeated idempotency key can select a run whose data is gone.
"""

import asyncio
import contextlib
import dataclasses
import glob
import importlib
import itertools
import os
import posixpath
from typing import Any

from caravel.graph.dask_locations import Location, locate_array
from caravel.graph.dask_zarr import list_chunk_indices
from caravel.listing_caches import invalidate_listings

_REQUEST_BATCH_SIZE = 64


@dataclasses.dataclass
class WriteTargets:
    """What the workers of one graph write."""

    # By the location of their group: the array, the index and the region of each write.
    zarr_writes: dict[Location, list[tuple[Any, Any, Any]]] = dataclasses.field(
        default_factory=dict
    )
    # By the location of their directory.
    parquet_writers: dict[Any, Any] = dataclasses.field(default_factory=dict)
    has_updates: bool = False  # The graph reads what it writes.

    def __len__(self) -> int:
        return len(self.zarr_writes) + len(self.parquet_writers)

    def add_zarr_write(self, array: Any, index: Any, region: Any) -> None:
        if location := locate_array(array):
            # A variable of a dataset may have only fill values, and so no stored chunk.
            group = location._replace(path=posixpath.dirname(location.path))
            key = group if array.path else location
            self.zarr_writes.setdefault(key, []).append((array, index, region))

    def list_emptied_paths(
        self, submitted_at: float, is_complete: bool, own_marker_paths: set[str]
    ) -> list[str]:
        """Return the targets that have lost the writes of a run from the Unix time `submitted_at`.

        A run that is not complete may not have written yet, so only a lost marker shows that.
        """
        invalidate_listings(writer.fs for writer in self.parquet_writers.values())

        def may_be_emptied(location: Location) -> bool:
            if is_complete or not location.is_local:
                return is_complete
            pattern = os.path.join(glob.escape(location.path), ".caravel-" + "[0-9a-f]" * 16)
            return own_marker_paths.issuperset(glob.glob(pattern))

        paths = []
        for location, writer in self.parquet_writers.items():
            if may_be_emptied(location) and not _has_files(writer.fs, writer.path):
                paths.append(location.path)
        for location, writes in self.zarr_writes.items():
            writes_by_array: dict[Any, list[Any]] = {}
            for write in writes:
                writes_by_array.setdefault(locate_array(write[0]), []).append(write)
            if all(
                may_be_emptied(item)
                and not (is_complete and _is_older_array(item, submitted_at))
                and not _has_written_chunk(array_writes)
                for item, array_writes in writes_by_array.items()
            ):
                paths.append(location.path)
        return paths


def _has_files(file_system: Any, directory: str) -> bool:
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
