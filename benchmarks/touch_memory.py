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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size_gib", type=int)
    size = (parser.parse_args().size_gib << 30) // PROCESS_COUNT
    barrier = multiprocessing.Barrier(PROCESS_COUNT)
    for _ in range(PROCESS_COUNT):
        multiprocessing.Process(target=touch_pages, args=(size, barrier)).start()
    for process in multiprocessing.active_children():
        process.join()


if __name__ == "__main__":
    main()
