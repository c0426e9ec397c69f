"""Refuses Dask writes that share a Zarr chunk or shard, all of which each of them rewrites."""

import collections
import itertools
from collections.abc import Hashable, Iterable
from typing import Any

from caravel.graph.dask_adapter.locations import Location, is_zarr_array, locate_array
from caravel.protocol.errors import GraphError
from caravel.protocol.stored_names import keep_stored_names

_PROCESS_LOCAL_LOCK_NAMES = frozenset({"SerializableLock", "CombinedLock", "lock", "RLock"})
_ANY_REGION = "any"


def is_process_local_lock(lock: object) -> bool:
    return type(lock).__name__ in _PROCESS_LOCAL_LOCK_NAMES


def is_unlocked_zarr_write(target: object, lock: object) -> bool:
    return (
        is_zarr_array(target)
        and (is_process_local_lock(lock) or not lock or type(lock).__name__ == "DummyLock")
        and not getattr(target, "synchronizer", None)  # Zarr 2 has its own locks.
    )


class ZarrWrites:
    """The writes of one graph, from any number of `store` and `to_zarr` calls."""

    def __init__(self) -> None:
        self._chunk_indices = collections.defaultdict[Location | None, set[tuple[int, ...]]](set)
        self._regions = collections.defaultdict[Hashable, list[Any]](list)

    def add_write(self, target: Any, index: tuple[slice, ...], region: Any) -> None:
        written_indices = self._chunk_indices[locate_array(target)]
        chunk_indices = list(itertools.product(*list_chunk_indices(target, region, index)))
        if not written_indices.isdisjoint(chunk_indices):
            raise _build_shared_chunk_error(target)
        written_indices.update(chunk_indices)

    def add_region(self, target_key: Hashable, region: Any) -> list[Any]:
        """For a target that a task opens: return the list that collects all of its regions."""
        regions = self._regions[target_key]
        if region not in regions:
            regions.append(region)
        return regions

    def finish_regions(self) -> None:
        """A target that a task opens may be the array of any other target."""
        if len(self._regions) + len(self._chunk_indices) > 1:
            for regions in self._regions.values():
                regions.append(_ANY_REGION)


def check_zarr_writes(*writes_by_target: list[Any]) -> None:
    """Each argument has a target, and then the index, region and lock of each write to it."""
    checked_writes = ZarrWrites()
    for target, *writes in writes_by_target:
        for index, region, lock in writes:
            if is_unlocked_zarr_write(target, lock) and locate_array(target):
                checked_writes.add_write(target, index, region)


def check_zarr_write(
    target: Any, index: tuple[slice, ...], region: Any, regions: list[Any]
) -> None:
    """Check one write against the preceding Dask chunk of each axis, and the other `regions`."""
    if starts_inside_chunk(target, index, region):
        raise _build_shared_chunk_error(target)
    for other_region in regions:
        if other_region == _ANY_REGION:
            if is_partial_write(target, index, region):
                raise _build_shared_chunk_error(target)
        elif other_region != region:
            own_axes = list_chunk_indices(target, region, index)
            other_axes = list_chunk_indices(target, other_region, ())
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


def is_partial_write(target: Any, index: Iterable[slice], region: Any) -> bool:
    """Whether Zarr reads, modifies and rewrites a chunk, which loses a concurrent write to it."""
    slices = iter(index)
    for (positions, size, is_sliced), length in zip(
        _select_axes(target, region), target.shape, strict=True
    ):
        if is_sliced:
            positions = positions[next(slices, slice(None))]
        if positions:
            first, last = sorted((positions[0], positions[-1]))
            if len(positions) != min(last - last % size + size, length) - (first - first % size):
                return True
    return False


def list_chunk_indices(target: Any, region: Any, index: Iterable[slice]) -> list[set[int]]:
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


def _build_shared_chunk_error(target: Any) -> GraphError:
    return GraphError(
        "several Dask chunks would write to one Zarr chunk or shard of "
        f"shape={_get_chunk_shape(target)}, and overwrite each other's data; rechunk the Dask "
        "array and its regions to multiples of that shape, or compute one region at a time"
    )


keep_stored_names(__name__)
