"""Copies verified parts of stored outputs into one new object, which a reader then fetches."""

import asyncio
import contextlib
import functools
import logging
import os
import struct
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import xxhash

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE, MIB
from caravel.protocol.output_parts import BUNDLE_NONCE_SIZE, Segment, build_bundle, find_part
from caravel.system.file_system import open_without_symlink, write_fully
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.local_store import LocalStore
from caravel.worker.data.objects import build_bundle_key
from caravel.worker.data.part_requests import Bundle, BundleCallback, iterate_requests

logger = logging.getLogger(__name__)

_THREAD_COUNT = 2
_SEGMENTS_PER_WRITE = 64
_MAX_CONCURRENT_BUNDLE_COUNT = 8  # Each holds the parts that it has read from spill files.
_MAX_UNTHREADED_SIZE = 1 * MIB  # Up to this size, the event loop copies in about a millisecond.

_Source = tuple[bytes | Buffer | None, int, int]  # An output's content, its root, and a key ID.


class LocalBundler:
    """Implements `Bundler`."""

    def __init__(self, store: LocalStore) -> None:
        self._store = store
        self._threads = ThreadPoolExecutor(_THREAD_COUNT, "caravel-parts")
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_BUNDLE_COUNT)
        self._tasks: dict[asyncio.Task[None], RunId] = {}
        self._cancelled_tasks: set[asyncio.Task[None]] = set()

    def create_bundle(
        self, run_id: RunId, requests: bytes, expected_size: int, on_done: BundleCallback
    ) -> Callable[[], object]:
        async def create_and_report() -> None:
            try:
                async with self._slots:
                    is_needed = functools.partial(self._is_needed, task)
                    bundle = await self._create_bundle(run_id, requests, expected_size, is_needed)
            except (StorageFullError, OSError) as error:
                logger.warning("cannot bundle parts of run_id=%s: %s", run_id, error)
                bundle = None
            finally:
                del self._tasks[task]
            if task in self._cancelled_tasks:
                self._cancelled_tasks.remove(task)
            else:
                on_done(bundle)

        task = asyncio.create_task(create_and_report())
        self._tasks[task] = run_id
        # A cancellation would release buffers that a thread still uses.
        return lambda: self._cancelled_tasks.add(task) if task in self._tasks else None

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._threads.shutdown(cancel_futures=True)

    def _is_needed(self, task: asyncio.Task[None]) -> bool:
        return task not in self._cancelled_tasks

    async def _create_bundle(
        self, run_id: RunId, requests: bytes, expected_size: int, is_needed: Callable[[], bool]
    ) -> Bundle | None:
        if not is_needed():
            return None
        sources: list[_Source] = []
        for task_index, digest, root, key_id in iterate_requests(requests):
            stored = self._store.get_object((run_id, task_index, digest))
            sources.append((None if stored is None else stored.content, root, key_id))
        buffers = [content for content, _, _ in sources if type(content) is Buffer]
        for buffer in buffers:
            buffer.retain()
        try:
            find_parts = functools.partial(_find_parts, sources)
            if file := next((buffer for buffer in buffers if buffer.path), None):
                parts = await self._store.spill.run_in_thread(find_parts, file, expected_size)
            elif expected_size > _MAX_UNTHREADED_SIZE:
                parts = await asyncio.wrap_future(self._threads.submit(find_parts))
            else:
                parts = find_parts()
            if not any(parts):
                return None
            segments = build_bundle(os.urandom(BUNDLE_NONCE_SIZE), parts)
            digest = await self._store_bundle(run_id, segments, is_needed)
        finally:
            for buffer in buffers:
                buffer.release()
        missing_indices = [index for index, part in enumerate(parts) if not part]
        return Bundle(digest, sum(map(len, segments)), missing_indices) if digest else None

    async def _store_bundle(
        self, run_id: RunId, segments: list[Segment], is_needed: Callable[[], bool]
    ) -> bytes:
        """Return its digest, or nothing once it is cancelled."""
        store, size = self._store, sum(map(len, segments))
        if size <= MAX_HEAP_OBJECT_SIZE and is_needed():
            digest = xxhash.xxh3_128_digest(data := b"".join(segments))
            if store.add_bytes(build_bundle_key(run_id, digest), data, is_primary=False):
                return digest
        buffer = await store.allocate_buffer(size)
        try:
            write = functools.partial(_write_segments, segments, buffer, store.arena.descriptor)
            if buffer.path is not None:
                digest = await store.spill.run_in_thread(write, buffer)
            elif size > _MAX_UNTHREADED_SIZE:
                digest = await asyncio.wrap_future(self._threads.submit(write))
            else:
                digest = write()
            if not is_needed():
                return b""
            buffer.retain()
            store.add_buffer(build_bundle_key(run_id, digest), buffer, is_primary=False)
            return digest
        finally:
            buffer.release()


def _find_parts(sources: Sequence[_Source]) -> list[Segment]:
    """A part that is absent or damaged is empty. Its reader then fetches the whole output."""
    parts: list[Segment] = []
    for content, root, key_id in sources:
        try:
            if not isinstance(content, Buffer):
                part = content and find_part(content, key_id, root)
            elif content.path is None:
                part = find_part(content.map_view(), key_id, root)
            else:
                with contextlib.closing(_SpillFile(content.path, content.size)) as file:
                    part = find_part(file, key_id, root)
        except (OSError, struct.error, IndexError, TypeError) as error:
            logger.warning("cannot read the part of key_id=%s: %r", key_id, error)
            part = None
        parts.append(part or b"")
    return parts


class _SpillFile:
    """Implements `OutputBytes`. A damaged table may have any bounds."""

    def __init__(self, path: str, size: int) -> None:
        self._descriptor = open_without_symlink(path, os.O_RDONLY)
        self._size = size

    def __getitem__(self, bounds: slice) -> bytes:
        start, stop, _ = bounds.indices(self._size)
        return os.pread(self._descriptor, stop - start, start)

    def close(self) -> None:
        os.close(self._descriptor)


def _write_segments(segments: list[Segment], buffer: Buffer, arena_descriptor: int) -> bytes:
    with contextlib.ExitStack() as stack:
        descriptor, offset = arena_descriptor, buffer.offset
        if buffer.path is not None:
            descriptor = open_without_symlink(buffer.path, os.O_WRONLY)
            stack.callback(os.close, descriptor)
        hasher = xxhash.xxh3_128()
        for start in range(0, len(segments), _SEGMENTS_PER_WRITE):
            batch = segments[start : start + _SEGMENTS_PER_WRITE]
            written_size = os.pwritev(descriptor, batch, offset)
            for segment in batch:
                hasher.update(segment)
                if written_size < len(segment):
                    skipped_size = max(written_size, 0)
                    write_fully(descriptor, segment[skipped_size:], offset + skipped_size)
                offset, written_size = offset + len(segment), written_size - len(segment)
    return hasher.digest()
