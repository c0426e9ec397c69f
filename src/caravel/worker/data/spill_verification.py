"""Compares spill files with their digests before an executor maps them."""

import asyncio
import functools
import logging
from collections.abc import Iterable

import xxhash

from caravel.protocol.identifiers import is_blob_intact
from caravel.protocol.limits import MIB
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.disk_threads import DISK_THREAD_COUNT
from caravel.worker.data.objects import BLOB_TASK_INDEX, ObjectKey, StoredObject
from caravel.worker.data.spill import SpillDirectory

logger = logging.getLogger(__name__)

_HASH_CHUNK_SIZE = 1 * MIB


async def find_corrupt_objects(
    spill: SpillDirectory, objects: Iterable[StoredObject], is_replaceable: bool
) -> list[StoredObject]:
    """Return those of the pinned `objects` whose spill file does not match their digest.

    While the disk hangs, this raises `TimeoutError`. With `is_replaceable`, it returns them.
    """
    unchecked_objects = [stored for stored in objects if stored.is_spilled]
    corrupt_objects = []

    async def check_files() -> None:
        while unchecked_objects:
            stored = unchecked_objects.pop()
            assert isinstance(stored.content, Buffer)
            check = functools.partial(_is_file_intact, stored.key, stored.content)
            try:
                is_intact = await spill.run_in_thread(check, stored.content)
            except TimeoutError:
                if not is_replaceable:
                    unchecked_objects.clear()
                    raise
                is_intact = False
            if not is_intact:
                logger.warning("discarding the corrupt spill file path=%s", stored.content.path)
                corrupt_objects.append(stored)

    # One check per thread at a time, so that other disk I/O does not queue behind a wide join.
    check_count = min(len(unchecked_objects), DISK_THREAD_COUNT)
    await asyncio.gather(*(check_files() for _ in range(check_count)))
    return corrupt_objects


def _is_file_intact(key: ObjectKey, buffer: Buffer) -> bool:
    """Read all of `buffer` and compare it with the digest in `key`. Blocks on the disk."""
    _, task_index, digest = key
    try:
        if task_index == BLOB_TASK_INDEX:
            return is_blob_intact(digest, buffer.map_view())
        hasher = xxhash.xxh3_128()
        for start in range(0, buffer.size, _HASH_CHUNK_SIZE):
            hasher.update(buffer.read_range(start, min(_HASH_CHUNK_SIZE, buffer.size - start)))
    except (OSError, ValueError):  # mmap raises ValueError for a truncated file.
        return False
    return hasher.digest() == digest
