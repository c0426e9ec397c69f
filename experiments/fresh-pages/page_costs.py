"""Time the first write to memory: pages unused for seconds, then pages that were just freed."""

import mmap
import multiprocessing
import time

TOTAL_SIZE = 2 << 30
REPORTING_DELAY_S = 3.0


def touch_pages(size, advice):
    with mmap.mmap(-1, size, mmap.MAP_PRIVATE) as mapping:
        mapping.madvise(advice)
        start_s = time.process_time()
        mapping[:: mmap.PAGESIZE] = bytes(size // mmap.PAGESIZE)
        return time.process_time() - start_s


def main():
    for process_count, advice_name in [
        (1, "HUGEPAGE"),
        (8, "HUGEPAGE"),
        (32, "HUGEPAGE"),
        (32, "NOHUGEPAGE"),
    ]:
        arguments = [(TOTAL_SIZE // process_count, getattr(mmap, f"MADV_{advice_name}"))]
        with multiprocessing.Pool(process_count) as pool:
            time.sleep(REPORTING_DELAY_S)
            for state in ("unused", "just freed"):
                start_time = time.monotonic()
                cpu_s = sum(pool.starmap(touch_pages, arguments * process_count, 1))
                rate = TOTAL_SIZE / 1e9 / (time.monotonic() - start_time)
                cost = f"{cpu_s * 1e9 / TOTAL_SIZE:.2f} CPU s/GB, {rate:.1f} GB/s"
                print(f"{process_count=} {advice_name} {state}: {cost}")


if __name__ == "__main__":
    main()
