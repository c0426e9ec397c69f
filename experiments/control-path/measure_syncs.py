"""The duration of a log's sync beside synced blob writes. Usage: measure_syncs.py DIRECTORY"""

import itertools
import mmap
import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import threading
import time

REPLICA_COUNT, PAGE_SIZE, ROUND_INTERVAL_S, DURATION_S = 3, 4096, 0.008, 5


def write_blobs(directory, rate):
    os.mkdir(directory)
    data, directory_descriptor = os.urandom(3_400_000), os.open(directory, os.O_RDONLY)

    def write_blob(path):
        descriptor = os.open(f"{path}.partial", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, data[: int(56_000 * 60 ** random.random())])
        os.fsync(descriptor)
        os.close(descriptor)
        os.rename(f"{path}.partial", path)
        os.fsync(directory_descriptor)

    for index in itertools.count():
        time.sleep(random.expovariate(rate))
        threading.Thread(target=write_blob, args=[f"{directory}/{index}"]).start()


def measure_syncs(path, is_direct):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, bytes(8 << 20))
    os.fsync(descriptor)
    if is_direct:
        descriptor = os.open(path, os.O_RDWR | os.O_DIRECT | os.O_DSYNC)
    page, durations_s, deadline = mmap.mmap(-1, PAGE_SIZE), [], time.monotonic() + DURATION_S
    while (start_time := time.monotonic()) < deadline:
        os.pwrite(descriptor, page, len(durations_s) * PAGE_SIZE)
        if not is_direct:
            os.fdatasync(descriptor)
        durations_s.append(time.monotonic() - start_time)
        time.sleep(max(ROUND_INTERVAL_S - durations_s[-1], 0))
    return durations_s


if __name__ == "__main__":
    for rate, is_direct in (0, False), (15, False), (15, True), (40, False), (40, True):
        with (
            tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory,
            multiprocessing.Pool(2 * REPLICA_COUNT) as pool,
        ):
            for index in range(REPLICA_COUNT if rate else 0):
                pool.apply_async(write_blobs, [f"{directory}/blobs-{index}", rate])
            logs = [(f"{directory}/log-{index}", is_direct) for index in range(REPLICA_COUNT)]
            samples_s = list(itertools.chain.from_iterable(pool.starmap(measure_syncs, logs)))
        mean_ms = 1e3 * statistics.mean(samples_s)
        p99_ms = 1e3 * statistics.quantiles(samples_s, n=100)[98]
        print(f"{rate=} {is_direct=} {mean_ms=:.1f} {p99_ms=:.1f}", flush=True)
