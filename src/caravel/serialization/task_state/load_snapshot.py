"""Detects changes to a value that an executor has loaded. See journal/equal-inputs.md."""

import functools
import mmap
import sys
from typing import Any

from caravel.serialization.task_state.buffers import find_memory_owner, private_mappings
from caravel.serialization.task_state.library_caches import LibraryCaches
from caravel.serialization.task_state.snapshot import StateSnapshot


class LoadSnapshot(StateSnapshot):
    """The arrays of one load share a mapping, which this checks once for all of them.

    A write to any part of that mapping counts as a change.
    """

    @functools.cached_property
    def _mapping_ids(self) -> set[int]:
        return set()

    @functools.cached_property
    def _caches(self) -> LibraryCaches:
        return LibraryCaches()

    def is_current(self) -> bool:
        self._caches.reset_caches()
        return super().is_current()

    def _add_object(self, value: Any) -> list[Any]:
        self._caches.add_object(value)
        return super()._add_object(value)

    def _list_paged_containers(self) -> list[Any]:
        """A dict's version tag advances although its cache is reset."""
        return [] if self._caches.has_objects else super()._list_paged_containers()

    def _add_array_content(self, array: Any) -> None:
        owner = find_memory_owner(array)
        if type(owner) is not mmap.mmap or owner not in private_mappings:
            super()._add_array_content(array)
        elif id(owner) not in self._mapping_ids:
            self._mapping_ids.add(id(owner))
            super()._add_array_content(sys.modules["numpy"].frombuffer(owner, "u1"))
