"""Append the composition of each node's heap to $HEAP_REPORT every 10 s.

PYTHONPATH=experiments/soak HEAP_REPORT=heap.jsonl python -m tests.faults.harness campaign ...
"""

import _sqlite3
import ctypes
import json
import os
import sys
import threading
import time
from pathlib import Path


class MallocInfo(ctypes.Structure):
    _fields_ = [("values", ctypes.c_size_t * 10)]


def report_heap():
    libc, sqlite = ctypes.CDLL(None), ctypes.CDLL(_sqlite3.__file__)
    libc.mallinfo2.restype, sqlite.sqlite3_memory_used.restype = MallocInfo, ctypes.c_int64
    while True:
        time.sleep(10)
        _, _, _, _, mapped_size, _, _, used_size, free_size, _ = libc.mallinfo2().values
        _, resident_count, shared_count, *_ = map(int, Path("/proc/self/statm").read_text().split())
        sizes = {
            "heap": (resident_count - shared_count) * 4096,
            "malloc_used": used_size + mapped_size,
            "malloc_free": free_size,
            "sqlite": sqlite.sqlite3_memory_used(),
        }
        row = {name: round(size / 2**20, 1) for name, size in sizes.items()}
        row["python_blocks"] = sys.getallocatedblocks()
        row["node"], row["time"] = Path("/proc/self/comm").read_text().strip(), int(time.time())
        with open(os.environ["HEAP_REPORT"], "a") as report_file:
            print(json.dumps(row), file=report_file)


if "caravel.cluster.launcher_process" in sys.orig_argv:
    os.register_at_fork(
        after_in_child=lambda: threading.Thread(target=report_heap, daemon=True).start()
    )
