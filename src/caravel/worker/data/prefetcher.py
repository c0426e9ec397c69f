"""Fetches inputs into spare memory before their task can start. See journal/prefetch.md."""

import functools
from collections import OrderedDict
from collections.abc import Iterable

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import (
    MAX_ACTIVE_PREFETCH_COUNT,
    MAX_ACTIVE_PREFETCH_SIZE,
    MAX_QUEUED_PREFETCH_COUNT,
)
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.wire import is_bulk_size


class Prefetcher:
    """Bounds the prefetches in flight, so that a task that has a slot does not wait behind them.

    A prefetch that is dropped or fails has no effect: the task fetches what it lacks at its start.
    """

    def __init__(self, store: ObjectStore, fetcher: Fetcher) -> None:
        self._store = store
        self._fetcher = fetcher
        self._queue: OrderedDict[ObjectKey, tuple[OutputReference, WorkerId | None]] = OrderedDict()
        self._active_sizes: dict[ObjectKey, int] = {}
        self._cancelled_keys: set[ObjectKey] = set()  # Of active prefetches.

    def prefetch_outputs(
        self, run_id: RunId, references: list[OutputReference], source_hint: WorkerId | None
    ) -> None:
        small_references = [item for item in references if not is_bulk_size(item.size)]
        if small_references and not self._store.memory.is_memory_scarce():
            self._fetcher.fetch_inputs(run_id, small_references, source_hint, lambda *_: None)
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            if not is_bulk_size(reference.size) or self._store.mark_prefetched(key):
                continue
            if key in self._active_sizes:
                self._cancelled_keys.discard(key)
            elif len(self._queue) < MAX_QUEUED_PREFETCH_COUNT:
                self._queue[key] = reference, source_hint
        self._start_prefetches()

    def cancel_prefetches(self, run_id: RunId, references: Iterable[OutputReference]) -> None:
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            self._queue.pop(key, None)
            self._store.unmark_prefetched(key)
            if key in self._active_sizes:
                self._cancelled_keys.add(key)

    def release_run(self, run_id: RunId) -> None:
        """Forget the run's prefetches, which the fetcher has cancelled."""
        if self._active_sizes:
            for key in [key for key in (*self._queue, *self._active_sizes) if key[0] == run_id]:
                self._queue.pop(key, None)
                self._active_sizes.pop(key, None)
                self._cancelled_keys.discard(key)
            self._start_prefetches()

    def _start_prefetches(self) -> None:
        while self._queue and self._has_free_capacity():
            key, (reference, source_hint) = self._queue.popitem(last=False)
            is_absent = self._store.get_object(key) is None
            if is_absent and self._store.memory.has_spare_memory(reference.size):
                self._active_sizes[key] = reference.size
                on_done = functools.partial(self._handle_prefetch_end, key)
                self._fetcher.prefetch_output(key, reference, source_hint, on_done)

    def _has_free_capacity(self) -> bool:
        sizes = self._active_sizes.values()
        return len(sizes) < MAX_ACTIVE_PREFETCH_COUNT and sum(sizes) < MAX_ACTIVE_PREFETCH_SIZE

    def _handle_prefetch_end(self, key: ObjectKey, *_: object) -> None:
        del self._active_sizes[key]
        if key in self._cancelled_keys:
            self._cancelled_keys.remove(key)
            self._store.unmark_prefetched(key)
        self._start_prefetches()
