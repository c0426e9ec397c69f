"""Time the 30 MB chain on one cluster, alternating between ways to write an output.

Each run's first task replaces `_copy_segments` in the only executor.
"""

import ctypes
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xxhash

import caravel
from caravel.executor import outputs, process

SIZE = 30 * 10**6
HOP_COUNT = 60
ROUND_COUNT = 7
HASH_CHUNK_SIZE = 256 << 10
THREAD_CHUNK_SIZE = 4 << 20


def get_address(view):
    return np.frombuffer(view, "u1").ctypes.data


def copy_and_hash(source, target):
    hasher = xxhash.xxh3_128()
    for start in range(0, len(source), HASH_CHUNK_SIZE):
        chunk = target[start : start + HASH_CHUNK_SIZE]
        chunk[:] = source[start : start + HASH_CHUNK_SIZE]
        hasher.update(chunk)


def copy_ends_only(source, target):
    """A lower bound for outputs that NumPy allocates in the arena."""
    target[:8], target[-8:] = source[:8], source[-8:]


def copy_in_two_threads(source, target):
    def copy_chunk(start):
        chunk = target[start : start + THREAD_CHUNK_SIZE]
        ctypes.memmove(get_address(chunk), get_address(source) + start, len(chunk))
        return chunk

    hasher = xxhash.xxh3_128()
    threads = vars(sys).setdefault("copy_threads", ThreadPoolExecutor(2))
    for chunk in threads.map(copy_chunk, range(0, len(source), THREAD_CHUNK_SIZE)):
        hasher.update(chunk)


@caravel.task
def install_variant(copy_array):
    copy_segments = vars(sys).setdefault("copy_segments", outputs._copy_segments)

    def copy_variant(segments, target):
        copy_segments(segments[:-1], target[:-SIZE])
        copy_array(segments[-1], target[-SIZE:])

    process.are_segments_stable = lambda segments: True
    outputs._copy_segments = copy_variant if copy_array else copy_segments
    return np.zeros(SIZE // 8, np.int64)


def main():
    variants = [None, copy_and_hash, copy_in_two_threads, copy_ends_only]
    hops_ms = {variant: [] for variant in variants}
    with caravel.LocalCluster(workers=1, slots=1) as cluster, cluster.connect() as client:
        for variant in variants * ROUND_COUNT:
            node = install_variant.bind(variant)
            for _ in range(HOP_COUNT):
                node = caravel.task(np.add).bind(node, 1)
            start_time = time.perf_counter()
            assert client.submit(caravel.task(np.take).bind(node, -1)).result() == HOP_COUNT
            hops_ms[variant].append(1e3 * (time.perf_counter() - start_time) / (HOP_COUNT + 1))
    for variant, samples in hops_ms.items():
        name = variant.__name__ if variant else "production"
        print(f"{name}: {statistics.median(samples):.2f} ms per hop", np.round(samples, 1))


if __name__ == "__main__":
    main()
