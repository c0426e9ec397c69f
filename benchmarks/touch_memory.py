"""Write to memory once, so that a VM whose host has reclaimed its free pages gets them back."""

import argparse
import contextlib
import mmap
import multiprocessing
import signal
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Semaphore

PROCESS_COUNT = 16


def touch_pages(size: int, completions: Semaphore) -> None:
    with mmap.mmap(-1, size, mmap.MAP_PRIVATE) as mapping:
        mapping.madvise(mmap.MADV_HUGEPAGE)
        mapping[:: mmap.PAGESIZE] = bytes(size // mmap.PAGESIZE)
        completions.release()
        signal.pause()


@contextlib.contextmanager
def hold_touched_memory(size_gib: int | None, timeout_s: float = 3600) -> Iterator[None]:
    """Write to `size_gib`, and free it on exit. A host can reclaim free pages within seconds."""
    completions = multiprocessing.Semaphore(0)
    processes = [
        multiprocessing.Process(
            target=touch_pages, args=((size_gib << 30) // PROCESS_COUNT, completions), daemon=True
        )
        for _ in range(PROCESS_COUNT if size_gib else 0)
    ]
    deadline = time.monotonic() + timeout_s
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.join)
        for process in processes:
            stack.callback(process.kill)
        while processes and all(process.is_alive() for process in processes):
            if completions.get_value() == PROCESS_COUNT or time.monotonic() > deadline:
                break
            time.sleep(0.05)
        yield


def touch_memory(size_gib: int) -> None:
    with hold_touched_memory(size_gib):
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size_gib", type=int)
    touch_memory(parser.parse_args().size_gib)


if __name__ == "__main__":
    main()
