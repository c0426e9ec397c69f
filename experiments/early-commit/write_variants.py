"""Time the phases of a hop of the 30 MB chain, alternating between ways to write an output.

Each run's first task replaces `_write_extent` in the only executor.
"""

import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xxhash

import caravel
from caravel.executor import outputs

SIZE = 30 * 10**6
HOP_COUNT = 40
ROUND_COUNT = 7
COPY_THREAD_COUNT = 3


def get_address(view):
    return np.frombuffer(view, "u1").ctypes.data


def copy_ends(segments, extent):
    """Write the header, and the only items that the chain's result depends on."""
    extent[:-SIZE], extent[-8:] = b"".join(segments[:-1]), segments[-1][-8:]


def copy_and_hash_in_chunks(segments, extent):
    return sys.write_extent(segments, extent)


def copy_then_hash(segments, extent):
    copy_ends(segments, extent)
    extent[-SIZE:] = segments[-1]
    return xxhash.xxh3_128_digest(extent)


def copy_in_threads_beside_hash(segments, extent):
    copy_ends(segments, extent)
    threads = vars(sys).setdefault("copy_threads", ThreadPoolExecutor(COPY_THREAD_COUNT))
    source, target = get_address(segments[-1]), get_address(extent[-SIZE:])
    size = SIZE // COPY_THREAD_COUNT
    copies = [
        threads.submit(ctypes.memmove, target + start, source + start, size)
        for start in range(0, SIZE, size)
    ]
    digest = xxhash.xxh3_128_digest(segments[-1])
    for copy in copies:
        copy.result()
    return digest


def hash_without_copy(segments, extent):
    """A lower bound for outputs that NumPy allocates in the arena."""
    copy_ends(segments, extent)
    return xxhash.xxh3_128_digest(segments[-1])


def skip_copy_and_hash(segments, extent):
    """The cost of the protocol alone."""
    copy_ends(segments, extent)
    return xxhash.xxh3_128_digest(extent[-8:])


@caravel.task
def install_variant(write_extent):
    def write_and_time(segments, extent):
        start_time = time.perf_counter()
        digest = write_extent(segments, extent)
        sys.write_durations_s.append(time.perf_counter() - start_time)
        return digest

    vars(sys).setdefault("write_extent", outputs._write_extent)
    sys.write_durations_s, outputs._write_extent = [], write_and_time
    return np.zeros(SIZE // 8, np.int64)


@caravel.task
def read_result(array):
    return array[-1], np.median(sys.write_durations_s)


def measure_hop_ms(client, variant):
    """Return the medians of the hop, the function and the write."""
    node = install_variant.bind(variant)
    for _ in range(HOP_COUNT):
        node = caravel.task(np.add).bind(node, 1)
    run = client.submit(read_result.bind(node))
    last_item, write_s = run.result()
    assert last_item == HOP_COUNT
    tasks = run.list_tasks()[1:-1]
    hop_s = np.median(np.diff([task.started_at for task in tasks]))
    return 1e3 * np.array(
        [hop_s, np.median([task.finished_at - task.started_at for task in tasks]), write_s]
    )


def main():
    variants = [copy_and_hash_in_chunks, copy_then_hash, copy_in_threads_beside_hash]
    variants += [hash_without_copy, skip_copy_and_hash]
    samples_ms = {variant: [] for variant in variants}
    with caravel.LocalCluster(workers=1, slots=1) as cluster, cluster.connect() as client:
        for variant in variants * ROUND_COUNT:
            samples_ms[variant].append(measure_hop_ms(client, variant))
    for variant, samples in samples_ms.items():
        hop, function, write = np.median(samples, axis=0)
        hops = np.sort(np.array(samples)[:, 0]).round(1)
        print(f"{variant.__name__}: {hop=:.2f} {function=:.2f} {write=:.2f} ms, hops {hops}")


if __name__ == "__main__":
    main()
