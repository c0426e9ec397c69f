"""Time one hop of a 30 MB chain (`array + 1`, then the write) for each way to copy and hash."""

import ctypes
import functools
import mmap
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xxhash

from caravel.executor.heap import configure_allocator
from caravel.executor.mappings import AlignedMapping

SIZE = 30 * 10**6
EXTENT_SIZE = 1 << 25


def copy_only(source, target):
    target[:] = source


def write_blocks(block_size, source, target):
    hasher = xxhash.xxh3_128()
    for start in range(0, SIZE, block_size):
        target[start : start + block_size] = block = source[start : start + block_size]
        hasher.update(block)


def write_in_threads(thread_count, source, target):
    addresses = [ctypes.addressof(ctypes.c_char.from_buffer(view)) for view in (target, source)]
    part_size = SIZE // thread_count
    with ThreadPoolExecutor(thread_count) as threads:
        for start in range(0, SIZE, part_size):
            threads.submit(ctypes.memmove, *[address + start for address in addresses], part_size)
        xxhash.xxh3_128().update(source)


METHODS = {
    "no write": lambda source, target: None,
    "hash only": lambda source, target: xxhash.xxh3_128().update(source),
    "copy only": copy_only,
    **{f"{kib} KiB blocks": functools.partial(write_blocks, kib << 10) for kib in (64, 256, 1024)},
    **{f"{count} copy threads": functools.partial(write_in_threads, count) for count in (1, 2)},
}


def main():
    configure_allocator(1 << 30)
    descriptor = os.memfd_create("arena")
    os.ftruncate(descriptor, 2 * EXTENT_SIZE)
    mapping = AlignedMapping(descriptor, mmap.MAP_SHARED)
    mapping.populate_range(0, mapping.size)
    extents = [mapping.view[start : start + SIZE] for start in (0, EXTENT_SIZE)]
    durations_s = {name: [] for name in METHODS}
    for name in list(METHODS) * 50:
        start_time = time.perf_counter()
        METHODS[name](memoryview(np.frombuffer(extents[0], np.int64) + 1).cast("B"), extents[1])
        durations_s[name].append(time.perf_counter() - start_time)
        extents.reverse()
    for name, samples in durations_s.items():
        print(f"{name}: {1e3 * statistics.median(samples):.2f} ms")


if __name__ == "__main__":
    main()
