"""Refuses Dask writes that share a Zarr chunk or shard, all of which each of them rewrites."""

import collections
import itertools
import os
from collections.abc import Hashable, Iterable
from typing import Any

from caravel.protocol.errors import GraphError

_PROCESS_LOCAL_LOCK_NAMES = frozenset({"SerializableLock", "CombinedLock", "lock", "RLock"})


def is_process_local_lock(lock: object) -> bool:
    return type(lock).__name__ in _PROCESS_LOCAL_LOCK_NAMES


def is_process_local_array(target: Any) -> bool:
    return type(getattr(target, "store", None)).__name__ in ("KVStore", "MemoryStore", "ZipStore")


def is_unlocked_zarr_write(target: object, lock: object) -> bool:
    return (
        type(target).__module__.startswith("zarr")
        and (is_process_local_lock(lock) or not lock)
        and not getattr(target, "synchronizer", None)  # Zarr 2 has its own locks.
    )


class ZarrWrites:
    """The writes of one graph, from any number of `store` and `to_zarr` calls."""

    def __init__(self) -> None:
        self._chunk_indices = collections.defaultdict[str, set[tuple[int, ...]]](set)
        self._regions = collections.defaultdict[Hashable, list[Any]](list)

    def add_write(self, target: Any, index: tuple[slice, ...], region: Any) -> None:
        written_indices = self._chunk_indices[get_array_location(target)]
        chunk_indices = list(itertools.product(*_list_chunk_indices(target, region, index)))
        if not written_indices.isdisjoint(chunk_indices):
            raise _build_shared_chunk_error(target)
        written_indices.update(chunk_indices)

    def add_region(self, target_key: Hashable, region: Any) -> list[Any]:
        """For a target that a task opens: return the list that collects all of its regions."""
        regions = self._regions[target_key]
        if region not in regions:
            regions.append(region)
        return regions


def check_zarr_write(
    target: Any, index: tuple[slice, ...], region: Any, regions: list[Any]
) -> None:
    """Check one write against the preceding Dask chunk of each axis, and the other `regions`."""
    if starts_inside_chunk(target, index, region):
        raise _build_shared_chunk_error(target)
    for other_region in regions:
        if other_region != region:
            own_axes = _list_chunk_indices(target, region, index)
            other_axes = _list_chunk_indices(target, other_region, ())
            if not any(map(set.isdisjoint, own_axes, other_axes)):
                raise _build_shared_chunk_error(target)


def starts_inside_chunk(target: Any, index: tuple[slice, ...], region: Any) -> bool:
    axes = _select_axes(target, region)
    sliced_axes = [(positions, size) for positions, size, is_sliced in axes if is_sliced]
    for item, (positions, size) in zip(index, sliced_axes, strict=False):
        is_interior = 0 < item.start < len(positions)
        if is_interior and positions[item.start - 1] // size == positions[item.start] // size:
            return True
    return False


def _list_chunk_indices(target: Any, region: Any, index: Iterable[slice]) -> list[set[int]]:
    """Return, for each axis, the Zarr chunks that `target[region][index]` overlaps."""
    slices = iter(index)
    chunk_indices = []
    for positions, size, is_sliced in _select_axes(target, region):
        if is_sliced:
            positions = positions[next(slices, slice(None))]
        samples = *positions[:: max(size // abs(positions.step), 1)], *positions[-1:]
        chunk_indices.append({position // size for position in samples})
    return chunk_indices


def _select_axes(target: Any, region: Any) -> list[tuple[range, int, bool]]:
    """Return each axis's positions in `region`, chunk size, and whether the source has the axis."""
    selections = iter(region if type(region) is tuple else () if region is None else (region,))
    axes = []
    for length, size in zip(target.shape, _get_chunk_shape(target), strict=True):
        selected: range | int = range(length)[next(selections, slice(None))]
        positions = selected if isinstance(selected, range) else range(selected, selected + 1)
        axes.append((positions, size, positions is selected))
    return axes


def _get_chunk_shape(target: Any) -> Any:
    return getattr(target, "shards", None) or target.chunks


def get_array_location(target: Any) -> str:
    """Each `to_zarr` call opens its own object for an array, possibly by another path."""
    store = target.store
    root = getattr(store, "root", None) or getattr(store, "path", None) or repr(store)
    protocol = getattr(getattr(store, "fs", None), "protocol", "file")
    path = os.path.join(root, target.path)
    return os.path.realpath(path) if "file" in protocol else f"{protocol}:{os.path.normpath(path)}"


def _build_shared_chunk_error(target: Any) -> GraphError:
    return GraphError(
        "several Dask chunks would write to one Zarr chunk or shard of "
        f"shape={_get_chunk_shape(target)}, and overwrite each other's data; rechunk the Dask "
        "array and its regions to multiples of that shape, or compute one region at a time"
    )
