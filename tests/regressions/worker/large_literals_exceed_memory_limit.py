# marks: slow
"""WRK20: large literals must stay within the worker's memory limit.

Four tasks take a 150 MiB array each as a literal, on a worker with memory_limit=64 MiB. The worker
downloads each literal into its heap, four at a time, before it writes them to spill files.

With --control, the arrays are outputs of other tasks.
"""

import threading
import time
from pathlib import Path

import numpy as np
from _nodes import list_live_workers
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, start_cluster

import caravel

MIB = 2**20
MEMORY_LIMIT_MIB = 64
ALLOWED_GROWTH_MIB = 2 * MEMORY_LIMIT_MIB


def build_scene(value):
    return np.full(150 * MIB, value, np.uint8)


@caravel.task
def read_first_pixel(scene):
    return int(scene[0])


def read_anonymous_size_mib(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) // 1024


def main():
    build = caravel.task(build_scene).bind if IS_CONTROL else build_scene
    nodes = [read_first_pixel.bind(build(value)) for value in range(4)]
    with (
        start_cluster(slots=4, memory_limit=MEMORY_LIMIT_MIB * MIB) as cluster,
        cluster.connect() as client,
    ):
        (worker,) = list_live_workers(cluster)
        sizes_mib, is_done = [read_anonymous_size_mib(worker.pid)], threading.Event()

        def sample_size():
            while not is_done.is_set():
                sizes_mib.append(read_anonymous_size_mib(worker.pid))
                time.sleep(0.005)

        sampler = threading.Thread(target=sample_size)
        sampler.start()
        try:
            assert client.submit(nodes, timeout=HANG_TIMEOUT_S).result(timeout=HANG_TIMEOUT_S) == [
                0,
                1,
                2,
                3,
            ]
        finally:
            is_done.set()
            sampler.join()
    growth_mib = max(sizes_mib) - sizes_mib[0]
    expected = f"the worker's heap grows by at most {ALLOWED_GROWTH_MIB} MiB"
    exit_with_verdict(
        expected, expected if growth_mib <= ALLOWED_GROWTH_MIB else f"{growth_mib} MiB"
    )


if __name__ == "__main__":
    main()
