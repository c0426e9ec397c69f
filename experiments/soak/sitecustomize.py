"""Append the composition of each node's heap to $HEAP_REPORT every 30 s.

PYTHONPATH=experiments/soak HEAP_REPORT=heap.jsonl python -m tests.faults.harness campaign ...
"""

import _sqlite3
import collections
import ctypes
import gc
import json
import os
import re
import signal
import ssl
import sys
import time
from pathlib import Path

INTERVAL_S = 30
RECEIVE_BUFFER_SIZE = 256 * 1024
BIO_C_GET_BUF_MEM_PTR = 115
CONTAINER_TYPES = (dict, list, set, collections.deque, bytearray)
libc, sqlite, openssl = map(ctypes.PyDLL, (None, _sqlite3.__file__, ssl._ssl.__file__))


class MallocInfo(ctypes.Structure):
    _fields_ = [("values", ctypes.c_size_t * 10)]


def measure_allocators():
    libc.mallinfo2.restype, sqlite.sqlite3_memory_used.restype = MallocInfo, ctypes.c_int64
    libc.fmemopen.restype = ctypes.c_void_p
    text = ctypes.create_string_buffer(16384)
    stream = ctypes.c_void_p(libc.fmemopen(text, len(text), b"w"))
    ctypes.pythonapi._PyObject_DebugMallocStats(stream)
    libc.fclose(stream)

    def parse_size(label):
        return int(re.search(label + rb" *= *([\d,]+)", text.value)[1].replace(b",", b""))

    libc.malloc_trim(0)
    _, _, _, _, mapped_size, _, _, used_size, free_size, _ = libc.mallinfo2().values
    _, resident_count, shared_count, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return {
        "heap": (resident_count - shared_count) * 4096,
        "malloc_used": used_size + mapped_size,
        "malloc_free": free_size,
        "sqlite": sqlite.sqlite3_memory_used(),
        "python_used": parse_size(b"bytes in allocated blocks"),
        "python_free": parse_size(b"bytes in available blocks"),
        "python_arenas": parse_size(b"bytes/arena"),
    }


def measure_resident_size(address, size):
    pages = ctypes.create_string_buffer(4096)
    libc.mincore(ctypes.c_void_p(address & -4096), ctypes.c_size_t(min(size, 2**24)), pages)
    return 4096 * pages.raw.count(1)


def measure_objects():
    """Return the sizes of the TLS buffers, and the object counts and container lengths by name."""
    sizes, counts = collections.Counter(), collections.Counter()
    for item in gc.get_objects():
        item_type = type(item)
        counts[item_type.__name__] += 1
        if item_type.__name__ == "SSLProtocol":
            words = (ctypes.c_size_t * (item_type.__basicsize__ // 8)).from_address(id(item))[:]
            address = words[words.index(RECEIVE_BUFFER_SIZE) - 1]
            sizes["tls_receive_buffers"] += measure_resident_size(address, RECEIVE_BUFFER_SIZE)
        elif item_type is ssl.MemoryBIO:
            buffer = ctypes.POINTER(ctypes.c_size_t)()  # To a length, an address and a capacity.
            bio = ctypes.c_void_p.from_address(id(item) + object.__basicsize__)
            openssl.BIO_ctrl(bio, BIO_C_GET_BUF_MEM_PTR, ctypes.c_long(0), ctypes.byref(buffer))
            sizes["tls_memory_bios"] += measure_resident_size(buffer[1], buffer[2])
        elif isinstance(item, CONTAINER_TYPES):
            sizes["containers"] += sys.getsizeof(item)
        elif str(item_type.__module__).startswith("caravel"):
            for name in [*getattr(item, "__dict__", ()), *getattr(item_type, "__slots__", ())]:
                if isinstance(value := getattr(item, name, None), CONTAINER_TYPES):
                    counts[f"{item_type.__name__}.{name}"] += len(value)
    return sizes, {name: count for name, count in counts.items() if count >= 5}


def append_sample(*_):
    sizes = measure_allocators()
    row = {"node": Path("/proc/self/comm").read_text().strip(), "pid": os.getpid()}
    row |= {"time": int(time.time()), "python_blocks": sys.getallocatedblocks()}
    row["threads"] = len(os.listdir("/proc/self/task"))
    object_sizes, row["counts"] = measure_objects()
    row |= {name: round(size / 2**20, 2) for name, size in (sizes | object_sizes).items()}
    with open(os.environ["HEAP_REPORT"], "ab", buffering=0) as report_file:
        report_file.write(f"{json.dumps(row)}\n".encode())


def start_sampling():
    signal.signal(signal.SIGALRM, append_sample)
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, INTERVAL_S, INTERVAL_S)


if "caravel.cluster.launcher_process" in sys.orig_argv:
    os.register_at_fork(after_in_child=start_sampling)
