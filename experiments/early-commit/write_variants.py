"""Time the 30 MB chain on one cluster, alternating between ways to write an output.

Each run's first task replaces `_write_segments` in the only executor.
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
THREAD_CHUNK_SIZE = 4 << 20


def get_address(view):
    return np.frombuffer(view, "u1").ctypes.data


def copy_without_hash(source, target, hasher):
    target[:] = source


def copy_ends_only(source, target, hasher):
    """A lower bound for outputs that NumPy allocates in the arena."""
    target[:8], target[-8:] = source[:8], source[-8:]


def copy_in_two_threads(source, target, hasher):
    def copy_chunk(start):
        chunk = target[start : start + THREAD_CHUNK_SIZE]
        ctypes.memmove(get_address(chunk), get_address(source) + start, len(chunk))
        return chunk

    threads = vars(sys).setdefault("copy_threads", ThreadPoolExecutor(2))
    for chunk in threads.map(copy_chunk, range(0, len(source), THREAD_CHUNK_SIZE)):
        hasher.update(chunk)


@caravel.task
def install_variant(copy_array):
    originals = outputs.hash_segments, outputs._write_segments
    hash_segments, write_segments = vars(sys).setdefault("output_functions", originals)
    digests = []

    def record_digest(segments):
        digests.append(hash_segments(segments))
        return digests[-1]

    def write_variant(segments, offset, write_chunk):
        header = b"".join(segments[:-1])
        write_chunk(header, offset)
        target = write_chunk.args[0][offset + len(header) :][:SIZE]
        copy_array(segments[-1], target, xxhash.xxh3_128(header))
        return digests[-1]

    process.hash_segments = record_digest
    outputs._write_segments = write_variant if copy_array else write_segments
    return np.zeros(SIZE // 8, np.int64)


def main():
    variants = [None, copy_without_hash, copy_in_two_threads, copy_ends_only]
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
