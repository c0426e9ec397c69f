"""Write to memory once, so that a VM whose host has reclaimed its free pages gets them back."""

import argparse
import mmap
import multiprocessing
from multiprocessing.synchronize import Barrier

PROCESS_COUNT = 16


def touch_pages(size: int, barrier: Barrier) -> None:
    with mmap.mmap(-1, size, mmap.MAP_PRIVATE) as mapping:
        mapping.madvise(mmap.MADV_HUGEPAGE)
        mapping[:: mmap.PAGESIZE] = bytes(size // mmap.PAGESIZE)
        barrier.wait()  # Otherwise another process would reuse these pages.


def touch_memory(size_gib: int) -> None:
    size = (size_gib << 30) // PROCESS_COUNT
    barrier = multiprocessing.Barrier(PROCESS_COUNT)
    processes = [
        multiprocessing.Process(target=touch_pages, args=(size, barrier))
        for _ in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size_gib", type=int)
    touch_memory(parser.parse_args().size_gib)


if __name__ == "__main__":
    main()
