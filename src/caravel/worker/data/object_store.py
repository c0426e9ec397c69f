"""The objects of one worker, and the pins and flags that keep them from eviction."""

from collections.abc import Iterable

from caravel.protocol.content_messages import ContentKey
from caravel.protocol.identifiers import RunId, compute_digest
from caravel.protocol.recovery_messages import compute_fingerprint, pack_fingerprints
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import InputCopy
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.clock import Clock
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.memory_manager import ExtentSource, MemoryManager, SpillDisk
from caravel.worker.data.objects import ObjectKey, StoredObject, parse_content_key
from caravel.worker.data.shared_contents import SharedContents


class _RunObjects:
    __slots__ = ("by_key", "claims", "content_keys", "fetched_indices", "lineage_keys", "primaries")

    def __init__(self) -> None:
        self.by_key: dict[ObjectKey, StoredObject] = {}
        self.primaries: dict[int, ObjectKey] = {}  # By task index.
        self.fetched_indices: set[int] = set()  # Of the outputs that have several readers.
        self.lineage_keys: dict[int, ObjectKey] = {}  # By task index, also if not yet stored.
        self.content_keys: dict[ObjectKey, ContentKey] = {}
        self.claims: set[ContentKey] = set()  # The values of `content_keys`.


class ObjectStore:
    def __init__(
        self,
        memory_limit: int,
        clock: Clock,
        arena: ExtentSource,
        spill: SpillDisk,
        counters: DataCounters,
    ) -> None:
        self.memory = MemoryManager(
            memory_limit, clock, arena, spill, counters, self._remove_object, self.unpin_objects
        )
        self.shared = SharedContents(clock, self._remove_object)
        self._counters = counters
        self._runs: dict[RunId, _RunObjects] = {}

    def add_buffer(self, key: ObjectKey, buffer: Buffer, is_primary: bool = True) -> None:
        """Store the filled `buffer`, taking over the caller's reference."""
        self._add_object(StoredObject(key, buffer, is_primary))

    def add_bytes(self, key: ObjectKey, data: bytes, is_primary: bool = True) -> bool:
        """Store small `data` on the heap. If memory is full, return False: use `add_data`."""
        if not self.memory.reserve_memory(len(data)):
            return False
        self._add_object(StoredObject(key, data, is_primary))
        return True

    def add_reserved_bytes(self, key: ObjectKey, data: bytes) -> None:
        """Store a small input, whose memory the caller has reserved."""
        self._add_object(StoredObject(key, data, is_primary=False))

    def get_object(self, key: ObjectKey) -> StoredObject | None:
        if (run := self._runs.get(key[0])) is None:
            content_key = parse_content_key(key)
            return self.shared.objects.get(content_key) if content_key else None
        if (stored := run.by_key.get(key)) is None and (content_key := run.content_keys.get(key)):
            return self.shared.objects.get(content_key)
        return stored

    def claim_content(self, key: ObjectKey, content_key: ContentKey) -> None:
        """Let `key` name the object that other runs have read, or will read, as `content_key`.

        Only one key of a run does, since two inputs in one extent would show each other's writes.
        """
        run = self._track_run(key[0])
        if content_key not in run.claims and key not in run.content_keys:
            run.content_keys[key] = content_key
            run.claims.add(content_key)
            self.shared.add_claim(content_key)

    def get_content_key(self, key: ObjectKey) -> ContentKey | None:
        return run.content_keys.get(key) if (run := self._runs.get(key[0])) else None

    def mark_awaited(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so prevent its eviction until it is pinned.

        Otherwise a join that is larger than memory would evict its own inputs forever.
        """
        stored = self.get_object(key)
        if stored is None:
            return False
        stored.is_awaited = True
        if not stored.is_primary:
            self.memory.requeue_object(stored)
        return True

    def mark_prefetched(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so evict it last until its next use."""
        stored = self.get_object(key)
        if stored is None:
            return False
        if stored.is_lineage_copy:
            self.memory.requeue_object(stored)
        elif not (stored.pin_count or stored.is_primary or stored.is_awaited or stored.is_spilled):
            stored.leave_queue()
            self.memory.prefetched.append(stored)
        return True

    def unmark_awaited(self, key: ObjectKey) -> None:
        if (stored := self.get_object(key)) and stored.is_awaited:
            stored.is_awaited = False
            self.memory.requeue_object(stored)

    def mark_fetched(self, key: ObjectKey, reader_count: int, is_awaited: bool) -> bool:
        """Return whether `key` is stored, and if so decide how long this copy stays."""
        stored = self.get_object(key)
        if stored is None:
            return False
        stored.is_cacheable = reader_count > 1 or stored.content_key is not None
        if stored.is_cacheable and (run := self._runs.get(key[0])):
            indices = run.fetched_indices
            stored.is_reusable |= key[1] in indices  # Its eviction was premature.
            indices.add(key[1])
        stored.is_awaited = is_awaited
        return self.mark_awaited(key) if is_awaited else self.mark_prefetched(key)

    def mark_primary(self, key: ObjectKey) -> bool:
        """Return whether `key` is stored, and if so prevent its eviction until it is consumed."""
        stored = self.get_object(key)
        if stored is None or stored.content_key is not None:
            return False
        stored.is_primary = True
        self._runs[key[0]].primaries[key[1]] = key
        self.memory.requeue_object(stored)
        return True

    def pin_objects(self, keys: Iterable[ObjectKey]) -> list[StoredObject] | None:
        """Pin the objects of all `keys`, or pin none and return None if one is absent."""
        objects = []
        for key in keys:
            stored = self.get_object(key)
            if stored is None:
                return None
            objects.append(stored)
        for stored in objects:
            stored.pin_count += 1
            stored.is_awaited = False
            stored.leave_queue()
        return objects

    def read_heap_inputs(
        self, run_id: RunId, references: list[OutputReference]
    ) -> list[bytes] | None:
        """Like a pin, a read and an unpin. Return None unless all are inline or on the heap."""
        objects, contents = [], []
        for reference in references:
            if reference.inline_data is not None:
                contents.append(reference.inline_data)
                continue
            stored = self.get_object((run_id, reference.task_index, reference.digest))
            if stored is None or type(stored.content) is not bytes:
                return None
            objects.append(stored)
            contents.append(stored.content)
        for stored in objects:
            stored.is_awaited = False
            if not stored.is_primary:
                self.memory.requeue_object(stored)
        return contents

    def export_outputs(
        self, run_id: RunId, task_indices: list[int], max_size: int
    ) -> list[InputCopy]:
        """Return the primary objects that are on the heap, up to `max_size` bytes in all."""
        if (run := self._runs.get(run_id)) is None:
            return []
        copies = []
        for key in filter(None, map(run.primaries.get, task_indices)):
            stored = run.by_key.get(key)
            if stored and type(stored.content) is bytes and stored.size <= max_size:
                max_size -= stored.size
                copies.append(InputCopy(key[1], key[2], stored.content))
        return copies

    def import_copy(self, run_id: RunId, copy: InputCopy) -> bool:
        """Store a shared input as a prefetch would. Return False if it must be fetched."""
        key = run_id, copy.task_index, copy.digest
        if self.get_object(key) is not None:
            return True
        return (
            compute_digest(copy.data) == copy.digest
            and self.add_bytes(key, copy.data, is_primary=False)
            and self.mark_fetched(key, reader_count=2, is_awaited=False)
        )

    def unpin_objects(self, objects: Iterable[StoredObject]) -> None:
        for stored in objects:
            stored.pin_count -= 1
            if stored.pin_count:
                continue
            if stored.is_removed:
                self.memory.release_content(stored.content)
            else:
                self.memory.requeue_object(stored)

    def discard_object(self, key: ObjectKey) -> None:
        if stored := self.get_object(key):
            self._remove_object(stored)

    def mark_consumed(self, run_id: RunId, task_indices: Iterable[int]) -> None:
        """Evict, or allow the eviction of, the outputs whose successors have all committed."""
        run = self._runs.get(run_id)
        if run is None:
            return
        for task_index in task_indices:
            if (key := run.primaries.pop(task_index, None)) and (stored := run.by_key.get(key)):
                stored.is_primary = stored.is_awaited = False
                self.memory.requeue_object(stored)

    def mark_lineage_copies(
        self, run_id: RunId, references: list[OutputReference], released_indices: list[int]
    ) -> None:
        run = self._track_run(run_id)
        for task_index in released_indices:
            if (key := run.lineage_keys.pop(task_index, None)) and (stored := run.by_key.get(key)):
                stored.is_lineage_copy = False
                self.memory.requeue_object(stored)
        for reference in references:
            key = run_id, reference.task_index, reference.digest
            run.lineage_keys[reference.task_index] = key
            if stored := run.by_key.get(key):
                stored.is_lineage_copy = True
                self.memory.requeue_object(stored)

    def list_fingerprints(self, run_id: RunId) -> bytes:
        """Return `StoredOutputs.fingerprints`."""
        keys = run.by_key if (run := self._runs.get(run_id)) else ()
        return pack_fingerprints(
            compute_fingerprint(task_index, digest)
            for _, task_index, digest in keys
            if task_index >= 0
        )

    def release_run(self, run_id: RunId) -> None:
        """Remove the run's objects. The memory of a pinned one is freed when it is unpinned."""
        if run := self._runs.pop(run_id, None):
            for stored in run.by_key.values():
                self._mark_removed(stored)
            for stored in filter(None, map(self.shared.remove_claim, run.content_keys.values())):
                if stored.is_spilled:
                    self._remove_object(stored)
                else:
                    self.memory.requeue_object(stored)

    def count_objects(self) -> int:
        return sum(len(run.by_key) for run in self._runs.values()) + len(self.shared.objects)

    def _track_run(self, run_id: RunId) -> _RunObjects:
        return self._runs.get(run_id) or self._runs.setdefault(run_id, _RunObjects())

    def _add_object(self, stored: StoredObject) -> None:
        run_id, task_index, _ = key = stored.key
        if (content_key := parse_content_key(key)) is None:
            run = self._track_run(run_id)
            if stored.is_primary:
                run.primaries[task_index] = key
            elif isinstance(stored.content, Buffer) and key not in run.by_key:
                content_key = run.content_keys.get(key)
        elif not self.shared.is_claimed(content_key):  # Its runs were released during the fetch.
            self.memory.release_content(stored.content)
            return
        if content_key:
            stored.content_key = content_key
            existing = self.shared.objects.setdefault(content_key, stored)
        else:
            stored.is_lineage_copy = task_index in run.lineage_keys
            existing = run.by_key.setdefault(key, stored)
        if existing is not stored:
            existing.is_primary |= stored.is_primary
            existing.is_awaited |= stored.is_awaited
            self.memory.release_content(stored.content)
        self.memory.requeue_object(existing)

    def _remove_object(self, stored: StoredObject) -> None:
        if not stored.is_removed:
            if stored.content_key is None:
                del self._runs[stored.key[0]].by_key[stored.key]
            else:
                self.shared.discard_object(stored.content_key)
            self._mark_removed(stored)

    def _mark_removed(self, stored: StoredObject) -> None:
        stored.is_removed = True
        if not stored.pin_count:
            stored.leave_queue()
            self.memory.release_content(stored.content)
