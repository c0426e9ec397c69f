"""Reads the functions, environments and literals of tasks from the store, once per worker."""

import asyncio
import functools
from collections import OrderedDict, defaultdict

from caravel.protocol.identifiers import BlobId, RunId, build_output_blob_id, get_shard_index
from caravel.protocol.limits import (
    MAX_CACHED_CODE_BLOB_SIZE,
    MAX_CODE_CACHE_SIZE,
    MAX_CONCURRENT_BLOB_READS,
    MAX_HEAP_OBJECT_SIZE,
    MIB,
)
from caravel.protocol.literal_lists import decode_literal_list
from caravel.protocol.plan import USER_KEY_SIZE, TaskTemplate
from caravel.protocol.tasks import TaskSpec
from caravel.store_client.blobs.client import BlobClient
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.local_store import LocalStore
from caravel.worker.data.objects import ObjectKey, build_blob_key
from caravel.worker.execution.blob_faults import BlobFaultDetector
from caravel.worker.execution.blob_retries import retry_blob_transfer
from caravel.worker.execution.function_literal_pins import FunctionLiteralPins

_ENTRY_OVERHEAD_SIZE = 256
_MIN_POPULATED_SIZE = 4 * MIB


class _SpillFileNeededError(Exception):
    def __init__(self, size: int) -> None:
        self.size = size


def _list_code_ids(spec: TaskSpec) -> tuple[BlobId | None, ...]:
    template = spec.template
    return template.function_blob_id, template.environment_blob_id, template.literal_list_id


class BlobCache:
    """Code stays on the heap for later runs. Literals and large code go to the object store."""

    def __init__(
        self, blob_client: BlobClient, store: LocalStore, faults: BlobFaultDetector
    ) -> None:
        self.literal_pins = FunctionLiteralPins(store)
        self._faults = faults
        self._blob_client = blob_client
        self._store = store
        self._code: OrderedDict[BlobId, bytes] = OrderedDict()
        self._code_size = 0
        self._reads: dict[ObjectKey, asyncio.Task[None]] = {}
        # By shard and kind, so that a stalled shard or large literals delay no other run's code.
        self._semaphores: defaultdict[tuple[int, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_CONCURRENT_BLOB_READS)
        )

    def add_code(self, blob_id: BlobId, data: bytes) -> None:
        if blob_id not in self._code:
            self._code[blob_id] = data
            self._code_size += len(data) + _ENTRY_OVERHEAD_SIZE
            while self._code_size > MAX_CODE_CACHE_SIZE:
                self._code_size -= len(self._code.popitem(last=False)[1]) + _ENTRY_OVERHEAD_SIZE

    def get_code(self, blob_id: BlobId) -> bytes | None:
        data = self._code.get(blob_id)
        if data is not None:
            self._code.move_to_end(blob_id)
        return data

    def get_template_code(self, template: TaskTemplate) -> tuple[bytes, bytes | None] | None:
        """Return the function and the environment, or None unless both are on the heap."""
        function = self.get_code(template.function_blob_id)
        if function is None:
            return None
        if template.environment_blob_id is None:
            return function, None
        environment = self.get_code(template.environment_blob_id)
        return None if environment is None else (function, environment)

    def has_blobs(self, spec: TaskSpec) -> bool:
        environment_id = spec.template.environment_blob_id
        return (
            not (spec.literal_blob_ids or spec.template.literal_list_id)
            and spec.template.function_blob_id in self._code
            and (environment_id is None or environment_id in self._code)
        ) or not self._list_missing_blobs(spec)

    def list_function_literals(self, spec: TaskSpec) -> list[BlobId]:
        """Return the listed literals, or none if their list is absent or they are pinned."""
        list_id = spec.template.literal_list_id
        if list_id is None or (spec.run_id, list_id) in self.literal_pins.by_key:
            return []
        return decode_literal_list(self.get_code(list_id) or b"")

    def _list_missing_blobs(self, spec: TaskSpec) -> list[BlobId]:
        blob_ids = *_list_code_ids(spec), *spec.literal_blob_ids, *self.list_function_literals(spec)
        return [
            blob_id
            for blob_id in blob_ids
            if blob_id is not None
            and blob_id not in self._code
            and not self._store.mark_awaited(key := build_blob_key(spec.run_id, blob_id))
            and not (self._claim_content(spec, key, blob_id) and self._store.mark_awaited(key))
        ]

    def claim_imported_outputs(self, spec: TaskSpec) -> None:
        """Let `spec` read the copies of earlier runs' outputs that its user's other runs have."""
        for item in spec.inputs:
            if item.source_run_id and item.is_stored and item.size > MAX_HEAP_OBJECT_SIZE:
                blob_id = build_output_blob_id(item.source_run_id, item.digest)
                self._claim_content(spec, (spec.run_id, item.task_index, item.digest), blob_id)

    def _claim_content(self, spec: TaskSpec, key: ObjectKey, blob_id: BlobId) -> bool:
        """The leader has checked that the run's user may read the blob, and has set the key."""
        if user_key := spec.template.client_key[:USER_KEY_SIZE]:
            self._store.claim_content(key, (user_key, blob_id))
        return bool(user_key)

    async def fetch_blobs(self, spec: TaskSpec) -> None:
        """Make the blobs of `spec` local. Raises `StorageFullError` or `BlobFaultError`.

        The tasks of a run share reads, so cancel the calls for a run only all together.
        """
        if (list_id := spec.template.literal_list_id) and list_id not in self._code:
            await self._share_read(spec, list_id)
        await asyncio.gather(*[self._share_read(spec, x) for x in self._list_missing_blobs(spec)])

    def release_literals(self, spec: TaskSpec) -> None:
        for blob_id in (*spec.literal_blob_ids, *self.list_function_literals(spec)):
            self._store.unmark_awaited(build_blob_key(spec.run_id, blob_id))

    def cancel_reads(self, run_id: RunId) -> None:
        for key in [key for key in self._reads if key[0] == run_id]:
            self._reads.pop(key).cancel()

    def _share_read(self, spec: TaskSpec, blob_id: BlobId) -> asyncio.Task[None]:
        if read := self._reads.get(key := build_blob_key(spec.run_id, blob_id)):
            return read
        if blob_id not in _list_code_ids(spec):
            read = asyncio.create_task(self._read_literal(key, spec.template.relays_literals))
        else:
            read = asyncio.create_task(self._read_blob(spec.run_id, blob_id, is_literal=False))
        self._reads[key] = read
        read.add_done_callback(functools.partial(self._remove_read, key))
        return read

    def _remove_read(self, key: ObjectKey, read: asyncio.Task[None]) -> None:
        if self._reads.get(key) is read:
            del self._reads[key]

    async def _read_literal(self, key: ObjectKey, is_relayed: bool) -> None:
        async with self._store.reads.acquire_read(key, is_relayed) as is_needed:
            if is_needed:
                await self._read_blob(key[0], key[2], is_literal=True)

    def _populate_extent(self, extent: Buffer) -> asyncio.Future[list[None]]:
        """A thread allocates huge pages ahead of the read, so the event loop takes few faults."""
        population = self._store.arena.populate_range(extent.offset, extent.size)
        extent.retain()
        population.add_done_callback(lambda _: extent.release())
        return population

    async def _read_blob(self, run_id: RunId, blob_id: BlobId, is_literal: bool) -> None:
        """A large blob goes straight to an extent or a spill file, within the memory limit."""
        max_heap_size = MAX_HEAP_OBJECT_SIZE if is_literal else MAX_CACHED_CODE_BLOB_SIZE
        semaphore = self._semaphores[get_shard_index(run_id), is_literal]
        buffers: list[Buffer] = []  # At most one. A corrupt copy may have had another size.
        populations: list[asyncio.Future[list[None]]] = []

        def allocate_view(size: int) -> memoryview:
            if buffers and buffers[0].size != size:
                buffers.pop().release()
            if size <= max_heap_size:
                self._store.reads.record_first_chunk(key, 0)
                return memoryview(bytearray(size))
            if not buffers:
                if (extent := self._store.memory.try_allocate(size)) is None:
                    raise _SpillFileNeededError(size)
                buffers.append(extent)
                if size >= _MIN_POPULATED_SIZE:
                    populations.append(self._populate_extent(extent))
            self._store.record_store_read(key, size)
            return buffers[0].map_view()

        async def read_once(timeout_s: float) -> memoryview:
            while True:
                try:
                    return await self._blob_client.read_blob(
                        run_id, blob_id, timeout_s, allocate_view, semaphore
                    )
                except _SpillFileNeededError as error:
                    buffers.append(await self._store.allocate_buffer(error.size))

        key = build_blob_key(run_id, blob_id)
        check_fault = functools.partial(self._faults.check_read, run_id, blob_id=blob_id)
        try:
            data = await retry_blob_transfer(
                run_id, read_once, self._faults.get_shard_period, check_fault
            )
            for population in populations:
                await asyncio.shield(population)
            if buffers:
                self._store.add_buffer(key, buffers.pop(), is_primary=False)
            elif is_literal:
                await self._store.add_data(key, data, is_primary=False)
            else:
                self.add_code(blob_id, bytes(data))
        finally:
            for buffer in buffers:
                buffer.release()
